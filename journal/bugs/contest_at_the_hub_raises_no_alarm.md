# A contest at the hub raised no alarm

**Found by.** An independent test of the core promises, on real peers.

**How it showed.** Ben had heard that Mal had removed Ann. Her contest, which removed Mal, was at a sound hub, and Ben served Mal before he had read it.

**Cause.** Only members change a visitor's alarm, and Ben took Ann for none.

**Fix.** The alarm rules out nothing while anyone may contest their removal, so the mailbox is read.

**Cost.** In such a dossier, a round trip more on a new network, and before a post if there is a second hub.

**Test.** The story `access/contest_at_the_hub_raises_no_alarm`.
