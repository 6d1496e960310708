# Landing the work that CI had refused

**The problem.** CI had refused the work since 0.4.0 three times, each for one test that failed by chance. It had had no independent test either, and had never been tried on what the real 0.4.0 stores.

## The stories of 0.4.0, on that work

| Kind | Stories | It had cured | Fixed since | Open |
|---|---|---|---|---|
| Access | 13 | `newcomer_passes_later_text_to_the_removed` | 11 | `word_of_a_removal_parts_laptops_for_good` |
| Disks and backups | 21 | None | 21 | |
| Clients | 16 | None | 16 | |
| Text | 8 | Two of Word's imports | 6 | |
| Limits | 6 | `dossiers_never_leave_memory` | `eight_virtual_networks_hide_the_wifi` | [Four](bugs/honest_work_at_the_limits.md) |

It had also cured the old words of comments. Its own narrow leak is fixed. **No test forces what its last run of 40,000 ended with:** three dossiers that differed, and six laptops that waited for a hub.

## What independent tests found in it

Three tests of about half an hour each found 34 bugs, nearly all in what was new: 15 in suggestions and returned Word files, 18 in devices, stewards, exhibits at hubs and the backup, and one in the upgrade.
All are fixed but two delays of exhibits, and each has its page in `bugs/`. The upgrade was swept with some 290 of the old stories on the real old program, comparing 742 homes and 179 bundles.

Two more tests then tried the fixes, and found 14 bugs, nine of them wholly or partly regressions. Nine are fixed, and **those last fixes have had no independent test.** Five are open: four in returned Word files, and a copy that is unpacked
over a keychain's home. The three regressions among them are kept, since the old bugs were worse: doubled text, and an old keychain that opened later work.

**No fix was timed against the build before it.** Each page gives its cost by count, such as two more syncs for each write of a fact.

## Tests that failed by chance

| Test | Cause | Starved runs since |
|---|---|---|
| `a_reader_cannot_keep_a_colleagues_typing_from_a_peer` | Its client took a crossing of streams for a hang-up | 0 of 60 |
| `wrong/sync_after_a_hubs_restart…` | Already cured, by reporting on the round's own visit. The sharper story for it is added, and holds. | 0 of 60 |
| `a paused program is not taken to have no news…` | Its peer never dialled again | 0 of 60, of each case |
| `stops/stopped_container_breaks_off_a_fetch` | [A closed connection](bugs/fetch_spends_its_tries_on_a_closed_connection.md) | 0 of 60 |
| The audit's storms and theft | [Several](audit.md) | 0 of 75 |
| `nor_by_saying_that_the_hub_has_moved`, new here | [A port that was reserved for UDP only, and a real hole behind it](bugs/hub_moved_to_a_place_that_accepts_connections.md) | Forced by a new test |
| `processes_that_race_on_first_use_get_one_key` under Wine, new here | [An access list that grew as it was read](bugs/access_list_grows_as_it_is_read.md) | 0 of 299 |

`make soak` also played the 63 Rust tests and 14 stories of real peers that were new in that work five times each, and its 26 browser tests three times, on a machine with a load of 70 to 120. None failed.
That is far short of the hundreds of runs that would bound each near 1%.

One drill of the audit missed its ten seconds, at 11.4 s, while nine runs shared six cores. Every member's first reading already showed the final digest, and the readings themselves took 9 to 11 s.

## The schedule

Some thirty tests of real peers had shared sixteen cores. Now `make test` has the machine, the stories and the browser have a half each, the quiet lanes run with nothing heavy beside them, and the attacks have all the cores again.

A first run on this schedule shared the machine with many builds, and was stopped before its quiet lanes. Besides the hub that had moved, it failed two tests of an unfinished change to sentences, and one that made a bundle with the
extent of evidence. A second took 37 minutes beside the outside check, and failed only the test under Wine.

## Leads that nobody has followed

- A comment or suggestion whose reply is lost may double when it is sent again. `export` can lose a save that is made in the instant before its rename.
- `suggested/` entries in the browser's store are not encrypted, and are posted unchecked.
- An anchored deletion beyond its own insertion counts in the present text.
- `excluded` and `moments` follow the order of arrival. A permission's claimed time differs by whether it came in a bundle.
- A plain `export` overwrites a file whose import was later excluded. A healthy colleague who reads a bundle with stranded work is told of damage.
- A stale `bundle write` warns, and exits 0.
- Backspace can erase a cell's boundary in a suggested row. An outdated suggestion goes to Word as a comment, and would come back as a new one.
- Attaching a folder again does not bring back its missing bytes. One oversized exhibit may block a dossier's later ones in the backup.
- `grant` and `move` accept a struck key with no warning. A newcomer's newcomer gets no permit at a locker.
- A fix for `restored_home_waits_again_after_a_crash` was written, and not built. [It is in now](bugs/restored_home_waits_again_after_a_crash.md).
