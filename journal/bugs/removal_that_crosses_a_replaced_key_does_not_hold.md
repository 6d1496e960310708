# A removal that crossed a replaced key did not hold

**How it showed.** An independent test of removals, in `access/removal_that_crosses_a_replaced_key_does_not_hold`. Ben replaced Mal's key while Ann removed Mal, who read on by the new key.

**Cause.** A replacement was an ordinary grant, which nothing tied to the old key.

**Fix.** The grant lists the old key in `waives`, where it changes no verdict (`dossier/replaced_keys.rs`). Whoever holds it and a concurrent removal or demotion bars the new key, its own successors and its appointees.
A grant by an admin who has seen the removal ends the bar, and so does the trustees' vote for the replacement. Two replacements that cross bar nobody.

| Option | Why not |
|---|---|
| Infer it from a grant that a revocation follows | An admin who invites Cat and then removes Mal signs the same shape |
| Record it in a setting | An edit can arrive after the grant |
| Close the seat in the rule | It changes verdicts on stored histories, and excludes the work of an owner whose stolen key a colleague removed at the same time |

**Cost.** That owner waits for an admin to keep the new key. Its edits count meanwhile. A replacement by an earlier version names no key, and bars nobody.

**Test.** `stolen_keys::a_removal_that_crosses_a_replacement_bars_the_new_key_until_it_is_removed_too`, and the two that follow it.

**The same mistake elsewhere.** A replacement also passed for the repetition of a removal that had missed a move, or been lost. Unless its signer knew of that removal, the bar now follows to the new key:
`moving_bars::a_missed_removal_follows_its_subject_to_a_new_key_unless_the_replacer_knew_of_it`.

**Word is enough.** By reading, a removal that was only a notice barred nobody. It now does, and a grant lists it to show that its signer knew: `replaced_keys::word_of_a_removal_bars_a_new_key_until_an_admin_who_has_that_word_keeps_it`.
