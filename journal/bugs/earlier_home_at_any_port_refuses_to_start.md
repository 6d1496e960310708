# A home that an earlier release had served only at port 0 refused a plain `up`

**How it showed.** An engineer who attacked [the fix for newer homes](home_at_any_port_refuses_to_start.md) found it. `5d596bdb` and `f388a7ea` recorded nothing for port 0. If a browser had been in, `up` now said that the record of the address could not be read.

**Cause.** The browser's key was taken for proof that an address had been recorded, and those releases made the key without one.

**Fix.** The proof is now a record of its own, `browser-visited`, which only a release that records every address writes. A home with just the older key starts, and says that it knows no earlier address.

**Cost.** One more small file. A home that loses both records of its address before a browser has been let in by this release cannot be told from such a home. It starts with that warning where it used to be refused, and any typing waits in the browser until `--api` names the old address.

**Test.** `editor_address::so_does_one_that_an_earlier_release_served_there_without_recording_it`, which failed before the fix. So did homes that those two releases made, which now start.

**A tester's attack.** It held in 16 of 16. Homes of four earlier builds, served at port 0 or the default port, sealed or not, had given out a browser's pass through the API. Each started twice with a plain up and kept its address. No real browser was used.
