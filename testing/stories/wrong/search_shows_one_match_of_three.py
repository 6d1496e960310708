"""A fixed bug. It was this: a name is on lines 21, 201 and 381 of a text exhibit with no blank lines. Search says "1 result", and shows only the first. So too for three rows of a CSV.

With CONTROL=1 the files have blank lines between their lines.

Right result: all three places are shown, or the page says that there are three.
Needs: chromium
"""
import re

from office import *
from texts import team
from clients import apart
from browser import Page

PLACES = {21: "heron", 201: "egret", 381: "bittern"}
FILES = {"calls.txt": ("Okafor", "A call from {} about the {} was put through."), "payments.csv": ("Lindqvist", "March,{},{},paid by transfer")}


def story():
    (ann,) = team("Notes.")
    apart(ann)
    for name, (person, line) in FILES.items():
        lines = [line.format(person, PLACES[nth]) if nth in PLACES else line.format("Smith", "lease") for nth in range(1, 401)]
        (PLACE / name).write_text(("\n" if FAULT else "\n\n").join(lines) + "\n")
        ann.ask("attach", "d", PLACE / name)
    page = Page()
    page.visit(ann, "search")
    for name, (person, _) in FILES.items():
        page.fill("input[type=search]", person)
        page.settle()
        shown = page.main()
        assert name in shown and person in shown, shown
        missed = [nth for nth, word in PLACES.items() if word not in shown]
        if missed and not re.search(r"\b(3|three|(2|two) (more|other|further))\b", shown, re.I):
            yield f"{person} on lines {missed} of {name} is neither shown nor counted: the page says {page.said()!r}"


tell(story)
