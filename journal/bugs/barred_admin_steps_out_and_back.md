# A barred admin lifted his bar by stepping out while its record was set aside

**How it showed.** Mal excluded the 6 MiB of work among which was the only record of his bar. His puppet removed him and then itself. Cat's laptop set the work aside, Mal contested his removal, and she barred nobody.

**Cause.** [Work stayed loaded](record_of_a_bar_is_set_aside.md) only while someone who was barred was a member.

**Fix.** It stays until everyone who was barred has been finally removed, or has had the bar waived.

**Cost.** Excluded junk stays loaded in such a dossier until the repeated removal is final.

**Test.** `moving_bars::nor_by_stepping_out_until_it_has_been_set_aside`, which failed before the fix.

**A tester's attack.** It held, in two runs. With 6.8 MB of excluded work, Mal removed himself or was removed by his puppet, who then readmitted him. The bar stayed, and neither read new text. His removal could not be made final by him.
