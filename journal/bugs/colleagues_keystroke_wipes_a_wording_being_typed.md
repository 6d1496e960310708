# A colleague's keystroke wipes a wording that is being typed

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann types her own wording in a card. When Ben changes the sentence, the box closes and her words are gone.

**Cause.** The draft lives only in the card, which is keyed by an id that changes with the text.

**Test.** The story `lost/colleagues_keystroke_wipes_a_wording_being_typed`.
