# 1,500 removals took twelve peers on hotel lines 20 s

**How it showed.** A story of this name, on real peers. In the simulator it took over 18 s, and 66 of the 79 MB of notices went between peers who all had them.

**Cause.** Every partner was sent every notice that it had not confirmed, and nobody said which they held. With that cured it still took 13 s, because the first holder sent eleven copies of the notices
at once, and then eleven of the operations. Copies that share a line all arrive at the end, so nobody could help. An author's hold should have prevented the second lot, but its clock ran out behind the first.

**Fix.** Before more than 1,024 notices, the lane asks whether the peer has heard them, and leaves out what it has (`session/member/lane.rs`). A peer that is being sent a past holds its answer to the next who offers
the same (`notice/question.rs`). A long list is compressed. And only two copies of a long past, or of any bulk, leave a peer at a time (`upload.rs`). No pack is chosen while the lane has a long past.

| | Before | After |
|---|---|---|
| The simulator | 8.5 s, of which the first holder sent 7.8 MB | 4.0 s and 2.7 MB |
| The story, on a machine with three times as much work as cores | 13.8 s | 7.3 and 7.8 s |

**Cost.** Three kinds of frame. A removal behind a long past takes one more round trip for each hop, and a member who knows its id can delay it by three seconds. So can two who take their copies slowly,
and a bulk likewise. On a wide line, a third partner waits a few round trips for either.

**Test.** `sync many_removals::`, and `scripts/small/many-removals.jsonl`, which is the story.

**Attack.** Its author tried a peer that holds a part of the past, one who offers it and never sends it, and a compressed list that repeats one notice. A third engineer had a member ignore the question, and answer it falsely. Neither held the removal back from a colleague, or let text go ahead of it (`a_member_who_ignores_the_question_or_lies_…`).

A fourth attacked the two copies, with slow and deaf takers, and traced the story on real peers. [The waits added up](waits_for_a_long_past_add_up.md) to over ten seconds, and
[the end of a catch-up ignored the limit](end_of_a_catch_up_repeats_a_long_past.md). Both are fixed. After the first of those fixes, 3,000 fresh seeds of the simulator passed, and 3,000 with charters. After both, 1,000 and 600 did.
