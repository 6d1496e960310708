# Racy tests

**The problem.** Nearly every full run of `.ci/run` failed, each time on another of some 3,500 tests. Nothing is retried, so each race has to be ended at its cause. A run takes 25 minutes on 32 cores, and this search had eight.

## Repeating found nothing

All of this was of `91f36a78`, with the processors full. The optimized programs had no link-time optimization.

| What | Runs | Failed |
|---|---|---|
| The 551 stories that play side by side | 1 | 0 |
| The 422 long browser tests | 1 | 0 |
| 1,172 Rust tests of real peers, hubs, sockets and disks | 1 | 0 |
| The 90 attacks | 1 | 0 |
| The audit, `hub_abuse`, `protocol`, the stories that play alone, the scripts, the demo and the timed group but for `departed_keys`, four at once | 1 | 0 |
| The tests under Wine | 3 | 0 |
| Open bugs on real peers, whose random keys might let them pass: four stories and two Rust tests | 40 | 0 |
| Four more in the editor's tests, and its six stories of random drafting | 15 | 0 |
| The open bugs of the simulators and the cost corpus | 3 | 0 |

So a race that fails one run of CI in five would take hours to meet in this way. Reading the newer tests for sleeps and for hasty reads gave several suspects, and none of them ever failed.

## Making threads late

A race is lost when one thread wakes later than usual. [A small library](../testing/soak/late.c) has the threads of `tideline` sleep now and then, after a futex, an `epoll_wait` or before a sync.
A quarter of the threads do so one time in four, and the others seldom. Sleeping takes no processor, so more tests can run at once.

    cc -O2 -shared -fPIC testing/soak/late.c -o target/late.so
    LD_PRELOAD=$PWD/target/late.so LATE_MS=250 npm --prefix web run test-long

| Late by up to, ms | Stories | Tests of `cli` | Browser tests | Failed |
|---|---|---|---|---|
| 60, with no late syncs | 550 | 718 | 493 | 0 |
| 150 | 254 | 507 | | 0 |
| 250 to 300 | 194 | 320 | 235 | 3 |
| 100, with half of the threads late at every second or third waking | | | 609 | 3 |

| The test | The cause | The cure |
|---|---|---|
| `someone_with_dossiers_at_two_hubs_is_reached_at_both` | **The program's.** A peer closes its endpoint while its dossiers are closing. One that closed later chose its hubs afresh, so the peer called them again on its way out. The test, which counts a hub's connections, also failed once with no thread made late. | A closed endpoint links to no hub. `an_endpoint_that_is_closed_links_to_no_hub_again` forces the order. Of 226 joins with late threads, 16 had called twice. Now none of 230 does. |
| `someone who is warned of their removal cannot go on typing unaware` | **The test's.** It typed before the peer had answered *Write anyway*. | [It waits for that](changed-tests.md#found-by-making-threads-late). With the answer held for 1.5 s, the old test fails and the new one passes. |
| `typing in a colleague's figure as that is excluded is marked, or shown as unsaved` | **The editor's.** An exclusion took away typing that had been sent, and the peer took over 1.5 s to turn that down. The page then said that Tideline was not answering, and went on saying so, since nothing was left to save. | Turning an edit down counts as an answer. A new test in `stranded.test.ts` forces the order. |
| `a removed editor's comments on a table do not freeze the page` | No race. Its 2,000 requests, each made late, passed its two minutes. | None |
| `stops/approve_waits_again_and_again_for_a_dropped_hub` | Taken for no race, and not traced. It allows 10 s for a command that waits 5 s for a frozen hub, and each late waking added up to 0.3 s. | None |

For the first, we guessed that a ticket's hub was dropped before the new dossier listed it. A log of each `connect` showed the second call in the last 0.1 s of the command, after the copy was whole.

At `ddb3e271` with the editor's cure, and no thread made late, 722 tests of `cli`, 133 browser tests and over 400 stories passed once, on the unoptimized program. The quiet lanes, the attacks and Wine were not run again.

## Two browser tests that starve

With compilers and other peers on their half of the machine, the tests of a full quota and of exhibits past a limit both ran out of time. They take 13 s and 3.5 s otherwise. The exhibits' reader runs at `nice 10`, and so do some of the peer's threads,
which is the likely cause. They now have a quiet lane, `make alone-web`, with their limits unchanged.

## Lint

`cargo clippy --all-targets` leaves out the four suites that are marked `test = false`, and one of them had a warning. `make lint` now covers them.

## CI is no shorter

It took 1,487 s, against a target of 1,200. The first stage, of 718 s, only computes. In the second, the three lanes took 769, 656 and 671 s. Sharing the attacks out evenly would save about 70 s, but would give them half the processors that they have.
Anything more would put tests that read a clock beside each other, or beside the simulator. Neither was done. The quiet lanes did pass once when all ran together on eight cores, which were two thirds idle, so that is where the time is.

## A parcel that had not yet expired

The audit's drill restarts its hubs forty days on, and then expects a laptop to miss a parcel. Once it did not, and noticed no loss. A hub of over 4 MiB served callers while it was still sweeping.
The hubs of two storms that had the same result were of about that size or larger. The drill's own hubs were gone, so the cause is inferred. A hub of up to 32 MiB now sweeps first, and the drill is unchanged.
A larger one still serves at once, so in its first moments it can hand out a parcel that has outlived its thirty days.
