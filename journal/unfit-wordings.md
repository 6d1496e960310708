# Wordings that nobody meant

After [the last search](sound-wordings.md), a choice that followed an import, a restoring or an exclusion could still drop, double or garble a line. It now does so less often. **The class is not ended.**

| Fresh seeds, from 300,000 | Stories | Wrong before | Wrong after |
|---|---|---|---|
| Files imported apart | 3,000 | 1 | 0 |
| Drafting | 1,500 | 11 | 2 |
| Anything | 1,500 | 6 | 4 |

The stories that pass had 3,001 cards before and 3,038 after. No cure was made from those seeds, and none was measured alone. A [looser judge](changed-tests.md#wordings-that-nobody-meant) was tried and taken out again: both counts are by the old one, and the second is of the final code. CI plays fixed seeds. `FIRST_SEED=300000 SEEDS=10 SURVEY=1` plays these.

## Causes

We traced 104 failing stories. They had no one cause.

| Cause | Cure, in `collision/` |
|---|---|
| A side's reading has letters of two lines in one, or lacks a line that it never deleted | It is not offered (`fitness.rs`) |
| A wording runs two lines together, repeats a word or a line, or leaves one word as a line | It is not offered (`seams.rs`) |
| A wording brings back a line that stands elsewhere | It is not offered, or the card shows that copy too (`lineage.rs`) |
| An older file changes a line that has moved since | The copy is marked (`overtaken.rs`) |
| A clause is moved, and its author is then excluded | The copy is marked (`relocation.rs`) |
| One choice settles the marks of other lines | It settles only moves from its own (`tangles/`) |
| A whole line that was added or restored is taken for left over | Its card offers no deletion (`homeless.rs`) |

So more cards offer nothing, and their text must be put right by hand. Nothing stored has a new form.

## What failed

| Attempt | Result |
|---|---|
| Withhold every wording that was typed on top of a mark | A change beside an excluded edit lost its right wording |
| Withhold a side that is the first half of a replacement | It cured drafting 204569 and files 200438, but left a garbled figure with no wording in `whichever_wordings_are_chosen_each_clause_stands_once` |
| Check the seams of a moved line's card | Two lines ran together with no mark |
| Give a whole line no mark as left over | A wrong style went unmarked |
| Void a stored choice whose author had not seen the paste | A mark that 0.3.0 had settled came back |
| Run these checks in a dossier with no moves too | Listing collisions took up to 34 steps a byte, and 20 are allowed |
| Run them if the dossier has any move, even an excluded one | A laptop that had set that move aside offered other wordings. Only a move that counts does now. |
| Mark every move of an excluded move | Needless cards |

## Still wrong

Anything 300005, 300548, 300936 and 301344, and drafting 300229 and 300830, which were not traced. Of those that were: anything 201622, 201792, 202602, 204034, 204519, 204662, 205151, 205984, 206207, 208845, 209974 and 210341, drafting 203391 and 204569, and files 200438. In 204519 a mark stays behind when its line is moved, and a test expects that failure.

## Word, and the sign of a reference

Counsel's typing between the halves of our replacement now goes before it. Typing within our words withdraws our suggestion, and brings in the pieces. Either way no word comes twice. If counsel deletes some of our words, the rest can still come as a new suggestion.

`cat` and `export` still give a reference as §, but now warn of it. A number in its place would shift the positions of `edit --at`, and come back from an import as fixed text.

## The design's 46 cases

"Ended" means that the text is right or marked, as the design asked. Most were ended earlier, and rest on their own tests.

| Case | State |
|---|---|
| T1 Digits in a moved clause's old neighbour | Limit: marked |
| T2 No mark after a move to another document | Ended |
| T3 A file's words at a line's old place | Open. Both places are now marked, if the importer had seen the move. Carrying the words over was not attempted. |
| T4 A wording drops, doubles or garbles | Open, at the rate above. The attempts are above. |
| T5 Deleting part of a stray figure | Ended: `whoever_deletes_stray_digits_changes_no_offer` |
| T6 Footnotes out of order | Open, not attempted |
| T7 A deleted clause in a longer sentence | Ended |
| T8 A spoilt block takes settings | [Ended](stranded-work.md) |
| T9 And an older document's deletion | Ended |
| T10 And a partly covered format | Ended |
| T11 And a format or name on stranded text | Ended |
| T12 And, after a move, any on older text | Limit: listed, but not restored |
| T13 Restoring overwrites a format or name | Ended |
| T14 A version restored twice | Open, marked. [Hiding one twin failed](bugs/same_act_on_two_laptops_comes_twice.md), and nothing was attempted since. |
| T15 Restoring leaves a comment with no text | Open for a short line, not attempted. Otherwise ended. |
| T16 Three edits lose a blank line | The known story is marked. The search was not repeated. |
| T17 Three edits leave a wrong style | The same |
| T18 A line below a dropped first one | Open, marked, not attempted |
| T19 The first two lines dropped apart | Open, marked, not attempted |
| T20 A style replaces one just arrived | Ended |
| T21 An edit at a sentence's end hides a mark | Ended |
| T22 A collision past a budget | Ended |
| T23 Crossing formats | Ended |
| T24 A card offers a wrong wording | Open, as T4 |
| T25 Two like choices | Open, marked, not attempted since T14's attempt |
| T26 Needless marks | Limit |
| T27 Struck words shown as live | Ended |
| T28 An old version prints with no warning | Ended |
| T29 A paste leaves footnotes or pictures | Ended, but for pictures copied in another window |
| T30 Word: a paragraph's direction | Ended |
| T31 Word: a picture near a floating drawing | Limit: reported |
| T32 CJK PDFs with no words | Ended |
| T33 The slider lacks work that 0.2.0 set aside | Open, not attempted |
| T34 Marking as read then fails | Not checked, not attempted |
| T35 An answer under another label | [Ended](import-claims.md), but for a label with no colon, which is open and was not attempted |
| T36 Swapped items' comments | Ended |
| T37 A deleted figure after a sort | Ended |
| T38 A short line's mark in another file | Open, not attempted |
| T39 A folder imported twice | Open, told of, not attempted since T14's attempt |
| T40 Struck words come back live | Limit: marked |
| T41 A short line is struck | Limit: marked |
| T42 A footnote's sign loses its note | Limit: marked |
| T43 Two signs swap notes | Limit: marked |
| T44 A file whose version is lacking | Ended |
| T45 An imported change goes with an exclusion | Ended for exported folders. Open for other files, not attempted. |
| T46 A file that `export --force` overwrote | Open, told of, not attempted |
