"""Moving a chapter six times takes away, in another document, the choice that carries a colleague's sub-clause to a moved clause.

Ann moves the clause on liability while Ben adds "This does not apply to fraud." beneath it. That has one mark, whose wording brings his
sub-clause along. Before settling it, she moves a chapter of 23 kB in her story six times. The mark then only asks how the sub-clause
is to be styled. Whichever she chooses, it stays under the clause on payment, and nothing is marked. The control moves no chapter.

Promise: 61 (a moved clause has one mark, and one choice carries the colleague's sub-clauses).
Right result: after one choice, the sub-clause follows the clause on liability.
Cause: tideline-core dossier/merge/collision/moved_lines/mod.rs:87-94. All of an author's notes of moved lines share one budget
(trail.rs:65), and are read newest first, even those that nobody disputes. When it is spent, the older notes are passed over.
Fails with: The Buyer shall pay in 30 days
Known issue: Moved clauses
"""
from office import *
from texts import *
from clients import *

DELIVERY, PAYMENT, LIABILITY, LAW = "The Supplier shall deliver gravel.", "The Buyer shall pay in 30 days.", "Liability is capped at 400 pounds.", "English law applies."
FRAUD = "This does not apply to fraud."


def move(peer, name, words, before):
    ask(peer, "edit", {"document": name, "at": peer.cat(name).index(words), "delete": len(words)})
    ask(peer, "edit", {"document": name, "at": peer.cat(name).index(before), "insert": words})


def story():
    lines = prose(0.05).splitlines(True)[:500]
    ann, ben = team("".join(lines) + "The end.", "Ben")
    apart(ann, ben)
    supply = make(ann, "supply", [("number 0", it) for it in (DELIVERY, PAYMENT, LIABILITY, LAW)])
    hear(ben, ann)
    move(ann, "supply", LIABILITY + "\n", PAYMENT)
    end = ben.cat("supply").index(LIABILITY) + len(LIABILITY)
    edit(ben, supply, [(end, 0, "\n" + FRAUD)], [("paragraph", end + 1, end + 2, "number 1")])
    meet(ann, ben)
    offered = lambda: [[it["text"] for it in mark["wordings"]] for mark in marks(ann, "supply")]
    print("offered at first:", offered())
    for nth in range(6 if FAULT else 0):
        move(ann, "story", "".join(lines[:250]), lines[250] if nth % 2 else "The end.")
    print("offered now:", offered())

    if offered():
        choose(ann, FRAUD, "supply")
    shown = reading(ann, supply)
    print(*shown, sep="\n")
    if shown != [("number 1" if it == FRAUD else "number 0", it) for it in (DELIVERY, LIABILITY, FRAUD, PAYMENT, LAW)]:
        texts = [text for _, text in shown]
        yield f"after the choice, {FRAUD!r} stands under {texts[texts.index(FRAUD) - 1]!r}, with {len(offered())} marks"


tell(story)
