# A hub remembered every key that had called its mailboxes through the relay

**How it showed.** `hub_abuse::a_hub_forgets_callers_who_have_gone`: each 40,000 callers took 17 MB more.

**Cause.** That of [strangers_datagrams_fill_memory](strangers_datagrams_fill_memory.md), for the transport through hubs.

**Fix.** The same pool of aliases.

**Cost.** The same.

**Test.** The one that showed it.

**Attack.** A second engineer ran its test again, and tried nothing new.
