# New keys took more than their quarter of a hub

**How it showed.** The simulator's `new_keys_take_no_more_than_a_quarter…`.

**Cause.** An empty parcel in a new mailbox was charged under half of what it took.

**Fix.** A parcel key is charged for its rows and a mailbox's, and a parcel for the room that it can waste in a page.

**Cost.** Small parcels use up a quota up to twice as fast.

**Test.** `testing/mail-sim/tests/mailbox/delivery.rs`, which failed before.

**Attack.** A second engineer read the fix and ran its test again, and tried nothing new.
