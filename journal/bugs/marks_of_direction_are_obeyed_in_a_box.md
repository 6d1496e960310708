# 009 read as 900 in the box of one's own comment

**How it showed.** It was left over from [the boxes that are filled in beforehand](marks_of_direction_leave_in_exports.md). Whoever pasted such a figure saw 900, and their colleagues were shown 009.

**Cause.** A box cannot draw a dot for a character, and obeys it.

**Fix.** Every box for prose drops a mark as it is typed or pasted (`text/direction.ts`), so it shows what will be said.

**Cost.** Comments and names that are written in the editor have no marks. Undo in the box may not go back past such a paste.

**Test.** "pasted into a box", in `web/tests/shown.test.ts`, which failed before the fix.

**Attack.** An overridden 009 and a Persian word were put in the middle of a comment. The marks went, the non-joiner stayed, typing went on at the right place, and the kept draft matched the box. Nothing was found.
