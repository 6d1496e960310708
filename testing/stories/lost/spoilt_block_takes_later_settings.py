"""A spoilt block took the settings that followed it, a format that a later one partly covered, and whatever was given before a move.
Restoring could also overwrite what a colleague had given amid the stranded work.

Right result: each is given again, except over a colleague's, where `excluded` and `restore` say whose stays. After a move, each is listed.
"""
import socket
from office import *
from clients import apart, ask, comment, emphasize, id_of, reading
from disks import admit, carry, offline_founder, spoil, written_by

LEASE = "The rent is 400 pounds a month."


def rename(peer, document, name):
    ask(peer, "filing", {"rename": {"document": document, "name": name}})


def story():
    ann, ben = offline_founder("Ann"), Peer("Ben")
    # The hub is only listed. Its port is held here, and refuses every call.
    port = socket.socket()
    port.bind(("127.0.0.1", 0))
    hub = f"http://127.0.0.1:{port.getsockname()[1]}"
    for name in "lease", "draft", "memo":
        ann.put(name, LEASE)
    admit(ann, ben)
    apart(ann, ben)
    lease, draft, memo = (id_of(ann, name) for name in ("lease", "draft", "memo"))
    thread = comment(ann, "400", "Is this right?", "lease")
    emphasize(ben, lease, "pounds", "link", "https://ben.example/")
    rename(ben, memo, "Ben's memo")
    ann.stop()
    ben.stop()
    lost = written_by(ann, lambda: ann.type(","))

    apart(ann)
    emphasize(ann, lease, "400 pounds a month", "link", "https://ann.example/")
    rename(ann, memo, "Ann's memo")
    ask(ann, "filing", {"delete": {"document": draft}})
    ask(ann, "comments", {"resolve": {"thread": thread, "resolved": True}})
    ask(ann, "name", {"who": ben.key, "name": "Benjamin"})
    ann.ask("hubs", "d", "--add", hub)
    ann.stop()
    # His work arrives amid hers, and she then builds on it.
    carry(ben, ann)
    apart(ann)
    emphasize(ann, lease, "rent", "link", "https://rent.example/")
    ann.stop()
    spoil(ann, lost)
    ann.ask("accept-loss", "d", "--yes")
    carry(ben, ann)

    listed, said = ann.show("excluded", "d").stdout, ann.show("restore", "d", "--all").stdout
    apart(ann)
    expected = "The <link=https://rent.example/>rent</> is <link=https://ann.example/>400 </><link=https://ben.example/>pounds</><link=https://ann.example/> a month</>."
    if (text := reading(ann, lease)[0][1]) != expected:
        yield f"the links read {text}"
    if (names := sorted(it["name"] for it in ask(ann, "documents"))) != ["Ben's memo", "lease", "story"]:
        yield f"the documents are {names}"
    if "Ann's memo" not in listed or listed.count("because Ben") != 2 or "because Ben" not in said:
        yield "she is not told which of her changes give way to Ben's"
    if not ask(ann, "comments")[0]["resolved"]:
        yield "the comment is open again"
    if "Benjamin" not in ann.run("members", "d").stdout or not ann.ask("hubs", "d")["hubs"]:
        yield "the name or the hub is lost"

    ask(ann, "filing", {"recover": {"document": draft}})
    ann.show("restore", "d", "--all")
    if not ann.cat("draft"):
        yield "a second restoring deletes the draft again"
    ann.run("hubs", "d", "--remove", hub)
    ann.ask("move", "d", "--yes")
    if "Ann's memo" not in ann.show("excluded", "d").stdout:
        yield "after a move, the name that she gave is not listed"


tell(story)
