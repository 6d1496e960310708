# Sync gave advice that could not be followed

**How it showed.** With the hub down, it told the only admin to tell an admin, and showed a command.

**Who found it.** An independent test of an earlier build.

**Cause.** The hints were written for an editor at a terminal.

**Fix.** They name whoever runs the hub, and an invitation, which the same screen takes.

**Cost.** None.

**Test.** The story `wrong/sync_gives_advice_that_cannot_be_followed`.
