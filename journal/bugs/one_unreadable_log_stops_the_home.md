# One unreadable log stopped every dossier in the home

**How it showed.** `stops/one_unreadable_log_stops_the_home`: no other dossier could be listed, read or edited by its name.

**Cause.** Finding a name needed the summary of every dossier, and the first failure ended that.

**Fix.** `Peer::listing` goes on past a dossier that cannot be loaded. It is listed as unreadable, with its error and its last
name, and asking for it gives that error.

**Cost.** Each look-up by name tries to load it again.

**Test.** `lost_files::a_log_that_cannot_be_read_stops_only_its_own_dossier`. What runs the program was seen to fail on 27b17ac.

**Attack.** A second engineer failed each read, opening and `stat` of one `edit` in turn, once and then for good. No log was harmed. But with both copies of the inventory
unreadable, they were taken for absent and written over, and their bars with them. The dossier is now refused until one can be read:
`lost_files::a_bar_is_not_forgotten_while_neither_copy_of_the_inventory_can_be_read`, in which the removed person was seen to read new text without that.
