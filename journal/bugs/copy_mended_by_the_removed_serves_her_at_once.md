# A copy that the removed person mends serves her at once, without hearing its hub (open)

**Found by** an independent test of sync, hubs and disk damage.

**How it showed.** Ann's removal of Dee is left at the hub, and Ben has unsent notes. His disk spoils the dossier's first block, so his copy counts as half a first one. Dee
calls and mends it. In that same session it sends her the notes. The hub takes 0.8 s to answer, which is within its time.
It holds if nothing is spoilt.

**Cause.** In `tideline-node/src/mail/gate.rs`, `clear` lets half a copy through since it sends nothing, and that clearance outlasts its completion.

**Fix.** Open.

**Test.** The story `access/copy_mended_by_the_removed_serves_her_at_once`, which is expected to fail.
