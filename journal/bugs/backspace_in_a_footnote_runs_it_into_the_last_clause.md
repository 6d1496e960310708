# Backspace ran a footnote into the last clause

**How it showed.** "400" and "12 Geo. 5" read "40012 Geo. 5".

**Who found it.** An independent test of the editor.

**Cause.** Nothing guarded the line feed that holds a footnote's style.

**Fix.** One function says what may go of a range, for every key and paste (`editor/bounds.ts`).

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
