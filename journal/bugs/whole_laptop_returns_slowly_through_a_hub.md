# A whole laptop took 15 to 20 s to catch up through a hub

**Found by** the author of `bench whole-laptop`.

**How it showed.** Of 24 dossiers, the one on screen came last, after 18 to 20 s. A run just before the fix took 14.9 s.

**Cause.** We guessed at the bytes on the line. A trace showed otherwise: the 18 dossiers with no removal were up to date in 2.4 s. The other six meet no colleague until their mailboxes have been read, which takes two requests.
All requests to a hub take turns, at a round trip each, so each of the two waited 5 s behind the other dossiers' routine visits.

**Fix.** A request goes ahead if someone is waiting for that mailbox's word, or if it leaves a removal (`Route::ask`). One routine request keeps a place in that queue, so none starves.

Sending requests without waiting would gain nothing, since a hub begins the next only when the last reply is acknowledged. More connections would cost every hub memory for every laptop.

**Result.** 6.8 and 7.8 s in two trials.

**Cost.** Routine visits end later, by the time that the others take.

**Still open.** The requests that are awaited still take turns. A laptop that has missed a removal in all 24 dossiers, or has only the mailboxes to fetch from, needs 48 round trips, which is about ten seconds from a hotel before any bytes count.

**Test.** `stops/whole_laptop_returns_slowly_through_a_hub`, by `make story-laptop`.
