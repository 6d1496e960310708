# Playing the main job at full size

**Problem.** The benchmarks caught up two million keystrokes of plain text, and compared digests. None restarted a peer that held clauses or versions, so none saw that a snapshot lost the records of lines.

**Choice.** The story `wrong/main_job_at_full_size` has the lab write the keystrokes, and real peers do the paperwork. A laptop returns on the hotel link while a colleague types, and each of its views is compared with hers.
A new benchmark would have needed its own client for each view, where the stories had machines, lines and a hub already.

| Return | All held after | Slowest view, besides |
|---|---|---|
| Directly, after a shutdown | 0.5 s | 2.6 s |
| Through a hub with no UDP, after a crash | 2.3 s | 2.6 s |

That is one run of the development build, on four cores of a busy machine. On b38d5bc3 the story fails: a contract's numbering, the order of the versions and the digest all differ.

**Wrong turns.**

- The first draft missed the lost records on b38d5bc3, since both sides kept redrafting its only old contract. It now has one that nobody touches.
- Its clock first ran until every view had been read, one after another. That was 12.7 s for 44 views, and grew by 0.7 s with each named version, so it measured the survey.
  Counting only the slowest view was too lax, as [a second check](changed-tests.md) found. One clock now runs until all views, asked at once, have answered: 3.7 s directly and 7.7 s through a hub, unoptimized on four cores.
