"""Search reads a Polish text exhibit from Windows as Western European, so "Łódź" is missed, and does not say that it guessed.

An import of the same file warns of the guess.

Promises: 55, 56 (it names each exhibit that it could not read whole).
Right result: the word is found, or the exhibit is named as one that may have been misread.
Cause: web/src/exhibits/reading.ts:37-40 drops `is_guess`.
Needs: chromium
Fails with: is in umowa.txt, and the page reads
Known issue: Search
"""
from office import *
from texts import *
from clients import *
from browser import Page


def story():
    (ann,) = team("Notes.")
    apart(ann)
    (PLACE / "umowa.txt").write_text("Pan Wałęsa podpisał umowę w mieście Łódź.", encoding="cp1250" if FAULT else "utf-8")
    ann.ask("attach", "d", PLACE / "umowa.txt")
    page = Page()
    page.visit(ann, "search")
    for words in "Łódź", "Walesa":
        page.fill("input[type=search]", words)
        page.settle()
        if "umowa.txt" not in page.js("document.querySelector('main').textContent"):
            yield f"{words!r} is in umowa.txt, and the page reads {' '.join(page.main().split())!r}"


tell(story)
