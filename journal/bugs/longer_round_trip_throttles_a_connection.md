# A round trip that grew throttled its connection

**Who found it.** An independent test of the fixes to access.

**How it showed.** After a round trip grew from 20 to 900 ms, 1 MB took 23 s on a line of 20 Mbit/s.

**Cause.** The ceiling on the window took all delay beyond the shortest round trip for a queue of its own making, and fell to 16 KiB.

**Fix.** The delay that the last two packets met with at most 8 KiB ahead of them is not counted. Any shorter wait lowers that allowance at once. A first try counted only packets with nothing at all ahead, and the story still failed.

**Cost.** A round trip that grows in the middle of a transfer still slows that transfer, since no packet then travels alone.

**Test.** The story `stops/longer_round_trip_throttles_a_connection`.
