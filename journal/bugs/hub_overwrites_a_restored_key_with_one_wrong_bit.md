# A hub overwrites a restored key that has one wrong bit

**Found by** an independent test of the operator's tools.

**How it shows.** A hub is set up again and starts once. Its backed-up `key` is put back as OPERATING.md says, with one wrong bit in its checksum. The hub writes the first start's key over it without a word, and comes up as another, which no laptop can use.

**Cause.** store key.rs, `read_or_create`, takes any unreadable `key` for a damaged twin of `key.copy`, however many of their bytes differ.

**Fix.** A damaged copy is first asked which key it is by its own checksum, allowing one wrong byte in the key and eight in the checksum. If that is not the other copy's key, it is mended, and then treated as any restored key is.

**Cost.** About 8,000 short hashes when a copy is damaged.

**Test.** The story `stops/hub_overwrites_a_restored_key_with_one_wrong_bit`.

A file with more damage [is refused](hub_overwrites_a_restored_key_with_two_wrong_bytes.md).
