"""Work that is saved after a home is restored from a backup vanishes at the next sync, taken by a deletion that was made before it was typed.

Ann adds a sentence, and Ben deletes it. Her laptop is put back from a backup that has neither. She adds the sentence, and is told that it is
saved. When she syncs it is gone, everywhere: not marked, not listed as excluded, and with no trace of her second save in the history.
The words need not be the same. After his restore, Cy starts "notes" with a new interview; it is filed among the deleted, as his old "notes" was.

Promises: 1 (a saved edit is never lost), 29 (restoring an old copy is safe), 3.
Right result: what was saved after the restore is in a listed document. Nobody who had seen it has deleted it.
Cause: an edit's id, and even its salt (tideline-core dossier/draft.rs:80), follow from its author, links and content alone, and a restored copy follows
the same `prev` with nothing new in its links (dossier/next_links.rs:49-59). So the new edit is the old operation, which the deletion names.
Fails with: the sentence that Ann saved after her restore is gone: all read
"""
from office import *
from texts import *
from disks import back_up, restore

SENTENCE = " Interest is claimed at 8%."
INTERVIEW = "The harbour master says that the pier was sold in May."


def story():
    ann, ben, cy = team("The invoice is unpaid.", "Ben", "Cy")
    ben.up("--manual")
    backups = [(peer, back_up(peer)) for peer in (ann, cy)]
    change(ann, "", SENTENCE, after="unpaid.")
    cy.put("notes", "Ring the port.")
    hear(ben, ann, cy)
    change(ben, SENTENCE, "")
    api(ben, "d/filing", {"delete": {"document": next(it["id"] for it in api(ben, "d/documents") if it["name"] == "notes")}})
    for peer, backup in backups:
        hear(peer, ben)
        if FAULT:
            restore(peer, backup)

    assert SENTENCE not in ann.cat() and not cy.cat("notes")
    change(ann, "", SENTENCE, after="unpaid.")
    cy.put("notes", INTERVIEW)
    assert SENTENCE in ann.cat() and cy.cat("notes") == INTERVIEW
    for peer in ann, cy, ann:
        peer.ask("sync", "d", "--with", ben.address)
    assert agree(ann, ben, cy)
    listed = {it["name"]: ben.cat(it["name"]) for it in api(ben, "d/documents")}
    print(listed, len(marks(ann)), "marked,", len(ann.ask("excluded", "d")["passages"]), "excluded")
    if SENTENCE not in listed["story"]:
        yield f"the sentence that Ann saved after her restore is gone: all read {listed['story']!r}"
    if not any(INTERVIEW in text for text in listed.values()):
        yield "the new document that Cy saved after his restore is deleted"


tell(story)
