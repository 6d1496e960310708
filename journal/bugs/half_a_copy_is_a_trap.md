# Half a first copy was a trap

**How it showed.** An admin whose source went away in the middle of her first copy could never type or remove anyone, and `accept-loss` said that nothing need be done.

**Cause.** Only a colleague's word could complete a copy.

**Fix.** `accept-loss --half-copy` stops waiting, after saying what is at risk, and each refusal names it. The other half may hold removals and her own votes, so the copy then counts as [restored](restored_home_serves_the_removed.md): it listens before it sends, and its votes wait. Signing on a copy that still called itself incomplete was considered and left, since the mailbox posts no removal from one.

**Cost.** Until she takes that step she still cannot type. After it, nothing says that the text is a part, and a removal excludes whatever work of its subject has not arrived.

**Test.** `soundness::an_admin_with_half_a_first_copy_can_stop_waiting_and_then_type_and_remove`. Seen to fail on the earlier program.

**Attack.** A second engineer harmed each file of half a copy, under a running peer and a killed one. [One lost record made it whole](young_copy_has_no_inventory_or_anchor.md), and this step
wrote its records in an unsafe order. Both are fixed.
