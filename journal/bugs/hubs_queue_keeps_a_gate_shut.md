# A hub's queue kept a gate shut

**Found by** the fourth run of 40,000 peers.

**How it showed.** Six laptops still sent nothing in a full dossier a minute after they had opened, and three dossiers ended different.

**Cause.** Word of removals concluded nothing unless it fitted one page, and was asked for only once, in a gap between a visit's requests. The gate then waited for the whole visit, which queued at the hub's one writer, and whose long replies prolonged the wait.

**Fix.** Word is read to its end, with the bodies that it lacks, in a lane and by threads of its own. It is asked for at once, and again if it breaks off. [The journal](../waiting-for-hubs.md) has the figures.

**Cost.** One more short request for each mailbox that a laptop has never read. A hub has half as many readers again, and room for 16 fewer links under the same limit on files.

**Tests.** The story of this name, and `word::word_is_heard_to_its_end…`.
