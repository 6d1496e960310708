# A move undid a striking, and a striking took a clause that nobody struck, unmarked

**How it showed.** Ben struck out "not" while Ann, apart, moved that clause: everyone read it live. Ben struck out two sentences while Ann added one between them: everyone read
hers as struck out. Ben numbered three paragraphs while Ann added one among them: they read 1, 2, none, 1. None of these was marked.

**Who found it.** A tester of the editor and the command line.

**Cause.** Text was compared with text, and formats with formats. Nothing recorded whether a format had seen an insertion, or an edit a format.

**Fix.** `formatting/records.rs` has authors record that. `unseen_text.rs` finds struck words, and paragraphs within a numbering, that were written apart from that format. `left_behind.rs` follows each
note of a move, and finds the words of the copy that lack a striking, an emphasis or a link which they were given apart from the cut. All are listed and settled as rival formats are: by formatting those words again.

**Cost.** Whoever strikes, or numbers several paragraphs, first records all that they have seen. An edit that follows a colleague's striking, a deletion that follows their emphasis or link, and a new
paragraph that follows their styling each come after a record. Listing collisions reads all struck text, and looks at every move out of a formatted document. Earlier versions signed no such records, so in their histories
words that a colleague knowingly typed inside struck text, or moved without their formatting, can be marked needlessly, once. If the moved words have been changed on both sides of the format, it is offered for all that lies between the changes.

**Not covered.** Emphasis may spread over a colleague's new words, as it always has. An author who floods a dossier with notes of moves can hide the marks of their own moves.

**Three like cases.** Whoever made the fix found them, and another engineer fixed them. A moved sentence lost an emphasis or a link that spanned it and more on both sides, and a moved paragraph its new style. Nothing told such a
format from one that was given after the cut, so every style, emphasis and link now comes after a record of all that its author has seen, and a deletion after a record of the styles. `moved_styles.rs` compares the
style at the newline before a source with that before its copy. Words that were typed in struck text came to life if a colleague undid that striking meanwhile: `revived.rs` finds the striking that their typist had seen.

That costs those records, and listing collisions also reads the text whose striking was undone. In a history from an earlier version, a move can be marked needlessly, once, if a colleague formatted across or just after its gap.
If the mover cuts the newline after a paragraph, the colleague's style shows on the next paragraph, and only the moved one is marked. A style is not offered if some of its paragraph stayed, if the copy begins no paragraph
or is indented with spaces, or if 32 styled paragraphs that were deleted earlier lie between the source and its newline. Only noted moves are followed. Whole lines now have [a note that names their newline](../moved-lines.md), which ends the last two of those, and the style on the next paragraph. In the first two the style rightly stays with its paragraph. The fix has not yet been attacked by anyone else.

**Test.** The core's `unseen_formats.rs`, and "a word that is struck out while its clause is moved…" and "a paragraph that is made a heading…" in `web/tests/rival-formats.test.ts`.

**A tester's attack.** The same random histories held, as did six strikings in Chromium, a choice and a restoration inside struck text, a removal of the striker and a move of the dossier. Numbering did not hold. Two paragraphs that are numbered one after the other around a colleague's, which was in plain view, get a needless mark. A new bullet in a list that is being numbered, and a paragraph that is typed before the last of those being numbered, are not marked.

**A tester's attack.** Another tester merged 26 pairs of edits in Chromium, apart and then in turn. Moved headings, spanning bold and revived words were marked, each mark that was settled went away, and nothing that was done in turn was marked. But a paragraph that is typed above one which a colleague is making a heading takes that style, unmarked. If the last of some paragraphs is moved while they are numbered, the closing line gets a number, and no mark is on it.
