# One account of what a copy lacks

**The problem.** Independent tests found four backups that passed while `status` said that work was missing. Each kind of lack had its own reader, and a bundle's extent knew only some.
Adding the rest raised the opposite danger: a colleague who never returns would fail every backup for ever.

**Chosen.** `OpenDossier::lacks` lists every kind, and `status`, the extent and `accept-loss` all read that list. Each entry has a *sign*: a hash of the operation, notice or parcel that shows it.
`accept-loss` records the signs that are known then. While only those remain, a bundle is "whole but for an accepted loss", and passes. Only members' word counts, so removing a liar ends his.

**Weighed, and not built.**

| Option | Why not |
|---|---|
| Let a wait lapse after some days | Backups would begin to pass with nobody having decided so |
| Give up on a person, and not on a sign | Her next broken sync, a year later, would pass unsaid |
| Close the hub's gap when it is given up | The laptop would then answer colleagues as one that had missed nothing |
| Count a catch-up that is under way | A busy reader's backups would fail by chance. It counts only if it breaks off or is blocked |
