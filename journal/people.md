# Three keys a person

People have two computers, lose one, join twenty dossiers on their first day and must be out of three hundred on their last. [The manual](../docs/guide/bureau.md) says how. The rule did not change.

## A key for each device, granted in advance

| Design | Why not |
|---|---|
| One key on all devices, as in Signal | A theft costs the person's rank, and her other device's offline work. A trustee's two honest devices could undo a final removal. |
| Devices certified inside the rule, as in Keybase or Matrix | A new rule, with duels between devices, which Keybase settles by a server |
| A key for each device, granted automatically | Through an admin who has not heard, a finally removed editor links a key that stays |

So all three keys are granted at once, and software never grants. It triples the seats. A card is a setting, signed ahead of its grants and in their past, so nobody sees a spare key without knowing whose it is. It is checked only when it is asked about.

## Decisions

- **One phrase, not three.** The first key is older than the phrase, so the card carries that key's own strike under a pad from the phrase. The paper can report any computer lost, and cannot sign as the first.
- **Linking asks before it writes.** The question goes out under the new key, from memory, so a wrong phrase or address leaves no home with another device's secret.
- **A linked key is a recovered key, unless shown otherwise.** It may have had a home that knew of a removal. Only its owner's own device, itself never restored, can say that it has not.
- **A card is one witness.** A restored home waits for two colleagues, so that one removed member cannot vouch for himself. With three keys he could have been both. Nor does it wait for a spare that has never signed.
- **Spares stay in a parcel's audience.** Leaving them out would save wraps, but a computer that was linked later could then read a mailbox and miss a removal. They are left out of dials, head counts and what is owed.
- **A steward hears someone first.** Revocations of one key intersect. In 2,500 runs of a model, a stale steward excluded work that was already at an honest hub 675 times without that step, and never with it.
- **An office hands out only valid strikes**, so that one clerk's signature does not warn its subject. A restored office says that it may lack rolls, since a report that omits a dossier would say `done` wrongly.
- **A bad row stops the whole spreadsheet**, even in another team: a file that is damaged in one place is not to be trusted with grants.

## What it takes

These are single runs, or four returns, of a development build on four cores of a busy machine.

| `tideline-lab bench people` | Target | Taken |
|---|---|---|
| `new-laptop`: 22 dossiers of 20,000 edits, on loopback | 10 s | 7.5 s |
| `onboard`: 200 cards into 20 dossiers | 10 s | 2.8 s |
| `offboard`: 300 dossiers and four stewards, until `done` | 10 s | 3.4 s |

**Spare keys are not free.** With `--cards`, all of 300 authors have two:

| | One key | Three |
|---|---|---|
| `whole-laptop`, 12 dossiers, dialled: all caught up | 1.15 s | 1.26 s |
| Its processor time | 0.76 s | 1.07 s |
| The same through a hub: all caught up | 2.0 s | 2.35 s |
| `mailbox-members`: what a sentence adds to the hub | 4 kB | 4 kB |
| What the removal of one key adds | 249 kB | 1,413 kB |
