# A footnote that crosses a move loses its sign (open)

**Found by** an independent tester of the clients, by reading the code and then on real peers.

**How it showed.** Ben added a footnote, and Ann moved its clause before her page had shown that. The clause read "is capped† at £5,000" with a plain dagger, no sign referred to the note, and nothing was marked. Before keys were brought along with a move, the sign stayed whole at the old place, and was marked.

**Cause.** `bringAlong` (`web/src/text/moves.ts`) deletes the colleague's keys and inserts them again in the paste as bare text. `Queue.rebase` carries none of their formatting, and a sign is a dagger with a format.

**Fix.** The sign of a footnote or a reference is not retyped into the moved clause. It stays where it was typed, with its format, and the place is marked.

**Cost.** A style that was switched on for just the crossing keys is still lost.

**Test.** The story `lost/footnote_that_crosses_a_move_loses_its_sign` is expected to fail.
