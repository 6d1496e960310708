# Whose word a restored home takes

## The problem

Eight stories showed a restored home serving someone whose removal it had forgotten, and four cases showed one waiting when nobody had been removed. Each earlier fix
of one kind had made a case of the other. [The gate](gate.md#restored-homes) had come to have five ways of ending the wait.

## The rule

**Nobody's own word shows that they are still a member.** It takes a second member, a hub that has lost nothing, or the user, who is asked. Only where there is nobody
else to ask is one member enough. Until then no text or exhibit goes to anybody, since an honest colleague who lacks the removal would pass it on.

It binds every copy whose owner may have known more: one from a backup, and a first copy by any route for a key that has had another home, unless [the dossier is newer than this one](bugs/once_copied_home_waits_in_a_new_dossier.md).

## What no rule can tell apart

A laptop decides from its disk and the bytes that it receives. In each row those are the same in both worlds, which differ only on a laptop that is off. So any rule gives both the same answer.

| It should send | It should not | What it does |
|---|---|---|
| Ben calls, and Cy never joined | Cy joined after the backup, and holds the caller's removal | Waits |
| Ben has replaced Cy's lost key, and both call | Ben was removed, and has "replaced" the witness by a key of his own | Waits |
| One colleague has come back to a wiped hub | He is the one whose removal the hub lost | Waits |
| The only trustee calls | He has handed the trust on, has been removed, and calls from a laptop that lacks both | Waits |
| The user calls a colleague | She calls someone whose removal her laptop once held | Asks her |
| Two of several members call | Both were removed, or neither has heard of the removal | **Sends** |
| A sound hub holds no removal | The removal went to Cy on a stick, and never to the hub | **Sends** |
| A laptop is switched off and on | Its whole disk is rolled back | **Sends** |

The last three are [limits](../docs/LIMITS.md). The safe answer to the first two is to hear every member, which in a dossier of 300 never ends, so no restored home would ever converge unaided.
The safe answer to the last is to treat every start as a restoring, after which no two laptops converge without a third. Only a counter off the disk, as in a TPM, could tell those two apart.

## Options for a lone colleague

Each was built, and played against the 57 stories that copy or restore a home.

| One colleague is enough if | Leaks closed, of two | Stories of honest use broken |
|---|---|---|
| They are the only trustee, or are named in `sync --with` | 0 | 0 |
| The same, and every admin of the backup has been heard | 2, but not if the second admin was appointed after the backup | 1 |
| Never | 2 | 1 |
| **The user is asked, and says that they are still a member** | 2 | 0 |

The broken story is a script that restores an editor's home and runs `--json sync --with` another editor.

## Who may answer

At first `--json`, `--yes`, a ticket and the API's default all answered for the user, so that old scripts went on. A script that named a removed person therefore served him.
Now only a person answers: at a terminal, by the editor's button, or by naming the colleague in `--still-a-member`. Of 133 stories that copy, restore or damage a home, one needed that flag.

| Option | Why not |
|---|---|
| Let one answer hold for every dossier | Someone can be a member of one, and removed from the next. The flag does nothing where it is not needed, so a script can give it to each. |
| Keep `--yes` as the answer | A script gives it to everything, and it names nobody |
| Trust a bundle's dates to show that its dossier is newer than the copying | One fast clock hid a restoring. A bundle may be the user's own backup, so it now always listens, and a ticket still goes by the dates. |

A home that follows a move used to rely on the mover's ticket. It now relies on its own copy of the old dossier, if that is sound and has listened.

*The cost:* with no hub, a restored home that reaches only the sole trustee now waits as it does with any other lone colleague. The simulator had required that pair to converge unaided, which is the leak itself.
