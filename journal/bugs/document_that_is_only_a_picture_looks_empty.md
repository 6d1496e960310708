# A document that was only a picture looked empty

**How it showed.** A scanned letter from Word showed only the invitation to start writing.

**Who found it.** An independent test of the editor.

**Cause.** Only visible ranges were drawn, and a text of no characters has none.

**Fix.** The one line of an empty text is drawn too.

**Cost.** None.

**Test.** The last in `kept-pictures.test.ts`.
