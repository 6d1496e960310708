# Root's trial of a hub on a new machine locks its user out

**Found by** an independent test of hubs.

**How it shows.** A new home holds only a hub's backed-up key, and belongs to the hub's user. Root runs the hub there once, and the service then cannot start.

**Cause.** Store home.rs `is_anothers` asks who owns `records`, which `Home::open` has just made as root.

**Fixed.** A home with no `records` is judged by the owner of its folder, before anything is made in it. `stops/roots_trial_of_a_hub_on_a_new_machine_locks_its_user_out` holds.
