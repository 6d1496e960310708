"""A restored home that has heard its colleagues is taken for a restored one again if it is killed before any new work comes.

Ann's home is put back from a backup. She says that Ben is still a member, which ends her wait, and twelve idle seconds later her peer is killed.
With CONTROL=1 it is stopped cleanly.

Promise: a restored home sends again once it has heard enough.
Right result: it is not waiting when it starts again.

"""
import time

from office import *
from acts import api
from disks import back_up, restore


def story():
    ann, ben = founder("Ann"), Peer("Ben")
    ann.invite(ben)
    ann.grant(Peer("Cy"))
    ben.up()
    ann.ask("sync", "d", "--with", ben.address)
    ann.stop()
    restore(ann, back_up(ann))
    ann.up()
    assert until(lambda: ann.ask("status", "d")["listening"]["heard"], 60)
    api(ann, "dossiers/d/still-a-member", {"who": ben.key})
    assert until(lambda: not ann.ask("status", "d").get("listening"), 60)
    ben.stop()
    time.sleep(12)
    if FAULT:
        ann.kill()
    ann.stop()
    ann.up()
    if ann.ask("status", "d").get("listening"):
        yield "Ann's laptop waits for colleagues all over again"


tell(story)
