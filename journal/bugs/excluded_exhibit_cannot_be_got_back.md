# An exhibit whose attaching was excluded could be opened or restored by nobody

**How it showed.** A tester who played an operator found it. Dee attached a photograph, Ben fetched it, and Ann removed Dee without having seen it. It was still on two disks, but `restore --all` passed over it, and no command could name it.

**Cause.** Excluded work meant text, and an exhibit was found only by an edit that counts.

**Fix.** Such an exhibit is listed with the excluded work, waits like a passage, and is restored or dismissed like one, in the editor too (`exhibits/excluded.rs`). If its name is taken, "Restored" is put before it. The id of its edit lets `fetch` and `--destroy-for-ever` reach this laptop's copy. Its name does not, so nobody is given it in the belief that it counts.

**Cost.** The count of waiting passages includes exhibits, and reads every setting. Colleagues serve the file only once it is restored. If only the removed person holds it, they must hand it over.

**Test.** `exhibits::an_exhibit_whose_attaching_is_excluded_can_be_read_and_restored`, and "whose attaching is excluded" in `web/tests/exhibits.test.ts`. Both failed before the fix.

**A tester's attack.** A tester reran the first script, and then tried excluded exhibits that were renamed, deleted, dismissed, carried in a bundle, restored by two people at once, and restored in the old dossier after a move. The fix held.
