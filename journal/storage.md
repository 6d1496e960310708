# Storage

## The problem

A 2-million-operation dossier must open within 200 ms, of which the disk may take well under 80; a keystroke
must be durable within 10 ms at p99; the file must stay under 100 MB. And a flipped byte may cost the block that
it hit, but no other: the neighbouring block may be an edit that exists nowhere else.

The last requirement shaped the design. SQLite has no checksums on pages, stops at a bad b-tree page, and
spreads a large value over a linked list of overflow pages that only SQLite's own format can follow.

## What was chosen

**A block is cut into pieces that each fit in one page**, and every piece repeats the block's header
(`log/piece.rs`). Nothing overflows, so a piece is one unbroken run of bytes wherever SQLite puts it, in the
file or the WAL. Salvage is then a search for a magic number, which works with the header, the schema and every
interior page gone. It costs 128 bytes in 16,384: 70.7 MB of blocks make a 71.9 MB file.

The rest closes the ways in which damage would pass unnoticed, or salvage would do harm. For each, the
mechanism was taken out and the tests run again.

| Mechanism | Without it | Tests that then fail |
|---|---|---|
| `synchronous=FULL` | With `OFF`, and also with `NORMAL`, a power cut loses acknowledged blocks | 5 |
| Reading the WAL ourselves on opening | SQLite takes a flipped frame for the end, and silently drops every later commit | 2 |
| Syncing a WAL left by a crash | After `kill -9` a commit is visible but not durable: it is loaded, sent to peers, then lost in a power cut | 1 |
| A `tail` row, and positions without gaps | A flipped count of cells hides the last rows with no error | 1 |
| Generations | Salvage brings back compacted and removed blocks from unused corners of the file | 4 |
| Masking each body with its checksum, which [encryption](sealing.md) has since replaced | A member could paste a forged piece into a document, and salvage would take it for a block | 1 |
| Syncing the directory after a rename | The key can vanish | 1 |

Two more rest on reasoning alone. `auto_vacuum=FULL` leaves no free list, in which a flipped page number would make
SQLite overwrite a live page. The format's version is written twice, so that a flip cannot pass for a newer format.

## Measurements

`cargo run --release -p tideline-store --example measure-log`, on ext4 in a shared virtual machine whose fsync takes
only 0.13 ms. A laptop's is slower, so trust the ratios. The floor is a plain write and fsync of the same bytes.
Ranges are over five runs; loads come from the page cache.

| | Median | Slow end | Median over the floor |
|---|---|---|---|
| Append a keystroke | 0.11–0.14 ms | p99 0.47–0.56 ms | 0.9–1.1 |
| Append 700 kB | 1.1–1.2 ms | worst of 100: 4.1–8.4 ms | 1.6–1.7 |
| Open and load 72 MB | 33–37 ms | worst of 30: 35–51 ms | |
| Compact 1,000 keystrokes (two runs) | 1.0 ms | worst of 20: 2.7 ms | |
| Open and close (two runs) | 0.065 ms | | |
| Salvage and rebuild 72 MB (two runs) | 231 ms | | |

With more busy threads than cores, a keystroke's p99 rose to 4.9 ms, when the floor's was 3.7 ms, and the worst
700 kB append to 18 ms.

Each variant below is a change of one line, run in turn with the others, twice.

| Variant | Load | Keystroke, median | 700 kB, worst |
|---|---|---|---|
| **16 KiB pages, checkpoint at 2 MiB** | 34, 37 ms | 0.14, 0.14 ms | 5.5, 4.5 ms |
| 4 KiB pages | 48, 48 ms | 0.10, 0.10 ms | 5.8, 5.7 ms |
| 64 KiB pages | 32, 32 ms | 0.20, 0.20 ms | 6.0, 5.3 ms |
| Checkpoint at 16 MiB (SQLite's default of 1,000 pages) | 35, 35 ms | 0.13, 0.14 ms | **21, 20 ms** |
| Fresh buffers instead of recycled ones | 39, 46 ms | | |

16 KiB takes nearly all of the gain in loading, for a quarter of the bytes that 64 KiB would write on each keystroke.
Incremental blob reads were not measured: with no overflow pages there is nothing for them to save.

## Beside a plain log

`alternatives/plain-log` is one file of checksummed records, in 70 lines where the store's log has 1,200. It does not encrypt. This is one
run, step by step in turn, on a machine so busy that every sync took 4 ms. The blocks are today's, which [hold no ids](hashes.md); the tables above
are from when they did.

| | The store | The plain log |
|---|---|---|
| Append a keystroke, median and p99 | 4.0, 12.0 ms | 4.0, 9.5 ms |
| Append 100 kB | 4.0, 35.8 ms | 4.0, 8.8 ms |
| Join 64 keystrokes | 4.0, 13.1 ms | 4.0, 8.0 ms |
| Open and load 7.5 MB | 8.5 ms | 3.3 ms |
| The file, after 3,200 keystrokes | 8.7 MB | 8.3 MB |
| Lost to one wrong bit | nothing | its block, 100 kB |

**The plain log is as quick at the median, better in the tail, and far simpler.** The store's slow appends are probably its checkpoints. What the store
has over it is mostly not SQLite's: the repair of a byte, the mark of where the log ends, and encryption would all carry over. SQLite's own part is
to reuse the space of joined blocks, which a plain log must get back by rewriting the file. With logs a tenth of their old size, that is cheap.

The store stays for now, because the tests of crashes, full disks and damage were written against it, and the gain is 5 ms of opening. Starting
afresh, I would take the plain log.

## Wrong guesses

- **The second thread does not make reading faster.** With a consumer that does nothing, one core loads in 31–32 ms
  and two in 34–37 ms. It pays only by hiding the consumer's work: with one that hashes every block, 45 ms on one
  core and 36–37 ms on two. A real consumer does more than that, so it stays.
- **Random flips were taken to cover the `tail` row.** With its check removed, every test still passed: no sampled
  flip had made that one count slightly smaller. It now has a test of its own.
- Flipping every byte of the test log in turn was stopped unfinished after ten minutes. `make test-damage` flips
  every eleventh, and passes.

## Faults for real processes

`tideline-disk-faults` preloads a shim that notes the old bytes before each write and drops the notes at each sync; a power
cut plays them back. A FUSE file system or a device-mapper target would see more, but needs privileges that a
laptop's `make test` lacks. Copying the home at each sync would cost 70 MB a keystroke. Neither was built.
Under the shim a keystroke takes 0.23–0.25 ms instead of 0.14, a 700 kB append 2.4–2.7 ms instead of 1.2, and a load
no longer than before.

The crash test runs twice: as it is, and with the shim ignoring every sync, when it must lose blocks.

## Limits

- A power cut here loses all that is unsynced. It does not keep a random part, or tear a sector.
- A write that a crash cuts short can look like damage. That costs a needless rebuild, and no data.
- Salvage holds the file and its blocks in memory, about twice the file's size, and needs room for a second file.
  On a full disk it still gives the blocks, and rebuilds at a later write.
- What happens after a block is lost has [a page of its own](damage.md).
- Damage that strikes an open log is found by the next load, unless a write trips over it first.
- The store uses Unix permissions, so it does not build for Windows yet. The shim needs 64-bit Linux.
