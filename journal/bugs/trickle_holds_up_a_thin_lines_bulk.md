# A trickle held up the bulk of a colleague on a thin line (partly open)

**How it showed.** [The backstop's page](reader_holds_the_clearance.md) admitted it. A reader trickled 60 kB a second to Ann, and Bob pasted 40,000 letters on the field link. They took 21.6 s.

**Cause.** Bob's own line was too thin to answer a ping in time, so to Ann it looked as if hers were full of a pack that might be his bulk.

**Fix.** A sender who has waited six seconds goes on without clearance, if the receiver lacks no more than 1 MiB in size, which is about 460,000 pasted letters (`session/member/upload.rs`).
An author goes on with their own bulk, however long, once they have asked for four seconds in which the receiver gained nothing. So that an honest relay's progress shows by then, a pack on a member's stream has half the work
that it had, where the signatures allow that. A paste of 700,000 letters, which the line needs four seconds for, takes 8.5 s where it took 25.

**Cost.** On a line that one pack fills for six seconds, a short bulk may come once from each partner. On one that a pack fills for four, a long bulk may come from its author as well as from a relay.
A long history goes in up to twice as many packs, which added under 1% to the bytes in `sync thin_lines::`.

**Test.** `sync turns::a_trickle_does_not_hold_up_a_short_bulk_from_a_thin_line`, whose first case was seen to take 21.6 s, and `nor_does_a_trickle_hold_up_a_longer_bulk_that_fits_the_line`, which was expected to fail.

**Attack.** A second engineer attacked the six seconds in the simulator. They held for a relay (7.4 s), for an author who goes on typing, and when the trickler was the author's partner too. Two attacks worked.
The wait [for an announced removal](floods_delay_agreement_on_a_removal.md) was added to them, which is fixed. And an editor can make a short bulk part of a long one: Bob's 40,000 letters took 21.7 s when they followed 500,000 of a
colleague's that Ann also lacked. That is a case of what remains. The same engineer then wrote the rule for authors, which nobody else has attacked.

**What remains (open).** A long bulk of someone else's that would cross in five seconds still takes 25, and so does whatever builds on it: `nor_does_a_trickle_hold_up_a_longer_bulk_that_is_relayed` is expected to fail.
A bulk has one author but any number of relays, who would all go at once. These were built and taken out:

| Change | Outcome |
|---|---|
| Every sender goes on after five seconds | Six partners all sent the same 6 MB to a laptop on 0.28 Mbit/s, which had not got it after 200 s where it had taken 59. |
| The same after four seconds, with the shortest packs | On that line 2 MB took 79 s for 22, and `a_long_absence_is_made_up_once…` took 169 s for 68. |
| The receiver lets no frame excuse a wait for over four seconds, with the shortest packs | The relayed paste took 9.3 s, and all of `thin_lines::` passed. But there every sender still has a signature on each part of a paste. A block, a mailbox and a bundle keep only those that they need, and a pack cannot end without one. So, by reading, such text would often come twice or more on lines of 1 Mbit/s or less, with no attacker. It would be a cure if those kept every signature. |

**A tester's attack.** Honest colleagues only, on thin lines. In 9 of 31 runs a 5 s paste took 11 to 19 s (6 of 31, up to 13 s, at 27b17ac), under a load average over 60. No trickler was built.
