# Damage that is not forgotten

## The problem

One flipped bit in an unsynced revocation undid it in silence. The first command to open the dossier rebuilt the file
without that block, and the only report lived in that process. `verify` then passed, and the removed person was a member.
Looking for others of the kind found four more: the loader dropped a block that it could not decode; storing everything
afresh skipped a block that it could not make; a batch of which no block could be made was reported saved; and a
damaged "incomplete" record read as "complete".

There were three questions.

## Can one flipped bit simply be survived?

| Option | Costs | Survives |
|---|---|---|
| Write one's own blocks twice | Twice the bytes, and joining must know what colleagues hold. Both copies land in the same page. | A flip in one's own work |
| A second log for unsynced work | A second `fsync` for each keystroke | That, and a lost sector |
| Reed-Solomon parity in each piece | A dependency, and encoding on every write | A few flips in any piece |
| **Correct by the CRC that each piece already has** | Nothing until there is damage | One wrong byte in each piece of 16 kB, anyone's |

Only the last was built, since it is free. A CRC's syndrome, run backwards through the register, gives the place and the
value of one wrong byte (`log/repair.rs`). The answer is only a guess, which the block's BLAKE3 confirms. Three places
need more: a wrong length moves the end of what the CRC covers, so all 3,060 other values are tried; a wrong magic number
hides the piece, so the search takes three bytes of four; and the mark of the log's end is simply done without.

The store's tests used to allow a flip to lose the block that it hit. They now allow it to lose nothing. Two wrong bytes in
one piece, or a lost sector, still lose the block.

## How does a peer know that it is mended, when it cannot know what it lost?

- *When no block is stranded.* That was the old rule, and it is blind to the last block, which is the one that matters.
- *After a sync with a member.* Wrong if the work was unsynced, and the member may be the person who was removed.
- *By the ids in what is left of the block.* Nothing is left of a zeroed page or a shortened file.
- *Never: always ask the user.* Most damage is to work that colleagues hold, and a warning that is usually needless is ignored.
- **By an inventory kept apart from the log**: the names of the graph's tips, and how many blocks that covers. Holding a tip
  means holding its past, so this is exact. It also notices a log that was swapped for an older, sound one.

Writing it with each keystroke would treble the `fsync`s. It is written within ten seconds, at closing, and at once
when the set of removed people changes. Meanwhile [an addendum](bugs/loss_after_a_crash_is_reported_until_accepted.md) goes with the log's mark. The store says how far
into the log blocks may be missing, and if that is beyond both, nothing can show the loss to be mended and only the user can end the report. That takes
the loss of the addendum, or of both copies of the inventory, as well as of the blocks.

## What should it do meanwhile?

Serving nobody would be safe, but then a flipped sector on the office's always-on reader would stop a dossier until
somebody noticed. Serving everybody is the defect. The inventory lists who was removed, so there is no need to choose:
while any permission operation is missing, those people are *barred*, and sent nothing new whatever the roster says.
So is any newcomer whom no member of that time let in: the first version forgot that a barred admin, whose seat looks open,
can simply appoint a puppet. They are all still heard, since one of them may hold the only other copy of what was lost.

Signing goes on. It makes at worst an innocent fork, and removing the person again is the remedy. `accept-loss` refuses while
anyone is barred, unless told to readmit them.

Three of these choices were later changed: [signing](bugs/removal_on_damaged_copy_excludes_old_work.md), [serving colleagues](bugs/barred_person_reads_through_colleague.md)
and [what `accept-loss` forgets](bugs/accept_loss_readmits_removed.md).

## Limits

- A barred person's new edits count until the revocation is back or is signed again, here as on every other laptop.
- If the inventory is lost too, nothing says whom to bar, so [nobody is sent anything](bugs/lost_inventories_let_the_removed_read.md) until the loss is accepted.
- Edits that follow a lost edit of one's own cannot be applied, because their ids depend on it. They stay in the log and are
  applied if it ever comes back, and [their text can be read and restored](bugs/one_bad_block_strands_later_work.md).
- Restoring a whole home from a backup restores its inventory too, so that is [noticed in another way](bugs/restored_home_serves_the_removed.md).
