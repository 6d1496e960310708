"""Ann moves the dossier, the always-on reader follows, and she shuts her laptop. Ben, with no peer running, syncs with the reader, and is told to `follow`.
That seeks only Ann and fails, though the reader that he has just synced with is online and has the new dossier.

Promises: 30, 108 (commands work with or without a peer).
Right result: he joins through the reader, as he does if his peer runs.
Cause: node network/request.rs:274-283 (`ticket_after_move`) lists the mover and those who are connected just now, and a command's own peer has no connections.
"""
from office import *
from moves import move, offline_office


def story():
    old, ann, reader, ben = offline_office(Shelf="reader", Ben="editor")
    reader.up()
    ann.up()
    new = move(ann)
    ann.ask("sync", old, "--with", reader.address)
    reader.ask("follow", old)
    ann.stop()
    if not FAULT:
        ben.up()
    ben.ask("sync", old, "--with", reader.address)
    ben.show("follow", old, "--yes")
    if ben.cat(dossier=new) != "start":
        yield "`follow` fails, though the reader is online and has the new dossier"


tell(story)
