# 1,500 removals took twelve peers on hotel lines 20 s

**How it showed.** `stops/many_removals_clog_a_dozen_hotel_lines`. In the simulator it took over 18 s, and 66 of the 79 MB of notices went between peers who all had them.

**Cause.** Every partner was sent every notice that it had not confirmed, on the lane and again as a preface. Nobody said which notices they held.

**Fix.** **In part.** Before more than 1,024 notices, the lane asks whether the peer has heard them, and leaves out what it has. It asks again afterwards, and a long preface waits for that answer (`session/member/lane.rs`). A long list of notices is compressed, which halves it. That passed in the simulator, where all finish at once, but real peers still took 17 s and 24 MB, since whoever finished first sent it all to the rest. So a peer that is being sent a past holds its answer to the next who offers the same, for three seconds at most (`notice/question.rs`).

**Cost.** Three more kinds of frame. A removal behind a long past takes one more round trip for each hop, and a member who knows its id can delay it by three seconds.

**What remains.** The first holder still sends a copy to each partner, and then the operations themselves. The simulator takes between 8 and 9 s. The story has **not been seen to hold**: five runs took 10.2 to 19.4 s and 14 to 16 MB, on a machine with four times as much work as cores. It was not run on a quiet one, and stays among the known bugs.

**Test.** `sync many_removals::`. The first of them failed without the fix.

**Attack.** Its author tried it with a peer that holds a part of the past, with one who offers it and never sends it, and with a compressed list that repeats one notice. A third engineer had a member ignore the question, and answer it falsely. Neither held the removal back from a colleague, or let text go ahead of it (`a_member_who_ignores_the_question_or_lies_…`).
