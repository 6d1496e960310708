# `follow` waited for a colleague who had just been cut off

**How it showed.** In the promise check, `follow` hung for 30 s, two seconds after some colleagues were cut off. The mover could be reached.

**Cause.** `join_directly` synced with one source at a time, in the order that they answered a dial. Since [`follow` asks every connected member](follow_asks_only_two_colleagues.md), the first could be one whose connection was dead and had not yet timed out. Such a connection also kept a join from turning to the mailboxes.

**Fix.** No source waits more than two seconds for its turn, however many are ahead of it. The replica already sees to it that a first copy comes from one partner at a time.
If nothing has come after about five seconds, the mailboxes are tried too.

**Cost.** A first copy that takes over two seconds opens a stream to every source, and its count of progress is that of whichever spoke last.

**Test.** `moving::following_does_not_wait_for_a_connection_that_has_died`, which failed before the fix.

**A tester's attack.** Seven joins of 3 MB at 5 Mbit/s from three sources, with the sender paused or killed. It held: all were whole, in 6 to 9 s; 20 s by the hub when all sources were paused in mid-copy. `follow` itself was not run.
