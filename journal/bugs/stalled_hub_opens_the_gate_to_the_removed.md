# A stalled hub opens the gate to the removed

**Found by** an independent test of hubs.

**How it showed.** Ann's removal of Mal was at the only hub, which was then paused. Ben started his peer, gave up on the hub after 1.5 s, and sent Mal new text.

**What is fixed.** A paused or overloaded hub's machine still accepts connections. Peers now wait 4 s for such a hub, as they did for one whose relay was connected.
Two peers can wait in turn, so more would break the ten seconds. The cost is 2.5 s more on each new network while a hub is frozen.

**Why the rest has no fix.** Take the same story, in which Ann has removed nobody. Ben's disk, and every byte that he receives, are the same for as long as the hub stands still.
There he must serve Mal within ten seconds, and `gate::a_dead_hub_keeps_no_colleague_out` checks that he does beside a paused hub. So he serves Mal here too.

| Option | Why it fails |
|---|---|
| Stay closed while the port accepts connections | One frozen or hostile hub stops all colleagues, even in one room. |
| Stay closed until an admin has been heard instead | The same, whenever the admins are away. |
| Serve only those whom the user dials | Running peers dial each other unasked, and the removed are dialled too. |

None was built. A second hub, or any colleague who has heard, ends the leak.

**Tests.** `mailbox::timed::a_removal_is_heard_from_a_hub_that_stands_still_for_two_seconds`, and the story of this name, which is expected to fail.
