# The baseline

The first version that worked from start to finish is **`d482b24`**, tagged `baseline`. Later versions are timed against it.

## What it already had

It was to be the best simple version, and was allowed one signature check for each operation. It never did that. A signature
proves all that its operation reaches by `prev`, and the format had to allow for that from the start, so it was less work to build
packs once than twice. [What one an operation would have cost](signatures.md) was measured afterwards. It also exchanged
[tips](reconciliation.md), and stored [ids](hashes.md) beside its blocks.

So it is a strong baseline, and the ratios against it are modest. It had no snapshot, sent nothing before it was asked, and sent
every signature that belongs with a revocation.

## Its figures

`tideline-lab bench catch-up` and its neighbours, with no typing or flood. Three runs, on a virtual machine with 32 cores.

| | Median, ms | Worst, ms | Target, ms |
|---|---|---|---|
| Loopback | 27–32 | 36–39 | 10,000 for this version; 150 later |
| Office | 237–239 | 245–258 | 600 |
| Office, just started | 494–598 | 636–662 | 1,000 |
| Office, just started, every keystroke in a new place | 3,228–3,602 | | 1,000 |
| Hotel | 505–507 | 559–721 | 2,000 |
| Start to readable text | 354–410 | 428–499 | 200 |
| First copy | 1,240–1,490 | | 4,000 |

An open dossier took 119 MB of memory and 69 MB of disk. A keystroke during a catch-up took 13–41 ms at p99.

It already met the targets for an ordinary catch-up. What it showed was where to look: the office link took a round trip more
than [the floor](timing-a-catch-up.md), and a peer that had just started spent most of its time loading.

## Beside 0.4.0

`scripts/beside-first-version` has the two take turns. With `91f36a78`, on two cores of a machine whose load was 60 to 120, the medians were 0.86 of the baseline's on the office link, 0.72 at the hotel, and 0.53 and 0.61 when just started.
**On loopback 0.4.0 took twice as long**, 76 ms against 36, in one run of 20 trials each. That was not profiled. It sends 69 kB where the baseline sent 152, which a loopback does not reward.
