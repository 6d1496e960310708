# Invitation by one link

Joining took two messages, a key one way and a ticket back, and the admin had to trust that the key came from its owner.

| Option | Why not, or why |
|---|---|
| Grant a fresh key beforehand, and put its secret in the link | Everyone who sees the link is a member, and reading cannot be undone |
| Put the invitation in the graph, for any admin to approve | With no clock and no order, peers cannot agree that it has expired or was used |
| A short code, with SPAKE2 | Both people must be online together |
| **A secret in the link, a signed request, and an ordinary grant** | The rule and the format do not change. The inviting admin's own peer enforces expiry and single use. |

The starting design sealed the request under the secret. But a request holds only the invitee's key, which the hub learns from the connection
anyway. So it is merely signed, over a message that includes the secret, and that proves both the key and the link. There is no new cipher.

The same note goes to a slot at each hub and straight to the admin's peer, so a link also works on one network with no hub.

## What I changed on the way

- **The invitation is used up before the grant is signed.** In the other order, a crash between the two lets one link admit two people. In this
  order the request simply stays listed.
- **`join` lets go of the home between attempts.** At first it was one request that waited, which would have locked out every other command for
  as long as the admin slept.
- **A hub lists a slot's newest notes, and not its first.** Otherwise a thief who asks with sixteen keys hides the admin's answer.

## What remains

Only the computer that made a link can approve it. A thief who has the link can crowd out the real request with sixteen of their own; the admin is
told that several keys have asked, and makes another. A link holds the addresses of the dossier's hubs, and so lets its holder use them.
