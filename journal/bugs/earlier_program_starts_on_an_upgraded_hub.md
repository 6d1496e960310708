# The earlier program started on the home of an upgraded hub

**How it showed.** `27b17ac` ran as a hub on mailboxes that this version had changed.

**Cause.** A home's format was raised when the home was locked, and a hub never locks its home.

**Fix.** A hub raises it before it opens the mailboxes.

**Cost.** A hub does not start while an earlier peer is running in the same home.

**Test.** `old_formats::a_hub_raises_the_format_of_its_home_so_that_the_earlier_program_refuses_it`. The program of `27b17ac` was then seen to refuse such a home.

**Attack.** A second engineer started this version on hubs that both earlier ones had left, stopped or killed. Each started, and handed out the work that was waiting.
