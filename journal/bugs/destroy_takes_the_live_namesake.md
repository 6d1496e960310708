# `--destroy-for-ever` destroyed the listed exhibit when a deleted one had its name

**How it showed.** A tester who played an operator found it. A wrong scan was deleted, and the right one attached under the same name. Destroying the first by name destroyed the only copy of the second. `--undelete` did nothing, and said that it had worked.

**Cause.** Every command took the first exhibit of that name, and those on the list come first.

**Fix.** Each command says which it means (`exhibits/lookup.rs`). `--undelete` means a deleted one, and `--destroy-for-ever` presumes nothing. A name that still fits several is refused, with their ids.

**Cost.** Such exhibits must be named by id.

**Test.** `exhibits::a_name_that_a_deleted_exhibit_shares_destroys_neither_and_undeletes_that_one`, which failed before the fix.

**A tester's attack.** A tester reran the first script, and then destroyed by a name that a listed exhibit shared with an excluded one. Both were refused with the ids, so the fix held.
