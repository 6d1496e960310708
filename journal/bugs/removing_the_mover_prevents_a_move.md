# A hostile admin prevented a move by removing the mover first

**How it showed.** Mal took a dossier over and removed Anna, excluding all of her work. Once her laptop had heard of that, `move` was refused. She could only export what he had left of the text, without comments, exhibits, marks or people.

**Cause.** Only a sitting admin could move, although the same move was allowed for as long as she had not heard.

**Fix.** With `move --despite-removal`, a former admin moves the dossier as it was before the revocations that closed her seat, so what they excluded is copied. Their authors stay behind, since they could bar her, and so does anyone else
who has been removed since, unless `--only` names them. Her pointer is excluded, so nobody is told to follow, and whoever joins by a ticket is warned and gives the new dossier nothing until they trust her. What came later is listed there.

**Cost.** An admin who was rightly removed can do the same, as he could by staying offline. The editor has no button for it. The dossier is rebuilt in memory, twice: 5.5 s in all for 8 MB, in one run of debug programs.
What the hostile admin did before he removed her is copied as it stands, as in any move, and so is her demotion if she has written since. The old dossier still has the earlier text.

**Test.** The three tests of `moving_ousted`. There was no such move before the fix.

**Attack.** Mal undid Anna's grant by removing whoever had made it; and, in another story, removed her, had an ally seat her again, and had him remove her a second time. She escaped both times, and Mal was sent nothing.
But only her last removal is undone in the copy. So in the second story her excluded words stayed behind, and without `--only` or `--without` Mal came along. He could do as much by deleting her words and leaving the removal to a puppet, so nothing was changed.
`moving_ousted::nor_by_undoing_her_grant_or_by_seating_her_again_to_remove_her_twice` plays both.
