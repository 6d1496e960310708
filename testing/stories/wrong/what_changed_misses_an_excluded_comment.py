"""A removal takes out a comment that Ben has read, and What changed tells him of the removal alone. Of excluded text it does tell him.

Promise: 54 (the guide: "any work that a removal has taken out").
Right result: the document is listed, with Cat among those whose work in it no longer counts.
Cause: tideline editor/unread.rs:177-181 finds a remark's document only among the threads that count now, and :217-226 finds none for a
comment or a reply.
Fails with: Cat's comment has gone, and What changed does not say that any work
Known issue: Compare and What changed
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben, cat = team("The fee is 400 pounds.", "Ben", "Cat")
    apart(ann, ben, cat)
    comment(cat, "400", "The client has approved this figure.")
    if not FAULT:
        cat.type("Approved. ")
    hear(ben, cat)
    assert remarks(ben)
    mark_read(ben)
    ann.ask("revoke", "d", cat.key)
    hear(ben, ann)
    assert not remarks(ben)
    unread = ask(ben, "unread")
    print(unread)
    in_documents = any(person["key"] == cat.key for it in unread["documents"] for person in it["excluded"])
    if not in_documents and not any(it["is_excluded"] for it in unread["others"]["listed"]):
        yield "Cat's comment has gone, and What changed does not say that any work was taken out"


tell(story)
