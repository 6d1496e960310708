# A move hid a waiting invitee

**How it showed.** An independent test of moves, in `wrong/move_hides_a_waiting_invitee`. Cat waited with a link from before the move, and Ann was told that nobody did.

**Cause.** Invitations stay with the old dossier, whose name passes to the new.

**Fix.** The move's preview names each open link. So do the new dossier's requests, until that person has a new link or is a member. The old link cannot serve, since its holder asks for the old dossier by id.

**Cost.** None.

**Test.** `moving_hindered::a_link_from_before_a_move_is_named_until_it_is_replaced`.
