# Breaking cards, stewards and offices

Someone who wrote none of [it](people.md) read the code, and played seventeen stories on real peers with the product's own commands.

## What broke

| Story | Cause | Now |
|---|---|---|
| A steward is restored from before Dee's grant. `offboard` says `done`, and Dee is an editor on every other copy. | The old disk's roll replaced the newer one at the office | A roll drops no key. One that it lacks stays `unheard`. |
| A struck steward runs `steward --unlisted`. The report on her turns from `unheard` to `done`. | The office let her withdraw rolls | Not once she is struck |
| Dee has one key, which is struck. Its thief makes a card, and an admin who has heard of the strike runs `device admit`. Two keys called Dee outlive the removal. | A member's key vouched for a card, struck or not | Refused |
| `move --trustee` with two keys of one person gives her two votes | Only charters and `new` checked | Refused |
| After a renewed card, Dee looks like an impostor for good, and `revoke d Dee` is ambiguous | The dropped keys kept her name | They are renamed |
| `offboard KEY` prints "they are out for good" while her other keys are in | `done` speaks of the one key, and the manual said otherwise | The command and the manual say so. |
| **Open.** Dee is let in while no steward's peer runs. The report says `done`, of no dossier. | A roll that lacks her is not awaited | [Known](../docs/KNOWN_ISSUES.md). Awaiting every steward would keep a large cooperative's reports open for days, so the report needs to name those who are away. |

By reading only: rolls beyond a steward's quota are refused, and the report does not say so.

## As designed, but the manual did not say

- When a clerk is struck, everyone whom he and one other had struck is unstruck. Such a leaver's card was granted again with no warning.
- A key is `final` though a contestable senior can bring it back. The report was `done`, and became `unheard` when he did.
- A steward does not await a member who has signed nothing and has no known address. Work that only he held was excluded.
- Two computers that were linked through a colleague, before either had signed or run a peer, both became device 2.

## What held

- `revoke --everywhere` by name and by card, over dossiers that had all her keys, one, or a spare under another name. By one key it names those that stay.
- Demotion by card with two admin keys. No name, card or spreadsheet readmitted a removed key, even after three moves.
- A removed person's `join --all` and `device link` got nothing. A restored home listed nothing, to its sibling or to a removed member, though "You have no dossier from them" does not say why.
- A wiped device 2 is refused unless named, and then listens. Its stale sibling and a removed member did pass for two witnesses, which is [the limit](../docs/guide/backups.md#after-a-restore) for any stale colleague.
- After `device lost` the thief got no new text or dossier, and his own did not follow to her.
- A restored office was silent until its steward had called, and got its strikes back.
- `onboard`, killed part-way: each dossier had all its grants or none, and a second run finished. With no terminal and no `--yes` or `--json` it signed nothing.
- Of 45 ways to save one spreadsheet, none was misread. Seven were refused, with the cause.
- The JSON had the designed fields, but that `device setup` gives one phrase.

## What the suites play

Of the design's nine tests, none adds a hub after linking, or has two clerks strike nearly everyone. `onboard` loses its disk in each dossier, and is not killed at each write. Offboarding over 300 dossiers is only a benchmark.
