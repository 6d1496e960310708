"""A fixed bug. It was this: ben frees his copy of an exhibit while Ann is connected, and goes off. Her list still says that he holds it, though hers is the last copy.

With CONTROL=1 she happens to look at the list again before he goes.

Promise: the manual, "Exhibits" (a file with no other known copy is marked).
Right result: `exhibits` at Ann does not name Ben as a holder.
"""
from office import *


def story():
    ann, ben = founder("Ann"), Peer("Ben")
    ann.invite(ben)
    ben.up()
    (PLACE / "deed.txt").write_text("The deed of sale.")
    ann.ask("attach", "d", PLACE / "deed.txt")
    assert agree(ann, ben, within_s=60)
    ben.ask("fetch", "d", "deed.txt", PLACE / "fetched.txt")
    holders = lambda: [it["name"] for it in ann.ask("exhibits", "d")["exhibits"][0]["holders"]]
    assert until(lambda: "Ben" in holders(), 60)
    assert not ben.ask("exhibits", "d", "--free", "deed.txt")["exhibits"][0]["here"]
    time.sleep(5)
    if not FAULT:
        until(lambda: "Ben" not in holders(), 30)
    ben.stop()
    if not until(lambda: "Ben" not in holders(), 10):
        yield f"Ben has freed his copy, and Ann reads {ann.run('exhibits', 'd').stdout.strip()!r}"


tell(story)
