# Strangers who dialled a laptop and hung up held 108 MB

**How it showed.** `hub_abuse::strangers_who_dial_a_laptop_and_hang_up_cost_it_no_more_than_its_lobby`.

**Cause.** iroh keeps a task of some 16 kB for a minute for each key whose handshake it has completed.

**Fix.** Once 512 strangers from one host have left within a minute, or 1,536 in all, a handshake from there is completed only for a key that some dossier names (`tideline-net/src/departed.rs`).

**Cost.** During such a flood, a newcomer whose grant has not come is turned away, and a member's dial gets no preview. **Not fixed:** iroh also keeps a few hundred bytes for good for each key that gets that far.

**Test.** The one that showed it, and `net streams::after_a_flood_of_strangers_from_one_host_only_known_keys_are_answered`.

**Attack.** A second engineer [measured what is kept for good](endpoint_remembers_every_key.md). The same flood held 100 MB of a hub, whose mailboxes knew no keys. During one they now answer only those who show the password in their first packet, or are connected to the relay (`strangers_who_dial_a_hub_and_hang_up…`). **Not fixed** for made-up keys that have the password (`nor_do_made_up_keys_that_have_its_password`, which is expected to fail). Answering only keys for which parcels wait would not help, since one post can name 8,192, and turning the rest away would let a flood keep out an admin with a removal.
