# Two holders who freed an exhibit at once, in two dossiers, left no copy

**How it showed.** Two dossiers pointed at each other and shared a file. Ann freed it in one while Ben freed it in the other, and each proved to the other that they held it.

**Cause.** A peer that was freeing a file refused to prove it only in that dossier, though freeing also takes it from those that were moved there.

**Fix.** It proves that file in no dossier meanwhile.

**Cost.** None.

**Test.** `exhibits::two_holders_who_free_a_file_at_once_in_dossiers_that_share_it_leave_a_copy`.

**Attack.** Another engineer had four running holders free one file at once, in both dossiers, for 80 rounds. Before each round up to three copies were cut short, overwritten in a segment or in the hash tree, or deleted. The file could be fetched whole in the new dossier every time. Those who fetch it there do not offer it in the old one, so after a free it may be had only through the new.
