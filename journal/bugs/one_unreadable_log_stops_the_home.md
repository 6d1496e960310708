# One unreadable log stopped every dossier in the home

**How it showed.** `stops/one_unreadable_log_stops_the_home`: no other dossier could be listed, read or edited by its name.

**Cause.** Finding a name needed the summary of every dossier, and the first failure ended that.

**Fix.** `Peer::listing` goes on past a dossier that cannot be loaded. It is listed as unreadable, with its error and its last
name, and asking for it gives that error.

**Cost.** Each look-up by name tries to load it again.

**Test.** `lost_files::a_log_that_cannot_be_read_stops_only_its_own_dossier`. What runs the program was seen to fail on 27b17ac.
