"""Ann writes "press@cat.com" in a comment, and Cat is told that she is mentioned.

Right result: she is not.
"""
from office import *
from clients import apart, ask, comment
from texts import hear, team


def story():
    ann, cat = team("The fee is 400 pounds.", "Cat")
    apart(ann, cat)
    comment(ann, "400", f"Write to press@{'cat' if FAULT else 'port'}.com about this.")
    hear(cat, ann)
    (remark,) = ask(cat, "unread")["documents"][0]["remarks"]
    if remark["mentions_you"]:
        yield f"Cat is told that she is mentioned in {remark['text']!r}"


tell(story)
