"""A row is moved while a colleague changes its quantity. Another row's price becomes 15350, and goes to Word; the warning does not list that row.

Apart, Ann presses Alt+Up in the row for lime, and Ben makes its 300 into 350. Nobody touches the row for sand, whose price is 15.

Promises: 59 (exports warn of collisions), 49 (a line keeps its words when a colleague changes its neighbours), 34.
Right result: sand costs 15, or the export's warning lists its row.
Cause: web/src/editor/reordering.ts:27-36 moves a line by deleting it and inserting a copy, so Ben's digits stay among the deleted characters and show in
the line before. tideline-core dossier/merge/collision/moved_lines/stale.rs:67-73 then drops that line's own mark in favour of `left_behind`, which
neither web/src/parts/Unsettled.tsx:19 nor `collisions` and `export` show.
Fails with: which the warning does not list
Known issue: Moved clauses
"""
import re

from office import *
from texts import *
from clients import *
from drafting import *

ROWS = ["Item\tQty\tPrice", "Gravel\t100\t25", "Sand\t200\t15", "Lime\t300\t45"]


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    make(ann, "prices", ["Prices", *[("row", it) for it in ROWS], "Signed."])
    meet(ann, ben)
    page = Desk()
    page.visit(ann, "write", "prices")
    if FAULT:
        page.select(ann.cat("prices").index("Lime") + 1)
        page.keys("Alt+ArrowUp")
        page.wait(lambda: "45\nSand" in ann.cat("prices"))
    retype(ben, "prices", "Lime\t", "300", "350")
    meet(ann, ben)
    page.visit(ann, "write", "prices")
    parts, said = page.export_for_word()
    cells = lambda row: [re.sub("<.*?>", "", it) for it in re.findall("<w:tc>.*?</w:tc>", row)]
    rows = [cells(it) for it in re.findall("<w:tr[ >].*?</w:tr>", parts["word/document.xml"])]
    print(rows, repr(said))
    [sand] = [it for it in rows if it[0] == "Sand"]
    if sand != ["Sand", "200", "15"] and "Sand" not in said:
        yield f"the Word file has the row {sand}, which the warning does not list"


tell(story)
