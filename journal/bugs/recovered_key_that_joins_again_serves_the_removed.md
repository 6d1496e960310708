# A recovered key that joins again serves the removed

**How it showed.** After `recover`, someone joined again with an admin's ticket. She was offline, so the copy came from another member on that ticket, whose removal the dead disk had held. He was then sent new text.

**Who found it.** An independent test of the operator's tools.

**Cause.** A key that has lost a disk must listen only if its first copy comes by bundle. A first copy by sync is trusted, even if its source is not the person who issued the ticket.

**Fix.** None yet.

**Test.** The story `access/recovered_key_that_joins_again_serves_the_removed`.
