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
