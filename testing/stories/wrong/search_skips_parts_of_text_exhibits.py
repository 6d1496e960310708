"""Search reads a text exhibit that begins like an e-mail as one message, misses the rest of it, and does not say so.

A telephone note loses its lines "Message:" and "Received:". A mailbox of several messages loses all after the first, if that has parts.

Promises: 55 (text and e-mail exhibits), 56 (it names each exhibit that it could not read whole).
Right result: the words are found. For the mailbox, it would do to name it as not read whole.
Cause: web/src/exhibits/reading.ts:75-81 takes both for an e-mail. parser.ts:14-15 and :85-87 drop such lines as fields for programs,
and :79 reads one message, whose closing boundary ends the file.
Needs: chromium
Fails with: and the page reads
Known issue: Search
"""
from office import *
from texts import *
from clients import *
from browser import Page

NOTE = "From: Reception\nTo: Ann\nReceived: by hand\nMessage: the heron was paid in cash\n\nPlease call back.\n"
MAILBOX = """From ann@example.org Mon Jan  1 10:00:00 2024
From: ann@example.org
Subject: First
MIME-Version: 1.0
Content-Type: multipart/alternative; boundary="b"

--b
Content-Type: text/plain

Good morning.
--b--

From ben@example.org Mon Jan  1 11:00:00 2024
From: ben@example.org
Subject: Second

The egret was shredded on Friday.
"""


def story():
    (ann,) = team("Notes.")
    apart(ann)
    for name, text in ("note.txt", NOTE), ("inbox.mbox", MAILBOX):
        (PLACE / name).write_text(text if FAULT else "A copy\n\n" + text)
        ann.ask("attach", "d", PLACE / name)
    page = Page()
    page.visit(ann, "search")
    for words, passage, name in ("heron", "paid in cash", "note.txt"), ("egret", "shredded", "inbox.mbox"):
        page.fill("input[type=search]", words)
        page.settle()
        shown = page.js("document.querySelector('main').textContent")
        if passage not in shown and not (name == "inbox.mbox" and name in shown):
            yield f"{words!r} is in {name}, and the page reads {' '.join(page.main().split())!r}"


tell(story)
