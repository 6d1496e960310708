# A colleague makes a bare pack too

**The problem.** Only the author of a removal sent it [bare](bugs/removal_lost_with_its_authors_disk.md). A colleague who had applied it passed on a mere notice, ahead of the rest. If both disks were then lost, its subject was neither in nor out.
The audit's storms ended so now and then: in one, two disks were set back within 0.7 s of a removal.

| Option | For | Against |
|---|---|---|
| The colleague keeps the author's signed pack | The hearer's rules stay as they are | The author sends no such pack when the removal goes whole, or in a bundle, so each would need one more. It must be stored, and forgotten some time. It was cut to what the first hearer lacked, and the next may lack more. |
| **The colleague makes a pack, and signs it himself** | Nothing is stored. It works after a restart, however the removal came, and is cut for each hearer. The same code makes both. | A hearer must keep packs from editors and readers too |

The first was the plan, and was not built. The author signs a pack only so that nobody can put another in its place, and a colleague's signature does that as well, since each signer has a share of the room.
A member who is no admin gets a share only for a pack that brings a standing notice, and is the first to give way. So sixteen hostile keys can crowd out a colleague's pack, though not the author's.

**When to stop.** A pack takes about 170 bytes for each author. If everyone sent one, each of 300 members would get some 50 kB more from each of six partners, for every removal, and so would every catch-up that holds one.
So none is sent once a third member is known to hold the operation: because he sent it, or has built on it (`bare/witnesses.rs`). The cost then falls only on the author's own partners, and word outlasts any two disks.
An outsider is sent the pack regardless, where he may be sent the operation, or he would learn that somebody has written since.

**Tests.** In `lost_disk::`, `nobody_is_stranded_when_whoever_passed_the_word_on_loses_a_disk_too`, which was expected to fail, and the two after it. No limit of the tests on thin lines had to change.
