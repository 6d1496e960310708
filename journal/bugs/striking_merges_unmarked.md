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

**Still open.** Whoever made the fix found three like cases, and had no time to try them. Each has a test in `unseen_formats.rs` that is expected to fail. A moved sentence loses an emphasis or a link that spans it and more on
both sides, and a moved paragraph its new style: to tell those, every such format would have to record the cuts that its author had seen. And words that are typed in struck text are not marked if a colleague undoes that striking meanwhile.

**Test.** The core's `unseen_formats.rs`, and "a word that is struck out while its clause is moved…" in `web/tests/rival-formats.test.ts`.
