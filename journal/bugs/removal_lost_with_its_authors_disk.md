# A removal was announced, and then lost with its author's disk

**How it showed.** The story `stops/removal_lost_with_its_authors_disk`. An admin imported a report, removed Dee, and lost her laptop once word of
the removal had got out. Dee was sent nothing, and her edits went on counting, until another admin stepped in.

**Cause.** A revocation linked all of its author's own work, sent or not, and its notice always went ahead of the operation.

**Fix.** There are two parts. A permission operation leaves out its author's backlog, if that is over 16 KiB in size and no connected member is known
to hold it (`dossier/own_backlog.rs`). And a peer sends its user's own removals whole, with whatever they need, before their notices and ahead of any
bulk (`session/member/own_removals.rs`). In 200 trials of typing, importing, removing or demoting, and losing the disk at a random moment, nobody is
stranded.

A second engineer added a third part. A removal that needs more than that goes **bare** behind its notice: the operation alone, which names the edits that it links.
The hearer keeps it with the notices, and applies it once anyone has brought those edits (`bare.rs`). That is a new frame, and up to four more operations on each stream of a catch-up.

Thinner links lost before, because a contest keeps only what its author was sent, and so erases the unlinked text. So a revocation that can be contested
is not thinned. Nor is the grant of an admin, whose past is what the new admin can never exclude, nor any `keep`.

**Cost.** Word of a removal waits behind its own pack, of up to 120 KiB in size, which then goes twice to each partner. The person removed is not sent
the backlog, and if her last work builds on it she must hand that over too. A peer that is offline cannot know what colleagues hold, so it may leave
out work that they have. `revoke --since` such an operation keeps its author's backlog only as far as that had arrived before it; the preview shows the rest as
excluded. If trustees later carry a junior's revocation of an admin who had removed him in this way, it keeps only as much of the backlog as he held.

**What remains.** No cure is complete: a lost revocation looks like a slow one, and word must not wait, or the removed would read on meanwhile. So a removal is still
stranded if it links work that was only on the lost disk, such as the backlog behind a contestable removal or an unsent grant of an admin, or if the disk is lost between the notice
and the frame behind it. A mailbox posts word ahead of its packs, and carries nothing bare: that was not tried. In those cases the alert and its one step remain the cure.

**Test.** `lost_disk::` in the tests of the sync crate. `nobody_is_stranded_by_a_lost_removal_that_needs_work_which_was_lost_with_it` and `…just_behind_the_notice` show what remains, and are expected to fail.
Older tests that made a notice out of the admin's own import now have her appoint an admin first, which links it.

**Attack.** A second engineer read which operations are thinned, against contests, demotions and `--since`, and found no verdict that changes beyond the cost above. The older tests
still wait for a long import, with the same limits. Nobody but its author has tried the third part.
