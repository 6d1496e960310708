# A file that is freed in the new dossier may be left in no copy of the old (open)

**How it showed.** Ben fetched an exhibit in the new dossier, and Ann freed hers there. `fetch` in the old dossier then failed, though it still worked in the new.

**Cause.** The two dossiers share one file on Ann's disk, so both lose it. Ben proved his copy in the new one, and serves it only there.

**Fix.** None was built. If the old dossier served the new one's files, a hostile admin there could fetch any whose hash he knew. Refusing `--free` until someone proves a copy in the old one too would fill the disks of those who escaped from it.

**Test.** `moving_hindered::a_file_that_is_freed_in_the_new_dossier_can_still_be_fetched_in_the_old` is expected to fail.
