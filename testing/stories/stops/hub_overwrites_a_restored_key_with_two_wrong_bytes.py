"""A hub is set up again and starts once. Its backed-up `key` is put back, with two wrong bytes. The hub writes the first start's key over it
without a word, and comes up as another.

Promise: 88 and 115. One wrong byte is repaired, and worse is reported.
Right: it has its old address, or refuses to start.
Cause: store key.rs cannot tell such a file from a ruined twin of `key.copy`, which must not stop a hub.
"""
from office import *
from hubs import *


def story():
    hub = Hub()
    hub.stop()
    address, backup = hub.address, bytearray((hub.home / "key").read_bytes())
    shutil.rmtree(hub.home)
    hub.up()
    hub.stop()

    backup[3] ^= 0x55
    backup[20] ^= 0x55 * FAULT
    (hub.home / "key").write_bytes(backup)
    try:
        hub.up()
    except json.JSONDecodeError:
        assert FAULT
        return
    if hub.address != address:
        yield "the hub came up as another"


tell(story)
