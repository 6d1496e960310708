# A former member's forks hold an honest edit back for a day

**How it showed.** Admitted in `docs/THREAT_MODEL.md`, under Colluders, and now run. An editor with a former member's key hands one peer 66,000 tiny forks, and another 5,000 on which he hangs text. The first then declines what the second types after that text.

**Cause.** All relays drain the former member's one relayed quota, and the honest edit cannot be taken without the forks in its past.

**Fix.** None exists while what a peer takes in a day is bounded.

A quota for each relay was built. It passed this test. The editor then hung text on 36,000 forks at Bob's and on 36,000 others at Cy's, and Bob typed in both. Ann declined his edit as before, since he had more to
relay than one relay's quota. That change also let one key cost a peer 512 MiB for each of its partners, so it was undone.

No other rule does better. Let Q be the most that a peer takes in a day of one key's work from one member who says that counted work needs it. A member who holds that key sends exactly what an honest one would, who had
been shown that work and typed in it before hearing of the removal. So he can give Q to Bob and another Q to Cy. They must exchange it, or hold back each other's edits. Bob's next edit can then need 2Q, and Ann takes only Q from him.
The edit is only delayed, and `sync --force` ends that.

**Cost.** None.

**Test.** `sync quotas::a_former_members_forks_do_not_hold_back_an_honest_edit` shows the limit, and is expected to fail.
