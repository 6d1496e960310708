"""Restoring the excluded work of two people, one of whom corrected the other, brings back the uncorrected figure and a deleted sentence, unmarked.

Dee writes two sentences. Ben makes her 500 into 900, and deletes the second. Both are excluded, and Ann restores all. She gets
"...pay 500 pounds. Pets are allowed.900". Ben's deletions were never listed, and can no longer be restored.

Promises: 19 (excluded work is kept, and can be restored; CLI: "A replacement is restored whole"), 34 (a sentence that nobody wrote is marked).
Right result: the text reads as it did for Ben, who had seen all of it.
Cause: tideline-core dossier/passage.rs:96-101 and :254-261 work out each author's passages as if nobody else's were restored, so a deletion of excluded
text is no passage. Each copy is then hung before its own original (:233), so Ben's figure lands after Dee's whole copy.
Fails with: The tenant shall pay 500 pounds. Pets are allowed
"""
from office import *
from texts import *


def story():
    ann, ben, dee = team("Rent is due. Notice is written.", "Ben", "Dee")
    change(dee, "", " The tenant shall pay 500 pounds. Pets are allowed.", after="due.")
    hear(ben, dee)
    corrector = ben if FAULT else dee
    change(corrector, "500", "900")
    change(corrector, " Pets are allowed.", "")
    meet(ben, dee)
    for who in ben, dee:
        ann.ask("revoke", "d", who.key)
    hear(ann, ben)
    print([(it["author"]["name"], it["deleted"], it["text"]) for it in ann.ask("excluded", "d")["passages"]])
    ann.show("restore", "d", "--all")
    ann.run("restore", "d", "--all")
    if ann.cat() != ben.cat():
        yield f"with {len(marks(ann))} marked and {ann.ask('excluded', 'd')['waiting']} left to restore, the story reads {ann.cat()!r}"


tell(story)
