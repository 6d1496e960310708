# A remover's departure lifted his bar

**Who found it.** An independent test of removals.

**How it showed.** Ben's removal of Mal missed a move. Ben retired and was removed, and Mal then read all new text.

**Cause.** A bar held only while its author was an admin.

**Fix.** It also holds if another admin's record of it counts, and does not follow the author's removal. An admin's laptop signs its records before anything else. So a removed admin can raise no new bar. The subject who removes the author still escapes, as does a move that leaves the author out.

To repeat his removals in the same act would sign a hostile admin's on a plain yes. To refuse the act would delay the removal of a stolen key.

**Cost.** The bars of a hostile admin must be waived one by one after his removal. One that no other admin had recorded still ends with him.

**Test.** The story `access/removers_departure_lifts_the_bar_on_the_removed`, and `moving_bars::a_bar_outlasts_its_author_but_he_raises_none_afterwards`.
