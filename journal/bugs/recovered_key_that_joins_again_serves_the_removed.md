# A recovered key that joined again served the removed

**Found by** an independent test of the operator's tools.

**How it showed.** Ben's old ticket led to Cy, whose removal he had heard of before his disk died. His new copy waited for nobody, and Cy got his next text.

**Cause.** A first copy can be completed by a bundle, a colleague or a mailbox, and only the first asked whether the key had had another home.

**Fix.** All three call `Replica::complete_from_source`. The source counts as one witness, and is enough if the user [chose them](../restored-homes.md).

The first form also held back a home that had lost only its log, although its inventory lists every removal (`vouching::nor_does_a_home_that_has_lost_only_its_log…`).

**Cost.** Such a key that joins through anyone but the ticket's maker sends nothing until it has heard a second member or a hub.

**Test.** The story `access/recovered_key_that_joins_again_serves_the_removed`.
