"""Ann saves a report and closes the terminal in which her peer runs, or logs out. Either sends SIGHUP, which kills the peer at once. It makes
no last visit to the hub, so Ben gets nothing until her laptop is next on. After Ctrl-C or SIGTERM at the same moment he gets all of it.

Promise: 23 and 97. A running peer visits its hubs "as it shuts down" (MAILBOX.md), and the launcher's peer "runs until you log out".
Right: the peer stops in order, or goes on running. Either way Ben collects the report.
Cause: cli commands/up.rs:66-67 and :96-103 handle only SIGTERM and SIGINT. A session's end sends SIGTERM and then SIGHUP, which cuts that stop short too.
Fails with: the peer ends with the status
"""
import signal
from office import *
from hubs import *


def story():
    ann, ben = office([Hub()], "Ben")
    endings = {"closing the terminal": [signal.SIGHUP], "logging out": [signal.SIGTERM, signal.SIGHUP]}
    for ending, signals in endings.items():
        ann.up(preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL))
        assert until(lambda: status_says_left(ann))
        report = ending + noise(0.1)
        ann.type(report, document=ending)
        for number in signals if FAULT else [signal.SIGTERM]:
            ann.process.send_signal(number)
        until(lambda: ann.process.poll() is not None)
        ann.kill()

        visit(ben)
        if ben.cat(ending) != report:
            yield f"after {ending} the peer ends with the status {ann.process.returncode}, and Ben collects {len(ben.cat(ending))} of {len(report)} letters"


tell(story)
