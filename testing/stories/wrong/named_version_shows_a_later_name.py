"""A named version shows each document under the name that it has now, and Compare says of a renamed one that it "is the same in both".

Ann names "As filed" when the document is "Draft offer, not for service". Ben then renames it "Offer as served".

Promises: 62 (a named version reads the same whatever is later edited), 63.
Right result: History, at "As filed", gives the name that the document had then.
Cause: tideline editor/history.rs:17-26 gives a version no name, so web/src/screens/History.tsx:49 shows the present one.
Needs: chromium
Fails with: Draft offer, not for service
"""
from office import *
from texts import *
from clients import *
from browser import Page

THEN, NOW = "Draft offer, not for service", "Offer as served"


def story():
    ann, ben = team("The claim is denied.", "Ben")
    apart(ann, ben)
    offer = make(ann, THEN, ["We offer 5,000."])
    name_version(ann, "As filed")
    hear(ben, ann)
    if FAULT:
        ask(ben, "filing", {"rename": {"document": offer, "name": NOW}})
    hear(ann, ben)
    page = Page()
    page.visit(ann, "history", NOW if FAULT else THEN)
    page.choose("As filed")
    print(page.main())
    assert "We offer 5,000." in page.main()
    if THEN not in page.main():
        yield f"in 'As filed' it was {THEN!r}, and the page calls it {page.js('document.querySelector(`main h1`).innerText')!r}"


tell(story)
