# Text outran a removal to a peer that held a longer fork

**How it showed.** The test `a_longer_fork_of_the_removers_log_does_not_let_text_outrun_the_removal`. Bob held a longer fork of the remover's log,
was presumed to have the removal, and passed text that was written on word of it to the person removed.

**Cause.** The preface and the early pack both went by a guess at what the peer holds. The preface also trusted earlier packs, which may have
been declined.

**Fix.** Neither guesses (`session/member/preface.rs`). A removal goes ahead unless the peer has confirmed it or the same pack brings it. A preview
names its sender's latest four removals and votes, and an early pack goes only if those and the pack itself account for all of ours.

**Cost.** The preview is up to about 110 bytes longer, and a caller who has missed more than four loses half a round trip. A listener that is
behind on an admin's log may send that admin's removals once more, with their past, as notices.

**Test.** That test, which failed before. It is now in `removal_by_notice.rs`.
`outrun::` tests the whole class over random histories, on streams with and without a lane, and fails if the preface is taken out.

**Attack.** A second engineer widened the random test to people who are out only because their sponsor is, to restarts, and to what a bundle or a mailbox holds, read in part: `no_other_route_brings_such_a_word_to_the_removed_or_to_whom_they_let_in`. It found no leak.
