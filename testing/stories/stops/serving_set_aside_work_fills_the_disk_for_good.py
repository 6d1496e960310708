"""A colleague's sync, which brings Ben nothing, takes all the room on his disk, and he can save nothing even after a restart.

Ben has set aside 5 MB of a removed editor's, and has 3 MB free. Cy, who lacks that work, syncs with him. Ben's peer begins a second copy of
all of it, runs out of room, and keeps the part that it wrote. Each start tries again, and takes what the last stop freed. On b38d5bc3 he
keeps his 3 MB and goes on saving. In the control Cy does not sync. It needs root, for a small disk.

Promises: 31, 32 and 112 (an author may always save).
Right result: work that is only served is not written again, or a copy that fails gives its room back. Ben's edit is saved.
Cause: since 095e91b9 tideline-sync set_aside/sharing.rs `compare_set_aside` brings the work back for any member who lacks it, and `bring_back` sets
`is_rewrite_due`. tideline-node dossier/set_aside.rs `add_packs` leaves its packs behind on an error, so the manifest no longer matches at any start.
"""
from office import *
from texts import *
from disks import fill, peer_on_disk


def story():
    ann, dee, cy = team("The port denies it.\n", "Dee", "Cy")
    ben = peer_on_disk("Ben", 60)
    ann.grant(ben)
    dee.put("report", prose(5))
    ann.ask("revoke", "d", dee.key)
    hear(cy, ann)
    hear(ben, ann, dee)
    ben.type("Weeks later. ")
    ben.up("--manual")
    assert ben.ask("status", "d")["set_aside"]
    filler = fill(ben)
    os.truncate(filler, filler.stat().st_size - 3_000_000)
    if FAULT:
        cy.ask("sync", "d", "--with", ben.address)
    for _ in range(2):
        until(lambda: shutil.disk_usage(ben.home).free < 100_000, 4)
        ben.stop()
        ben.up("--manual")
    time.sleep(2)
    refused = [ben.show("edit", "d", "story", "--at", 0, "--insert", "Word ").returncode for _ in range(10)]
    if refused[-1]:
        yield f"Ben cannot save one word after two restarts, and has {shutil.disk_usage(ben.home).free} of his 3000000 bytes free"


tell(story)
