# Typing that waited for the peer merged with its author's other edit, unmarked

**How it showed.** A tester of the editor found it. While her peer was down, Ann typed 500 over 400 in the page, and changed 400 to 900 by a command or in another window. The text then read 500900, with no mark.

**Cause.** One person's log cannot say that she had not seen her own edit. A mark was signed for that only [under a table's headings](row_under_a_shortened_heading.md).

**Fix.** Each connection notes the stretches in which its author signed something else. A waiting edit is signed with a mark if an operation from one of those, which it had not seen, changed its sentence (`editor/overtaken_sentences.rs`). The queue's own earlier keystrokes cause no mark.

**Cost.** Such a save reads its sentences. The deletion of the sentence next door also causes a mark.

**Still open.** A change is missed if the page shows it, loses its connection, and only then saves the typing. The new connection knows only what came after the page's last version, and before that it cannot tell a command's edits from the queue's own. To presume the worst would mark ordinary typing after a crash. The likely fix, which was not tried, is to end the queue's stretch in `queue_history.rs` when another edit is first seen, and to keep each edit's `typed_on` over a reload. The test "still waiting at a crash" is expected to fail.

**Test.** "behind its author's own change" and "a peer which was down", in `web/tests/misplaced.test.ts`. All but the control failed before the fix.
