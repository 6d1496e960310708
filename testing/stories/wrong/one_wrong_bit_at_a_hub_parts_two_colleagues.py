"""One bit rots in the hub's `mailboxes.db`, in the row that says that Ann's parcel key is for Ben. From then on he is shown none of her parcels, not even
those that she posts later. Every `sync` of both exits 0, and tells her that her work is left there and him that he has collected what was waiting.

Promises: 22, 23 (a hub that drops things costs only time; MAILBOX: a damaged file is thrown away), 21.
Right result: Ben collects her work within a few visits, or she is not told that it is left.
Cause: hub mailbox/store.rs keeps its rows with no checksum, posting.rs never writes a known key's wraps again, and listing.rs `add_parcels` moves Ben's
cursor past what it does not show him. Ann's receipt is her own wrap alone, and she goes on using that key.
"""
from office import *
from hubs import *


def story():
    hub = Hub()
    ann, ben = office([hub], "Ben")
    hub.stop()
    file, key = hub.home / "mailboxes.db", bytes.fromhex(ben.key)
    with closing(sqlite3.connect(file)) as database:
        query = "SELECT wrap FROM wraps JOIN keys ON keys.row = wraps.key WHERE poster = ? AND recipient = ? ORDER BY keys.row DESC"
        wrap, = database.execute(query, [bytes.fromhex(ann.key), key]).fetchone()
    image = bytearray(file.read_bytes())
    image[image.index(key + wrap) + 31] ^= FAULT
    file.write_bytes(image)
    hub.up()
    ann.type("The hearing is tomorrow. ")
    visit(ann, ben, ann, ben, ann, ben)
    is_left = sync_says_left(ann)
    ben.show("sync", "d")
    if is_left and "hearing" not in ben.cat():
        yield f"Ann is told that her work is left at the hub, and after four visits each Ben still reads {ben.cat()!r}"


tell(story)
