# Signatures: one for each author in a pack

## The problem

Every keystroke is an operation, and every operation must be provably its author's. Checking one Ed25519 signature
takes about 44 µs here, so the standard difference of 20,000 would take 0.9 s against a target of 150 ms for
everything, and a first copy a minute and a half against 4 s. Each signature is also 64 bytes that do not compress,
beside a keystroke that compresses to under two.

## What was tried

An id covers its `prev`, so a signature proves all that its operation reaches by `prev`. A pack therefore needs only
each author's last. `alternatives/signatures` takes the real packs, signs the real ids in three denser ways, checks
those signatures, compresses the frames and writes the logs. The denser ways get their best terms: a signature costs
only its own 64 bytes, keys are decompressed once, and batches of 4,096 merge each author's key.

`make compare-signatures`: 2 million keystrokes, 300 authors, six fresh seeds, best to worst. Times are processor
time, on a machine that was busy with other work.

**A first copy.** Hashing and applying take 0.72–0.79 s more in every row.

| A signature for each | Signatures | Verifying | Times as long | On the wire | On disk |
|---|---|---|---|---|---|
| **author in a pack** | 8,100 | 0.16–0.18 s | 1 | 3.2–3.3 MB | 69 MB |
| run of adjacent keystrokes | 138,000 | 1.4–1.6 s | 9 | 11.6–11.7 MB | 78 MB |
| operation, in batches | 2,008,000 | 17–19 s | 110 | 131 MB | 198 MB |
| operation, singly | 2,008,000 | 86–97 s | 550 | 131 MB | 198 MB |

**The difference of 20,000, with its revocation, in one pack.** Applying takes 23–24 ms more in every row.

| A signature for each | Signatures | Verifying | Times as long | On the wire | Bytes an operation |
|---|---|---|---|---|---|
| **author in a pack** | 396–408 | 6.9–7.8 ms | 1 | 82–90 kB | 4.5 |
| run of adjacent keystrokes | 1,660–1,730 | 21–32 ms | 4 | 164–173 kB | 8.7 |
| operation, in batches | 20,400 | 178–209 ms | 27 | 1,370 kB | 69 |
| operation, singly | 20,400 | 854–912 ms | 120 | 1,370 kB | 69 |

Batching is five times as fast as checking singly, and still misses the targets for time, bytes and disk. A signature
for each run would meet them.

## What the choice costs

With a signature on everything, any causally closed set can be proven to anyone. With ours, only a set that ends at
kept signatures can. That matters once: a removed peer is owed exactly the past of its revocation, and that past
usually ends in the middle of other people's runs. Three ways out were considered.

- **Prove the middle operation by the hashes that lead from it to a later signature.** This leaks the later text: a
  keystroke has about a hundred possible values, so its hash can be guessed. The test in `guessing.rs` reads a whole
  sentence back from its ids in this way. Salting each keystroke would cost incompressible bytes again.
- **Keep every signature.** That is the 128 MB above, on disk, and it helps only a peer that was sent them all. One
  that received a pack spanning the cut never had the signature at the cut.
- **Have the revocation carry them**, which is what is shipped. Its `after` names the end of every branch in its
  past, and those operations' signatures travel with it.

| To a peer that holds all the rest | Signatures | On the wire | Verifying |
|---|---|---|---|
| A grant, after ordinary typing | 1 | 1.0–1.3 kB | 0.1 ms |
| A grant, after all 300 typed apart | 1 | 9.1–9.2 kB | 0.1 ms |
| A revocation, after either | 302 | 48–49 kB | 5.8–8.2 ms |

We expected a revocation to be cheap after ordinary typing, when there are only about thirty heads. It is not: it
pays for every author who ever wrote. It is three quarters of the signatures in the standard difference and over half
of that pack's bytes, and takes 0.8 s on the field link's 0.5 Mbit/s uplink. It also grows with forks, up to 8,192
branches: once both sides hold a flood of 10,000, the same catch-up carries 1.4 MB of packs instead of 0.1
(`journal/reconciliation.md`).

**Here the alternative wins.** If every operation had its own signature, a revocation would be as small as a grant.
But it would have to save those 48 kB 2,700 times in a history of this size to pay for the 128 MB.
