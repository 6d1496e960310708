"""A colleague's laptop dated a comment at its author's later edit, so a question could be dated after its answer.

With Ben off, Ann comments, and ten minutes later types in another document. Then Ben syncs.
With CONTROL=1 she types nothing.

Right result: both laptops date the comment when it was made.
Needs: faketime
"""
from office import *
from texts import team
from clients import apart, ask, comment

PAUSE_S = 600


def story():
    library = subprocess.check_output(["faketime", "now", "printenv", "LD_PRELOAD"], text=True).strip()
    os.environ.update(LD_PRELOAD=library, FAKETIME=f"-{PAUSE_S}", DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
    ann, ben = team("The rent is 400 pounds.", "Ben")
    apart(ann)
    comment(ann, "400", "Is this right?")
    made = time.time() - PAUSE_S
    dated = lambda peer: ask(peer, "comments")[0]["remarks"][0]["claimed_at_s"]
    assert abs(dated(ann) - made) < 60, "the clock was not put back"
    ann.stop()
    del os.environ["LD_PRELOAD"]
    apart(ann)
    if FAULT:
        ann.type("Ring the agent.", "notes")
    apart(ben)
    ben.ask("sync", "d", "--with", ann.address)
    clock = lambda seconds: time.strftime("%H:%M", time.localtime(seconds)) if seconds else "no time"
    for peer in ann, ben:
        if abs((dated(peer) or 0) - made) > 120:
            yield f"a comment of {clock(made)} is dated {clock(dated(peer))} on {peer.name}'s laptop"


tell(story)
