# Four ways in which honest work meets a guard

**Found by** an independent test of 0.4.0 at its limits. All four are **open**, and no fix has been tried yet.

| How it shows | Cause, by reading | Test |
|---|---|---|
| A trustee confirms 140 removals, newest first, and colleagues refuse all that he signs for hours | `discreet_votes.rs` forks a voter's log whenever his last operation follows a grant that the removal does not, and each fork costs 1 MiB of his quota | `stops/confirming_many_removals_silences_the_trustee_for_hours` |
| Someone who missed 7,000 removals gets only 2 MiB of them from a hub | A visit takes the notices of every stage before their packs, and the pace refuses the rest. A pack whose removals are unknown is then judged bad, and never collected again. | `stops/thousands_of_missed_removals_cannot_be_collected_at_a_hub` |
| A newcomer and his colleagues visit one hub and never converge | A visit asks only for posters whom it knows, and a parcel carries no chain of grants | `stops/newcomer_never_reaches_colleagues_by_the_hub` |
| The 451st person to be removed is not told | Each outsider is left the whole history of permissions, until the poster's room is spent | `stops/many_removals_use_up_the_hub_and_the_last_is_never_told` |
