# A removal was announced, and then lost with its author's disk

**How it showed.** The story `stops/removal_lost_with_its_authors_disk`. An admin imported a report, removed Dee, and lost her laptop once word of
the removal had got out. Dee was sent nothing, and her edits went on counting, until another admin stepped in.

**Cause.** A revocation linked all of its author's own work, sent or not, and its notice always went ahead of the operation.

**Fix.** There are three parts.

1. A permission operation leaves out its author's backlog, if that is over 16 KiB in size and no connected member is known to hold it (`dossier/own_backlog.rs`).
   No `keep` does, and [no appointment](new_admin_reaches_back_to_a_backlog.md), beside which the removal is then signed. Nor does a founder who is still alone, since nobody will have a complete copy without that work.
2. A peer sends its user's own removals whole, with whatever they need, before their notices and ahead of any bulk (`session/member/own_removals.rs`).
3. Every frame of notices carries its author's operations **bare**, with the small backlog that each links, on any stream, to the person removed, and in a mailbox (`bare/`).
   The author signs that pack. Hearers keep it, pass it on with the notice, and apply it once anyone has brought the rest.
   A member who is connected as it is signed first gets a form that is little longer than the notice, and cannot be passed on (`bare/haste.rs`).

In two sets of 200 trials of typing, importing, removing or demoting, and losing the disk at a random moment, nobody is stranded.

**Cost.** Word of a removal waits behind its own pack. In haste, that is about 40 bytes and 80 for each author, in the new frame 21. Otherwise it is 600 bytes and about 170 for each author, and at most 200 KiB: a quarter of a second more on a line of
24 kbit/s, and among 300 authors 50 ms at the hotel. A mailbox's word that carries edits waits for the other hubs to be heard, as packs do. The person removed is not sent
the backlog, and if her last work builds on it she must hand that over too. **If a senior contests such a removal, the junior's backlog is excluded**, since he keeps only what
he was sent. It can be restored. That is why thinner links lost before. A peer that is offline cannot know what colleagues hold, so it may leave
out work that they have. `revoke --since` such an operation keeps its author's backlog only as far as that had arrived before it; the preview shows the rest as excluded.

**What remains.** A removal is still stranded if it needs more than a frame that nobody else will supply. That is long work which it keeps, if the person removed withholds it or is the one who lost the disk; a colleague's
long work, if that is lost too; a backlog behind an appointment that its author has voted for or written into a charter; or some 450 unsent permission operations. It also waits for whoever holds the rest, and for a hearer who was told in haste and passed the notice on before the signed pack came.

Two more cases need no long work. One is [word that could reach only a removed person](word_by_the_removed_outruns_its_operation.md). In the other a colleague applied the removal, passed on its notice ahead of the rest,
and lost his disk too. A storm of CI's size ended so now and then. That is fixed: [the colleague now makes a bare pack himself](../relaying-bare.md).

For long work that the removal keeps, no cure exists while `keep` is never thinned and word never waits. `keep` must name all that stays, and an operation cannot be applied without all that it names, so a removal may need any number of bytes from one disk. Its word must not wait for them, or the removed would read on
meanwhile. So there is a moment at which a colleague has the word and not the rest, and if the disk dies then, nothing tells him that the rest is not merely slow. He can neither apply the removal nor forget it. Only a new operation
settles it, and software signs none unasked. The alert and [its one step](repeated_removal_keeps_later_edits.md) are that cure.

Three ways round that were weighed again, and each breaks the rule or a promise. A second, lighter revocation that keeps only what colleagues hold would stand too, and so exclude the report for good. Word that waits for its past
lets the removed read on for as long as he can make that past. And another admin's computer could repeat the removal unasked, but it cannot tell a dead disk from a closed lid, and would then exclude honest work.

The same argument covers whatever else the rule puts in a removal's past, since none of it has a bound and a frame must have one: a colleague's long work, an appointment that a vote or a charter names, and its author's own earlier
permission operations. So these are limits. That the step may keep later edits comes from the notice, which has only a digest of the last that stay; the preview shows what it keeps, and `--since` keeps less.

A second check agreed, for the work that a removal must follow. The brief has an operation held while it lacks an ancestor, and the person removed can withhold one for ever. The argument does not cover the hearer who was told in haste,
which is a choice between two delays.

**Test.** `lost_disk::` in the tests of the sync crate and of the mailbox. `a_lost_removal_that_keeps_work_which_nobody_else_supplies_cuts_off_until_it_is_repeated` holds what is promised at the limit.
Older tests that made a notice out of the admin's own import now have her first sign a grant as if a colleague held that, which links it.

**Attack.** A second engineer read which operations are thinned, against contests, demotions and `--since`, and found no verdict that changes beyond the cost above.
A third attacked the first form of the third part, in which an unsigned operation followed its notice in a frame of its own, and replaced it. Each of these stranded a removal, and has a case in the tests:
a disk lost between the two frames; one unsent word, one unsent grant, or five removals before it; and word that came by a mailbox, at second hand, or from the person removed.
By reading, one admin could also take all sixteen places that a peer had for them.
A fourth found that the one frame made word late on a thin line, and that the limit of `a_revocation_overtakes_a_long_import_and_is_passed_on` had been lengthened to allow it. The limit is back, and the notice again goes first
to a connected member, which reopens that instant. That limit leaves room for about 416 bytes, of which the notice takes 232, and two linked edits with their signatures would take the rest before any framing.
By reading, leaving the backlog out changes no verdict until there is a contest, whose preview cannot show work that its author lacks. The work is then excluded, not lost.
A fifth closed that instant within the same limit, and left the backlog out of appointments too. He also stranded a removal behind 300 unsent grants, behind four with a few sentences between each, and by an admin who
removed herself. Each is fixed, and has a test.
A sixth found that the new admin [can reach back further than was said](new_admin_reaches_back_to_a_backlog.md), and unannounced. Rank reads no edits, so no final removal can be contested for it. He also sent frame 21 from others than its author,
with 1,000 damaged packs, and compressed beyond its ratio. It was applied whole or not at all (`frames::`).

**A tester's attack.** It held. After 300 kB of backlog and an appointment, in seven orders, a removal was sent over a line that died after 40 kB. In over 30 runs in which the cut took, it was never stranded; in 3 no word came at all. The reach-back itself needs an altered program, and was only read.

**The hearer who was told in haste** now signs that pack himself when he passes the word on. `lost_disk::nor_if_he_then_passes_the_word_on_and_loses_his_disk_too` fails without that.

**Two experiments failed.**

| Tried | Result |
|---|---|
| A `keep` that leaves out long work | The removal is no longer stranded, but only because it then excludes work that its author had accepted. |
| Linking the backlog, so that a contest keeps it | `wrong/contest_excludes_a_backlog_that_came_before_the_removal` still fails, since the senior holds only the notice and cannot name what she lacks. Two tests of `lost_disk` were stranded again. Her preview says that what she has not received will be excluded. |
