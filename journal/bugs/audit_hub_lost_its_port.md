# The audit's hub lost its port while it was down

**How it showed.** In the promise check. Storm 14205 broke down, and was not judged. Its hub could not start again, since its port was in use, and the recorder later failed for want of that hub's backup.

**Cause.** The hub's first port was one that the system had handed out. While a fault kept the hub down, the system could give it to any of the peers and attackers that were starting. A backup was made only of a hub that was running.

**Fix.** The recorder gives each hub ports below those that the system hands out, and holds the next one throughout, which keeps other runs off them (`recorder/hub.rs`). A hub that is not running is backed up too, so its death is judged as a breach of *survives*.
The audit's peers were never at risk: each start takes a new port, behind an address that the emulated network keeps.

**Cost.** None to the product. A machine that is set to hand out ports between 30,100 and 32,700 is still at risk, and so are the hubs that the command line's tests restart, though that has not been seen.

**Test.** None shows it, since it needs the system to draw one port among 28,000. Every storm with a hub restarts it on the new ports.
