# Typing over a triple click swallowed the next paragraph

**How it showed.** A clause lost its number, or a table its first row.

**Who found it.** An independent test of the editor.

**Cause.** The selection takes in the line feed that holds the next paragraph's style.

**Fix.** One function says what may go of a range, for every key and paste (`editor/bounds.ts`). Words in place of whole lines spare the last ending.

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
