# History prints a collision with no warning

**Found by** an independent test of the clients.

**How it showed.** Ann's 500 and Ben's 900 read "500900 pounds". Printed from the text, the page warns of that. Printed from History, the same version does not.

**Cause.** web/src/screens/History.tsx `printable` gives no collisions.

**Fix.** Paper warns of each of the document's collisions whose text that version has. Collisions are found only for the present, so one that has been settled since is not named.

**Test.** The story `wrong/history_prints_a_collision_with_no_warning`, which failed before.
