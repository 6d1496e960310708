# The prescribed backup held no exhibits

**How it showed.** In the story `lost/backup_holds_no_exhibits`, the nightly bundle verified, said that it was whole, and brought back no file.

**Cause.** A bundle held only operations.

**Fix.** Version 4 of a bundle ends with every sound segment that is here of every file that an edit names. They are streamed, each with its proof. `bundle write` reads them back, and it and `verify` name the exhibits that are left out. `bundle read` takes every sound segment, even from a damaged bundle, and mends damaged copies. The file gets its name only once it is whole.

**Cost.** Bundles are as large as the exhibits, unless `--no-exhibits` is given. Version 3 is still read, but older programs cannot read version 4.

**Test.** `exhibits::a_bundle_brings_back_the_exhibits_and_names_those_that_it_leaves_out`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer mended a moved dossier's exhibit from a bundle, and tried nothing else.

**A backup that lacked files still succeeded,** so no script noticed. `bundle write` now fails then, unless `--allow-missing-exhibits` is given. It first wrote no file at all, but one exhibit
that nobody holds would have ended every backup of the history too. So the file is kept.
