# `sync` said that it had collected what was waiting at a hub, and had not

**How it showed.** With under 300 kB free, Dee's `sync` said "You have collected what was waiting at a hub" and succeeded. Her text lacked Ann's latest work.
A tester of the core and the disk found it.

**Cause.** The sentence was unconditional. A parcel that found no room, was spoilt, was over a quota or followed missing work did not fail the visit. The mailbox noted a gap, but
forgot it as soon as it had asked colleagues to fill it, which is usually within the same visit.

**Fix.** `uncollected.rs` remembers what each member's latest failed parcel should have brought, until that comes or they are removed. `sync` fails if the disk has no room.
Otherwise it says that the copy lacks work, or that the visit ended early. It does not fail then, or one member could make every `sync` fail by naming work that does not exist.
A parcel that has expired, or whose label cannot be read, names no work to wait for, so [only one `sync` mentions it](loss_met_in_the_background_is_never_told.md).

**Cost.** A mailbox's record has one more list at its end. An earlier record is read as before. A member who names work that does not exist keeps the warning up until they are removed.

**Test.** The three in `collected_at_hub`, which failed before the fix. That of the small disk needs the right to mount one, and otherwise says that it was skipped.

The warning also stays if the work that was named has died with its author's disk. It is then true, since the copy does lack that work, but nothing short of her removal ends it.

**A tester's attack.** A tester tried six full disks, expired parcels, a newcomer, a readmission, excluded work and 190 syncs beside a busy colleague, and those held. But after an honest member's disk died with work that a parcel had named, the warning was still given 70 days later, with nothing to end it.

**Since then** the Report asks that member for [an answer](../gaps.md), and the warning ends when she shows that she holds nothing which is lacking: `gaps::a_poster_who_has_lost_what_her_parcel_named_says_so_at_her_next_visit`.
