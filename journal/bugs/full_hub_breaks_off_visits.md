# A full hub broke off visits

**Found by** filling a hub, after a benchmark had failed at its limit on open files.

**How it showed.** A laptop for whose link there was no room lost its question for word and its first visit, and said that the visit was interrupted. The hub would have answered a dial.
Three such failures open a gate unheard. That was not seen, with round trips of 0, 100 and 300 ms.

**Cause.** Requests go behind the opening of a link. When that was refused they counted as broken, and the next link took them again.

**Fix.** A refusal refers them to a connection of their own.

**Test.** `desk::a_request_that_goes_with_a_link_for_which_there_is_no_room_is_referred`.
