# An export overwrote a file that was saved meanwhile

**Found by** an independent test of the clients.

**How it showed.** A paragraph that was saved during a slow export was gone, without `--force`.

**Cause.** Files were compared once, before all the drafts were written, and every one was then replaced.

**Fix.** A file that has its text already is not replaced. Any other is read again just before its renaming, and is spared if it has changed, even with `--force`. The record then keeps that file's earlier version, so it can still be imported. A save in the instant between that reading and the renaming, or through a handle that is opened before it, is still lost: no portable call renames only an unchanged file.

**Cost.** Each outdated file is read twice. An unchanged one is no longer written.

**Test.** The story of this name, which gained a second play with outdated files.
