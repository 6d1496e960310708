# Windows

Nine laptops in ten could not run Tideline. A crude port had shown that the libraries work under Wine, but it skipped every call that
the store's promises rest on. [The systems](../docs/SYSTEMS.md) has the answers that were chosen. This page has the others.

## Locking a folder

`flock` on a folder needs no room, leaves nothing behind, and cannot be deleted from under its holder. Windows locks only bytes of files.

| Option | Why not |
|---|---|
| A file `.lock` in the folder | The store judges a home by what its folders hold, and a user's exported folder would gain a file |
| A stream of the folder, `folder:lock` | Only NTFS has them, and Wine does not, so it could not be tested |
| Opening the folder without sharing | A rename opens its target's folder, and would be refused |
| A named object of the kernel's | Any user can take the name first |
| **A byte of one file in the user's `AppData`, chosen by the folder's id** | Chosen. It binds only one user's processes, so the home's own `lock` is still what keeps another user out |

The standard library's `File::lock` covers the whole file, and Windows enforces it. The address in `unlocking` could then not be read, nor a running home copied.
So every lock is on bytes that hold no data.

## Telling a restored home

The plan was to use the change time, as on Unix. That is wrong twice over, by Microsoft's documents; neither was seen here. Any program may set it, and a copy keeps it. And a file that
takes the name of one that has just gone inherits its time of creation, so each renewal of `witness` would have made a home its own copy. Under Wine the time of
creation is just that of the last write, with the same result. So no time of making counts on NTFS. An id there has a sequence number, and with the volume's serial number and the
journal's position it does the work of inode, birth and `ctime`. FAT has none of those, and falls back on times.

## The door

Windows names the process of a socket, and not its user. A stranger's process could hand its socket on and end, and one of ours be given its id, so the process must be older than the socket.

The first test of this failed under Wine, and the class of table was wrongly blamed. Wine knows a socket's process only once that has sent something, as any real client has.

## What it costs to try

| Choice | Gain |
|---|---|
| Rust's library is built once into a sysroot, and not by `-Zbuild-std` | The project is compiled as stable Rust, and clippy works for the target. It takes 104 s of processor time, once |
| `--exclude-all-symbols`, and not `opt-level = 2` for `iroh-relay` | Its needless DLL links unoptimized, so no crate has to be optimized for that |
| No optimization, but for hashes and ciphers | The dependencies took 11 minutes of processor time on a busy machine. An optimized build was not timed |
| No compression in the installer that is tried | That program is 129 MB |
| 28 of the store's 82 tests | They take 16 s. All 82 were stopped after eight minutes. Run singly for 12 s each, 20 did not finish, and one failed: it deletes an open log, which Windows refuses |

The whole trial takes about 75 s, most of it Wine starting programs.

## Starting at login

The system's own entry is the only record of the switch. A record in the home could disagree with it, and would follow a backup to a laptop that has no entry.
Linux uses the desktop's `autostart` and not a unit of systemd's, since the peer needs the session's keychain and browser.
The first design ran plain `launch`, which would have made a new home beneath a volume that was not yet open.
