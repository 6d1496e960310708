# A removal is kept with its proof

## The problem

A disk remembered who was removed, in its [inventory](damage.md), but not the signed operation that did it. Once a block was lost it could neither serve that person nor tell a colleague why not. Five bugs had that one cause:

| Bug | Story or test |
|---|---|
| An editor's colleagues passed her text to the man whom she barred | `access/colleague_passes_an_editors_text_to_a_man_whom_she_bars` |
| An admin who then removed him freed his puppets | `access/unaware_repetition_of_a_lost_removal_frees_a_puppet` |
| The laptop kept its work from everyone until `accept-loss` | `stops/lost_removal_keeps_new_work_from_every_colleague` |
| After a lost log it could bar every admin | `proofs::a_proof_outlasts_the_whole_log_and_bars_nobody_else` |
| Someone who was out forgot a vote on her own removal | `proofs::someone_who_is_out_keeps_the_lost_vote_on_her_own_removal` |

## The decision

The notices of all removals and votes that have any effect, with their past, are kept in two more records, even once applied. A load holds those that the log lacks as ordinary notices.
So nothing new decides anything: the notice travels ahead of text, binds colleagues, and is settled by the step that its alert already offers. The bars stay, for when both proofs are lost too.

| Option | Outcome |
|---|---|
| Announce the proof only after `accept-loss`, and only for someone who is no admin (`bb1f2c4d`) | Closed two of the five, and was undone for a leak in `hostile::repeated_removals` |
| Work the records out afresh at each change of permissions | Built first. Among thousands of removals it took a save to 2.6 million steps, where the corpus of costs allows two. Only a load does that now, and later proofs are added in memory. |
| Keep the whole operation, and apply it again | Not built. It mends only a loss of that one block, and needs the notice for any other. |
| **Recall at every load** | Also covers a log and an inventory that were put back together |

## What it costs

Two durable writes for each removal or vote, and none for a dossier that has had neither. The records hold 256 KiB at most, which is over a thousand operations. A megabyte made that save too long even so, and 256 KiB still took it to 2.04 million steps, so records of over 64 KiB are written by another thread. Of a longer past they keep the latest, which is of use only while the log has the rest.

## Wrong guesses

**The earlier leak was the test's own story.** That test has Cat, an admin who "never heard" of Sam's removal, sync with Bob and then demote Sam. With a proof she *has* heard, so her grant is a readmission, and Sam rightly reads on.
It failed in the same way here. With the demotion before the sync, and with a repeated removal, nothing leaks: `nor_does_she_where_the_proof_of_the_removal_is_left`.

Of 143 tests of damage, 29 failed at first. Each asserted a bar, or a stop, where there was now a notice. They delete the proofs too, and assert what they did before.
