# Harm to the note of damage changed the verdict

**How it showed.** Each file of an already damaged home was harmed in turn. With `ID.damage` deleted, a copy that had lost blocks which no inventory covered was called sound.
With one bit of it flipped, a copy that had got everything back was called damaged until the loss was accepted.

**Cause.** Only that note said that unlisted blocks were lost, and a note that could not be read stood for a loss with no end.

**Fix.** The inventory says it too. A rotten note stands for a loss up to the log's end, which the inventory covers.

**Cost.** One more bit in the inventory.

**Test.** `damage::such_a_loss_is_still_reported_when_the_note_of_it_has_vanished` and `a_known_loss_is_still_mended_when_the_note_of_it_has_rotted`.

**Attack.** A second engineer deleted, emptied and ruined the note with none, part and all of the work back. The copy was called sound just when all was back.
