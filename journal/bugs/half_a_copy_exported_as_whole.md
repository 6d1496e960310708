# Half a first copy was exported as whole

**How it showed.** `wrong/half_a_copy_exported_as_whole`: `export` and `cat` gave old text with no warning.

**Cause.** Reading never asked whether the copy was complete.

**Fix.** Every view of the API carries the header `tideline-partial-copy` while the copy has a flaw. Every command that gives out text, files, history or people says on standard error that only a part has arrived. They do not refuse, since the owner must be able to read. The inventory also says that the copy is incomplete, so losing the one record that did no longer makes it whole.

**Cost.** Those commands ask for the status first.

**Test.** `soundness::text_from_half_a_first_copy_is_said_to_be_a_part`. Seen to fail on the earlier program.

**Attack.** A second engineer found `collisions`, `log`, `why`, `exhibits`, `fetch`, `members`, `trustees` and `permissions` silent. One list now decides which commands warn, and the test covers most of them. Half a copy was also [a trap](half_a_copy_is_a_trap.md).
