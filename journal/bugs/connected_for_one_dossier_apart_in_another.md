# Two connected colleagues stayed apart in one of their dossiers

**How it showed.** `stops/connected_for_one_dossier_apart_in_another`: an edit had not crossed a live connection in 60 s.

**Cause.** A connection was given streams only for the dossiers that lacked partners.

**Fix.** A connection that has been needed for two seconds carries a stream for every dossier that its ends share (`tideline-node/src/network/incidental.rs`). Both ends know such a stream to be incidental, by a frame before its hello, so it makes nobody a partner and keeps no connection open. A closed dossier's stream is parked, as any is.

**Cost.** A frame is added to the protocol. A dossier has one more stream for each member who is connected for another's sake, on which offers go every few seconds while it is busy.

**Test.** `peers::members_who_are_connected_for_one_dossier_agree_in_another_that_has_partners_enough`. Only the story was seen to fail without the fix.

**Attack.** Another engineer, by reading only, found no fault in crossing streams, half copies or refusals. A connection that is kept only for an exhibit carries no such streams.

**Later.** A connection had 256 streams each way, so two people who shared over 128 dossiers could run short of lanes, and the 256th dossier could not be fetched at all: `two_members_who_share_hundreds_of_dossiers_agree_in_the_last`.
A colleague now has two more for each dossier that is here. A larger constant would only have moved the failure, and cost every connection of a hub.

The connection for an exhibit [has since been given streams too](connected_for_an_exhibit_stays_apart.md).
