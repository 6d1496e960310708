# A ticket that was made before `up` failed on one network

**How it showed.** `wrong/ticket_for_one_network_fails`: `join` failed at once, where `grant` had said that the ticket would work.

**Cause.** The ticket had no address, and nobody was called for on the local network until the dossier was here.

**Fix.** While a ticket is in use, its peers are called for like colleagues. One for whom it gives no address has four seconds to answer.

**Cost.** Such a join takes four seconds to fail.

**Test.** `cli local_network::a_ticket_that_was_made_before_its_peer_had_any_address_works_on_one_network`. Only the story was seen to fail without the fix.

**Attack.** A second engineer reran the story, and again with the ticket's peer starting two seconds after the `join`. Both held.
