"""Once a removed editor's flood is set aside, an open History page saves evidence with drafts that were written after the version on its screen.

The work is set aside when the dossier is next opened, here by a restart of the peer, which the page outlives.
The page says "Saved and checked", and that it holds "-46 edits beyond" the version. Restore, and naming "the latest version", go by the same number.

Promises: 65 (no later edits unless that is ticked), 64.
Right result: the file is of the version on screen, or none is made.
Cause: web/src/screens/History.tsx:32-41 knows a version by this peer's count of operations. Setting work aside renumbers them
(tideline-sync set_aside/division.rs), and tideline editor/versions.rs:180 and :192 take too large a count for the present. The editor's own
`Moment` has an id for this (editor/protocol.rs:35-41).
Needs: chromium
Fails with: The defendant denies the debt
"""
from office import *
from texts import *
from clients import *
from browser import Page


def restart(peer):
    """At the same address, so that an open page goes on."""
    peer.stop()
    words = f"--json up --listen {peer.listen} --api {peer.started['api'].split('//')[1].rstrip('/')} --no-open --no-discovery --manual".split()
    peer.process = subprocess.Popen(peer.command(*words), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    peer.started = json.loads(peer.process.stdout.readline())


def story():
    ann, ben, cat = team("The defendant denies the debt.", "Ben", "Cat")
    apart(ann, ben, cat)
    for number in range(10):
        make(ben, f"dump {number}", [prose(0.8 if FAULT else 0.001)])
    hear(cat, ben)
    page = Page()
    page.visit(cat, "history", "story")
    held = operations(cat)
    ann.ask("revoke", "d", ben.key)
    hear(cat, ann)
    restart(cat)
    assert not FAULT or until(lambda: cat.ask("status", "d")["set_aside"], 30), cat.ask("status", "d")
    change(cat, "denies", "ADMITS")
    page.settle(6)
    print(held, "operations then, and", operations(cat), "now")
    on_screen = page.js("document.querySelector('.sheet').innerText").strip()
    page.click("^Evidence")
    page.click("^Save")
    page.wait(lambda: page.downloaded() or page.js("!!document.querySelector('dialog [role=alert]')"))
    print("The page says:", page.said())
    if not page.downloaded():
        assert FAULT
        return
    court = stranger_with(page.downloaded().read_bytes())
    if court.cat() != on_screen:
        yield f"History shows {on_screen!r}, and its evidence reads {court.cat()!r}"


tell(story)
