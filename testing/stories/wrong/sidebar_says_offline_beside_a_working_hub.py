"""The sidebar said "offline" while the hub was connected and had all of Ann's work, just as it does when that hub is down.

With CONTROL=1 her colleague is online too, until the hub stops.

Right result: the sidebar tells a working hub from none.
Needs: chromium
"""
from office import *
from hubs import Hub, office, status_says_left
from browser import Page


def beside_sync(page, peer):
    page.visit(peer, "write")
    return page.js("[...document.querySelectorAll('nav a')].find(it => it.innerText.startsWith('Sync')).innerText")


def story():
    hub = Hub()
    ann, ben = office([hub], "Ben")
    ann.up()
    if not FAULT:
        ben.up()
        assert until(lambda: ann.ask("status", "d")["peers"], 30), "they did not meet"
    assert until(lambda: status_says_left(ann), 30), "the work was not left"
    page = Page()
    working = beside_sync(page, ann)
    ben.stop()
    hub.stop()
    assert until(lambda: "is not connected" in ann.run("status", "d").stdout, 60), "the hub's stop was not noticed"
    down = beside_sync(page, ann)
    print(repr(working), repr(down))
    if working == down:
        yield f"the sidebar says {working!r} whether the hub works or not"


tell(story)
