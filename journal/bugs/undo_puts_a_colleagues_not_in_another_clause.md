# Undo put a colleague's "not" in another clause

**How it showed.** "The tenant may not sublet" was left, which nobody wrote.

**Who found it.** An independent test of the editor.

**Cause.** Any removal of whole words passed, even from around a colleague's.

**Fix.** An undo is refused if a colleague's words run on into those that it would remove (`editor/undo-hazards.ts`). A sentence, a line or a bracketed note of theirs is no obstacle.

**Cost.** Undo refuses more often where two people write one sentence.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
