# A quicker build

**The problem.** `make build` took 72 core-minutes, and a fresh `make test` 150. The target for the second is 40.

## Where it went

| | Core-minutes, on a busy machine |
|---|---|
| Building every test, with no debugging information | 43 |
| The six tests of `every_file`, which spoil each file of a home in turn | 9 |
| The other 520 tests of the program | 12 |
| The engine's tests, but for the longest trace | 4 |
| The cost fuzzer's corpus | 2 |

Three quarters of the building is our own crates, and not our 590 dependencies. Each test program instantiates the runtime's generics again, so the peer's unit tests and its two larger suites take three times as long to compile as the peer.

## What was done

| Change | Gain by itself |
|---|---|
| No debugging information in `dev` | The folder of a full build goes from 12 GB to 5.9 |
| One codegen unit and no debugging information in `release` | `make build` goes from 72 core-minutes to about 33. That run also had 27 cold crates at `"s"`, which was not kept. |
| `make test` builds only the suites of the shipped crates and of the engine | 43 core-minutes of building to 35, both on a busy machine |
| The dearest modules, the tools' suites and most browser tests go to `make test-long` | Of the program's 21 core-minutes of tests, about 6 are left |

**The target is missed.** On a quiet machine of 32 hardware threads, one fresh `make test` took 48 core-minutes to build, at least 23 for the Rust tests, which a time limit stopped near their end, and 2.4 for the editor's: at least 74. The same build
took 35 on eleven threads, so the figure depends much on how many share a core. The slowest modules of the mailbox's simulator and of the protocol then went to `make test-long` too, and the whole was not timed again.
What is left is the building, so the next steps are in the last section.

After a small change to the core, the program is rebuilt in 10 s. After many changes to every crate it took under two minutes.

The long tests are chosen by name in the Makefile, and not by `#[ignore]`, so a plain `cargo test` still runs everything, and a new test is quick unless somebody says otherwise.

## What did not help, or was not tried

- **Unused dependencies.** The hub needs one function of iroh-relay's `server` feature, which brings ACME, TOML and a regular expression engine with it. HTTP/2 comes with iroh's resolver and the port mapper. None can go without a fork.
- **A separate profile for trying a change** was not needed: `dev` is incremental. What made builds slow was `-p`, which changes the features of shared dependencies and so builds them again.
- **`opt-level = 0` for the API, the command line and the lab** should save about five core-minutes of building. It was not tried, since every command builds the whole router, and the tests run thousands. Nor was `lto = "off"`, or one test program for each crate where the hub has four and the peer three.
