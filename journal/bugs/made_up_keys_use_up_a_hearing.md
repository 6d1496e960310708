# 64 made-up keys keep a newcomer from being heard through a hub (open)

**How it showed.** It was read from the code, and admitted in [the hostile reviews](../hostile-reviews.md). It lasts until the laptop has her grant from a colleague or a mailbox, after which it seeks her key.

**Cause.** In each second a laptop hears the first 64 keys that it does not seek (`screening.rs`).

**Fix.** None was written. Drawing lots, or putting keys first that were not heard lately, only raises the number of keys that it takes. Without the limit, the same flood would use up the room for [departed strangers](strangers_who_hang_up_hold_memory.md), and she would be turned away there. Only her grant tells her from them, and she cannot show that before she is heard.

**Cost.** None yet.

**Test.** `made_up_keys_do_not_use_up_a_laptops_hearing_for_a_newcomer`, which is expected to fail.
