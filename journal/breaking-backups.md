# Breaking the backup, and starting at login

A check of [the backup](own-backup.md) by someone who did not write it, with the real program, against what [its page](../docs/guide/backups.md) promises.

## What broke

Each has a story named `own_backup_…`, which failed before the fix and held without its trigger.

| What happened | Cause | Fix |
|---|---|---|
| A disk lost 4 MB of set-aside work, and the loss was accepted. The next backup replaced the only file with that work by one of 2 kB | The tips that say what a file holds came from the loaded graph, and the file from the whole one | Both come from the whole one |
| One edit was lost and another made. The backup was called complete, and lacked the new one | A dossier counted as unchanged if it had as many operations | Its digest must be the same too. That also covers word of a removal, which is no operation |
| An exhibit rotted before its first backup. One attempt failed, and all later ones were called complete | The first marked it as damaged, so that it no longer counted as held | Each attempt fails and names it, unless a sound file of it is there |
| The backup of an accepted half copy was called complete | The bundle's own extent was recorded, but not reported | It is written, and the attempt fails |

## What held

- A stick that is full, read-only or unmounted: each attempt fails and says why. No draft stays, the earlier file does, and nothing lands beneath the mount point.
- A restoring from a read-only stick brings the work back, and says that it cannot back up there.
- Edits on a running peer just before `backup now`. The wrong guess was that an open dossier's summary would be stale, but its count is kept current.
- The old laptop and a restored one write to one folder, and so fork one log. A third gets the work of both.
- A dossier that has moved comes back with its exhibit, and its backups go on.
- A restored laptop sends nothing to a man who was removed since the backup, whoever calls, before or after it hears of that.
- By reading only: a file is synced, renamed, its folder synced and the record saved before the old one is deleted. Only the first line and the lengths are in the clear.

## Time

One run on two cores of a busy machine, with the page cache warm. The home had 21 dossiers, 18 MB of text and 300 MB of exhibits.

| | |
|---|---|
| The first backup, of 319 MB | 2.2 s |
| One with nothing to write | 0.05 s |
| Restoring it | 4.0 s |
| `tideline edit` in the largest dossier, median and worst, before the backup | 20 and 29 ms, of 60 |
| The same during it | 16 and 38 ms, of 126 |

So saves did not wait.

## Starting at login

The entry was written in a spare folder, and started by `gio launch` with a stand-in for the program. Homes with spaces, both quotes, `%`, `$`, backticks, backslashes, a tab and `é` in their paths all arrived whole.
But GLib loads no entry whose *program* has `%` in its path, and systemd's generator made no unit of that, nor of a home that ends in a backslash. The switch says that it is on all the same.
No real login was tried, and nothing on Windows or macOS.

## Left

- Nothing lists the files, so a restoring says nothing of a dossier whose file is missing. A service that syncs files can bring that about, by passing on a deletion before an upload.
  Keeping each dossier's previous file would cover that, and rot in the latest, for twice the room.
- A history that rots on the stick is called complete until the dossier changes.
- A new phrase does not open an exhibit that the laptop had ceased to hold. A restoring counts that file.
- By reading only: if the old laptop replaces a file while a new one is restoring, the new one fails until `recover --backup` is run again. An attempt that hangs on a dead network drive is no failure, so only its age shows it.
- No power was cut.
