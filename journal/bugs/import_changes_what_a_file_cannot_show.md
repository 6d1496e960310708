# An import changed what a plain file cannot show

**Found by** an independent test of the clients.

Striking, footnotes and numbers are not in an exported file, and each of these changed them in silence. All are mended in `content/carried_formats/`.

| How it showed | Cause | Fix | Story in `wrong/` |
|---|---|---|---|
| A new clause between two struck ones was saved struck. | New text took the striking of its neighbours, as it does any emphasis. | A line that keeps no letter is live, unless half its words are struck ones that have gone, or it replaces struck text and has under four words. | `import_strikes_out_a_new_clause` |
| A struck phrase that was moved in its sentence came back live. | Only whole sentences were followed. | A phrase or cell stays struck if its line has the same words in another order. | `import_revives_struck_words_that_move_within_a_sentence` |
| A struck name came back live once its accent was decomposed. | Words were sought by their code points. | They are sought composed and decomposed too. | `import_revives_a_struck_word_whose_accent_is_decomposed` |
| A dagger that was moved lost its note. | New text was never a dagger. | A new dagger after a sentence's kept words takes the one note that left that sentence. | `import_cuts_a_footnote_off_from_its_moved_sign` |
| Blank lines between clauses numbered each 1. | A plain line ends a list. | An item carries on from the one that was just above it. | `import_of_blank_lines_numbers_every_clause_1` |

Their finder saw each story fail without the fix.

**The first fix guessed too much,** as a second independent test found. It paired a line's daggers in order, so two sentences that changed places got each other's notes. It struck any like phrase in the line, even in a new sentence.
It took a short struck line that was respelt for a new one. The rules above are the narrower ones, and the stories are `import_gives_two_sentences_each_others_footnotes`, `import_strikes_out_the_words_of_a_new_sentence` and `import_revives_a_short_struck_line_that_is_respelt`.

**Still open.** A single struck word that is moved comes back live. Its letters cannot tell it from a "not" that is deleted in one place and meant in another, and striking that would reverse the clause.
So does a phrase that leaves its line, or moves in one that is also reworded. A dagger that leaves its sentence is not followed. A new line of under four words in place of a struck one is struck.
