# Strangers who dialled a laptop and hung up held 108 MB

**How it showed.** `hub_abuse::strangers_who_dial_a_laptop_and_hang_up_cost_it_no_more_than_its_lobby`.

**Cause.** iroh keeps a task of some 16 kB for a minute for each key whose handshake it has completed.

**Fix.** At first, a flood of strangers was rationed. Now [iroh is never told of a stranger](endpoint_remembers_every_key.md).

**Cost.** That page has it.

**Test.** The one that showed it, and `net streams::after_a_flood_of_strangers_from_one_host_known_and_new_keys_are_answered`.

**Attack.** On the rationing, a second engineer measured what was kept for good, and held 100 MB of a hub with the same flood (`strangers_who_dial_a_hub_and_hang_up…`), with or without its password. The present fix covers those.
