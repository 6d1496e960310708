# A backup by root locked the home's owner out

**Found by** an independent test of the operator's tools.

**How it showed.** Root's nightly backup ran on a reader's home while its peer was down. It left the inventories root's, so the peer could no longer read the dossier.

**Cause.** Every record is replaced by a new private file of whoever writes it, and nothing asked whose the home was.

**Fix.** `Home::lock`, which every writer of a dossier passes, refuses a process whose files would not be the owner's. The error names `sudo -u` and `chown`. While the owner's peer runs, it does the work as before.
Giving each new file to the owner was weighed, and not built: files are made in some twenty places and by SQLite, and root would be changing owners in a folder that another user controls.

**Cost.** Root's backup fails on a night when the peer is down. Root must take over a home that was unpacked with another owner before using it.

**Attack.** `hub` takes no lock, so root's trial of one left a `key.copy` that stopped the service. It is now refused too.

**Test.** The stories `stops/backup_by_root_locks_the_owner_out` and `stops/roots_trial_of_a_hub_locks_its_user_out`, which failed before.
