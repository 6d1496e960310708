# A backup that runs by itself

The only backups were a bundle of one dossier, unencrypted, from a script that somebody had to write, and a copy of a stopped home. A reporter has neither.
[The page for users](../docs/guide/backups.md) says what was built.

## Who can open it

| Option | Why not |
|---|---|
| A key that follows from the identity | Any home that was copied before its sealing holds the identity, and would open every later backup. Sealing promises the opposite |
| A key for the folder, kept in the home | The same, for a copy that is made after the backup began |
| A passphrase of its own | One more thing to forget, and to guess at leisure |
| **A key for each file, held for the public half of each recovery phrase** | Chosen. Disk keys already work so. Its price is that a home must have been sealed once, and that a new phrase has everything written again |

## What is in it

Copying the home's files would need no engine, but they are not consistent while a peer runs, and would bring damage and caches along. Bundles are checked as they are read,
carry stranded and awaited work, and can be read in any order and any number of times. So a restoring simply reads every file that the phrase opens.

An exhibit has a file of its own. In one file with the history, each keystroke would have had gigabytes written again.

## What may be deleted

The first design named a file after its dossier, and replaced it. A home that was rolled back would then have overwritten the only good copy within the hour, and so would a second laptop
that had been restored from the same folder. Now names are random, and a home deletes only a file that its own record names, once it has found all of that file's tips in its graph and written
another. A record that was rolled back names a file that is already gone.

## Changing the key of a running peer

The welcome screen is served by a peer that has already drawn a key. Replacing that within the process would leave tasks of the old peer writing under the new cipher. So the peer stops, recovers the key,
and runs its command again. The phrase is not kept across that, only the keys of the files. The new home is sealed, so the browser gets back in by the screen that asks for the passphrase.

## Not done

No speed was measured. A changed dossier is written whole, where a bundle of what is missing would do. Nothing reads the files back to find rot.
