# Offboarding one key was called done while its owner was still in

**Found by** an independent test of offices.

**How it showed.** `offboard KEY --json` and the editor said `done`, though the person was a member by her other keys. The guide says that it takes no other key to be left.

**Cause.** Other keys were counted only when a card had been given.

**Fix.** They are always counted, and the report names them.

**Cost.** A report on one stolen key never says `done` while its owner stays. Its states still say that the key is out.

**Test.** `a_report_on_one_key_is_not_done_while_its_owner_is_in_by_others`
