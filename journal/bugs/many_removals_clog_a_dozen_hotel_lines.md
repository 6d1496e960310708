# 1,500 removals take twelve peers on hotel lines 20 s

**How it showed.** `stops/many_removals_clog_a_dozen_hotel_lines`.

**Cause.** Every partner is sent every notice that it has not confirmed, and nobody says which notices they hold.

**Fix.** **Open.** No change was tried. A receiver would have to ask one partner at a time for a long past. That lets whoever is asked first delay a padded revocation by the backstop's three seconds, and the signer's own line still carries a copy for each partner unless it holds them back as it does a bulk.

**Cost.** None.

**Test.** The story, which is expected to fail.
