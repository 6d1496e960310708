# Disk keys

## The problem

One secret was the identity, the disk's cipher and the recovery phrase. A passphrase only wrapped it. So whoever had any earlier backup could read
all that was ever saved on the laptop later: two stories put a stolen `dossiers` folder into an old backup, and read it.

## What was chosen

Each sealing draws a random key. Earlier keys and the identity are kept under it, and it is kept under the passphrase and for the public half of a
recovery phrase, which gains twelve words that no disk holds. An [earlier note](bugs/old_backup_opens_later_work.md) had dropped this because it "needs every
file to be encrypted afresh". That was wrong: the old backup has the old work anyway, so only later values need the new key.

| Question | Options | Chosen, and why |
|---|---|---|
| What does a second `seal` print? | Only 24 words, since the rest is not stored; new words that void the paper; new words as well | As well. Each phrase that is printed works, the paper outlasts a change of passphrase, and someone who reloaded before writing it down can have another. It costs about 100 bytes a sealing. |
| How does a value say which key it is under? | A new field; trying each; a sign in its salt | A sign of 4 bytes under the identity, and then trying. Layouts stay, and old values cost one more hash. It also tells a missing key from rot, and keeps ownership provable without the disk key. |
| Where is it kept? | Beside `key`; beside the logs | Both. Either the folder of logs or the rest of the home may be all that is left, and the records need the key too. |
| A backup is unpacked over a home that was sealed since | Open what can be opened; refuse | Refuse, unless the latest passphrase or a phrase is given. Later blocks would otherwise look like damage, and mending would drop them. |
| `recover` with 24 words and a new passphrase | Keep the old cipher; draw a key | Draw one, and print the longer phrase, so that every new passphrase protects later work |

## Traps

- A command unlocks the home before it waits for its turn. If the command ahead of it seals again, its keys are out of date, and it would mend the other's
  work away. Taking the lock now forgets such keys.
- The paper used to hold everything, so no damage to the key's files mattered. Now they are the only copy of something. Each has its contents three
  times, and is read by majority.
- Unsealing draws a key too, under the identity. If it rewrapped the last one in place, a backup would overwrite that file with one under the forgotten passphrase.
- A key's files get their room before the passphrase changes, and their names after. Their names are the proof that something may be under that key.

## What remains

- The identity is in every backup, and colleagues serve it. Only `replace-key` ends that, so sealing leaves an alert.
- A phrase cannot be withdrawn, since it holds the identity too.
- A replaced key's home is sealed with the home around it, but draws no disk key until it is sealed by itself. From then on it keeps its own passphrase.
