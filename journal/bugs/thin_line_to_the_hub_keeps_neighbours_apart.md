# A thin line to the hub kept neighbours apart

**Found by** an independent test of restored homes and hubs.

**How it showed.** After a newcomer had been let in, two laptops on one fast network exchanged nothing until half a megabyte had come from their hub at 100 kbit/s.

**Cause.** Peers wait for the labels that rule out a removal. Those came in one page with up to 2 MiB of bodies.

**Fix.** A visitor names its saved alarm. If the hub has another, the page has only its shortest bodies, up to 32 KiB. Word of a removal that is not among them is fetched ahead of any pack.

**Cost.** One more round trip to the hub when a removal or a newcomer comes with more than 32 KiB. Many hundreds of labels still take their time.

**Test.** `alarms::a_page_that_may_bring_a_removal_is_short_though_much_is_waiting`.
