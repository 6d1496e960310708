# Hostile reviews

Each round is by someone who wrote none of what they attacked, with the source and a client of their own.

## Admission, turns and budgets

The aim was, as one person, to lose someone's work, delay honest people or fill their disks; and to be an unlucky honest
person. Every finding came from reading, and was then shown by a test that failed. Times are virtual unless marked *real*.

### What broke

| Who | What happened | The mistake | Now |
|---|---|---|---|
| An editor | Spent every peer's reservation at every other peer beforehand, so that their real claims went unheard and **turns bounded nothing** | A claim was taken from any member, even its author | Never from its author |
| An editor | 14 of 40 connected peers each took a different hundred forks | The wait for rival claims grew with bytes only | With branches too: 2 of 40 |
| An editor | Kept a turn nearly idle, and then had 25 MB taken in one instant | The pace was an average since the turn began | A bucket of 2 MiB |
| An editor | Two trickles within a millisecond (read, and then tested) | Fixed periods | The last period fades out |
| A reader | **Kept a returning laptop from catching up** for as long as anyone typed | Each new epoch renewed the patience, and digests wait for stillness | Only progress renews it |
| A reader | Was sent a 10 MB import 40 times at once | Serving was counted in operations, and a paste is one | By size |
| A reader | Raced an honest relay, which then paid for its duplicates | "New" meant new to the graph | New to the session |
| A reader | Took a second of the dossier's thread in 2.1 s (*real*), where the share allows it in 5 | The answers to a member's frames were free, and so was waking the thread | Both are charged |
| An editor | Had a full pack read again for each keystroke, for nothing | A pack that was news excused the orphans that it released | Only if it is a quarter of their work |
| A former admin | Held the thread for 53 ms a frame (*real*) with notices | All 4,096 were decided before most were dropped | Dropped first |
| Nobody | A 19 MB import took **65 s** to reach a colleague in the office | Turns went to the lowest keys, which were on slow links | The author reserves for the nearest |
| Nobody | An editor who was out of room **relayed nobody's work** | A pause stopped every pack | What does not build on theirs still goes |
| Nobody | A newcomer's import was never taken by peers that had not heard of them | Their grant came in the pack that needed a turn, which only a known key could have | The same fix brings the grant first |
| Nobody | Someone whose grant fell could never hand over an editor's forks | The same | Guests share one pair of turns |
| Nobody | A demoted admin could not add a letter | What they wrote in office filled their room | It is not counted |
| Nobody | After a minute with a full disk, catching up took 34 s | Each retry sent everything, and spent the receiver's budget | One pack goes first, free |

Two first attempts were wrong. Finding what does not build on declined work by walking each tip's history would have let any
reader buy 300 walks with one Declined; it is now one bounded pass. Keeping turns only for nearer members who had declined
nothing changed nothing, since the one in the office had just declined for want of a turn.

### What held

No way was found to lose saved work, to make a peer panic or fail to load, or to have an honest peer accused. A keystroke by
each of a hundred authors in one pack is not charged to its relay. Peers that got no turn at a million keystrokes still get the
author's next edit at once. After the fixes, 5,000 simulated stories passed.

### What remains

- **Any member with a second, removed key is two colluders.** A reader had 107 MiB of that key's junk taken, and could have gone
  on, by calling it needed. An old laptop's key will do. So can someone whose removal is contestable (read, not run). Nobody
  checks the claim afterwards, or names the relay. A cap would stop honest peers from agreeing; an alert would not.
- **A sitting admin's permission log has no limit.** One was considered. An admin can give themselves room, or spread the work over
  appointees, so it would stop only an honest one, whose gift of room would follow the very operations that were declined.
- Read, and not run: a claim waits while a lane is not yet open, so peers that are all woken at once may each take a pack or
  two. A member can replay each claim that a peer missed, for four seconds of delay apiece. Room is checked only against what
  has arrived, so over slow links between honest peers each of two turns may take most of a room. An editor who brings 10,000
  keystrokes a second can keep a returning laptop waiting until their room is gone, which is 100 s.

## The store, and setting aside

A reader who wrote none of it went through the store, the loader, damage, setting aside, packs and bundles. Each defect below was
seen by running it, and has a test that failed before.

### What broke

| Defect | Cause | Now |
|---|---|---|
| A saved edit was lost with a block, or with set-aside junk, that it did not build on | A block counted back from the *end* of each branch that it linked. So an edit in a litterer's honest text depended on all his junk, and the next load had to bring that back. | A lane begins at the furthest operation that the block links |
| Damage was still reported after the lost block had come back | Set-aside packs that built on it were tried once, counted as lost, and never sent by colleagues who had set them aside too | They wait, like stranded blocks |
| A restart forgot that the set-aside file was lost | The inventory was saved only when the graph grew | It is saved whenever damage begins or ends |
| `sync` exited 0 on a copy that was still damaged | It only said so | It finishes the exchange, and then fails |
| Part of a history that built on set-aside work was held, and then dropped | Only a partner can be asked for ancestors | An import brings that work back |
| A removed person got none of 300,000 characters that they may read, and `sync` said that it was done | Their past left a branch by a fork whose root had no signature here | The fork goes first |
| A sync with one copy of a home was answered by another, or stalled for 30 s | iroh sends a dial to everywhere that the key has lately been, and takes the first answer | A second dial names its address, and other endpoints keep silent |
| A peer's new address waited 8 s behind a dial to its old one | A dial kept the addresses that it began with | It begins again, once |

The last two were met as slow tests. The first stalled in 12 runs of 30, both before this round's changes and after. The second stalled in
0 of 30 before and 5 of 30 after, but a test that forces the order fails on both. Each now stalls in 0 of 40.

**A wrong turn.** The first cure for the wrong copy was to hang up and dial again. That mended the slow test, and a test with two real copies then failed
in over half its runs. The same copy could win 38 races in a row, and a dial sometimes hung for four seconds, probably because the abandoned handshakes
had made the lobby take the caller for a stranger.

### What held

- Power cuts and a full disk while junk is *brought back* and the log rewritten, with someone typing.
- Honest work that builds on junk and arrives after a restart, for each kind of junk.
- Typing at either end of hidden junk, and granting and revoking, do not make it needed again.
- Eight wrong bytes in a row, all through a log and its WAL, lose only the block that they hit.
- Padding does not slow honest prose: for 200,000 keystrokes in runs of 1, 8 and 40, frames were in all 2.2, 2.2 and 1.6 times the least allowed.

### Tests that their authors had changed

- **The store's flips** are stricter for one byte. But nothing swept damage *beyond* repair any more, so that sweep is restored.
- **The simulator's crash check** would have passed counted work that was left among what is set aside. It now requires it to be loaded.
- **The lapse test** may leave a second copy after a crash. It now shows that the log alone holds everything.
- **A first copy whose source goes** lost its source only after it was complete, before this round as well. It now goes half way, and the test checks that.
- **The returning laptop** is as strict: its link was scaled with its pack. At the old rate the pack takes a second, and all three partners send it.
- The closure tests, the forks made by deleting records, and the lab's full blocks are as strict as what they replaced.

### What remains

- A fork that itself builds on more than a pack of later work still cannot prove its root, and the removed person is then told that the sync is done.
  A cure needs a proof that spans packs. Whether the fork goes first also depends on which signatures are kept, and so a little on later writing.
- A copy behind a forwarded port that it does not advertise cannot tell that it is meant, so a sync may still reach its twin. A sync to an address that is out of
  date takes two seconds longer.
- Read, and not run: if a repair makes a litterer's removal contestable again, a later division can put his junk back in the log but not in memory, until the next load.
  A manifest restored from an older backup than its packs hides the newer ones from a lapse. Lost junk that all colleagues have set aside is damage that only `accept-loss` ends.
## The original attacks, on the new program

Most fixes had been tested in the engine or the simulator, and nobody had run the scripts that found the defects against them. We
ran each on a release build, and ported the hostile clients as their author would have. [The results](first-defects.md) are a table.

A literal port proves little, because most of the old packs are now malformed and are refused at their first record. So each
attack was also tried with the nearest thing that is well formed: the attacker's own key, a former editor's, or an admin's puppets.
Both attacks that still worked were found in that way.

- **An admin's different forks for each of 65 peers.** Permission operations counted as no bytes, so that a revocation would never
  wait for a turn. So nearly every peer took its own 126 revocations, and an honest revocation then took 24 s, or in a second run
  9 s, to reach them all. Counting them with the admin's edits would make a revocation wait behind an import, and excusing the
  first part of each pack would be undone by small packs. They now have a trickle of their own, 144 KiB a period: two forks spread,
  and the revocation took 0.6 s (one run). The price is that more than about a hundred grants at once enter by two peers.
- **A former editor's key, relayed as needed,** has no bound, as the review above also found. It is not fixed.

Our first port of the fullest pack looked like a success and showed nothing: it was 25 keystrokes too full, and was hung up on. The
test now fills it with the engine's own verdict as the measure, and checks that it arrived. We also took a peer's silence about an
unsigned pack to mean that it had skipped it. It had not: a removed person is never told why a pack was dropped.

The new tests cannot be run against the old program unless they use only its command line. Several failed there merely
because they read the new format. So for the others we took defences out of the new program, all in one build: room, allowance, the
removed person's view, and the sharing of links. Seven tests failed, each at the assertion meant for it. The table marks which.
## Secrecy, and the rule

The aim was, as a removed person or a puppet, to learn anything that happened after the removal; and to find a history
that the engine decides wrongly. Every finding came from reading, and was then shown by a test that failed.

### What broke

| Who | What happened | The mistake | Now |
|---|---|---|---|
| An admin cut off by a notice | **Read newer text**, by removing the notice's author while its content was still on its way | Vouching went by the applied roster, which the subject could still change | An author stays current unless their removal would stand despite the notice |
| The same | Was served again, after 130 puppets' notices had crowded out the revocation | Each puppet was an admin in the applied roster, with a share of their own | All whom notices remove have one share |
| A finally removed admin | Was sent every later charter, and so the keys of all who had joined | He wrote two charters and voted for the second under the first, which made him look like a trustee | Each step from the line must have a vote |
| A trustee who was voted out | The same, for ever | The whole line was taken to bear on any trustee | Only up to the successor of their last charter |
| Anyone removed, or a puppet | Learned who had joined, from any member who was added or promoted since | A member explained its own seats, each with its past | Only to someone who may be a member |
| Anyone removed | Could see each time that permissions changed | `no_room_for` is forgotten then, and they could put themselves on it | It is for members only |
| Anyone removed | Was told of the dossier by a newcomer whom they met about another | Streams were opened to whoever was ever named | Only to those who would be dialled |
| Anyone removed | Could be dialled by half a first copy, and given members' addresses | Its roster is that of the past | It looks nobody up, and passes on no other address |

The first two are one mistake. Between a notice and its content there are two rosters, and whatever went by the applied one
was still in the hands of the person being removed. Enforcing any notice that would stand would have been simpler, but would
let a contestably removed admin cut everyone off with operations that never arrive.

The two-worlds test had missed the charters because its prober wrote only one. It now writes two, and failed on the fifth seed. It
also passed without the check on the links of an outsider's notice, since a held notice has no echo; it now compares what is held.

### What held

- The rule was written again from its text alone, with a generator that takes no care to be honest. On 10,000 histories, a
  third of them with a new charter in force, the engine gave the same answers in every order.
- So did the `log`, `members` and `trustees` of five homes after each of 40 random sessions at the command line, with
  `--since`, contests and votes.
- Naming through an edit, a `keep`, a motion or an `upholds`; refused descendants; a second create; repeated links.
- By reading: the incremental roster, the essentials, the readable past, a barred peer on a damaged disk, parked streams.

### What remains

These were read, and not run. [The threat model](../docs/THREAT_MODEL.md#what-is-not-promised) has the first three.

- A peer that applies the revenge *before* it hears of the removal serves its subject until the removal's content comes.
- A removed person who dials half a first copy is taken for a member, and can call it complete.
- A vote or charter that bears on a removal still brings the permission operations in its past.
- If a removal falls together with the grant that it undid, its subject may read up to the revocation that felled both.

`tideline-lab judge` gives an error, and no judgement, for a history whose create is malformed.

## Admission again: honest people with bad luck

This round read the fixes of the first, and looked mostly for honest people whom they leave waiting. Each finding has a test that
failed before, in `tideline-sync/tests/sync/bad_luck.rs` or `guests.rs`. Times are virtual unless marked *real*.

### What broke

| Who | What happened | The mistake | Now |
|---|---|---|---|
| Nobody | The winner of a duel who had written 52 MB offline **could not hand over the contest** but by a bundle, as the threat model admitted | It follows that work, which was held to a removed person's allowance | If the contest has come as a notice and would win, its author is treated as an admin |
| Nobody | Someone who was let back in, and was connected to another member, **never got the work ahead of their new grant** | A claim was refused unless its receiver was a member, even one's own | Only others' claims are |
| A newcomer | Made a peer that had not heard of them **deaf to the admin who invited them**, for five seconds a bad frame and without limit | Guests spent their grantor's own budgets | A member's guests have an account apart |
| A reader | As a peer's only other partner, **kept every import from it** by seeming nine seconds away | The wait for rival claims grew with the round trip, and outlasted the turn | No round trip counts as over a second |
| Nobody | While an author typed fast, a farther colleague never got their earlier import | Turns were kept for nearer members who lacked anything, and all lack the latest keystroke | They must lack 64 KiB |
| Nobody | The same, while two nearer laptops were asleep and their connections had not timed out | Silence counted as taking the work | Not after four seconds |
| Nobody | At 2 KB/s to a busy colleague, a laptop closed its own stream as a violation in the middle of a pack | Its pulls piled up behind its upload, which looked like a peer that does not read | Nothing is pulled by a stream that is backed up |
| Nobody | An author uploaded the whole of an import to a colleague with no turn, as well as to the two with one | It was tried again after every pause | Not while turns are kept: 0.65 MB, from 2.5 |
| Nobody | A newcomer on the hotel link was sent 22.8 MB for a copy of 7.5 MB | Progress was counted in operations, and an import is few | By size too |

The first fix gives a removed senior who withholds the end of a contest an admin's unlimited plain writing, at the pace of a turn,
until the removal is confirmed. They could have had that by sending the end, so nothing is given away.

I guessed that the slow upload would break at 10 KB/s, a sixth of the field link. It did not: a pack of text is half a megabyte,
not the four that a frame allows. Nor did the re-granted editor wait at first, since among three members a trickle is 8 MB.

### What held

- **No lost work and no panic was found.** That is from reading every subtraction, division and index that a frame reaches in
  sessions, turns and budgets; this round wrote no fuzzer. Reading also found no way for two honest peers to fall out of phase, and no
  way to make `sync` say that it is done too soon.
- Four laptops, with 50,000 and 100,000 keystrokes and 3 and 2 MB of pastes, each dialled six of 20 peers while all 24 typed.
  Everyone had their work in 1.5 s on the office link, and 2.3 s on the hotel link.
- A duel with 20 MB behind each half settled in 5.5 s, and in 4.4 s after being broken off for 100 s.
- A reader who opened 7,700 streams a second to a *real* peer delayed an honest edit from 35 ms to 87 ms at most.

### What remains

- The first frame of a stream is charged, but is read even if its sender is out of time. So that reader had 1,200 hellos a second
  answered, outside the share. A hostile guest can still use up the budgets of their grantor's other guests.
- The simulator gives each connection a link of its own, so it hides what duplicates cost on one thin line. A returning laptop sent
  3 MB of pastes about six times over, once to each partner, before the fix to retries; each partner is still sent a first window of it.
  On the field link no pack arrives within the patience, so by the code a newcomer still asks every partner for a whole copy.
- Read, and not run: two nearer members with a short round trip and a thin line, or who are still fetching a first copy, keep the
  turns from a farther and faster one for as long as they take. A contest too large to be held as notices (64 KiB) still meets the allowance.
## The demonstration that failed once

It failed once under load, and its output was lost. With each run pinned to one busy core it failed 9 times in 63, always at "Ben can no
longer contest it". We guessed that Cat had not yet got Ann's second endorsement, and made the story wait for that. It failed as before.

The defect was real. Usually Cat reaches Ben while she still takes him for a member, and gives him her offline sentence. When she hears of
his removal first, the votes that make it final follow text that he may not read, so he holds them only as notices. His status said "That is
not final" and offered a contest, which he could sign and which did nothing anywhere. Status and contests now heed those notices. That claim
then held in 418 runs of 418, most of them pinned in the same way.

One other run failed earlier in the story. Another peer had been given the port that Eve had left, answered Cat's dial first with the wrong key,
and so failed a sync to the right address. A sync now dials again, naming that address. A dial that nobody asked for can still fail so, and is retried later.
## The last fixes

This was a short round, of about ten minutes, on what the rounds above had changed and nobody had read: turns for an admin's permission
operations, the winning contest, vouching, and what outsiders are sent. It read that code and ran cases in the simulator, with no fuzzer
and no hostile client on real peers. Times are virtual.

### What broke

A removed person could tell that a member had just written more than 64 KiB. They seem far away and decline a pack for want of a turn. The
member tried again in a second, unless two nearer members still lacked that much of the member's work. No text leaked, but the two worlds
differed. The two-worlds test has no other partner connected, so it could not see this. Turns are now never kept from an outsider.

### What held

- An admin made 300 grants, at once or 10 or 45 ms apart, and then removed another admin. Eight peers had cut the subject off within 0.22 s on
  the office link and 1.0 s on the field link, and agreed at most a second later. That held in a ring, in a star, with the lowest keys on
  slow links, and with the subject as each peer's only other partner. Behind a 10 MB import they agreed in 2.6 s. With 1,500 grants
  the field link took 4.5 s to cut off, since the notices come in order.
- A removed admin offered 60 MB behind a contest. If finally removed he had 15 MiB taken, even with a grant to himself or a puppet's
  contest. If removed by two juniors, and contesting one or neither, he had 47 MiB taken. Only a contest that won got more.

### What remains

- **A contest too large to be held as notices** had been read, and is now run. Behind 3,000 grants, or behind 600 grants and 52 MB, it had not
  arrived after 70 s, so its author and the other members did not agree. With 600 grants alone it took 0.14 s, and with 300 grants and 52 MB,
  13.7 s to reach the two readers. The threat model says that it takes a bundle.
- Read, and not run: a reservation's number shows how many others its author signed in the same millisecond.

### Tests that their authors had changed

- With the share of processor time taken away, all four floods in `outsiders.rs` fail. Without the check on half a first copy, its test fails.
- The quorum test accepted any refusal of the contest, and now wants the one that says "final". A sync that fails for damage must now be seen to
  have brought the colleague's edit first.
- The audit's excuse for a suspended member is now also shown to need a harmed disk. It still takes a removal that was asked for and not
  acknowledged to be lost, even if it was refused or survived. The member's warning and every colleague's alert are required all the same.
- The others are as strict as what they replaced.

## The sealed home, invitations and the mailbox

This round took half an hour, with the source. Each finding came from reading, and was then shown by a test that failed. There was no fuzzer,
and the reviewer is no cryptographer.

### What broke

| Who | What happened | The mistake | Now |
|---|---|---|---|
| A hub and a removed member | **Read what was written by someone who knew of the removal.** The hub showed Cy only its notice, and Ben only Cy's pack. Ben saw that Mal had been left out, and sealed it for him. | Resealing is safe only if the removal is in the text's past, and a notice is in nothing's past | A pack's label names the removals that its poster knew of |
| A member | Kept Ann's work from Ben for as long as he visited first, while she was told that it was at the hub | Garbage whose label called it optional raised no doubt | Every pack that fails raises one |
| An invitee | Was approved in time, came back after the link expired, and was told to ask for another | The admin forgets an expired invitation | The link is then tried as a ticket |
| A member with a link | Waited for ever, and the admin saw no request. That is anyone who followed the advice above, or is back with an empty disk. | Members were not listed, and so never answered | They are answered unasked, and the link stays good |
| A removed admin | Was told "Approved" while her removal lay at the hub, and her invitee waited for a copy that never came | The hub was visited after signing | And before |
| An owner | Was told that a change of passphrase had failed, and the old one no longer worked | The copy that decides was written first | It is written last |

For the leak, I first thought of taking the pack and holding back all resealing until the removal came. A member could then have stopped every
repair by naming a removal that does not exist. Refusing the pack harms only whoever names one.

### What held

These were read, and not run.

- No key is used twice: each value and each part of a parcel has a random salt. A parcel key is derived from its audience, so only they ever get it,
  and its id commits to the poster, the mailbox and the audience. A hub cannot move a label to another body, poster or mailbox.
- Every step of a first sealing leaves the key readable, in the clear or under the passphrase. Only the key's files, the format's, the entry page
  and the API's address and token are outside the home's cipher.
- Without the link nobody can make a note, and a stranger at the admin's port gets the usual refusal after the usual delay.

### What remains

- The leak above remains for a colleague who is making a first copy, and for an edit that is one pack ahead of the removal in a long backlog.
- A member who keeps claiming to have left a notice can hold up the packs that name it, until its poster has applied the removal.
- A hub's quota is for each key, and keys are free. Anyone who ever had a ticket can fill a hub for thirty days.
- An invitee is never told that their admin was removed, or that the dossier's hubs have changed. They wait until the link expires.
- An admin's home that is restored from a backup forgets that a link was used. A second use still needs her approval.
- `recover` refuses a home that has logs and no records, since nothing there shows whose key it had. Recover in an empty home, and copy the logs in.
- The command line takes a passphrase of one letter, and `up` does not say that it was given one for a home that is not sealed.
- The phrase is the key, so neither can be changed without the other, and a new passphrase does not protect an old copy of the home.

## The access roster and the quotas

This round took an hour, and was by someone who had written neither. It read the code, and then tried each suspicion as a test, in the simulator or
on real peers. Nothing that it found lost work.

### What broke

| Who | What happened | Now | Test |
|---|---|---|---|
| Someone whom a notice removes | The step that the alert offers, removing him afresh, **sent him all that had been written since the notice**. His readable past went by the applied revocations alone. | It is what the revocations of both rosters share, and a notice shares nothing | `removal_by_notice::removing_someone_afresh` |
| The same, beside a returning laptop or a first copy | Packs came a round trip before the lane opened, and **the laptop passed him the newer text** | Notices go on the main stream before the first pack. An earlier fix had opened the lane early, and raced the Hello. | `a_returning_laptop`, `so_is_a_first_copy` |
| The same | He replayed his own removal on new streams. Each replay was charged to its author, whose next revocation then waited for its content. | What is held already is free | `replaying_an_admins_notice` |
| A trustee who was voted out by a charter that is lost | The later charter kept the *applied* trustees, so her vote and one honest one made her a trustee again | It repeats the lost charter, and signs its lost revocations afresh | `lost_notices::superseding_a_lost_charter` |
| A founder whose contest was lost | She was an admin by one roster and her remover by the other, so nobody could sign anything | She can contest again | `a_founder_whose_contest_is_lost`, seed 1728 |
| A removed editor, alone | He gave 39 kB of forks to an honest member, who passed them on. **Admins were offered her removal**, as the carrier of a flood. | What an allowance bounds drains no quota | `quotas::whoever_passes_on` |
| A former editor's key, with a member's | Junk that was set aside no longer counted against a small disk, so each round took half of what was left | It has had its share | `quotas::setting_a_former_editors_junk_aside` |

Two more were read and mended with no test that failed first. A trustee who was barred for damage looked like a member, so any open vote "would restore" her and
showed her its past. And the alert looked only for a direct link to a flood's sponsor, so it missed a puppet's work and blamed the carrier.

### What held

- A vote that would restore a removed trustee. Every way that we found of making an unrelated motion restore him needs a colluder who could get him served anyway.
- The days that the simulator ended with no admin. There were 17 in 12,000 with charters. One was the lost contest above. In three, someone who was cut off could have contested,
  as their alert said, and the simulator did not try. It now takes both steps, and fails a day on which an honest admin has none. In each of the other 13 the lost notice is an admin's
  resignation, which would leave nobody able to act had it arrived whole. The program refuses the last admin's, unless it crosses another removal, but the simulator signs it.

Seed 15718 with charters failed once the preface had changed its timing, and the checker was at fault. It counted the work of a removed laptop as within reach, though damage
had made that laptop bar the only member. That work must now arrive once its user has accepted the loss.

### The test that failed once

`an_editors_forks_stop_at_their_quota` failed in 2 runs of 630, and the hostile client was at fault. A peer that is short of partners learns a member's address when he
connects, and may open a stream to him just as he opens his. Only one is kept, and the client took the loss of its own for a refusal. With 700 ms between its dial and
its stream, 14 runs of 40 failed so. It now sends again if the peer has said hello on another stream, and with that same delay none of 40 failed.

### What remains

- **Seed 20390 with charters failed the stricter check, and the defect was real.** Repeating a lost charter needed a removed trustee's vote, and she could not be shown
  the members' copy without newer text. She wrote a twin, and each had one vote. Now her twin goes higher than theirs, and they vote for it. If the votes of two
  removed trustees are needed, each still writes their own.
- **A dossier with no admin has no way back** but a new one. The rule would let trustees carry a grant, and the program does not offer that. A handover whose grant and
  resignation are both lost ends there too.
- A peer cannot tell an honest carrier from a lying one before the edit that needs the flood has come. The alert still offers the carrier's removal then, with a warning.
- Read, and not run: 65,000 tiny forks under a former member's key empty its relayed quota. If an editor hangs different text on them at two peers, and someone honest
  types inside it, no removal frees that edit. A day does, or a forced sync.
- Read, and not run: a damaged record of notices reads as none. A notice by an admin who is unknown here, with more than a frame of past, is trimmed before its grant arrives, and
  is told again only on the next stream. A notice that is over its pace is tried again on the next frame of notices or change of permissions, and not by a timer.
- As their authors knew: a removal refills its subject's quotas once, two keys evade the pace of notices, and an admin learns that a removed editor's work stayed behind only
  from a sync that she runs herself.

## Hubs, and getting online

The reader was an unlucky traveller, a former member with a hub's address, and a hostile hub. Each of the first six findings has a test. Five of those were seen to fail without the fix,
and the sixth's fault was seen in a browser.

### What broke

| Who | What happened | The mistake | Now |
|---|---|---|---|
| A hub | **Could take a laptop's place at another hub**, and so get all that was sent to it there. Listing two was no defence. | The relay protocol's older proof signs a bare challenge, which one hub can pass on from another. iroh's server accepts it too. | Only a signature of the TLS session admits |
| A former member | **Kept a laptop from being dialled** through its hub, with one connection | A batch could claim to be 60,000 packets of one byte. The hub's fair queue counts bytes, and the laptop's work is by packets. | Such a batch is dropped whole, and the dial takes under 10 ms on loopback |
| A former member | Had 3,990 of 4,000 roll calls answered, on the laptop's outward line, which no fair queue guards | Every call was answered | Eight a second for each key, and 64 strangers |
| Nobody | After a drop of the line for 2 to 3 s, catching up took 3.1 s | [Two habits of QUIC](getting-online.md#a-line-that-drops-for-a-few-seconds) | 0.76 s |
| Nobody | After a drop of 6 to 8 s, one catch-up in ten took 4 to 5 s | The connection fell back on a hub that was as dead | It ends, and a new one takes 1.35 s at worst |
| Nobody | With the Wi-Fi off, `status` and the editor said to ask for a hub, or to look for a sign-in page | "On no network" was said if there was no address, and loopback always is one | It is said |
| A hub | Could invent callers as fast as the line allows, and iroh remembers each for good (read, not run) | | The limit on strangers slows that to about 2 GB a day |
| Nobody | `bench hub --flooders 1000` gave no result, which had been held against both servers | The benchmark took 90 ms to connect each, and never began | The hub carries 30,000 packets a second beside them, and is slow at 40,000 |

A first limit on roll calls was one allowance for all strangers. The hub's own mailboxes are a client to which everyone is a stranger, so it would have shut out most laptops after a restart.

### What held

No way was found for a stranger to use or starve the relay, for anyone to make it panic, or for a client to evict a key that it does not hold. A plain relay works, with a private authority too.
The editor told a direct peer from a relayed one, and gave each of the other causes of being alone with a remedy.

**Leaving iroh's server was warranted.** Its one queue for each receiver cannot be made fair from outside, and 100 flooders stopped it. The handshake and the frames are still the library's.

**The benchmark's lower priority for colleagues is fair.** It slows one side of every catch-up, and gives the laptop, the hub and the backbone only what machines of their own would.
The longer settling leaves out the start of 270 peers at once, which is not the case in question. The figure for 270 had been taken with `--away-s 15`, which lets the colleagues rest, and from three trials. Twelve more were worse, with the rest and without.

### What remains

- **A former member can exhaust a small hub's memory.** 2,000 connections that sent themselves large batches and never read held 690 MB: 220 kB each, where an honest one takes 25,
  besides the first queues, which keep the size that they had when the host had few. A cap for each host would be a cap on a newsroom. The remedy is a new address.
- **With 270 online on one machine, 4 trials of 12 missed two seconds, and one took 18.9.** The cause was not found.
- Without a hub, the time to find a dialable member who has never answered before is still not measured.
- A plain relay still accepts the challenge, so a hostile hub that is listed beside one can take a laptop's place there.
- With 64 keys, a former member can use up a laptop's hearing for strangers, and so keep out a newcomer whose grant it lacks.
- iroh never forgets a caller, at a laptop or at a hub's mailboxes.
- The editor's advice names `tideline join`, though its own page has a form for that, and tells an admin to ask an admin.

## The mailbox again, and exhibits

Under an hour, with the source. Each finding came from reading, and was then shown by a test that failed, on real peers or against the hub's real store.

### What broke

| Who | What happened | The mistake | Now |
|---|---|---|---|
| A removed member | **Was served new text while his removal lay at the hub.** The laptop had been behind an outage or a hotel's login page, and he called as it ended. | Peers were held back only when the laptop's own addresses changed | The first contact after reaching nobody counts as a new network |
| A hub and a removed member | **Read text that was written on notice of his removal**, once a colleague had been given it in a bundle | A bundle had no place for notices | It ends with them, if there are any |
| The same | **The same, through someone who was removed later.** The text was in her readable past, and she sealed it for him. | She was told only of her own standing | And of the removals that do not follow hers |
| A member | Kept two colleagues apart for as long as he visited first, by leaving empty notices under a true label | A sound frame raised no doubt, so his word that they had been told still counted | Notices that do not make their removals known raise one |
| A finally removed member | Had every colleague fetch his whole quota before they could post. In the test that was 24 MB, and it can be 256 MiB a day. | He was shunned only for an unusable parcel. Padding is usable, and no budget counted it. | He is also shunned beyond 4 MiB in a visit |
| Anyone with a ticket | Made laptops lose sight of a newcomer's work, with 64 empty parcels from made-up keys | A page names only 64 of the posters whom it passes over | A laptop that may have forgotten one posts a Report |
| Two honest holders | **Lost the only copies of an exhibit** by freeing it at the same time | Each was told that the other held it | A file that is being freed is offered to nobody |
| An editor | Had a colleague **delete the only copy** of her exhibit, by naming its bytes under a wrong key and deleting that | A deleted exhibit is freed unchecked, and two can share a blob | It is checked if any listed exhibit has that hash |

For the former member, I first thought of having her pass on nobody else's work. But a contest builds on that work, and she may hold the last copy of some.
The price of telling her is that she learns of removals that were concurrent with hers, with the grants in their past.

The outage costs something too. Beside a hub that is silent and not refusing, a laptop that was alone now waits 1.5 s before it serves its first colleague.

### What held

- **A holder who lies.** One who flips a bit, cuts a segment or its proof short, sends another segment, or falls silent costs at most 6 s and spoils nothing. That is now a test.
- **A removal stops a transfer.** With the holder's check of membership taken out, the test of that fails.
- Read, and not run: a stranger or another dossier's member gets no answer about any blob, and naming another dossier's hash fetches nothing. Nobody can put back
  an alarm that a removal has replaced. A post that is refused evicts nothing. No order of crashes leaves a home under a passphrase that the keychain lacks.

### What remains

The first was run, and the rest were only read.

- **An admin can stop the mailbox for good.** A removal that cannot be held as a notice stops the packs behind it for whoever lacks more than one, newcomers included, until they meet a colleague.
  With 4 MB of grants before his revocation, removing him ended that. With 14 MB it did not. The cure is to excuse the packs that are in the removal's own past, and to post those first.
- A peer with a longer fork of the remover's log gets text a round trip before the notice, and so does the reader of a bundle whose later pack brings the removal.
  To use either, the removed person must be connected to that peer in that moment, or cut its line then.
- Anyone with a ticket can raise the alarm from a made-up key. Peers then wait until the whole visit has been collected, which reaches 30 s on a thin link with a backlog,
  or behind some millions of his empty parcels.
- A laptop that keeps a colleague through an outage does not notice its end, and an outage may be too short to be noticed. It hears the hub within 90 s.
- Only 64 posters can be doubted, so more removed keys than that can still flood a mailbox.
- A holder who sends one true segment a minute is not replaced by one who was passed over earlier in the same fetch. Asking again ends that.
- A holder says that it has a file without reading it, so a colleague may free the last undamaged copy.

## The round of speed work

The reader attacked short witnesses, packs chosen from a window, background transfers, snapshots as tables, and the spanning tree. Nothing that was found loses work, leaks text or gives a wrong answer.

### What broke

| Who | What happened | Now | Test |
|---|---|---|---|
| A laptop that was away for long, with six partners on a thin line | It received three copies | [Three causes](slowest.md#a-first-copy-from-several-partners-at-once) are cured: 1.16 copies | `thin_lines::a_long_absence`, `scripts/full/absence.jsonl` |
| One editor with the lowest key, connected to 39 others | He passed on nothing, but typed, and so was never found silent. **Every edit took 5 to 8 s**, for as long as he liked. | Only what a parent relays counts in its favour. The first edit took 3.5 s, and the rest 0.4 to 1.7. | `spreading::the_tree_grows_round_everyones_parent` |

### What held

- Seeds 200000 to 230000 of the simulator, with and without charters.
- The simulator never loads a snapshot. So in a throwaway build, every third commit replaced the dossier by a snapshot of itself, and every update compared the incremental essentials with the full ones.
  8,000 more seeds passed. The one difference that the engine's tests showed is harmless: a restored catalogue also lists admin-only settings whose author became an admin later, and those still take no effect.
- Read, and not run: a short witness is checked against the key and id of the operation that it finds, and an outsider may use none. Sealing still demands every proof, so a lie about signatures held costs only its teller.

### What remains

- A parent who relays some edits and drops others is kept. Those that he drops travel by paced offers, which took 5 to 8 s among 40 peers and may pass 10 s among 300. Leaving a parent after a few repairs would cure it,
  but that was not measured under overload, where honest parents are late too.
- The last check of `scripts/full/faults.jsonl` took 32 s and 36 MB, after 39 s and 52 MB. A traced run of its last steps took 23 s and showed exactly two copies. The lab has the wiped laptop join twice at once,
  with two tickets, and a sync that the user asks for never waits for another. A wide line can also get a second sender from a ping.
- The cost fuzzer tried only about a hundred programs, in three searches of a few minutes. Its steepest growths, of 1.6 to 1.8, are [the known product](cost-fuzzer.md) of many branches and many packs.
  Serving a removed peer after many revocations and endorsements had an exponent of 1.5, and listing excluded work after many grants and revocations 1.4, at 164 ms. Neither was followed up.
- The siege's clock now stops when every peer has applied the removal. That is fair, since all that counts is in its past and the digests must agree at the first look.
  The mixture's two timed laptops now have cores to themselves, as real ones do. That is fair too, but part of its gain over `2ba3e0e` is the driver's. It never checks that its bystanders' transfers began.
