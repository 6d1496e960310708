# A backup of half an import passed for whole

**How it showed.** Part of a large change came by a hub. `status` said so, and the backup passed.

**Who found it.** An independent test of the operator's tools.

**Cause.** A bundle's extent did not look for unfinished changes.

**Fix.** They are in the [one account of what a copy lacks](../lacks.md), while their author may edit.

**Cost.** A backup that is taken while a large change arrives fails.

**Test.** The story `wrong/backup_of_half_an_import_passes_for_whole`.
