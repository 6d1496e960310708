# A removal did not cut off a relayed exhibit

**Found by.** An independent test of removals and access, on real peers.

**How it showed.** A megabyte more left for the person removed, over 16 s of an uplink of 0.5 Mbit/s.

**Cause.** The way through a hub is TCP, which loses nothing, so QUIC's window grew until the link's queue and the socket held all of it. A reset cannot take those packets back.

**Fix.** The congestion window has a ceiling, which comes down while packets wait for over 0.75 s.

**Cost.** A path whose queue others keep longer than that is held to 16 KiB in flight. A new connection still sends its first 256 KiB at once.

**Test.** The story `access/removal_does_not_cut_off_a_relayed_exhibit`, and `congestion::tests::a_line_that_loses_nothing_is_given_about_a_second_of_packets_and_kept_busy`.
