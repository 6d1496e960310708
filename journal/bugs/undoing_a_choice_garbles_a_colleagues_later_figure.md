# Undoing a choice garbles a colleague's later figure

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann chooses 900, Ben makes it 950, and she takes her choice back. It reads 950500, and the card offers only the two older figures.

**Cause.** Taking a choice back does not look for later edits, and signs the old marks again with their old sides.

**Test.** The story `wrong/undoing_a_choice_garbles_a_colleagues_later_figure`.
