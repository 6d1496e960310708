"""Ben writes "Pets are not allowed", and Ann deletes the "not". His laptop is lost, and the block of his earlier comma is spoilt on her disk.
That strands both edits. Hers is intact, but `excluded` shows it under neither name, and restoring both people's work brings the "not" back.

Promise: 1 and 90, and the manual: restoring "quotes the older words that you had deleted".
Right: the clause comes back as it read, or her deletion is quoted, as it is in the control, where a comma of her own is spoilt.
Cause: core pack/stranded.rs, `Sheet::apply`, reads one author at a time. Her sheet has none of his letters to delete, and his passes over her deletion.
"""
from office import *
from disks import *


def story():
    ann, ben = offline_founder("Ann"), Peer("Ben")
    admit(ann, ben)
    ben.type(",")
    earlier = written_by(ann, lambda: carry(ben, ann))
    ben.put("lease", "Pets are not allowed.")
    carry(ben, ann)
    later = written_by(ann, lambda: ann.type(","))
    ann.ask("edit", "d", "lease", "--at", 9, "--delete", 4)
    assert ann.cat("lease") == "Pets are allowed."

    spoil(ann, earlier if FAULT else later)
    ann.show("excluded", "d")
    ann.show("restore", "d", "--by", ben.key)
    ann.show("restore", "d", "--all")
    ann.ask("export", "d", PLACE / "all")
    texts = [it.read_text() for it in sorted((PLACE / "all").glob("*.md"))]
    assert "Pets are" in ann.cat("lease")
    if not any("Pets are allowed." in it or "[Deleted: not" in it for it in texts):
        yield f"her deletion is neither restored nor shown: the lease reads {ann.cat('lease')!r}"


tell(story)
