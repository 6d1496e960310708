# Packages, and a program of 30 MB

The `shipped` profile of this page has since gone: the packages hold `release`, and [the limit is on the download](ci-in-twenty-minutes.md#one-build-to-ship).

**Decision.** `make dist` builds a third profile, `shipped`, and a shell script packs it with `tar` and `dpkg-deb`. The launcher is the peer itself, as `tideline launch`.

## The size

The release program was 367 MB, and the guess was that stripping it would be enough. Stripped, it was 65 MB, of which 48 were code. No crate stood out: 7 MB were 30,000 copies of `drop_in_place`, mostly for futures, and the
rest was spread over 590 crates. Each row adds to those above it. The program also grew by the fixes between rows 3 and 8, so those steps gain a little more than they show.

| | Change | Stripped, MB |
|---|---|---|
| 1 | `release` as it was: thin LTO, 16 codegen units | 65.0 |
| 2 | One codegen unit, and 27 cold crates at `opt-level = "s"` | 47.8 |
| 3 | Fat LTO, and `"s"` for all but the core, the protocol, cryptography, SQLite and zstd | 35.1 |
| 4 | `"z"` for the cold crates, folding of identical functions, and one boxed job in place of a copy of `spawn_blocking` for each view | 34.4 |
| 5 | `"z"` by default, and the editor's files deflated, which is 2.0 by itself | 31.9 |
| 6 | No `trace!` in our libraries, and the core and protocol at `opt-level = 2` | 31.0 |
| 7 | Packed relocations, and `"z"` for the library, the hub and the mailbox | 30.5 |
| 8 | SQLite at `"s"`, zstd at 2, and `"z"` for iroh and the store | 29.3 |

`"z"` was a wrong guess: it gains about 2% over `"s"` here. Packed relocations need glibc 2.36, which leaves out Ubuntu 22.04.

**Not taken.** `panic = "abort"` would drop the landing pads and unwinding tables, perhaps 5 MB. But a panic in one connection's task now ends that connection, and would then end the peer, or a hub. A program that is not position-independent
would save 1 MB and lose address randomization.

**There is little room.** `make test-dist` fails above 30,000,000 bytes, and the fixes of format 7 took the program past 30.7 MB. Three ways back were built from one commit:

| Change | MB |
|---|---|
| The API's description is a stored file, which a test compares with the routes | 30.11 |
| The core and the protocol at `"s"` | 29.36 |
| The core at `"s"`, and the protocol, node and network at `"z"` | 29.02 |

The first was taken, with the protocol at `"s"`, so that the core is still built for speed. What that costs in time is unmeasured. The core at `"s"` is the next step.

## The launcher

| Option | Against |
|---|---|
| `sh -c 'tideline open \|\| tideline up'` in the desktop file | `up` takes a pipe for a program, and opens nothing. Nobody sees an error. Windows has no such shell. |
| A launcher that starts a detached peer and polls for it | A second process to supervise, with its own log and timeouts |
| **`launch` opens the running peer's editor, or else becomes the peer** | It ends at logout, until starting at login is built |

A sealed home has no running peer while it waits for its passphrase, so a second click found the port taken, and was told that another program had it. Opening that address regardless would lead the user to type her passphrase
at whoever has the port. So the waiting peer locks a file that holds its address, and a launch believes the file only while it is locked.

## `cargo install`

It used to give a program whose only page said that it had no editor. Committing the built editor would put 3 MB of generated code in every change to it. The build script now builds the editor in its own folder when `make` has not, and
stops if there is no `npm`.

## Not run

The release workflow passes `actionlint`, and has never been run. Nor has any build for Arm or macOS. The launcher is tested with a stand-in for `xdg-open`, and on no real desktop.

## A return between two kinds of installation

At 0.4.0, one peer came from the Debian package and another from `cargo install --locked --git file://… tideline-cli`, outside the checkout. The second was away while a member was removed, held that member's later edit, and had work of its own.
Three seconds after it started, both had one digest, without that edit, and it served the editor. This was played once, by hand.
