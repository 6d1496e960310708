# Restored work that had crossed a move was lost or doubled

**Who found it.** The check that plays random work on three laptops (`work_at_random`).

**How it showed.** One person moved a clause while another changed, deleted or moved it, and one of them was excluded. Restoring brought a deleted clause back, doubled one, or dropped a change, all unmarked: 22 of 300 stories.

**Cause.** The restorer has seen both acts, so they are not concurrent. A deletion from text that has been cut was not even listed.

**Fix.** Such a change is listed, and restoring it marks the moved clause with that wording. A restored move is noted as one, and marked if its source has changed. Several people's moves are restored one after another (`restored_moves.rs`).

**Cost.** A change to a moved clause takes a choice after it is restored, as it does after a sync. If the sentence is very long or has moved more than eight times, the words are restored at the old place as before.

**Test.** `no_word_changes_unmarked_in_a_short_document`.
