# A rotten exhibit passed `verify`

**How it showed.** In the story `wrong/rotten_exhibit_passes_verify`, `verify` passed, and a failed `fetch` blamed absent colleagues.

**Cause.** `verify` read only the graph, and a damaged blob got the same name as a half-fetched one.

**Fix.** `verify` reads every exhibit that is here. A blob in which damage is met is named `.damaged` until it is mended or destroyed, and `status`, `exhibits` and `fetch` say so. Nothing reads the exhibits unasked; the nightly backup reads them all.

**Cost.** `verify` takes as long as reading the exhibits.

**Test.** `exhibits::verify_finds_a_rotten_exhibit_which_is_reported_until_a_backup_mends_it`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer found that [a vanished file, and damage after a move](vanished_exhibit_goes_unnoticed.md), still passed. Both are fixed.
