"""The standing check of the ten seconds. It is of no one bug.

Five colleagues never stop typing. Ben's line is thin, Cat's loses packets, Dee's only sends, and all share one processor with three
programs that would fill it. Meanwhile Ann removes Mal. Every command must end. Within ten seconds of the faults' end everyone
must enforce the removal and show all that was typed until then, and within ten of the typing's end all must agree.

Plays alone: it measures time.
"""
from wires import *
from office import *

from concurrent.futures import ThreadPoolExecutor

FAULTS_S = 10
# Longer than the faults and the ten seconds together.
COMMAND_S = 30
HOG = f"import time\nend = time.monotonic() + {FAULTS_S}\nwhile time.monotonic() < end: pass"


def confine(process: subprocess.Popen, cores: set[int]) -> None:
    for thread in os.listdir(f"/proc/{process.pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def keep_typing(peer: Laptop, saved: list[str], is_over: threading.Event) -> None:
    for nth in range(400):
        word = f"{peer.name}{nth}"
        done = peer.run("edit", "d", "story", "--at", 0, "--insert", word + " ", timeout=COMMAND_S)
        assert done.returncode == 0, done.stderr
        saved.append(word)
        if is_over.wait(0.2):
            return


@contextlib.contextmanager
def faults(everyone: list[Laptop]):
    ben, cat, dee = (peer.machine for peer in everyone[1:4])
    cores, dice = os.sched_getaffinity(0), random.Random(1)
    hogs = [subprocess.Popen([sys.executable, "-c", HOG]) for _ in range(3)]
    CLEANUP.extend(hog.kill for hog in hogs)
    for process in hogs + [peer.process for peer in everyone]:
        confine(process, {min(cores)})
    ben.shape(0.25, 0.25, 600)
    cat.upward.loses = cat.downward.loses = lambda frame: dice.random() < 0.1
    dee.drop("iifname line meta l4proto udp")
    yield
    ben.shape(1000, 1000, 0)
    cat.upward.loses = cat.downward.loses = lambda frame: False
    dee.drop()
    for peer in everyone:
        confine(peer.process, cores)


def story():
    everyone = list(map(Laptop, ["Ann", "Ben", "Cat", "Dee", "Eve", "Mal"]))
    *members, mal = everyone
    ann = members[0]
    share(*everyone)
    for peer in everyone:
        peer.up()
    for one, other in itertools.combinations(everyone, 2):
        other.ask("sync", "d", "--with", one.address)

    saved, is_over, pool = [], threading.Event(), ThreadPoolExecutor(32)
    CLEANUP.append(is_over.set)
    typists = [pool.submit(keep_typing, peer, saved, is_over) for peer in members]
    with faults(everyone) if FAULT else contextlib.nullcontext():
        errands = [(peer, command, "d") for peer in members for command in ("sync", "status", "members")]
        errands.append((ann, "revoke", "d", "Mal", "--yes"))
        commands = [pool.submit(peer.run, *words, timeout=COMMAND_S) for peer, *words in errands]
        time.sleep(FAULTS_S)

    owed = set(saved)
    is_behind = lambda peer: not owed <= set(peer.cat().split()) or mal.key not in peer.ask("members", "d")["removed"]
    took = until(lambda: not any(map(is_behind, members)))
    print(f"{len(owed)} edits and the removal were everywhere after {took} s")
    if took is None or took > 10:
        yield "some were still behind ten seconds after the faults had ended"
    # The typing goes on until the commands have ended.
    yield from (str(command.exception()) for command in commands if command.exception())
    is_over.set()
    yield from (str(typist.exception()) for typist in typists if typist.exception())
    if agree(*members) is None:
        yield "they still differed ten seconds after the typing had ended"
    elif sorted(ann.cat().split()) != sorted([*saved, "start"]):
        yield "the text is not what was typed"


tell(story)
