# Two formats of the same words were decided with no mark

**How it showed.** Two people linked one word to different addresses while apart. One link won, and nobody was told.

**Cause.** Only changes of text were compared. A format names the foremost format that its author saw in the whole document, which does not
say whether they saw any other.

**Fix.** Before a format, its author records the last format of that attribute by each colleague in the document, as they do before changing a sentence.
`formatting/rivals.rs` finds the words whose latest formats differ and had not seen each other. They are listed, counted, previewed and kept marked by a move,
as collisions are. Choosing signs the chosen value again, and so does any later formatting of those words.

**Cost.** A record before a format, if a colleague has formatted that document since. Listing collisions sweeps the formats of every document that two people have formatted.
Undo does not take the choice back. Old formats have no records, so one that followed a merge of formats can be marked needlessly. Only an author's last four formats of a
character are compared, which matters only between their own forks. A format that a page sends just as a colleague's reaches its peer counts as having seen that.

**Test.** `two_links_that_are_put_on_one_word_at_once_collide` and its neighbours in the core's `rival_formats.rs`, and `web/tests/rival-formats.test.ts`.

**Attack.** A second engineer found nothing. The record before a format cleared no collision of text, whoever signed it. Rivals came back when the format that settled them was excluded, though a colleague
had formatted since. Nested links on 800 forks cost 4.3 times as many reads as on 200. An editor can clear such a mark with a format, as anyone may.
