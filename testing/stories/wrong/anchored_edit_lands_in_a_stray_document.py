"""A program edits by the API with `from`, so that others' edits cannot move its place. Ben has just renamed the document. The edit is acknowledged, but makes a new document under the old name, holding only the inserted words. The real one lacks them.

Promises: 105 (/openapi.json, Edit.from), 3.
Right result: the words go beside that character, or the request fails, as it does if the character is in another document.
Cause: tideline content/documents/mod.rs `Edit::plan` makes a missing document before it looks at `from`.
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben = team("Notes.", "Ben")
    apart(ann, ben)
    written = ask(ann, "edit", {"document": "draft", "at": 0, "insert": "The tenant may sublet."})
    hear(ben, ann)
    if FAULT:
        ask(ben, "filing", {"rename": {"document": id_of(ben, "draft"), "name": "lease"}})
    hear(ann, ben)
    try:
        ask(ann, "edit", {"document": "draft", "at": 0, "from": {"name": written["name"], "offset": 15}, "insert": "not "})
    except Refused:
        assert FAULT
        return
    texts = {it["name"]: ann.cat(it["name"]) for it in ask(ann, "documents")}
    if "The tenant may not sublet." not in texts.values():
        yield f"the edit was acknowledged, and the documents are {texts}"


tell(story)
