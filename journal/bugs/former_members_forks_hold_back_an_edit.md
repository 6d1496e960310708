# A former member's forks hold an honest edit back for a day

**How it showed.** Admitted in `docs/THREAT_MODEL.md`, under Colluders, and now run. An editor with a former member's key hands one peer 66,000 tiny forks, and another 5,000 on which he hangs text. The first then declines what the second types after that text.

**Cause.** All relays drain the former member's one relayed quota, and the honest edit cannot be taken without the forks in its past.

**Fix.** **Open.** No change was tried. A share for each relay would cure these two peers but not three, since an honest relay must carry what all its partners were shown.

**Cost.** None.

**Test.** `sync quotas::a_former_members_forks_do_not_hold_back_an_honest_edit`, which is marked as a known bug.
