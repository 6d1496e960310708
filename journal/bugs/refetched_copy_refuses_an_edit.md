# A laptop that showed everything refused an edit as incomplete

**How it showed.** The audit's drill `lose_a_removal` failed in about one run of two. Ann had lost her log, showed what her colleagues did, and was refused her next edit.

**A wrong guess.** That the end of her listening swallowed the `Flushed` which completes a copy. A trace of every frame in four drills showed that she was not listening at all.

**Cause.** A copy is complete on a member's word, which follows the last pack. In the four traces it came 1 to 90 ms after it, and a lost packet on the hotel's line adds most of a second.
Often the packs came from someone who had called her first, and whose word she does not take. Her colleagues' sessions were in reserve meanwhile, and so "in sync".

**Options.** Completing the copy once its digest matches would let her sign before her own excluded edits have come back, which forks her log. And nothing that she holds tells her that she has it all: only the word does.

**Fix.** A request to sign waits for the word while anyone is connected, for ten seconds at most (`Peer::await_completion`). What completes a copy, and what half of one may do, are as they were.

**Cost.** During a long first copy an edit is refused after ten seconds, and not at once. A copy that only a hub is bringing is not waited for.

**Also seen.** She met nobody for 6 s. With no log she knows no member to dial, so she waits for a call.

**Test.** `an_edit_awaits_the_word_that_a_copy_is_complete_while_a_colleague_is_connected` holds the colleague's thread until the edit has had its turn. The drill is unchanged.

**Afterwards.** Thirteen drills ran on four busy cores, in a debug build, and none had an edit refused. Three at once all passed. Of ten that ran five at once, four missed the ten seconds to converge, by 0.06 to 1.3 s.
Two of those records were kept: one reading of a peer took 4.5 s, and the late peer's second reading was already right. So the drill needs its quiet cores.
