# A contest shows a removed trustee the text

**How it showed.** In the check of the promises, with seed 13003. Ann removed the trustee Bob, Cat let him back in as an editor, and Ann removed Cat. Everyone wrote on, and then Bob contested his removal.
That would have voided Cat's too, so his laptop sent her all that had been written since. He had not been told that it would.

**Cause.** A removed trustee is sent the past of a motion that would restore her, by a trustee who has voted for it. Otherwise a founder could remove the other trustees, and never be voted out.

**What is fixed.**

1. Such a motion, and a vote for it, link no edits that it does not keep (`dossier/restoring_motions.rs`). She is no longer sent what her remover's work does not build on, unless a later permission operation links it.
2. She is sent its past only once it lacks no votes but those of the trustees whom it would restore (`access/readable.rs`). Until then she has only word of it. With three trustees that is at once.
3. The preview says who will be shown the text (`permissions/cautions.rs`).

**Cost.** She may have to vote last. The motion's subject is sent less, so their own contest may exclude work of its author's that had not reached them, until someone restores it. `revoke --since` such a motion goes by the order of arrival.

**What that left.** The motion keeps her remover's work, with all that this builds on. Where everyone writes in the same text that is nearly all of it: the first story, played again, showed her 256 words without these changes and 258 with them.
Where hers is the one vote missing, she could have had that text by casting it. But she gets it without casting it.

To keep less would exclude honest work for good if the motion were carried. So she would have to vote on the notice alone.

**That was built, in the engine and the protocol, and not kept.** She was sent no text for a motion. Her laptop signed a vote that linked no edits, and held it as a notice. Any peer applied it once the motion was there.
The story above then held, the motion was carried, and a founder who had removed four trustees was still voted out. Two experiments defeated it, and both lose text for everyone, where this bug shows it to one trustee at the wish of another.

1. A notice has only a digest of the edits that it keeps, and she lacks those of an honest motion. So she cannot tell that from one which keeps next to nothing. Ben's motion kept only Ann's first word. Cat's laptop could show nothing of that,
   and her vote excluded a chapter that she held, with the authority of the trustees.
2. If she also moves to remove Ann, as `vote-out` has her do, her motion keeps only what she holds. It stands once Ben's has restored her, and so excluded all that Ann had written since Cat's removal.

This is no proof that no fix exists. A motion could also name in its `keep` the last edits that she holds, and come with the ids behind its digest, and her own motion could be refused while his is open. That needs a new frame,
and a preview and an alert for a vote on a notice, and was not built.

**So the voter decides.** A trustee who votes for such a motion says that she should not have been removed, and may share the text with her as any member could. What was wrong is that a plain yes did it.
The act is now refused unless it names her, by `--show-to` or a tick (`permissions/showing.rs`). It asks about each removed trustee one of whose removals the motion would void, since the others may fall later. It does not ask about
the motion's author or its voters, who hold its past.

**The refusal was not enough.** Ann removed Cat and Ben, while Ben took in Dee's work and moved to vote Ann out. He was asked nothing, and once the removals had come, Cat was sent Dee's work.
The laptop now records each motion with the trustee who was named for it (`access/showings.rs`), and sends on that record alone. Where a motion awaits someone who was not named, an alert offers the same vote again, which signs nothing.
Without that step, a founder could stop any vote by removing the other trustees just after it. A voter whose record is lost, or who voted with an earlier version, is asked again.

**A second attempt: vote her back in first.** What she needs the text for is the removal's `keep`. A grant has none, so Ben can move only to make her a reader, on the history that she holds. She votes for that unseen, and then reads as a member by the quorum's word.
That was played on real replicas, in `a_quorum_can_readmit_her_without_showing_her_anything_unless_her_remover_says_it_twice`.

| Ann has | Cat reads before her vote | The carried grant |
|---|---|---|
| Removed Cat once | Nothing new | Makes her a reader |
| Repeated that after new text | Nothing new | Is closed by the repetition, which it cannot follow without that text |

So one more signature by the founder defeats it, and the showing must remain for her. It also needs Ben to fork his own log if he has signed any permission operation since the text. And even where it works, she can read and then not vote on Ann. It was not built into the program.

**A third attempt: have her hand her vote on.** A charter links no text, so she can vote unseen for one whose quorum does without her, and those trustees then carry the motion.
That was played on real replicas, in `a_charter_that_does_without_her_needs_no_text…`. She read nothing, and the charter came into force. But with three trustees that quorum is Ben alone. He then carried a motion that kept
nothing of Ann's, and the document was gone, with no word to her. And a quorum of any charter on the line owns the dossier for good, so handing the votes back would not mend that. It was not built into the program.

The vote on a notice, with the ids behind its digest, remains the only way that nothing is known to defeat. It has one more difficulty than was noted above. She may hold work of Ann's beyond her own removal's past, of which
Ben knows nothing, and an id does not show what it descends from. So she must first tell him what she holds, and he must sign his motion again.

**Still open.** A trustee who has been named can read and then not vote. The experiments above show why she must read first. She is sent the text only when the removed trustees' own votes would make them members, and the voter could as well hand her a bundle.

**Test.** In `removed_trustees::`, `a_contest_shows_another_removed_trustee_no_text_that_it_does_not_keep` and `nor_what_it_keeps_until_her_vote_could_carry_it`, which were seen to fail, and the two that follow them.
`a_removed_trustee_whose_vote_is_needed_is_shown_what_the_motion_keeps_and_no_more` holds what she is sent, and the two after it what the experiments lost.
`consent::a_contest_shows_a_removed_trustee_the_text_only_if_she_is_named` and one of the editor's tests hold the refusal.
`consent::a_removal_that_arrives_after_a_vote_shows_its_subject_nothing_unasked` holds the record.
