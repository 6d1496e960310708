# More than 64 removed keys could still flood a mailbox

**How it showed.** It was read from the code, and admitted in `hostile-reviews.md`.

**Cause.** A laptop remembered only as many doubts as fit a Report.

**Fix.** It remembers one for everyone whom it can ask a hub for, and a Report names members first.

**Cost.** None.

**Test.** None: no test shows it. The other limit of 64, on a laptop's hearing for strangers, has [its own page](made_up_keys_use_up_a_hearing.md).

**Attack.** A second engineer read the fix, and tried nothing.
