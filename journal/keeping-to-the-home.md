# Keeping to the home

## The problem

Reporters keep their homes on encrypted volumes, which close by force when a lid does. The store reached every file by its path, and was good at
mending whatever had vanished. Three stories with a bind mount or an overlay showed what the two do together:

| After the volume closed | The peer |
|---|---|
| It was stopped | Took the empty mount point for a home that had lost its key, and wrote the key there in the clear |
| A command made a new home at that path | Wrote its log afresh into that, and called edits saved |
| The volume was opened again | Had its lock on the old mount, so `revoke` went round it, and it served the removed person on |

## Options

| Option | Closes | Leaves |
|---|---|---|
| Compare the folder's inode before each write | All three | A process that is suspended between the check and the write, which is just what a closing lid does |
| Hold the folder open, and make every call relative to it | The first two, with no window | The third, in which the old mount still works. SQLite takes only paths. |
| A driver for SQLite over `openat` | SQLite | It is a driver of our own, in unsafe code, under the one promise that matters most |
| Both of the first two, with `/proc/self/fd/N` as the path | All three | The window, on a system that has no such path |

The last was chosen. The store's one type of path, `HomePath`, owns the handle, so no path can outlive its descriptor and come to mean another folder.
Only `tideline-platform` knows how a path is pinned. macOS has `/.vol`, and Windows can hold a folder so that it cannot be renamed; until then a system
with no answer checks before every read too.

## What was not obvious

- SQLite resolves each link in a path, so it would turn the pinned path back into a plain one. After a lazy unmount that is a path from the volume's own
  root. It is given copies of its own drivers with that one step left out.
- The folders within a home can be volumes too. But a running peer also fills a deleted `records` again from memory, which is worth keeping. The handle tells
  them apart: a deleted folder has no names, and one that went away still has.
- A home can be emptied without being replaced. Its lock is lost only when both the file and the folder of logs are gone, since another process needs both.
- Refusing writes does not stop a peer from sending what it has, so it also looks four times a second, and stops.
- The first version ended the process there. That left the editor with no word of why, and a service manager would have started another, which would make a new
  home beneath the mount point. Now the process stays, with its dossiers closed and its lock let go, and answers every request with the reason.
- It starts afresh when the same folders are back, which it knows by their inodes and times of birth. A backup that is still being unpacked must not pass for
  them. Going on from memory instead was rejected, since another process may have had the files meanwhile.
- The key stays in that process's memory while it waits. Closing a vault is no substitute for stopping the peer.
