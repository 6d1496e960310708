# Slips, and what "left" and "whole" say

## The problem

Eight known issues about hubs had one cause: a laptop guessed what it could not see. It guessed what an expired parcel had held, so every expiry failed backups, and any colleague's answer passed them again.
It guessed that a colleague's label was as good as a post, and that members would come to a hub. Each had a story or a test that failed as marked.

## Naming what was lost

| Option | Why not, or why |
|---|---|
| Keep every label after its body | A typist posts one a second, at about 800 bytes of the hub's disk each. The hub cannot tell which label covers which. |
| Keep labels, and let a Report retire them | Reports come weekly in a large dossier, so someone who stops coming leaves thousands, and any cap turns those into an unnamed gap. |
| A slip of all the poster's tips | It needs no state, but is about 6 kB in each post of a dossier with 300 authors (estimated), which a field link would feel. |
| **One slip for each poster, of all that she has left** | Usually one or two names, in one padded block of 256 bytes. The hub keeps one row for her, whatever she posts: its file is the same size a month after 2 posts as after 100. |

The slip is sealed for her present audience, and replaces one for any other. So the hub needs no rule about which audience covers which: whoever has no wrap for it is told that the loss has no name.
That also gives a newcomer the right answer, both before and after the poster has heard of her.

A poster rebuilds the list from her own labels and her own slip, so losing her record does not shorten it. Word of a removal that goes ahead of a fetch has no slip, since she may not have read those yet. The hub
therefore notes which serials a slip speaks for, and any other parcel with a body is lost unnamed, as are all those of older hubs.

The doubt that colleagues still use the hub stays as it was. Only the claim about work has changed.

## A gap at a dropped hub

The plan was that anyone who awaits nothing could end it at another hub. That is unsound: a newcomer, or someone who was away as long and finds the old hub dead, awaits nothing and knows nothing.
An answer could carry how far its poster had read each other hub, but serials mean nothing across a wipe. So such a gap ends by an answer at that hub, by the named work, or when every colleague has answered
anywhere. With slips that last case needs a wipe or 400 days, and `accept-loss` ends it.

## Who can vouch

A first visit took every earlier parcel for one that might not be sealed for the visitor, so two first visitors could each wait for the other. Serials are consecutive, so she now counts only those that were
not listed for her. Having the hub say which members' parcels left her out was dropped: it would let a removed person ask who posts, and word to the removed would have made every member report.
Someone who is let back in starts again as a first visitor does.

## Left

An author now posts her own new work whatever labels say. Her first visit to a hub sets the line between old and new, or each of 300 members would post her whole history at a new one.
The rest is said and not guessed: who has reported the work, who has never been heard from there, and whose copy stands in.

## Work that is only reported

A Report that names work which is not here now keeps a backup from passing for whole. It does not make the laptop ask for an answer, or change what `sync` says: in a busy dossier that is often true for a moment.
Excluded tips count only if the reporter says that they fit the allowance, or one flood that a colleague had loaded would fail everyone's backups.

## Half a copy from 0.2.0

A copy now records that it was founded here or has matched a whole one. Asking a sync of every upgraded home would have failed honest nightly backups, so it is asked only of one that an earlier version left listening,
as 0.2.0 left every half copy. One that then ended its listening, without getting the rest or being shown it, is still missed.

## Removals

- Word of a removal whose past is missing is kept with the mailbox's record. Going back to the hub after a mending was the first plan, but the sessions that mend a copy are open already, and nothing
  would have held them while it went.
- A pushed alarm is one datagram on the relay's link, with a share of the queue to itself. It only hastens a visit. A member's first post for a new audience also changes alarms, and is not pushed: every grant would ring everyone.

## Excluded work

Set-aside work is loaded for a post only if Reports and labels do not show that everyone has it. Coverage could not say so, since it forgets what is not loaded, so the names are kept beside it.
A member's pack names the logs that it builds on, so a visit can fetch 128 MiB of those, and still only 4 MiB of anything else.
