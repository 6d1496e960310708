# `verify` dropped the lock on a log, and files ran out

**How it showed.** After `verify`, another program's SQLite could open the live log. It deleted the write-ahead log as it closed, and a saved edit was lost when the peer was killed.

**Cause.** Closing any descriptor of a file drops all of a process's POSIX locks on it. Five places open a log a second time: reading it for `verify`, evicting it from the cache,
trying the key on it, reading its format, and holding it while it is replaced.

**Fix.** SQLite takes no lock, and the store holds one that belongs to its own descriptor (`log/lock.rs`). Keeping every second descriptor open until the log closes was rejected: the sixth such place,
or a program that embeds a peer and copies its home, would bring the bug back. The branch for macOS has not been run.

**Cost.** An open dossier takes three files and not two. With a Mac's 256, a removal from 130 dossiers already failed, and blamed the disk. The program now raises its limit, and names that cause if it still runs out.

**Tests.** `open_files.rs`.
