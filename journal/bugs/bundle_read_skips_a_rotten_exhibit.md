# Reading a backup did not mend damage that nobody had met

**How it showed.** A tester who followed the operator's guide on real peers found it. One bit of an exhibit's file was flipped, and a sound bundle was read. That succeeded, and the file stayed damaged.

**Cause.** A file counts as whole until its bad part is read, and the bundle's segments of a whole file were discarded.

**Fix.** The laptop's own copy of each file that the bundle carries is read first, as `verify` reads it.

**Cost.** `bundle read` reads those files once.

**Test.** `a_bundle_mends_damage_that_nobody_has_met_yet`.

**A tester's attack.** It held in the original script and in 22 of 22 runs, with the peer running or not. The file had a bit flipped at four places, or was cut, emptied, lengthened, zeroed, removed, damaged twice, or damaged while its exhibit was deleted. One read mended it each time.
