# Half a copy stays half after every colleague's bundle

**How it showed.** Bob accepts half a first copy. He then reads a fresh bundle from Cy, and one from Ann, and so holds all that there is. His nightly backup still fails as
half a first copy. It passed before bundles were compared with the copy.
An independent test of the fixes found it.

**Cause.** In tideline history/transfer.rs, `is_as_new_as` wants one bundle to hold all that the copy does, even what came after the half.

**Not fixed.** The story is `stops/half_a_copy_stays_half_after_every_colleagues_bundle`.
