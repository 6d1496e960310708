# The page stayed locked after the right passphrase

**How it showed.** The test of sealing failed now and then under load: 3 times in 24 on two cores.

**Cause.** The peer answers a passphrase before it has opened the home. If the page asked again at once, it was told that the home was sealed, and never asked a third time.

**Fix.** The page waits until the peer no longer says so.

**Cost.** One more request, and at times 0.4 s.

**Test.** "the page does not stay locked if the peer is slow to open the home", in `web/tests/sealing.test.ts`, which was seen to fail.

**Attack.** A sealed peer was killed under typing and started again. It was unlocked from a second window, and in another run from the same one after a reload. The typing was saved once each time. Nothing was found.
