# Typing that waited for the peer merged with its author's other edit, unmarked

**How it showed.** A tester of the editor found it. While her peer was down, Ann typed 500 over 400 in the page, and changed 400 to 900 by a command or in another window. The text then read 500900, with no mark.

**Cause.** One person's log cannot say that she had not seen her own edit. A mark was signed for that only [under a table's headings](row_under_a_shortened_heading.md).

**Fix.** Each connection notes the stretches in which its author signed something else. A waiting edit is signed with a mark if an operation from one of those, which it had not seen, changed its sentence (`editor/overtaken_sentences.rs`). The queue's own earlier keystrokes cause no mark.

**Cost.** Such a save reads its sentences. The deletion of the sentence next door also causes a mark. A change is missed if the page learns of it, loses its connection again, and only then saves.

**Test.** "behind its author's own change" and "a peer which was down", in `web/tests/misplaced.test.ts`. All but the control failed before the fix.
