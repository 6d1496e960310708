"""History shows a document as a part of "As filed" although it had been deleted before that version, whose evidence does not list it.

Ann deletes "Admissions", names the version, and later brings the document back. A document that is renamed later has its new name there too.

Promises: 62 (a named version reads the same whatever is later edited), 64.
Right result: History says that the document was deleted in that version, or did not exist in it.
Cause: tideline editor/history.rs:40 asks `document_with_id`, which finds deleted documents too (tideline-core dossier/content.rs:131-136).
Needs: chromium
Fails with: As filed' had no Admissions, and History shows it there as reading
"""
import re

from office import *
from texts import *
from clients import *
from browser import Page


def story():
    (ann,) = team("The claim is denied.")
    apart(ann)
    if FAULT:
        draft = make(ann, "Admissions", ["We admit the debt."])
        ask(ann, "filing", {"delete": {"document": draft}})
    version = name_version(ann, "As filed")
    ask(ann, "filing", {"recover": {"document": draft}}) if FAULT else make(ann, "Admissions", ["We admit the debt."])
    court = stranger_with(ask(ann, f"evidence/{version}", raw=True))
    assert [it["name"] for it in ask(court, "documents")] == ["story"]
    page = Page()
    page.visit(ann, "history", "Admissions")
    page.choose("As filed")
    print(page.main())
    if "We admit the debt" in page.main() and not re.search("delet|not exist|not (in|listed|part)", page.main()):
        yield "'As filed' had no Admissions, and History shows it there as reading 'We admit the debt.'"


tell(story)
