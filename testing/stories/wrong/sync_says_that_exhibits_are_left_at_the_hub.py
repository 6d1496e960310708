"""With only the hub online, Ann adds an exhibit. Sync says "Everything is left at the hub", though the file is on her laptop alone.

Right result: it says that the file is not there.
"""
from office import *
from browser import Page
from hubs import Hub, office, status_says_left, visit


def story():
    ann, _ = office([Hub()], "Ben")
    if FAULT:
        (PLACE / "deed.txt").write_text(prose(0.3))
        ann.ask("attach", "d", PLACE / "deed.txt")
    ann.up()
    visit(ann)
    assert until(lambda: status_says_left(ann), 60)
    page = Page()
    page.visit(ann, "sync")
    page.wait(lambda: "left at the hub" in page.main())
    said = page.main()
    if ann.ask("exhibits", "d")["exhibits"] and "Everything is left" in said and "exhibit" not in said.lower() and "file" not in said:
        yield "the file is on her laptop alone, and Sync says that everything is left at the hub"


tell(story)
