# `sync` said that work was not at a hub where it had just left it

**How it showed.** The story of this name, about once in thousands of trials, just after the hub had restarted.

**Cause.** `sync` visited, and then asked whether the last visit could *still* be believed. Three things could fall between the two: the link's return, which had every earlier visit doubted;
a drop of the link that was noticed late; and the failure of another visit. The first was the likely one, since a laptop whose link is resting reaches the hub by a dial.
The shortfall and the receipt were read in two jobs, so a `sync` could also say that work was left, and name nobody.

**The fix that failed.** `sync` visited once more if the link had changed during its visit. That left the moment between that check and the report.

**Fix.** A route records the latest visit that read all that the hub lists. That only moves forward, and `sync`, `approve` and the leaving of files go by it if it is of their own round (`deposits_of_round`).
So nothing that befalls the link later changes their answer. And only a drop of the link has a visit doubted. Its return still calls for a visit, but shows nothing that was not as likely a moment before.

**Reproducing it.** The story did not: 1,200 trials, sixteen to 24 at once on four cores, were all right. With the link refused until after the restart, and `sync` then run in a loop as it came back,
the old program gave 2 wrong reports in 2,319, and the new none in 1,733.

**Cost.** If a hub is wiped while the link is already down, `status` goes by the last visit until the next ends, and not only until the link is back.

**Test.** The story's last part forces the link's return after the visit, and fails on the old program every time. `a_round_goes_by_its_own_visit_in_every_order_of_events` has the other orders.
