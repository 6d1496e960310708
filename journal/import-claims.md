# What an import claims

**The problem.** A file says what its text is, and not how it was edited. Whatever the comparison keeps carries a colleague's unseen change, a striking, a footnote or a comment, and each fix of
[the comparison](pairing-passages.md) had moved the failure elsewhere: weighing labels cured forms, and broke sorted lists. To measure it, Ann edits a form of three labels and like answers in every
seventh way, while Ben changes one answer (`work_at_random/files.rs`). In 1,323 of 7,500 stories his change stood under another label, with no mark.

| Option | Wrong, of 7,500 | Marked | |
|---|---|---|---|
| The comparison alone | 1,323 | 4,346 | Most of these files change his answer or its label, so most marks are due |
| Claim the cells between which words moved | 1,323 | 4,346 | The labels move and the answers stay. It cures sorted figures and swapped columns. |
| Claim every kept cell below a move, or just below an added or deleted one | Not built | | Moving one clause would mark a colleague's edit anywhere below it |
| **Both, but a sentence that each text has once is itself, unless its label changed** | **0** | 6,508 | Chosen: `content/concerns/` |

So 1,323 wrong texts became marks, and so did 839 that read well. Other counts, before and after:

| Stories | Before | After |
|---|---|---|
| A line is reworded, added or deleted in a file, and a colleague rewords another sentence | 0 marks | 0 |
| 300 of three people who type, and sort, move and reword in files, apart | 135 cards | 148 |

**Formats.** A file shows no striking, footnote or comment, so those can go astray with no colleague at all. The import marks the place itself, with no other wording: where most of a lost struck phrase turns up live,
where struck words are replaced and the line keeps nothing or the striking goes, where a sign leaves its word, and where such a cell may be another.

**The guessing stays.** The plan was to delete it, since any comparison is now safe. Each part was switched off in turn. None gave a wrong form, and the marks moved by about one in a hundred. But each is what makes some
ordinary import come out right with nobody asked:

| Without | What happens |
|---|---|
| `anchors`, or the test for a changed label | A form's labels are typed again when an answer comes to read as the next did, and lose their bold and their comments |
| The test for figures corrected in place | Raising 400 to 500, and 500 to 600, moves a line |
| `pairing` and `moves` | A sorted list lends each line's words to another, and a moved sentence loses its striking |

**Wrong turns.** Claiming every move cost the card that offers his words in her place, so a whole sentence that is only moved is left to the note that a cut and paste gets. Naming only the first letter of each typed word would
have made claims smaller, but a change in the middle of a word would cross none. A claim of a change that a colleague had made too would mark his next correction of it, so an [adoption](bugs/imported_figure_goes_with_a_colleagues_exclusion.md) is a kind of its own.

**Limits.** A file can read exactly as if a label without a colon had been deleted or added above a whole sentence, when its user meant to change answers. Claiming text that was typed key by key costs 65 bytes of quota for each character.
