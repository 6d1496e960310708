# Someone whose invitation was undone was not told

**Who found it.** An independent test of removals.

**How it showed.** Cat's page took her for a reader, with no banner and no *Export my work*.

**Cause.** The rule gives no standing to someone whose only grant has fallen, and the alert and the banner went by standing.

**Fix.** Whoever the dossier names, and has no standing, gets the alert of the removed, in `status` too. The banner follows it.

**Cost.** None.

**Test.** The story `wrong/invitee_of_a_replaced_key_is_not_told_she_is_out`.
