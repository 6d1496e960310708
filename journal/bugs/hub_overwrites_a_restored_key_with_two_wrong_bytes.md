# A hub overwrote a restored key that had two wrong bytes

**Found by** an independent test of [the fix for one wrong bit](hub_overwrites_a_restored_key_with_one_wrong_bit.md).

**How it showed.** A hub was set up again and started once. Its backed-up `key` was put back with two wrong bytes. The hub wrote the first start's key over it, and came up as another.

**Cause.** store `key.rs` took every file that it could not mend for a ruined twin of `key.copy`.

**Fix.** In a home with no dossier, a `key` that is beyond mending is refused and left alone if it was put there after `key.copy`, shares almost no byte with it, and is not blank. The error names the file and both ways on.
A twin that has rotted, or was wiped or partly overwritten, is mended as before.

**Cost.** A program that overwrites all of `key` with noise stops a hub until the file is moved away. In a home with dossiers, those prove which key is its own, and an unreadable file is still replaced:
if it were kept, it might be that very key, in the clear in a home that is later sealed.

**Test.** The story `stops/hub_overwrites_a_restored_key_with_two_wrong_bytes`, which failed before, and the store's `one_that_is_beyond_mending_is_refused_and_left_but_a_ruined_twin_is_mended`.
