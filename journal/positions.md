# A position in history is a set of ids

## The problem

History, evidence and naming knew a version by how many operations the peer then held. Setting work aside renumbers them, so a page that showed
"denies" saved evidence that read "ADMITS". Bookmarks and folders did keep ids, but sought them only among what was loaded.

## The options

Only the last was built. The sizes are estimates.

| Option | Why not |
|---|---|
| Send the names of the tips | 300 authors make about 42 KB, and a comparison has two. An address holds 64 KB, and a flood of forks has no bound. |
| Keep the tips in the home, under a short handle | Each move of the slider would write to the disk, and handles would have to expire |
| Subtract what is set aside from a count | Right only if all of that work arrived before the version |
| Refuse a count once anything is set aside | No wrong file, but the slider would lose every version in which that work counted |
| **A digest of the ids, with a count by which to find them** | |

The digest is that of the essentials, which decide all that is shown. So a position is exact or it is refused, also after a home is restored from a backup.

For the count to go on finding its version, the manifest records the place in order of arrival of each operation that has ever been set aside. The rest
never change their order, so they need no record. That also keeps plain numbers right for programs that use them.

`Timeline` is the one place that reads a version from a request. If set-aside work may have counted in that version, which the manifest can tell without
reading it, the answer is worked out again on a whole copy. The present and later versions never pay for that.

## Limits

- A version in which set-aside work counted loads that work for each request, which takes a second or two for 48 MiB.
- A manifest of format 6 has no places. Counting its work first renumbered every version once that was loaded, so the first load now sets it aside again, with the places after all that had arrived by then. The slider therefore has no version in which it counted.
