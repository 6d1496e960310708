# Reports that said more than was known

Trying to break [offboarding](breaking-people.md), [the backup](breaking-backups.md) and [the return](breaking-the-return.md) left some reports that were untrue. Each inferred something from an absence. Each now rests on a record.

## `done`, while the leaver was still in

A roll that lacked her was taken to mean that she was not there. It might only be old, or have been refused for a quota.

| Option | Outcome |
|---|---|
| Await only the dossiers whose rolls have other admins | A steward can let her in, or found a dossier, while her own peer is down |
| Compare a roll's time with the strike's | An unchanged roll is not sent again, and it would rest on a clock |
| Keep each steward's place in the list of strikes | A third signature moves a key in that list, so finished reports would reopen |
| **A muster** | Chosen. Once the office has the present roll of all her dossiers, a steward says how far she had read its strikes. The office numbers the rounds, and keeps one number for each steward and each struck key. |

Its price is that a report stays open while any steward is away, so it names them. One who has opted out tells her offices, or they would wait for ever. A steward with a damaged copy does not answer, and one who has just started first catches up.

An office used to refuse a whole message that passed a steward's quota, with her changes to other rolls in it. It now leaves out only the rolls that do not fit. She sees that, does not answer, and is named.
To keep only the struck keys of such a roll was weighed and not built: a steward who heeds other clerks would then answer for a key that she had left out.

Reading found one more. An office that heeded other clerks reported on nothing, and that passed for `done`. It now counts as silent. No test plays that.

## A backup's missing and rotten files

| Option | Outcome |
|---|---|
| List the other dossiers in each file's label | No other file knows of the newest dossier |
| Keep each dossier's previous file | Twice the room, and an old history passes for the latest |
| A list of the files' names | A crash between replacing a file and replacing the list raises a false alarm |
| **A list of contents** | Chosen. It names each history by a line and a number, and any later number of that line meets it. |

The home keeps no key to its files, so it finds rot by a hash of their bytes. It reads them all back when the user asks for a backup, and otherwise once a day, since every hour would be gigabytes on a battery.
So the hourly "complete" can be a day behind a rot.

## Forks that look alike

| Option | Outcome |
|---|---|
| One digest of all the abridged tips | 16 bytes, but it can be checked only once they have all come, and cannot say whose is wrong, so removing the forker would not end the wait |
| More bytes of the id | He can find a pair that share eight |
| **Two bytes of a salted hash for each tip** | Chosen. The salt is from a signature of the sender's, so he cannot foresee it. The pin goes inside the awaited name, so records and bundles did not change. |

Tips of 60 authors grew from 529 bytes to 654, which [passed a test's bound](changed-tests.md#with-the-muster-the-backups-list-and-pins). One byte would have fitted, and let a twin through once in 256.

## A vote under `--manual`

An earlier attempt had such a peer sync with the trustees, and broke three tests that rely on its syncing nothing. It now only asks each of them for the ends of its user's own log of permissions. No operation passes.
If one is not here, the vote is refused as for any change that a colleague has shown. Hubs are not asked, since a visit collects, and the preview names them.

## Smaller ones

| Was | Cause | Now |
|---|---|---|
| Start at login did nothing if the program's path had a `%` | GLib and systemd seek the program before they unescape it. systemd failed on a backslash too. | Such a program is started by `nice -n 0`. `env` would take a path with `=` for a setting. |
| Search missed `\u00e9` in JSON and `&#233;` in XML | They were read as plain text | They are read as the letter, and a code that is not understood is reported |
| A tracked insertion was quoted as agreed text | Only deletions were marked | It is underlined, in Word's files, LibreOffice's and web pages |
| A first `seal` on a full disk said that the home "was sealed" | One copy of the key had its name before the other had room | Both get their room first |
| `verify` counted a lost removal that had been repeated | Only backups knew that it would never come | It asks the same function |
| A view that met a lost page spoke of a panic | It was unwound with a string | It is unwound with the error that a save gets. The request still fails once. |
| A log without its `.key` files was "of another key" | | The hint names those files |

## What is still open

The round began with a list of 61 faults of trust, A1 to A61, and one of 34 that were seen in use, S1 to S34. Those that are not below are fixed, or are [limits](../docs/LIMITS.md) because two worlds look alike.

| # | Still so | The attempt that failed |
|---|---|---|
| A11, A12 | An editor who has lost every proof of a removal bars its subject only on her own laptop | Announcing her word alone was built in `bb1f2c4d`, and [undone](proofs.md). It is a limit. |
| A16 | A forgotten vote can be on a silent laptop or hub | None can succeed without waiting for all. It is a limit. |
| A20 | A virtual machine can sign one keystroke again within five seconds | [Weighed, and not attempted](last-of-trust.md#limits) beyond shortening the time |
| A23 | A laptop with no live link to a hub looks every 90 s | Not attempted, beyond pushing alarms on the link |
| A24 | Up to 256 KiB of an exhibit follows a removal | A first flight of 16 KiB [halved it, ended nothing, and slowed every fetch](last-of-trust.md#an-exhibit-in-transit) |
| A27 | A removed trustee reads before she votes | [Three were built](bugs/contest_shows_text_unannounced.md): a vote on a notice, readmitting her first, and a charter without her. Two let honest text be excluded, and one more signature defeats the other. |
| A36 | A page on the port can delete unsaved typing | Reading it is fixed. Deleting was not attempted, since [no code of ours runs then](bugs/page_from_a_taken_port_gets_in.md). |
| A47 | A senior trustee can be told to confirm a removal, and have no button | The cards were rebuilt and the cases of the list fixed. For this one, leaving her out of the seniors [only moved the fault](cards.md#notices-about-trustees-and-an-admin-who-cannot-act). |
| A48 | `status` offers one charter at a time | Not attempted. The card says so. |
| A49 | A removed person may not get all their past | Not attempted |
| A50 | Passages that 0.2.0 dismissed wait again | Not attempted |
| A58 | Kept typing waits if both records of the port are lost | Not attempted |
| A59 | A live home of 0.2.0 can count as a copy | Not attempted |
| S3 | Moving a table's first row can mark it needlessly | Not attempted |
| S4 | A sentence that is moved within its paragraph and changed can get two cards | [Moved lines](moved-lines.md) were mended. A move within a paragraph was not attempted. |
| S6 | Labels such as Article IV from Word stay fixed text | 4.2 counts on, and the editor warns of the rest. Other patterns were [weighed, and not attempted](word-shows.md#labels-the-options). |
| S26 | A phrase is missed if the rest of a footnote stands between its halves | Line numbers and whole footnotes are [passed over](phrases-in-transcripts.md). That case was not attempted. |

This list was drawn from the known issues, the limits and the tests' names. The steps of the other rows were not played again for it.

## A cure that was taken back

`status` was made to leave out of `held` the notices that their author had signed others in place of. That also hid a hostile admin's forked notices, which do cost memory, and the attack `relaying_an_admins_drip_of_notices…` failed every time.
`held` counts them all again, and the one assertion that had been added for it is gone.
