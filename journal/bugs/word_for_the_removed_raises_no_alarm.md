# Word for the removed raised no alarm

**Found** by the mailbox's simulator, in [a search of the last fixes](../breaking-the-last-fixes.md#a-removal-that-raises-no-alarm). Colleagues took Dee for removed, and she held the act that undid that. Her gate opened before she had read of Mal's removal, which was at the hub.

**Cause.** Alarms and word covered only urgent posts, which go to those whom the poster takes for members. What she was left as an outsider named the same removals, and was not urgent. The same befell someone who had been let back in, or who was rightly removed and had yet to hear.

**Fix.** A post says which of its parcels are notices for outsiders. The hub raises their recipients' alarms and lists them as word. So word now has every notice that a whole visit would find.

They claim no shelter and no reserve, which was the objection to making them urgent. Doubting word whenever a removal of an admin is held would have missed the other two cases.

**Cost.** A request to a hub is one byte longer, which changes the protocol. The hub writes three more rows for each person who is told. Someone who is taken for removed may have to read her whole mailbox before her gate opens. Nobody else waits longer. Parcels that were left before the upgrade are not marked.

**Test.** In the simulator's `word.rs`: `a_bystander_whom_colleagues_take_for_removed_hears_their_removals_before_her_gate_opens`, `someone_who_is_let_back_in_unbeknown_to_colleagues_hears_their_removals_by_word`, and the random stories of `once_word_has_opened_a_gate_a_whole_visit_removes_nobody_more`.
