"""After a move, Ann copies Ben's late work across. Ben, who has not heard, then strikes out his clause, and rewords his comment to "I do NOT approve". A second `move --copy-missed` says "Nothing is left to copy". In the new dossier the clause is live and he approves.

Promises: 86 (--copy-missed brings late work across), 30.
Right result: the new dossier gets a copy with the striking and the new wording.
Cause: tideline moving/contents.rs `missed` takes a document for copied if its name, bare text and number of remarks match; formatting and the remarks' words are not compared. A late renaming or deletion is likewise "nothing".
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben = team("The rent is 400.", "Ben")
    apart(ann, ben)
    ann.ask("move", "d")
    change(ben, "400.", "400. Pets are allowed.")
    remark = comment(ben, "400", "I approve.")
    if FAULT:
        hear(ann, ben)
        assert "Copied" in ann.show("move", "d", "--copy-missed").stdout
    emphasize(ben, id_of(ben), "Pets are allowed.", "strike")
    ask(ben, "comments", {"reword": {"remark": remark, "text": "I do NOT approve."}})
    hear(ann, ben)
    said = ann.show("move", "d", "--copy-missed").stdout.strip()
    if not any("<strike>Pets" in text for it in ask(ann, "documents") for _, text in reading(ann, it["id"])):
        yield f"it says {said!r}, and the clause that Ben struck out is live"
    if not any("NOT approve" in it for it in remarks(ann)):
        yield f"his comment reads {remarks(ann)}"


tell(story)
