# Cards come from the engine

**The problem.** With two of three trustees out, *People* said "Nothing changes unless it also gets a vote from . You need do nothing", while one contest could take the dossier. After a thief's acts were undone it said "An admin must decide" for ever, and its only button repeated them. The editor worded alerts and chose buttons in TypeScript, the command line had its own, and nothing compared either with what the engine would do.

| Option | Outcome |
|---|---|
| Mend each sentence | Leaves the kind |
| Generate states in a browser | A state takes several seconds with real peers, so a run sees a few dozen |
| **The engine deals a card: now, next and offers** | Chosen. The editor shows it as it is, and `status` prints its offers. 480 generated disputes, each played to its end, take 10 s |

The command line keeps its own `message` and `hint`, which scripts read. Previews are still worded in the editor, from clauses that the engine gives.

## The standing test

`permissions/cards/tests.rs` has five admins, of whom one, three or five are trustees, remove, demote, vote out, contest and propose while apart. Then members press the first button until there is none. At each step, for each reader:

- no sentence has a gap;
- the engine accepts every offer, and *Let them stay* changes no role and ends the note for all;
- whoever is named has a button, or is told which vote comes first;
- whoever is told to do nothing has none, and a colleague has one.

At the end, the removals that are still open are exactly those for which the cards say to move, and none that was called hopeless has become final. `SEEDS=8` tries eight times as many.

## Letting someone stay

It is a grant of the role that they have, so it reaches every admin and needs no new operation. A note that is dismissed on one laptop would have left the others asking.

**Two wrong guesses,** which the test caught in 34 of 480 histories and a browser test did not. The grant was first asked to have the lapsed revocation in its past. When it did not, the blame was put on a rule about the grant's author. The real cause is that a grant does not link a revocation that has fallen. It now counts if it follows whatever felled that one.

## Notices about trustees, and an admin who cannot act

These were listed as missing or stale, with no attempt at them. This was the attempt.

| Case | Now |
|---|---|
| Too few trustees are left to finish a vote | Every card and hint says to move, unless a dispute could still bring a trustee back |
| The only admin owes her role to a contest that was lost | She counts as none, so trustees who are members are offered an appointment. A removed trustee is not: her copy always lags, and she would be told so wrongly |
| A second change of trustees | The test finds no missing or stale card among rival proposals that everyone has heard of. Of two removals that need different charters the second still waits for the first, and its card now says so |

A second generator puts backups back after a removal or mere word of it, replaces keys across removals, has admins say that they have lost one, and moves the work.
Twenty times the usual seeds of both found two faults, of which neither needs a mishap. In 8 states of 2,400 a senior trustee was told to confirm a removal, and had no button, since her vote for a charter bound her. In two, a move was advised and votes proved enough.
Both are open. To leave her out of the seniors was tried, and only moved the fault: she was then named as a voter, or nobody had a step and nobody was told to move.

**Not generated:** a restored home's wait, and dead hubs. They have no card, need a disk or a network, and have tests of their own. An admin who has simply lost her laptop cannot be told from one whose lid is closed.
