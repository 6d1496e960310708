# CI in twenty minutes

**The problem.** `.ci/run` took 40 to 44 minutes on 32 cores, for about eleven of work. It had six stages, each as long as its slowest part. Cargo ran 74 test programs one after another, 400 stories ran four at a time, and
everything was built three times.

**The result.** With no `target` folder and the crates already downloaded, it took 1,160 s, once: 503 for the first stage, and 657 for the second. Beside the other builds, the optimized one took 313 s with its three suites.
`make build` by itself and `make check` have not been timed.

The other times below were taken once, on a machine with about twice as much work as processors.

## One queue

cargo-nextest runs each test as a process, from one queue. [It was turned down before](ci.md#the-report) as a way to name failures, and those patterns stay.

Its groups replace the Makefile's lists of names. A test is in the first group whose filter it matches, so the groups cannot overlap or leave one out. The long tests are defined as what is left once `make test` has had its own,
by the same expression. The audit stays with `cargo test`, since its tests share one drill. The 1,837 tests of `make test` and `test-long-rust` passed under it at the first try.

Ten of `hub_abuse`'s 24 tests only wait for a slow hub. Four at a time they take 63 s, where their times add up to 206.

## Two stages

What only computes comes first, and then real peers with no compiler beside them. Half of the processors take the tests that mostly wait, and two quarters are quiet. Alone on eight cores, the quiet parts took:

| Part | s | Quarter |
|---|---|---|
| `hub_abuse`; stories that play alone; the demo and scripts | 376; 151; 112 | Third |
| Storms; `protocol`; timed tests | 431; 155; 52 | Fourth |

So the second stage cannot take less than eleven minutes. Stories were feared to need room, but 505 held at nine at a time on eight crowded cores.

**The simulator needs no program of its own.** While the optimized build runs, the other builds, lint and the computed tests fill the machine anyway.

**A lock hid in the simulator.** The thousand stories with a hub had used 63 minutes of processor on 32 threads when they were stopped. As twenty processes they took 5. Every thread was waiting for the lock that SQLite
takes around each allocation, to keep statistics. They now run on four threads, beside the other days. A hub that is to use many cores will meet the same lock, and the store also prepares its statements afresh for each request.

## One build to ship

The `shipped` profile was a third build, which ended in six minutes on one core, and no test or figure was of it. The packages now hold `release`, stripped. That is 56 MB, and the limit of 30 is on the download: 26 for the archive.

| Codegen units in `release` | Core-minutes, with the three timed suites | Archive, MB |
|---|---|---|
| 16 everywhere | 70 | 28.2 |
| 1, but 4 for the core, the library, the API and the lab | 55 | 24.4 for the program alone |

More units were a wrong guess: thin LTO then has more copies to optimize, for each of five programs. With the second row, the program's own crate still ended in minutes on few cores, since the async functions of every library are
compiled there. It alone has 16.

The API's `undescribed!` macro stays, since every command builds the router.

## What is missed

A fresh `make test` is still about 60 core-minutes, against a target of 40: under 45 to build, 23 for the Rust tests, and a few for the editor's. Half of the workspace's 35 go to test programs, which instantiate the runtime's generics again.
Moving more tests to `make test-long` would meet the figure only by checking less. Lower optimization for the API and the command line is untried.

`cargo build --bin tideline` and the tests asked for different features, so whoever used both built every crate twice. `make program` names a small suite too, and shares the tests' build.

## What the first run found

Seven strands of work had each passed their own tests. Together they failed in seven ways, of which three were faults of the product that only a wide run met: a deadlock in `bundle write` to the home's own folder,
[slow collisions at full size](tangles.md#it-broke-the-main-job), and a format that spread into a chosen line. One story had always depended on luck: its fetch escaped the thin line in 8 of 30 runs of the last release.

The second run failed one browser test, by a race in the editor: the move to a dossier's first document could replace a page that had just been chosen. `navigation.test.ts` forces it.
