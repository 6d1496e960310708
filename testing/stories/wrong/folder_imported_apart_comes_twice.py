"""Ann and Ben each import a copy of one edited folder while they are apart. Its new line and its new document are then there twice.

Cause: an import is signed as its user's own typing, and adopts only what its laptop already holds. Two are two people typing the same.
Fix: have each import name its version and what it adds, and read those that are equal as one.

Fails with: the new line is there 2 times; the new document is there 2 times
Known issue: A folder imported twice
"""
from office import *
from texts import *

LINE, PLAN = "The buyer is unknown.\n", "Call the clerk.\n"


def story():
    ann, ben = team("The pier was sold.\nWe file on Monday.\n", "Ben")
    hers, his, result = PLACE / "hers", PLACE / "his", PLACE / "result"
    ann.ask("export", "d", hers)
    (hers / "story.md").write_text(f"The pier was sold.\n{LINE}We file on Monday.\n")
    (hers / "plan.md").write_text(PLAN)
    shutil.copytree(hers, his)
    ann.ask("import", "d", hers)
    if not FAULT:
        hear(ben, ann)
    ben.ask("import", "d", his)
    meet(ann, ben)

    ann.show("export", "d", result)
    texts = {file.name: file.read_text() for file in result.glob("*.md")}
    print(f"Ann reads {texts}, with {len(marks(ann))} marked")
    for what, text in ("line", LINE), ("document", PLAN):
        if (count := "".join(texts.values()).count(text)) != 1:
            yield f"the new {what} is there {count} times"


tell(story)
