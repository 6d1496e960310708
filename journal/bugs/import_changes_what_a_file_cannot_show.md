# An import changed what a plain file cannot show

**Found by** an independent test of the clients.

Striking, footnotes and numbers are not in an exported file, and each of these changed them in silence. All are mended in `content/carried_formats/`.

| How it showed | Cause | Fix | Story in `wrong/` |
|---|---|---|---|
| A new clause between two struck ones was saved struck. | New text took the striking of its neighbours, as it does any emphasis. | A line that keeps no letter is live, unless half its words are struck ones that have gone. | `import_strikes_out_a_new_clause` |
| A struck phrase that was moved in its sentence came back live. | Only whole sentences were followed. | A phrase or cell that is new just once in the same line stays struck. | `import_revives_struck_words_that_move_within_a_sentence` |
| A struck name came back live once its accent was decomposed. | Words were sought by their code points. | They are sought composed and decomposed too. | `import_revives_a_struck_word_whose_accent_is_decomposed` |
| A dagger that was moved lost its note. | New text was never a dagger. | A line's new daggers take the notes of those that left it, if they are as many. | `import_cuts_a_footnote_off_from_its_moved_sign` |
| Blank lines between clauses numbered each 1. | A plain line ends a list. | An item carries on from the one that was just above it. | `import_of_blank_lines_numbers_every_clause_1` |

Their finder saw each story fail without the fix.

**Still open.** A single struck word that is moved comes back live. Its letters cannot tell it from a "not" that is deleted in one place and meant in another, and striking that would reverse the clause.
A phrase or a dagger that goes to another line without its sentence is not followed.
