# Work was "left at the hub" again once the peer stopped

**How it showed.** A running peer saw its hub die, and stopped saying that work was left. Stopped, it said so again.

**Who found it.** An independent test of an earlier build.

**Cause.** A break in the link, or a closed dossier's failed visit, was noted only in memory.

**Fix.** `Route::record` saves that doubt in a record of its own, which needs no open dossier. The next good visit ends it.

**Cost.** A small write for each dossier at each break.

**Test.** The story `wrong/left_at_hub_again_once_the_peer_stops`.
