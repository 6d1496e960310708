"""Ann and Ben each name a version "Final" while apart. History offers the two under the same words.

Right result: they can be told apart.
"""
from office import *
from browser import Page
from clients import apart, name_version
from texts import change, hear, team


def story():
    ann, ben = team("The fee is 400 pounds.", "Ben")
    apart(ann, ben)
    change(ben, "400", "900")
    name_version(ann, "Final")
    name_version(ben, "Final" if FAULT else "Final offer")
    hear(ann, ben)
    page = Page()
    page.visit(ann, "history", "story")

    def offered():
        return [it for it in page.js("[...document.querySelector('main select')?.options ?? []].map(it => it.text)") if "Final" in it]

    page.wait(lambda: len(offered()) == 2)
    if len(set(offered())) == 1:
        yield f"History offers two versions as {offered()[0]!r}"


tell(story)
