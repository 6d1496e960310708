# A colleague's keystroke wiped a wording that was being typed

**How it showed.** The box on a collision's card closed, and her words were gone.

**Who found it.** An independent test of the editor.

**Cause.** A card is replaced when its sentence changes, and only its box held the draft.

**Fix.** A draft that goes unused and uncancelled is shown as unsaved typing.

**Cost.** It must be copied into the new card, whose sentence reads differently.

**Test.** The story of this name.
