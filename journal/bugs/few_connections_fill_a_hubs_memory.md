# 64 connections to the mailboxes took a gigabyte of a hub

**How it showed.** `hub_abuse::a_few_connections_to_the_mailboxes_do_not_exhaust_a_hubs_memory`.

**Cause.** Each connection could leave a reply of 6.5 MB unread, and 8 MiB of its own unread by the hub.

**Fix.** Requests, replies until they are confirmed, and whatever a caller has sent that nobody has read are charged to the hub's one budget of 128 MiB. Whoever holds most is disconnected: see [unfinished_hellos_fill_memory](unfinished_hellos_fill_memory.md).

**Cost.** A hub that owes over 128 MiB of replies at once breaks off the largest visits, which are made again.

**Test.** The one that showed it.

**Attack.** A second engineer ran its test again, and tried nothing new.
