# The test of what an endpoint keeps of departed keys failed now and then

**How it showed.** `an_endpoint_keeps_nothing_of_keys_that_have_long_gone` failed in two runs of four, with 52 and 90 bytes for each key, where 32 are allowed.

**Cause.** The test took its first crowd to fill whatever is bounded, and it did not. With the tables filled beforehand, the result was either about 0 or about 50 bytes for each of 500 keys. That is the size of one doubling of the
hash table in TLS's cache of 256 sessions, which comes at a random point after about a thousand calls. We inferred that from the size, and did not trace it.

**Fix.** One key first makes 2,700 calls, with 340 open at once. The two crowds and the limit are as they were.

**Cost.** The test takes about half a minute longer.

**Test.** That one, which then kept at most 9 bytes in twelve runs.
