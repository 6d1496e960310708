"""With the hub down, Sync shows backticks and a command for a terminal, and tells the only admin to tell an admin.

Right result: words that she can act on.
"""
import re

from office import *
from browser import Page
from hubs import Hub, office


def story():
    hub = Hub()
    ann, ben = office([hub], "Ben")
    if FAULT:
        hub.stop()
    else:
        ben.up()
    ann.up()
    page = Page()
    page.visit(ann, "sync")
    page.wait(lambda: ("trouble with the hub" if FAULT else "Up to date") in page.main())
    page.settle()
    for line in page.main().splitlines():
        if re.search("`|tell an admin", line, re.IGNORECASE):
            yield f"Sync tells the only admin {line!r}"


tell(story)
