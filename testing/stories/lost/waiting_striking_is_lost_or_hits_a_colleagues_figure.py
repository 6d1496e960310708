"""While her peer is down, Ann strikes out a "not" and a rent of 400. Ben moves the first clause, and makes the rent 900. Her peer has his edits before the page reconnects.

The page then says "Saved". Her striking of "not" is gone, and Ben's 900, which she never saw, is struck out in her name. Nothing is marked or shown as unsaved.

Promises: 43, 44 (unsaved work is saved once, or shown as unsaved), 42; GUIDE: words that were struck out unseen, or moved while they were struck out, are marked.
Right result: "not" is struck out and 900 is not, or each place is marked.
Cause: web/src/text/queue.ts:92 `isUndercutBy` looks only at waiting changes of text, so waiting formats are never sent as made apart. `rebase` maps them through
Ben's steps instead, to nothing where he cut the words, and onto his own where he replaced them.
CONTROL=1: her peer goes down just after she strikes the words, and not just before.
"""
from office import *
from texts import *
from clients import *
from drafting import *
from admitted import port_of, serve

LINES = ["The garden is to be kept tidy.", "The tenant may not sublet the flat.", "Notice is in writing.", "The rent is 400 pounds a month."]


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    document = make(ann, "lease", [(CLAUSE, it) for it in LINES])
    meet(ann, ben)
    page, port, text = Desk(), port_of(ann), ann.cat("lease")
    page.visit(ann, "write", "lease")
    if FAULT:
        ann.stop()
    for word in "not", "400":
        page.select(text.index(word), len(word))
        page.keys("Control+Shift+x")
        page.wait(lambda: page.is_struck(word))
    page.settle(1)
    ann.stop()
    move_up(ben, "lease", "The tenant")
    retype(ben, "lease", "", "400", "900")
    hear(ann, ben)
    assert serve(ann, "--api", f"127.0.0.1:{port}")
    page.wait(lambda: "not answering" not in page.text())
    page.settle()
    truth = page.js("document.querySelector('[data-testid=truth]').innerText")
    now, marked = " ".join(it for _, it in reading(ann, document)), " ".join(it["text"] for it in cards(ann, "lease"))
    print(now, truth, sep="\n")
    if truth.startswith("Saved") and "<strike>not" not in now and "not" not in marked:
        yield "the page says Saved, but her striking of 'not' is gone, unmarked"
    if "<strike>900" in now and "900" not in marked:
        yield "Ben's 900, which she never saw, is struck out, unmarked"


tell(story)
