# The same act on two laptops brings its text twice (open)

**Found by** independent tests of the clients, and a check of exported folders.

**How it shows.** Two people who are apart restore one version, import copies of one folder, or give the same stray words a line. Each signs an insertion, and both show, marked.

**What was tried.** A trial hid twins by rule, after each batch and on loading. Of counted insertions by different people with one anchor and one text, one showed. The others were hidden for as long as no counted
insertion, deletion or comment touched them, so that a correction to either copy would stand, and so would the other copy after an exclusion.

The stories of the version and of the stray words then held, and the imported line came once. The trial did not cover documents or past versions. On real peers it failed in worse ways than the bug:

| After both had restored one version | Result |
|---|---|
| One had struck out a restored word before they met | In 2 runs of 6 hers was the hidden copy, and the word was live again. |
| They later changed that sentence apart | The cards offered "The fee is 450400 pounds." and "The fee is 400400 euros.", which nobody had seen. A wording is read from insertions and deletions, and a hidden twin has no deletion. |
| Nothing more was done | The restored clause kept its mark, with no wording to choose. |

It was undone. A cure needs formats to pass between twins, every reading of the past to know when each person had both, and a record of the act, so that two like payments stay two.
[Deleting one copy unasked](folder_imported_apart_comes_twice.md) was considered earlier, and not built.

**Tests.** The stories `wrong/version_restored_apart_comes_twice`, `wrong/folder_imported_apart_comes_twice` and `wrong/stray_words_settled_alike_come_twice` are expected to fail.
