"""Ann removes Mal while offline. `revoke` calls that final, and does not say that no other disk has it. Her laptop dies, and Mal's later edits count.
With CONTROL=1 Ben has heard of the removal by then.

Promises: 15, 20.
Right result: `revoke` says that the removal is only on this computer so far. Keep the words that are sought here in step with the product's.
Cause: `revoke` reports the rule's verdict, and not who holds it (journal/bugs/final_removal_dies_with_its_only_disk.md).
"""
import re
from office import *
from disks import admit, carry, offline_founder


def story():
    ann, ben, mal = offline_founder("Ann"), Peer("Ben"), Peer("Mal")
    admit(ann, ben, mal)
    done = ann.show("revoke", "d", "Mal", "--yes")
    said = done.stdout + done.stderr
    assert done.returncode == 0
    if not FAULT:
        carry(ann, ben)
    shutil.rmtree(ann.home)
    mal.type("LATER ")
    carry(mal, ben)
    has_warned = re.search(r"only (on )?this (computer|laptop)|\bno(body else| other| colleague)", said, re.I)
    if "LATER" in ben.cat() and "final" in said and not has_warned:
        yield f"`revoke` did not say that only one disk had the final removal, and Ben now reads {ben.cat()!r}"


tell(story)
