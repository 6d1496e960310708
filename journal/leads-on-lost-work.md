# Following the leads on lost work

**The problem.** [The last landing](landing-0.5.0.md#leads-that-nobody-has-followed) left leads that might lose or double work, all from reading the code. Each was played on the real program before anything was changed.

| Lead | Real? | Outcome |
|---|---|---|
| `export` loses a save made just before its rename | Yes, in three ways | [Fixed](bugs/export_overwrites_a_save_in_the_instant_before_its_rename.md), where the file system can exchange two files |
| A comment or suggestion whose answer is lost doubles | Yes | [Fixed](bugs/lost_answer_doubles_a_comment_or_a_suggestion.md) |
| Attaching a folder again does not bring back its bytes | Yes, and a single file was refused | [Fixed](bugs/attaching_a_folder_again_does_not_mend_it.md) |
| One large exhibit blocks the rest of a backup | Yes: nine letters of ten | [Fixed](bugs/one_large_exhibit_keeps_the_rest_out_of_the_backup.md) |
| `attach` deletes its file after an undecided commit | Yes | [Fixed](bugs/attaching_on_a_failing_disk_deletes_a_listed_file.md) |
| A plain `export` overwrites a file whose import was later excluded | It does, and nothing is lost | `excluded` on that laptop shows the words, as History shows those that a colleague deletes. An export is meant to hold no excluded text. |
| An anchored deletion beyond its insertion counts in the present text | Yes | It is now among the limits. Two senders, who read the text before and after a colleague's edit there, send the same bytes and mean different words. Only a new field could tell them apart. |
| A stale `bundle write` exits 0 | It does, by the code. This one was not played again. | That [was decided](bugs/nightly_backup_of_a_stopped_reader_passes_for_whole.md) for offices that work by bundles alone. It warns, and claims to be whole only as of the last sync. |

## Options that were passed over

- **Knowing a repeated comment by its words** needs no record. But a second "Yes." after a colleague's question is the same request as a repeat of the first.
- **Bringing in a withdrawn suggestion that the other side accepted as a new one** would let one click make the copies equal. If ours was reworded, or typed by hand, *Accept all* would double it.
- **Renaming an exported file aside, and then naming the new one,** works on every file system. A crash between the two would leave no file at all.
- **Encrypting a file under its exhibit's key as it arrives** would save a pass. If it proved to be another file, its ciphertext would have been on the disk under used nonces.

## A wrong turn

The keychain's new record was first called `sealed-by-`. `access/backup_from_before_sealing_unseals_a_home` stands in for a thief with no keychain by leaving out the files named `public.keychain*`, so its thief found the entry, and it failed. The record is now named like the other two, and the story is unchanged.

## What is left

- The standing check over every declared kind of record is not written. `every_file.rs` harms only the files that its own home happens to have, and no steward's or office's are among them.
- A home's lost facts are reported, and not worked out again. The backup's settings, the pool of hubs and the user's name are not among those reported.
- If the other side shortens words that we suggested, the rival suggestion can still bear our name. A deletion within an insertion is in neither reading of the file.
