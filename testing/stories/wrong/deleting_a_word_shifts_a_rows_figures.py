"""Ctrl+Delete before a cell's last space, or Ctrl+Shift+Backspace at a cell's start, deletes the cell's edge, so the row's figures shift left.

The row is then marked as not fitting its headings.

Promise: 48 (the guide: "deleting across cells only empties them").
Right result: the row keeps its three cells, with 900 under Paid.
Cause: web/src/editor/tables.ts:130-139 guards only a cursor that is at the very edge, and editor/shortcuts.ts:44-47 only with one modifier.
editor/cell-bounds.ts:61 lets through any deletion that began with no selection.
Needs: chromium
Fails with: Control+Shift+Backspace
Known issue: Editing keys
"""
from office import *
from texts import *
from clients import *
import browser

browser.KEYS["Delete"] = 46


def story():
    (ann,) = team("Notes.")
    apart(ann)
    page = browser.Page()
    for name, keys, before in ("first", "Control+Delete", " \t400"), ("second", "Control+Shift+Backspace", "400"):
        table = make(ann, name, ["Account", ("row", "Item\tOwed\tPaid"), ("row", "Fine sand \t400\t900"), "End."])
        page.visit(ann, "write", name)
        page.select(ann.cat(name).index(before if FAULT else "sand"))
        page.keys(keys)
        page.settle()
        row = reading(ann, table)[2][1].split("\t")
        print(row, len(marks(ann, name)), "marked")
        if len(row) != 3 or row[2] != "900":
            yield f"after {keys} the row is {row}"


tell(story)
