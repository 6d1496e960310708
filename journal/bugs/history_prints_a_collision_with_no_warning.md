# History prints a collision with no warning

**Found by** an independent test of the clients.

**How it shows.** Ann's 500 and Ben's 900 read "500900 pounds". Printed from the text, the page warns of that. Printed from History, the same version does not.

**Cause.** web/src/screens/History.tsx `printable` gives no collisions.

**Open.** The story `wrong/history_prints_a_collision_with_no_warning` shows it.
