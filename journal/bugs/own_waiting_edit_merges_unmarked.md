# Typing that waited for the peer merged with its author's other edit, unmarked

**How it showed.** A tester of the editor found it. While her peer was down, Ann typed 500 over 400 in the page, and changed 400 to 900 by a command or in another window. The text then read 500900, with no mark.

**Cause.** One person's log cannot say that she had not seen her own edit. A mark was signed for that only [under a table's headings](row_under_a_shortened_heading.md).

**Fix.** Each connection notes the stretches in which its author signed something else. A waiting edit is signed with a mark if an operation from one of those, which it had not seen, changed its sentence (`editor/overtaken_sentences.rs`). The queue's own earlier keystrokes cause no mark.

**Cost.** Such a save reads its sentences. The deletion of the sentence next door also causes a mark.

**A second fix.** A change was still missed if the page showed it, lost its connection, and only then saved the typing. The new connection knew only what came after the page's last version, and before that it could not tell a command's edits from the queue's own. Now the queue's stretch in `queue_history.rs` is ended before the page hears of another edit, and a new connection reads the earlier interruptions from there. The page keeps each edit's `typed_on` over a reload.

**Its cost.** Two small durable writes when a command comes between a window's saves, and one more visit to the dossier's thread when a document opens. If the disk refuses those writes, or 256 stretches pass while typing waits, a mark can be missing or needless.

**Test.** "behind its author's own change" and "a peer which was down", in `web/tests/misplaced.test.ts`. All but the control failed before the fix. "Still waiting at a crash", "outlives a crash and a reload" and "a second crash" failed before the second, but for one control.

**A tester's attack.** Both first cases are marked. The peer was killed six times while one window typed, and no key was lost and nothing was marked needlessly. It held.

**A tester's attack.** The second fix was read for ways to save typing twice or to mark it needlessly. Typing was then run through 16 kills of the peer and 16 reloads, each with a command in another sentence. It held, since every key was saved once and nothing was marked.
