# The time of a change of name differs by the route that it came by (open)

**Found by** a lead of an earlier test, and shown by [the check of every route](views_follow_the_order_of_arrival.md).

**How it showed.** An admin named two people, some time apart. In the history of permissions, a laptop that got both in one bundle dates the first with the time of the second.

**Cause.** A name is an edit, and an edit's time is that beside the next signature which is kept. The lead blamed grants and revocations too, and so did the first story for it, which held: those always keep their own signatures.

**Not fixed.** A name could carry its own time, as a comment does. That takes a new kind of edit, and was not tried.

**Test.** The story `wrong/time_of_a_name_differs_by_its_route` is expected to fail.
