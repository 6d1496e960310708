# Exhibits

A dossier needs its evidence beside its text: deeds, photographs and films of up to gigabytes. The graph cannot carry them. Every
member holds all of the graph, a first copy has to fetch it, and an author's quota is 128 MiB a day.

## What is in the graph

The plan was a new kind of edit. A **setting** turned out to need no new machinery: its subject is the file, and its value the name
and whether it is deleted. Renaming, deleting, exclusion with its author and past versions then work as they do for a document's name.

| The subject | What goes wrong |
|---|---|
| The name | Two people who attach `scan.pdf` while apart hide one another's file |
| The hash | Any editor can replace the key or the size of a colleague's file. A false size would also make a holder misread its own good copy, and set it aside as damaged. |
| **A hash of the hash, key and size** | Nothing that we have found. A changed field names another exhibit, which cannot be opened. |

Two exhibits can still name one blob, which [a review](hostile-reviews.md#the-mailbox-again-and-exhibits) used to have the last copy freed.
The second row was found on paper, while writing the code that handles damage. For the same reason a blob's file is named by its size
as well as its hash. Who attached a file is the author of its earliest setting that counts, and not of the first in the chain of
replacements, since an editor can claim to replace anyone's.

## What travels

A file is encrypted once, so every disk holds the same bytes, and none holds it in the clear. `bao-tree` proves each segment against
the hash. A plain list of hashes would have been about as short to write, but it would have been ours to get right.

- **Segments are 256 KiB, not 64.** Each is one hop to a thread that may wait for the disk, and still leaves the field link in four seconds.
- **One holder sends at a time, in order.** The receiver's own link is usually the limit, and a prefix needs no record of ranges: a fetch
  that resumes verifies what is on the disk, so a power cut cannot make it believe in bytes that were never written. The price is that one
  damaged segment is mended by fetching all that follows it.
- **Holders are found by asking.** Notes in the graph would have left out readers, who sign nothing, and gossip would have been one more
  thing to spread and to trust. A search asks whoever is connected, the last known holders and the attacher, and then dials everyone else.
- **Nothing is fetched unasked**, unless the user has chosen to keep the dossier's files, so an editor cannot fill 300 disks. The last
  256 MiB of a disk is left for edits.

## Showing a file

| Way to show a PDF | For | Against |
|---|---|---|
| The browser's own viewer | No code, and it is updated with the browser | Its links and forms are live, so a planted file can tell its author who has read it |
| **pdf.js, in a worker** | Only pixels and words reach the page, and the worker's policy allows it no network | 2.1 MB in the program, loaded only when a PDF is opened |

A file's kind goes by its first bytes. Four formats of photograph are shown, and SVG is not among them.

## Measured

`tideline-lab bench exhibit`, once for each link, with two cores for each peer. The holder types throughout, and the copy is compared with the original.

| Link | File | Share of the link | A peer's memory grew by | A keystroke's delay at the median, before and during | During, at worst |
|---|---|---|---|---|---|
| Office | 1 GB | 90% | 6 MB | 46 and 97 ms | 165 ms |
| Hotel | 40 MB | 93% | 5 MB | 81 and 197 ms | 232 ms |
| Field | 5 MB | 84% | 6 MB | 307 and 405 ms | 1.8 s |

A keystroke overtakes the file inside the peer, but not in the router, whose queue the transfer fills. So edits are delayed, by up to a round trip.

## What is missing

- Hubs held no exhibits at first. [They now do](exhibits-at-hubs.md).
- Bundles and `export` carry no files.
- Who holds a file is only what they say. One who lies can make a colleague think it safe to free the last real copy.
- A holder who sends just over 40 kB a second was not replaced by a quicker one. [That is fixed](bugs/slow_holder_is_never_replaced.md).
- The blob of an excluded exhibit stays on the disks that have it until it is [restored or destroyed](bugs/excluded_exhibit_cannot_be_got_back.md). So does that of an `attach` that was killed before it signed.
