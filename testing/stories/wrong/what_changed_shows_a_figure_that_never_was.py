"""What changed tells Ben that Ann deleted "600400", a figure that no version had, and does not show the change that she did make.

Ben has read "400 pounds". Ann makes it 500. Before he marks that as read, he makes it 600. The two edits are not concurrent.

Promise: 54 (every change, with its author).
Right result: each figure that is shown is one that the document had: 400, 500 or 600.
Cause: tideline editor/bookmarks.rs:47-60 adds the reader's own edits to his bookmark without the colleagues' edits that they build on, and
editor/unread.rs:119-120 compares with that text, which has his 600 and also the 400 that Ann had deleted.
Fails with: the fee went from 400 to 500 to 600, and What changed shows
Known issue: Compare and What changed
"""
import re

from office import *
from texts import *
from clients import *


def story():
    ann, ben = team("The fee is 400 pounds.", "Ben")
    apart(ann, ben)
    mark_read(ben)
    change(ann, "400", "500")
    hear(ben, ann)
    if FAULT:
        change(ben, "500", "600")
    shown = [(run["fate"], run["text"]) for hunk in what_changed(ben, id_of(ben))["hunks"] for run in hunk]
    print(shown)
    assert FAULT or ("added", "500") in shown
    for fate, text in shown:
        for figure in set(re.findall(r"\d+", text)) - {"400", "500", "600"}:
            yield f"the fee went from 400 to 500 to 600, and What changed shows {figure} as {fate}"


tell(story)
