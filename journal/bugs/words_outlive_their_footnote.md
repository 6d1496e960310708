# Words that outlived their footnote stood in another, or in the body, unmarked

**How it showed.** Ben added "He is the clerk." to a footnote while Ann, apart, deleted that note. Everyone then read his sentence as the end of the note before,
or of the last paragraph of the body. Nothing was marked. A numbered clause or a quotation did the same.

**Who found it.** A tester of the editor and the command line.

**Cause.** The addition is a sentence of its own, so it collides with nothing. The search for stray text looked only at newlines that are shown.

**Fix.** `formatting/orphans.rs` reads each paragraph with its deleted newlines. Words are orphans if they were written apart from the deletion of such a newline,
nothing that its deleter saw is left beside them, and either paragraph has a style. They are listed, counted, previewed and kept marked by a move, as stray text is.
They can be given a paragraph of the old style, deleted, or kept. If their sentence is a collision, only that is listed. No new record is signed, so old histories are read alike.

**Cost.** Listing collisions reads the hidden characters of every document that has styled paragraphs. A note that is given back has no reference, if that was deleted too.
The mark is needless if the deleter has typed the same paragraph again, as by Undo. Undo does not take the choice back.

**Not covered.** Words that pass between two plain paragraphs, and words that go along with text which a colleague joined to another paragraph on purpose.

**Test.** The core's `orphans.rs`, and "words that outlive their footnote…" in `web/tests/misplaced.test.ts`.

**A tester's attack.** Real peers played 222 random histories of work apart, with restarts and random choices, and 113 of work in turn, and four cases were typed in Chromium. Peers always agreed on the marks, choices ended them, and work in turn left none. But two people who settle the same words alike before they sync get them twice, with both copies marked.
