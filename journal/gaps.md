# Gaps: record what was missed, and ask

## The problem

Four known issues had one cause. A laptop that had missed parcels did not keep that fact. It guessed from its clock whether colleagues might have [left the hub](bugs/absentees_vouch_for_a_deserted_hub.md), and told of a
loss [once](bugs/loss_met_in_the_background_is_never_told.md), [never](bugs/whole_mailbox_expires_unmentioned.md) or [needlessly](bugs/newcomer_is_warned_of_a_loss_that_is_none.md).

## Options

| Option | Outcome |
|---|---|
| Judge an absence by the laptop's clock, and end the doubt at any colleague's post | What was there. A fellow absentee ended the doubt, and a first visit had none. |
| Judge it by the times that admins' operations claim | Built and undone: false clocks broke *mailbox* in two of four storms |
| One head for each poster, which never expires | Not built. By a model, a hub's disk grows sixfold, and a stolen key could replace work that was "left". |
| Warn until every member has answered | Not built: one member on leave keeps everyone warned |
| **Save a gap, until a member who has none answers** | Chosen. [MAILBOX.md](../docs/MAILBOX.md#gaps) describes it. |

An answer needed no new kind of parcel. A Copy already names all that its poster holds, and its grounds say how far she had read. A question is one more field of coverage, so it is withdrawn and answered
again whenever the parcels of an answer are lost or its poster is removed.

## Figures

`desertion.rs` plays 120 random steps for five people: absences of up to 40 days, floods, old backups, lost records, clocks up to 900 days out, and in half of the stories a drop of the hub.
After each visit it compares what the visitor is told with what everyone holds. These are the stories of seeds 0 to 999 with any such fault (`SEEDS=50 cargo test --test mailbox gaps::left -- --nocapture`).

| | Before | With gaps |
|---|---|---|
| "Left" for someone who has deserted the hub | 60 | 0 |
| "Collected", while work that was left is lacking | 615 | 0 |
| Still warned after everyone has visited three times | 347 | 0 |
| Visits that end with a warning | 5,143 | 13,392 |

The last row is the price: more warnings, most of which used to be false assurances. Of the 347, some are a warning that was merely told late, and four are a newcomer whose grant was lost with a disk, whom the check now leaves out.
The simulator assumes that the hub is tried once more before it is left. A test on real programs checks that.

## What went wrong on the way

- **The members' mark was too wide.** It includes parcels that members built on, so the eviction of a removed person's parcel opened a gap, and an existing test failed. A page now says apart whether
  the members' own posts were lost. What builds on a lost parcel fails visibly anyway.
- **A cursor stopped at the last parcel for its reader,** so the expiry of a later one for somebody else looked like a loss. It now passes those.
- **One story in 1,000 never stopped warning.** A parcel had named work that its author then lost with her disk. That also kept its reader from answering anyone. Her own answer now ends the wait.
- **A full hub kept everyone warned.** That was the check's mistake: each post pushed out an unread one, so the warnings were true.
- **The plan had a wipe open no gap.** That would have been worse than the clock for an absentee at a wiped hub. Pages now carry the hub's time, which already decides expiry. [One case is a limit](bugs/dropped_hub_that_is_also_wiped.md).
- **The plan kept an emptied mailbox for a year.** The cap alone bounds the cost, and needs no new column, which a full disk could refuse.
- **An empty hub is doubted at a first visit,** which would have warned every admin who lists one and has a fellow admin. So whoever listed it speaks for it.
- **A storm was blamed on that doubt,** and any connected colleague was let speak for the hub too. [The cause was another](bugs/dispute_about_a_hubs_lister_stops_left.md), and an absentee could then vouch, so that is undone.
- **It was too wary of someone who had just had the listing from the only admin,** and came to the hub before her. All the other admins now speak for it, if they are connected when it comes. Anyone who asks comes back in three seconds for the answer.
  The editor's `mailbox.test.ts` showed it. Believing any colleague's news for a day was tried first, but that let an absentee vouch, and rested on the laptop's clock. Between two commands the warning stays, until whoever listed the hub has visited it.

## Costs

One Copy for each question, and one more from each fellow absentee. Four bytes in a page. About 200 bytes at the hub for each emptied mailbox.
An audience that the hub has not seen yet is given the whole mailbox's mark, so junk that is pushed out just before a change of members can open a needless gap, until any colleague's next visit.
