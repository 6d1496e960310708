# A final removal lapses when its author loses a duel

**How it showed.** A review of the known issues, in `access/final_removal_lapses_when_its_author_loses_a_duel`. Ben removed Mal, "final", while his senior Ann removed Ben. Mal was an editor again.

**Cause.** Ann's revocation keeps only what she had seen. "Final" says that Mal cannot undo the removal, and nothing of Ann.

**It is still open.** These were worked through, and none was built.

| Option | Why it fails |
|---|---|
| Let the removal stand | It is the same graph as one in which Ben, finally removed, backdates a removal of everyone. That breaks the stronger half of the same promise. |
| Bar Mal until an admin decides | Ben could then cut off any member, for ever. |
| Have Ann's laptop adopt it unasked | The same. |
| Call it something else | Every removal by an admin who has a senior would change its `removal` in the JSON, which scripts read. |
| Break ties so that Mal cannot nudge them | Depth is what puts a later appointment below an earlier. To count only grants that stand would make rank depend on verdicts, which depend on rank. |

**What changed.** The preview of such a removal says that it lapses if a senior removes its author first, unless the trustees have confirmed it. So do its result and the lists of people, and in JSON `may_lapse`: `consent::a_removal_that_can_lapse_is_not_called_final_without_saying_so`. The editor's forecast went on saying "for good" of such a removal. Each change in a preview now has `may_lapse` too, and the editor says only that its subject cannot undo it ("a removal that can still lapse is not said to be for good"). An alert already offers to adopt one that has.

**Test.** `consent::the_preview_of_a_removal_says_what_could_still_be_lost` holds the words. The story is expected to fail.
