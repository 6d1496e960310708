# Two people who restored one version got its clause twice, unmarked

**How it showed.** Ann and Ben each noticed that a clause had been deleted, and restored the same version while apart. The clause then stood twice, and nothing was marked.

**Who found it.** A tester of the clients.

**Cause.** A restored version was typed as new text, with none of the notes that [restored excluded work](two_restores_double_a_clause.md) has.

**Fix.** It signs those notes too, in `revival.rs`, so both copies are marked until one is chosen away.

**Cost.** A restoration that brings back a sentence also signs a record of all that its author has seen, a second deletion of the hidden original, and the notes. Earlier restorations stay unmarked.

**Test.** `text_that_two_people_restore_from_one_version_is_marked_until_it_stands_once` in the API's `versions.rs`.

**A tester's attack.** In 260 random histories of moves, deletions and restores, two people then restored one version while apart. Each result read as that version or was marked, and nothing done in turn was marked, so it held.
