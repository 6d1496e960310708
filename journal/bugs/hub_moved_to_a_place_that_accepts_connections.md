# A removed admin could hide the hub behind an open port

**Found by** tracing the one failure of `nor_by_saying_that_the_hub_has_moved` in a full run. It did not fail again in 96 runs, starved or with late threads.

**How it showed.** Cy, who had been removed, listed the dossier's hub at a false address. Ben then never collected the removal from the true one.

**Cause.** The test reserved its silent port for UDP only, so another test's listener could have the same port for TCP. That is inferred, but forcing it gives the same failure every time. A hub whose port accepts a connection
is taken to be there and late, so its link was waited for, and the link to the same hub at its former address was never used.

**Fix.** A link is not waited for while the same hub is linked to at another address. The test now owns both ports, and plays both cases.

**Cost.** None.

**Test.** `changed_hubs::not_even_to_a_place_that_accepts_connections`.
