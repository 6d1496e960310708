# A home that was once copied keeps its work back in a new dossier

**Found by** an independent test of the fixes to restored homes, Search and versions.

**How it shows.** Ben's home was once copied to a new laptop. Later Ann founds a dossier, invites him and closes her lid, so her ticket brings his copy from Cy.
`join` says only that the copy is complete, but nothing that Ben writes reaches Cy, to whom he is connected. A first copy from a bundle does the same.
With CONTROL=1 his home was never copied.
The program from before those fixes does not do this.

**Cause.** store anchor.rs writes `first-folder` only once, so `is_copy` holds for ever, and sync rollback.rs `complete_from_source` takes every first copy for a restored one.

**Fix.** A copy notes when it is first opened in its place (store `succession.rs`), and a recovered key when it came back. A founding's salt now ends in its time.
A dossier that was founded between that moment and the present was never in the lost home, so it is joined as any home joins it. Work by the user's key in it still shows an earlier copy.
A moved dossier still listens first, since it may carry along someone whose removal from the old one is forgotten. Its votes do not wait.

Two other cures were weighed, and not built. Writing `first-folder` afresh would serve the removed in any dossier that was joined after the backup. The claimed time of the user's grant would cover
older dossiers too, but is not signed, so the removed person who brings the copy could set it.

**Cost.** A salt has 192 random bits, where it had 256. Two clocks are compared. A date in the future counts as old, and so does every date until the copy's clock has reached the birth of its original.
The wait is wrongly skipped only if the two differ by more than the time from the founding to the restoring, or if the original stayed in use after the copy was opened, and the source holds no work by that key.
The second cannot be told from this story: they differ only on a laptop that is off.

**Attack.** A tester set the founder's clock a day fast for the founding, and the restored home served the removed. Now any operation that claims a time before the restoring, or half an hour before the founding, makes the dossier an old one.
An altered claim can only bring the wait back, or leave the signed date to decide. The story is `access/founders_fast_clock_hides_a_restoring`.

If every author's clock was that fast, the leak remained: `access/fast_clock_of_the_only_author_hides_a_restoring`. So a first copy from a bundle now always listens, and only one from a colleague or a hub goes by the dates. A dossier that is older than the copying, or was founded by an earlier release, counts as restored even if the user is new to it.

**Test.** `stops/once_copied_home_waits_in_a_new_dossier`, which failed before; `access/twice_restored_home_serves_the_removed`; and the store's `a_copy_takes_over_when_it_is_first_opened_in_its_place`.
