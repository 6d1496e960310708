# A former member's forks hold an honest edit back for a day

**How it showed.** Admitted in `docs/THREAT_MODEL.md`, under Colluders, and now run. An editor with a former member's key hands one peer 66,000 tiny forks, and another 5,000 on which he hangs text. The first then declines what the second types after that text.

**Cause.** All relays drain the former member's one relayed quota, and the honest edit cannot be taken without the forks in its past.

**Fix.** **Open.** Three attempts have failed.

*A quota for each relay* was built. It passed this test. The editor then hung text on 36,000 forks at Bob's and on 36,000 others at Cy's, and Bob typed in both. Ann declined his edit as before, since he had more to
relay than one relay's quota. That change also let one key cost a peer 512 MiB for each of its partners, so it was undone.

No other quota for each sender does better. If a peer takes Q in a day from one member, he can give Q to Bob and another Q to Cy. They must exchange it, and Bob's next edit can then need 2Q.

*A charge on whoever builds* was built next. An edit cost its author the excluded work that it was the first to need, and no sender could use more than half of a removed person's relayed quota. That passed this test, since Bob
declined the editor's text and so never typed in it. But it made a bug that needs no second key. A lone editor showed Bob and Cy 32 MB each, Bob typed in both texts, and Ann removed the editor. Bob was then the first to need 64 MB of excluded work,
and Ann declined his edit for two hours. An edit that needed that much by itself would never have fitted. Nor can work be let off for having counted when the edit was made, since the attacker can backdate his edit to look like Bob's.
Two sitting editors could still hold an edit back, too. So it was undone.

*A reserve for each relay* was built last. The shared quota stayed, so nothing was declined that is taken today, and each member could bring 128 MiB of an account's work even when that was empty. It passed this test,
and failed it again once the editor gave Bob 17,000 forks in place of 5,000. That is no harder, and each member could have cost a peer 128 MiB more for each key, so it was undone.

All three fail alike. Ann cannot tell Bob from the editor, since both say that they merely relay what is needed, and the edit that shows it comes last. So she must take from the editor as much as Bob can honestly hold,
and Bob can hold what the editor gave to him and to Cy. Only a third person's signature could tell the two apart.

**What no fix removes.** A peer that is alone with an editor takes q from him, and its user may type in that. If he gives each of n peers something different, they can agree only by each taking n·q. So any daily bound below that holds
an honest edit back, with no second key. For 300 peers that is 37 GiB, where the bound is 512 MiB. A second key only makes the attack cheaper: two peers and a few megabytes, where a lone editor needs five peers and 55 MB for each.
Both are open, since a bound that grows with the members is not ruled out. The edit is delayed and not lost, and `sync --force` ends the delay.

**Cost.** None.

**Test.** `sync quotas::a_former_members_forks_do_not_hold_back_an_honest_edit` shows it, and is expected to fail.

**Attack.** That argument was once offered as proof that no fix exists. A second engineer found that it is not one, since it assumes that work is charged to whoever sends it. Suppose that each member signs for what they
took at first hand, up to Q a day, and that a peer takes whatever a member has signed for. Bob's 2Q then goes under his name and Cy's, and a day's intake is still bounded, by Q for each member. The argument also assumes that
Bob must be shown the text, and must anchor on it, before Ann has it. The second attempt took the latter way. Signed receipts have not been built: they would need a place in every stream, mailbox, bundle and home, and what existing homes hold has none.

A third checked the argument about n·q, and its figures. It holds, but shows only that a peer cannot have all of a large q, a bound that does not grow with the members, and no delay. The page had concluded that a lone editor's attack is no bug.
The receipts above would give up the second of those and end it, so it is now in the known issues too.
