"""A mention of one colleague tells another "mentioned you", if their names begin alike: Dr. Wu and Dr. Lee, or O'Brien and O'Neil.

The comments here are just what the editor's list of choices writes: an @ and the whole name.

Promises: 52 and 54 (mentions).
Right result: only the person who is named is told so.
Cause: tideline editor/unread.rs:274-280 compares only the letters before the first stop, apostrophe or space; web/src/screens/Mentions.tsx:13 too.
Fails with: is told 'mentioned you' of
Known issue: Comments
"""
from office import *
from texts import *
from clients import *


def story():
    ann, *others = team("The fee is 400 pounds.", *(["Dr. Wu", "Dr. Lee", "O'Brien", "O'Neil"] if FAULT else ["Wu", "Lee", "Brien", "Neil"]))
    apart(ann, *others)
    for named in others[::2]:
        comment(ann, "400", f"@{named.name} please approve this.")
    for peer in others:
        hear(peer, ann)
        told = [it["text"] for document in ask(peer, "unread")["documents"] for it in document["remarks"] if it["mentions_you"]]
        print(peer.name, told)
        if told != [f"@{peer.name} please approve this."] * (peer in others[::2]):
            yield f"{peer.name} is told 'mentioned you' of {told}"


tell(story)
