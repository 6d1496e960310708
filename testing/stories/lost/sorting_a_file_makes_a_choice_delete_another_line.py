"""Ann sorts the lines of an exported file and imports it, while Ben corrects one figure. Choosing his correction deletes another creditor.

Nothing is reworded. In the first list his 999 for Abbot lands in Turner's line, as "999480". In the second the mark is on Owens, whom
nobody touched, and its only wording is Moore's. After the choice Turner, or Owens, is gone, the corrected creditor is listed twice with
two figures, and nothing is marked. Of 300 random lists of 3 to 20 lines, 43 lose a line so; of those with 20 lines, a third do.

Promises: 60 (a choice changes nothing else), 61 (a moved clause has one mark, and one choice carries the colleague's words), 49, 67.
Right result: once Ben's wording is chosen, the text is the sorted list with his figure, and every other line as it was.
Cause: tideline content/diff.rs:40-47 compares word by word a line that has moved away with the one that took its place, and so keeps
"is owed ... pounds for" of Abbot's line as part of Turner's. Sentences that both texts hold whole are never paired as moves first.
Fails with: choosing Ben's figure for
"""
from office import *
from texts import *

LISTS = {
    "Abbot": [("Turner", 480, "tiles"), ("Nolan", 360, "sand"), ("Shaw", 320, "lime"), ("Abbot", 120, "pipes")],
    "Moore": [("Owens", 730, "cement"), ("Moore", 400, "rope"), ("Green", 210, "bricks"), ("Jones", 530, "copper"), ("Baker", 490, "slate")],
}


def spelt(debts):
    return "".join(f"{who} is owed {sum} pounds for {goods}.\n" for who, sum, goods in debts)


def story():
    ann, ben = team("start", "Ben")
    for name, debts in LISTS.items():
        ann.put(name, spelt(debts))
        hear(ben, ann)
        folder = PLACE / name
        ann.ask("export", "d", folder)
        order = sorted(debts) if FAULT else debts
        (folder / f"{name}.md").write_text(spelt(order))
        ann.ask("import", "d", folder)
        change(ben, str(next(sum for who, sum, _ in debts if who == name)), "999", after=f"{name} is owed ", document=name)
        meet(ann, ben)
        print(ann.cat(name))
        for _ in range(5):
            for mark in marks(ann, name)[:1]:
                print("marked:", repr(mark["text"]), "with the wordings", [it["text"] for it in mark["wordings"]])
                merit = lambda it: (f"{name} is owed 999 " in it["text"], any(who["name"] == "Ann" for who in it["authors"]))
                ann.ask("choose", "d", mark["id"], 1 + mark["wordings"].index(max(mark["wordings"], key=merit)))
        meet(ann, ben)
        right = spelt((who, 999 if who == name else sum, goods) for who, sum, goods in order)
        if (text := ben.cat(name)) != right:
            gone = [who for who, _, _ in debts if who not in text]
            yield f"choosing Ben's figure for {name} deleted the line of {gone}, and left {text!r} with {len(marks(ben, name))} marks"


tell(story)
