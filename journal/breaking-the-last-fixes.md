# Trying to break the last fixes of 0.4.0

Someone who wrote none of it read the changes after `91f36a78`, and played them on real peers at `d2e6c0ca`. Whatever failed was played on both.

| Found | New? | Outcome |
|---|---|---|
| An edit on half a copy lands in other text | Yes, `5d57db06` | Fixed |
| An admin in a dispute serves someone whose removal is at the hub | No | Fixed for her, and open for a bystander |
| A word that is typed twice in a moved line loses its wording | Yes, `d2e6c0ca` | Open, and marked |

## An edit that waited for the rest of its copy

Bea's first copy was arriving. She read "We pay 400 pounds." and ran `edit --at 7 --delete 3 --insert 900`. The request waited 4.7 s, in which Ann's later "Do not sign. " came. It then saved "Do not 900n. We pay 400 pounds.", with no mark. It used to be refused. A suggestion waited in the same way.

| Option | Outcome |
|---|---|
| Refuse at once again | A laptop that shows everything would again refuse an edit for want of one word |
| End the wait when any operation comes | A colleague who types in another document would end it |
| Sign it as of the half copy | The rest may have the user's own later edits, and that would fork her log |
| **Refuse it if that document's text has changed meanwhile** | Chosen. An insertion at the very start counts no position, and still goes ahead. |

## A removal that raises no alarm

Alarms and word rest on every removal being in an urgent post. That holds only for those whom its poster takes for members. Word for the removed is not urgent, and it names the other removals.
So if a junior's removal of Ann is at the hub, and hers of him is not, she learns of a third person's removal only by a whole visit. Her gate is open by then.

The mailbox's simulator found it. In random stories of 45 steps, with duels, newcomers, broken visits, wipes and expiry, each visitor first asked for word. If that was conclusive, the visit had to remove nobody more.
The first 1,500 stories had 18,922 conclusive answers, and no miss. Longer runs found three, each on the laptop of an admin who had been removed and did not yet know it. In a fourth, which was not traced, a visit too opened the gate before it knew of a removal by an admin who had just been restored. [The patch](breaking-the-last-fixes.patch) has that search.

Asking for word beside a slow reading has the same blind spot. So since `b32632fe` it can also befall a laptop that trusts no alarm, if its visit takes over a second.

| Option | Outcome |
|---|---|
| Make word for the removed urgent | It would spend the reserve that a full hub keeps for removals |
| Read everything while holding anyone's removal of an admin that is not recorded as left | A first visit soon holds such a removal, from that very hub. It would lose the word beside its reading, though it is in no dispute. |
| Read everything if the user was ever the subject of a removal | Ann does not know that she is |
| **Read everything while the user's own removal of an admin is not recorded as left** | Chosen. Nobody else waits longer. |

The summary counts those acts, and the mailbox's record has the count at which a visit last found none to post. So the question needs no loaded dossier, and a crash leaves the doubt in place.
Only the last option was built. It leaves a bystander exposed: someone whom the junior has removed, and who has the senior's act from her directly. That was [fixed later](bugs/word_for_the_removed_raises_no_alarm.md).
By reading, it also does not help someone who is rightly removed and has yet to hear, or an admin whose act the hub has lost since it was left.

## A word twice running

`seams.rs` withholds a wording that repeats a word. So if Ben types a word twice in a line that Ann moves, the card has no right wording, and his words stay marked at the line's old place. Five of 60 random stories met that, and about a sixth of them typed a word twice. A meant repeat is rare, and the check cures doubled words, so it stays.

## What held

| Change | Tried |
|---|---|
| Word beside a slow reading | A starved laptop's first visit to 10 MB, with the removal by an admin of whom it had not heard. The hub was sound, killed, stalled for 10 s, or 40 days on. Mal got nothing. Word opened the gate in the first three. |
| `sync`'s own visit | The hub was killed about once a second under 36 syncs, and Ben got all that they called left. After six wipes with stalled mailboxes, `status` never said "left". |
| Packs as they come | At 1 Mbit/s, with the laptop or the hub killed midway, and with a removal among the packs |
| Pages and signatures in the snapshot | It was deleted, emptied, zeroed or spoilt under a running peer after a catch-up. Edits, syncs, a bundle and a removal followed. At most one request failed, as the known issues say, and nothing saved was lost. |
| Cards | 200 random moves beside a change took no more cards or choices than before. What `91f36a78` had settled stayed settled. 0.3.0 itself was not run. |
| Backups | Each of four files was deleted, flipped and cut. Every lost dossier was reported. |
| `offboard` after `device lost` | After one signature it names the one key that is out, and the two that are still in. After the second it says "each of 3 keys". It never gives the person's name. |
| Typing after a sentence that is excluded | Typing that was in flight is shown above the text, and is still there after a reload. It is put back by copying. |

Pins, the lifting of a bar, and one partner's putting off the search were only read. An author cannot grind a pin without its salt, and a twin passes once in 65,536. The salt is in the awaited name, so whoever is handed a bundle that awaits their work could, with 2³² hashes.
