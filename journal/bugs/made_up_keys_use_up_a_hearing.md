# Made-up keys keep a newcomer from being heard through a hub (open in part)

**How it showed.** It was read from the code, and admitted in [the hostile reviews](../hostile-reviews.md). It lasted until the laptop had her grant from a colleague or a mailbox.

**Cause.** In each second a laptop heard the first 64 keys that it did not seek, so the quickest won for ever (`screening.rs`).

**Fix.** Strangers take turns of four seconds, 64 at a time, in the order that they came. One call keeps a place, and the laptop calls back when its turn has come. The queue is dropped once the flood is over.

**Cost.** Up to 500 kB for each hub. Nothing tells her from a made-up key before she is heard, so she still waits four seconds for each 64 that are ahead of her, and beyond 4,096 she must win a place by lot.

**Test.** `made_up_keys_do_not_use_up_a_laptops_hearing_for_a_newcomer`, which failed before, and the two that follow it. `a_newcomer_reaches_a_laptop_that_a_hundred_made_up_keys_keep_calling` plays it at a real hub.

**Attack.** The wait that remains is a bug, and no limit: her first call could carry a grant, which a laptop could check before giving her a place. Nobody has built that. Behind a thousand keys she waits about a minute, unless
her grant comes sooner by a colleague or a mailbox. `a_newcomer_behind_a_thousand_made_up_keys_is_heard_within_ten_seconds` shows it, and is expected to fail.
