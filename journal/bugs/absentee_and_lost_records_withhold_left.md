# Work was not called left, though a colleague knew that the hub was in use

**Found by** the audit's storms with a hub, which broke *mailbox* now and then.

**How it showed.** A laptop and its hub had both lost their disks, and one member never came. Every colleague who did come had lost her record of the mailbox, or had been let back in. The laptop never said that its work was left.

**Cause.** A gap raises two questions: whether work is lacking, and whether colleagues still come to the hub. An answer had one flag for both. A colleague who had met a parcel that was not sealed for her could not
vouch for the first, and so said nothing of the second, though she called her own work left.

**Fix.** An answer has three degrees (`Assurance` in `gap.rs`). The middle one ends only the doubt of the hub. Whoever holds its tips knows all that its poster knew, and so trusts the hub no further than she does.

Keeping her last whole visit durably was the plan. It would have cost a sync for each visit, and would not have helped someone who was let back in.

**Cost.** One more kind of label, which 0.4.0 cannot read.

**Test.** The story `stops/absentee_and_lost_records_withhold_left`, and `gaps::a_colleague_who_cannot_vouch_for_all_work_still_ends_a_doubt_of_the_hub`.
