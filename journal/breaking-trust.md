# Trying to break disk keys, proofs and slips

[Disk keys](disk-keys.md), [proofs of removals](proofs.md) and [slips](slips.md) were tried on real programs by someone who had not written them. Whatever failed was played on 0.3.0 too, where it could be.

## What broke

| What happened | In 0.3.0 | Now |
|---|---|---|
| Two `seal` commands at once, through a running peer, both succeeded, and then neither passphrase opened the home. Each had drawn a key that did not hold the other's. | It drew no keys | A sealing takes in what was drawn while it waited: `two_sealings_at_once…` |
| An admin's disk lost a removal, and she repeated it as `status` said. Its proof stayed as a notice, so every member's backups failed until each ran `accept-loss`, and so did every later newcomer's. | Only her own failed, until she accepted the loss | A notice is not awaited once its author has signed another in its place, and all standings are the same without it: `backups_pass_once_an_admin_has_repeated…` |
| The same, but another admin repeated it. | Theirs passed | Her `accept-loss` signs that she has given it up, which counts as another in its place does: `stops/lost_removal_that_another_admin_repeats_fails_every_backup`. Without her word it looks like her backlog on its way, beside a like removal, and passing would be untrue. |
| Someone who works alone, and had once restored or recovered her home, failed every backup after the upgrade. She was told to sync with a colleague. | They passed | A founder's copy needs no such sync, unless her key was recovered and she has colleagues: `a_founders_copy_that…` |
| A removal expired at the hub, and a colleague who came back sealed new work for its subject. | The same | Sheltered parcels stay for 400 days: `access/removal_expires_at_the_hub_before_a_colleague_returns` |

For the lost removal, colleagues could instead have inferred it from a full sync with its author. That would not help a newcomer, or anyone who meets her only at a hub. If she never accepts the loss, they still wait.

For the last, anyone can mark junk urgent, and it would fill the shelter for 400 days. So after 30 a parcel leaves the shelter, and is noted as lost as it was before. Laptops needed no change. A flood can then push it out, as it can a slip. Holding text back on a slip's ids alone would have let any member stop everyone's posts.
`slips::a_removal_that_was_left_only_as_word_is_awaited_too` relied on the word's expiry. It now fills the shelter first, and keeps its days and assertions.

Smaller things that stay:

- After the repeated removal, `status` still counts one held operation, and `verify` says that the bundle lacks it.
- A log that is rescued without its `.key` files is called "of another key", and nothing names those files.
- A folder of logs that is copied in after `recover` with a new passphrase takes a second `recover`, as the hint says.
- A first `seal` that fails for lack of room can leave the warning that the home "was sealed".

## What held

| Tried | Checked |
|---|---|
| 48 random stories of 34 steps, with four laptops and one or two hubs: killed visits and hubs, wiped and old hubs, restored laptops, absences of up to 45 days, a removal, and in about half an upgrade from 0.3.0 on the way | No backup passed without work that had been called left. The remover's later text never reached the removed. In the end all had every edit, and all backups passed. |
| 12 random stories of 22 steps, on one home: sealing, kills as the key's files appear, backups of any age unpacked over it, `dossiers` rescued alone, any earlier phrase, and upgrades | After each step the home opened, with every edit that it should have |
| Three sealings while two peers saved 462 edits, and then a kill. Sealing with 0 to 8 blocks free. Each kind of key file lost. | Nothing was lost |
| Four running peers with kills, a paused and a wiped hub, moved homes, and a removal in mid-edit | They agreed, and nothing leaked |
| 4 MB of excluded work, with a wiped hub, an expired parcel, a restored archive, a newcomer and an upgrade | It reached the archive |
| A home swapped for a new one six times, under 324 edits | All that were confirmed were there |
| A hub with 3 MB of room, and a removal | Nothing leaked, and backups failed while work was lacking, as in 0.3.0 |
| A lost demotion, and a readmission after a lost removal. A vote while a trustee was paused. | Both settled. The vote took 4 s, against 2 s in 0.3.0, on a busy machine. |

Not tried: FUSE volumes, the keychain, restored voters, the editor, and altered programs.
