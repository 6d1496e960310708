"""Of sixty `exhibits --free` commands that run at once, many fail, saying that no connected colleague holds the file.

Ann is connected, and holds every one. She is paused for a second, as a distant colleague would be slow, so that the commands surely
overlap; without that, 5 to 39 of them fail. The control runs eight, with the same pause.

Promises: 108 (any number of commands run at once), 25.
Right result: every command frees its exhibit, waiting for its turn if need be.
Cause: tideline-node exhibits/serving.rs:31-33 refuses a peer's seventeenth stream about exhibits. The asker does not ration its
requests for proofs, and takes that refusal to mean that the colleague lacks the file.
Fails with: commands failed with
Known issue: Exhibits
"""
import signal

from office import *
from sizes import call

EXHIBITS = [f"scan{nth}" for nth in range(60 if FAULT else 8)]


def story():
    ann, ben = founder("Ann"), Peer("Ben")
    for name in EXHIBITS:
        call(ann, f"dossiers/d/attach?name={name}", os.urandom(2_000_000))
    ben.up()
    ann.invite(ben)
    for name in EXHIBITS:
        ben.ask("fetch", "d", name, PLACE / name)
        (PLACE / name).unlink()
    ann.process.send_signal(signal.SIGSTOP)
    free = lambda name: subprocess.Popen(ben.command("exhibits", "d", "--free", name), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    commands = list(map(free, EXHIBITS))
    time.sleep(1)
    ann.process.send_signal(signal.SIGCONT)
    errors = [it.stderr.read() for it in commands if it.wait(60)]
    if errors:
        yield f"{len(errors)} of {len(EXHIBITS)} commands failed with {errors[0].splitlines()[0]!r}"


tell(story)
