# A lane for revocations

Vouching and the shares of notices that are described here have given way to [one roster for access](access-roster.md).

## The problem

A revocation has in its past all that its author had seen, and was applied only after that. Signed just after a 5 MB import, it
reached a colleague 76 s late, and its subject was served meanwhile.

## The decision

Permission operations can be checked with no content, and already travelled as notices between peers who disagreed about who was
a member. Now they also go to every member on a second QUIC stream, and the roster that decides *who is served* includes them.

| `tideline-lab bench import --revoke --history 200000 --authors 30`, office link, a busy machine | Three runs |
|---|---|
| From the revocation's being saved until the colleague stops serving its subject | 77, 49, 53 ms |
| Until the import has arrived | 2.3, 1.8, 1.6 s |

Putting notices first in the main stream's queue would have been simpler. But 3 MiB may already be in the transport, which is
48 s on the field link's uplink, and a peer that is over its share of the processor is not read from at all. The lane is opened
only when there is something for it, so closed dossiers do not pay for it. It waits for the peer's answer to our first tips:
without that, a peer that is merely ahead on an admin's log would be sent all of that log as notices.

Notices between peers who do not both take each other for members stay on the main stream. They must come before Flushed, or a
`sync` could end before its user had been told why.

## Who may cut someone off

Enforcing every notice that would stand lets a contestably removed admin cut off his remover with an operation that he never
completes. So only notices that a current admin vouches for are enforced, and the rule decides among them, which settles duels.

A current admin can withhold the content too. I first thought that harmless, since they could remove the same person outright. The
simulator showed the innocent form at seed 56: an admin removes someone, the notice spreads, and the content is lost. Nothing can
ever have that notice in its past, so by the rule it closes every later grant, and its subject is out for good.

| Way out | Trouble |
|---|---|
| Let notices expire | An honest admin who shuts her laptop after an import finds the removed person served again |
| Remove the notice's author | Absurd when it was an accident, and impossible if she is the founder |
| **Enforce a notice only against seats that its author had seen** | A grant that is concurrent with a real revocation keeps its subject served until the content comes |

The third needs no clock, and any admin can use it. A fresh seat must itself stand, so an admin cannot grant their own way out.

The lane first carried no grants. But a demotion is a revocation and then a grant, and half of one cut its subject off.

## Room

Notices were held by sender, for the eight latest. A relay of one admin's flood would then have no room for another's revocation.
They are now charged to the admin who vouches for them, and room is dealt out in turns. With 12,000 grants from a senior admin
filling it, a junior's revocation still takes effect.

## Dialling

Members went on dialling a finally removed editor, which showed him where they were. Now only members and the contestably removed
are dialled. The second kind must be: after a duel between two admins, the senior holds the junior finally removed and will never
dial, so the junior learns only by dialling someone whom she holds contestably removed.

## A promise that changed

The simulator promised convergence to every member by the operations applied. It now leaves out one whom a peer has cut off, if the
rule removes them once that peer's notices are added. That is what the lane is for, and six seeds in 2,000 had failed; two of those were
[a real mistake](phases.md), which the changed promise still caught.
