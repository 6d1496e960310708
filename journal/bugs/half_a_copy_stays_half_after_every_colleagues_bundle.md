# Half a copy stays half after every colleague's bundle

**How it showed.** Bob accepts half a first copy. He then reads a fresh bundle from Cy, and one from Ann, and so holds all that there is. His nightly backup still fails as
half a first copy. It passed before bundles were compared with the copy.
An independent test of the fixes found it.

**Cause.** One bundle had to hold all that the copy did, even what came after the half.

**Fix.** Accepting half a copy records its tips, and a whole bundle that holds those is taken for the rest. If the record cannot be read, the copy's present tips serve, as before.

**Cost.** One small durable write on accepting.

**Test.** The story `stops/half_a_copy_stays_half_after_every_colleagues_bundle`.
