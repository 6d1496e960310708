"""Remove as of a moment has no choice that parts a thief's work from its owner's, if the thief begins by deleting or striking out.

Ben types a sentence. A thief then strikes out one clause, and changes 400 to 900. Ann picks "900", the first words that she does not trust.
The striking and the deletion of 400 still count, since they are listed as a part of Ben's sentence. Picking that excludes Ben's own work.

Promises: 80 and 66 (the guide: "pick the first words that you do not trust"), 17.
Right result: some choice leaves the document as Ben left it.
Cause: tideline editor/stints.rs:85 and :110-113 join every edit that inserts nothing to the stint before it, even after a stop, in another
place or another document. So are deletions of documents and exhibits.
Fails with: moments gives Ben's text; picking
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben = team("The fee is 400 pounds.\nThe landlord shall repair the roof.\n", "Ben")
    apart(ann, ben)
    lease = id_of(ann)
    for letter in "Notice is in writing.":
        edit(ben, lease, [(len(slots(ben, lease)[0]), 0, letter)])
    honest = reading(ben, lease)
    if FAULT:
        emphasize(ben, lease, "The landlord shall repair the roof.", "strike")
    edit(ben, lease, [(len("The fee is "), 3 * FAULT, "900")])
    hear(ann, ben)
    moments = ask(ann, f"stints/{ben.key}")
    ann.stop()
    outcomes = []
    for number, moment in enumerate(moments):
        shutil.copytree(ann.home, PLACE / f"Ann{number}")
        trial = Peer(f"Ann{number}")
        trial.ask("revoke", "d", ben.key, "--since", moment["op"])
        apart(trial)
        outcomes.append((moment["text"], reading(trial, lease)))
        print(*outcomes[-1])
    if honest not in [lines for _, lines in outcomes]:
        yield f"none of the {len(moments)} moments gives Ben's text; picking {outcomes[0][0]!r} leaves {[line for _, line in outcomes[0][1]]}"


tell(story)
