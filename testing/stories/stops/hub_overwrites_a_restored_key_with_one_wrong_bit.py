"""A hub is set up again and starts once. Its backed-up `key` is put back as OPERATING.md says, with one wrong bit in its checksum. The hub writes
the first start's key over it without a word, and comes up as another, which no laptop can use.

Promise: 88, 90 and 115. One wrong byte is repaired, worse is reported, and a hub keeps its address.
Right: it has its old address, or refuses to start and leaves the file.
Cause: store key.rs, `read_or_create`, takes any unreadable `key` for a damaged twin of `key.copy`, however many of their bytes differ.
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

    backup[40] ^= FAULT
    (hub.home / "key").write_bytes(backup)
    try:
        hub.up()
    except json.JSONDecodeError:
        assert FAULT and (hub.home / "key").read_bytes() == backup
        return
    if hub.address != address:
        is_kept = any(it.read_bytes()[:32] == backup[:32] for it in hub.home.rglob("key*"))
        yield f"the hub came up as another, and the restored key is {'kept' if is_kept else 'overwritten'}"


tell(story)
