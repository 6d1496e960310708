"""In an exported file Ann moves a clause to the end and changes its last word. The struck "not" in it, which she did not touch, comes back as plain text.

Promises: 68 (import keeps styles), 67, 47.
Right result: "not" is still struck through, as it is when she only moves the clause.
Cause: tideline content/carried_formats.rs:52 and :150 carry formatting only to moved text that reads exactly as it did.
Fails with: The tenant shall not sublet the rooms above the
"""
from office import *
from texts import *
from clients import *

LINES = ["The tenant shall not sublet the rooms above the warehouse.", "Rent is due on each quarter day, and is paid by standing order.", "Disputes go to arbitration in London, before a single arbitrator."]


def story():
    (ann,) = team("Notes.")
    apart(ann)
    lease = make(ann, "lease", LINES + [""], [("strike", "not", "1")])
    ann.ask("export", "d", PLACE / "folder")
    moved = LINES[0].replace("warehouse", "shop") if FAULT else LINES[0]
    (PLACE / "folder" / "lease.md").write_text("\n".join(LINES[1:] + [moved, ""]))
    assert ann.show("import", "d", PLACE / "folder").returncode == 0
    [clause] = [line for _, line in reading(ann, lease) if "sublet" in line]
    if "<strike>not</>" not in clause:
        yield f"the struck word is back: {clause!r}"


tell(story)
