"""Changing a figure in an exported file takes the striking off the old figure beside it, so "400500" with 400 struck comes to read 400600.

Words with a space between them fare no better if both are touched: capitals for "shall not", with "not" struck, give a plain SHALL NOT.

Promises: 67 (an import brings only what you changed), 68 (it keeps styles).
Right result: 400 and NOT are still struck through.
Cause: tideline content/diff.rs:256 and :285 replace whole words, joined across a space, and content/carried_formats.rs:83-87 gives new text
no formatting unless all that it replaces had the same.
Fails with: she changed only the case, and the line reads
"""
from office import *
from texts import *
from clients import *


def story():
    (ann,) = team("Notes.")
    apart(ann)
    lease = make(ann, "lease", ["The rent is 400500 pounds.", "The tenant shall not sublet."], [("strike", "400", "1"), ("strike", "not", "1")])
    ann.ask("export", "d", PLACE / "folder")
    file = PLACE / "folder" / "lease.md"
    text = file.read_text()
    file.write_text(text.replace("500", "600").replace("shall not", "SHALL NOT") if FAULT else text.replace("rent", "fee").replace("tenant", "TENANT"))
    assert ann.show("import", "d", PLACE / "folder").returncode == 0
    rent, subletting = (line for _, line in reading(ann, lease))
    if "<strike>400</>" not in rent:
        yield f"she changed only the 500, and the line reads {rent!r}"
    if "<strike>not</>" not in subletting.lower():
        yield f"she changed only the case, and the line reads {subletting!r}"


tell(story)
