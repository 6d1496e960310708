# A former member's forks hold an honest edit back for a day

**How it showed.** Admitted in `docs/THREAT_MODEL.md`, under Colluders, and now run. An editor with a former member's key hands one peer 66,000 tiny forks, and another 5,000 on which he hangs text. The first then declines what the second types after that text.

**Cause.** All relays drain the former member's one relayed quota, and the honest edit cannot be taken without the forks in its past.

**Fix.** **Open.** One attempt has failed.

A quota for each relay was built. It passed this test. The editor then hung text on 36,000 forks at Bob's and on 36,000 others at Cy's, and Bob typed in both. Ann declined his edit as before, since he had more to
relay than one relay's quota. That change also let one key cost a peer 512 MiB for each of its partners, so it was undone.

No other quota for each sender does better. If a peer takes Q in a day from one member, he can give Q to Bob and another Q to Cy. They must exchange it, and Bob's next edit can then need 2Q.
The edit is only delayed, and `sync --force` ends that.

**Cost.** None.

**Test.** `sync quotas::a_former_members_forks_do_not_hold_back_an_honest_edit` shows it, and is expected to fail.

**Attack.** That argument was once offered as proof that no fix exists. A second engineer found that it is not one, since it assumes that work is charged to whoever sends it. Suppose that each member signs for what they
took at first hand, up to Q a day, and that a peer takes whatever a member has signed for. Bob's 2Q then goes under his name and Cy's, and a day's intake is still bounded, by Q for each member. The argument also assumes that
Bob must be shown the text, and must anchor on it, before Ann has it. Neither way has been built, so this is a known issue again.
