"""Compare says that Ann's work is "excluded", in a dossier where nobody was ever removed, if the two versions were named while apart.

Ann makes 400 into 500 and names "Sent to counsel". Ben changes another sentence and names "Sent to client". From one to the other,
the page reads "500 by Ann, excluded" and "400 back, as the deletion by Ann is excluded".

Promise: 63 (Compare shows who wrote or deleted each part).
Right result: the differences are shown, and nothing is called excluded.
Cause: web/src/screens/Hunks.tsx:83-90 takes whatever the later version lacks for excluded, and History.tsx:147 orders the two by arrival.
tideline editor/comparison.rs:44-46 gives no way to tell "not in that version" from "excluded".
Needs: chromium
Fails with: nothing is excluded, and Compare reads
Known issue: Compare and What changed
"""
from office import *
from texts import *
from clients import *
from browser import Page


def story():
    ann, ben = team("The fee is 400 pounds.\nWe ask for costs.", "Ben")
    apart(ann, ben)
    change(ann, "400", "500")
    first = name_version(ann, "Sent to counsel")
    if not FAULT:
        hear(ben, ann)
    change(ben, "costs", "interest")
    name_version(ben, "Sent to client")
    meet(ann, ben)
    assert ann.ask("status", "d")["excluded"] == 0
    page = Page()
    page.visit(ann, "history", "story")
    page.click("^Compare")
    page.choose("Sent to client")
    page.js(f"(it => (it.value = {first!r}, it.dispatchEvent(new Event('change', {{bubbles: true}}))))(document.querySelector('select[aria-label^=From]'))")
    page.settle()
    shown = " ".join(page.js("document.querySelector('[aria-label=Changes]').innerText").split())
    assert "interest" in shown, shown
    if "excluded" in shown:
        yield f"nothing is excluded, and Compare reads {shown!r}"


tell(story)
