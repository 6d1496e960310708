"""A hub's machine dies. Its operator has backed up the file `key`, as OPERATING.md says. She sets the service up again, which starts it
once, stops it, puts `key` back and starts it. The hub ignores that file without a word, and comes up as another, so no laptop can use it.

Promise: 115 and 23. A hub keeps its address if its key is backed up, and a wiped one costs only time.
Right: the hub has its old address, and the laptops converge through it.
Cause: store key.rs:65-69 prefers whichever copy opens a record. The first start's `key.copy` opens `hub-port` (cli commands/hub.rs:78), and key.rs:33-37 says nothing of two copies that differ.
Fails with: with its key put back, the hub has
"""
from office import *
from hubs import *


def story():
    hub = Hub()
    ann, ben = office([hub], "Ben")
    address, key = hub.address, (hub.home / "key").read_bytes()
    hub.kill()
    shutil.rmtree(hub.home)

    hub.home.mkdir()
    if FAULT:
        hub.up()
        hub.stop()
    (hub.home / "key").write_bytes(key)
    hub.up()

    ann.type("Urgent. ")
    ann.show("sync", "d")
    visit(ben)
    if hub.address != address or "Urgent" not in ben.cat():
        yield f"with its key put back, the hub has {'its old' if hub.address == address else 'another'} address, and Ben reads {ben.cat()!r}"


tell(story)
