# A move on exFAT left the exhibits behind

**Found by** an independent test of disks and backups.

**How it showed.** The new dossier listed a deed that nobody could fetch.

**Cause.** Files were shared only by hard links, which exFAT lacks.

**Fix.** Where linking fails the file is copied, whole and durably.

**Cost.** On such a volume the exhibits of a moved dossier take twice the room.

**Test.** The story `stops/move_on_an_exfat_volume_leaves_the_exhibits_behind`. It failed before.
