"""A hub gets SIGHUP, as when its operator's ssh session ends or a log is rotated. It dies at once, and prints nothing.
That fits the known issue of a hub that "ended without a word": the kernel also sends SIGHUP to a frozen process whose group is orphaned.

Promise: 23 and 106. Laptops converge by a hub; a failure is told on standard error, with the status 1.
Right: the hub goes on serving, or stops in order, with the status 0 and a line that says why.
Cause: cli commands/hub.rs:34-35 and :50-53 handle only SIGTERM and SIGINT, and log neither.
Fails with: the hub ended with the status
"""
import signal
from office import *


def story():
    hub = Peer("hub")
    words = hub.command("hub", "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0")
    as_in_a_shell = lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL)
    hub.process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, preexec_fn=as_in_a_shell)
    ann = Peer("Ann")
    ann.ask("new", "d", "--hub", json.loads(hub.process.stdout.readline())["hub"])
    ann.ask("sync", "d")
    if FAULT:
        hub.process.send_signal(signal.SIGHUP)

    if until(lambda: hub.process.poll() is not None, 3):
        last_words = hub.process.stdout.read().strip()
        if hub.process.returncode or not last_words:
            yield f"the hub ended with the status {hub.process.returncode}, and said {last_words!r}"
    elif ann.show("sync", "d").returncode:
        yield "the hub runs, but no longer serves"


tell(story)
