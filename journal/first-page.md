# One first page

Seven of twenty dossiers had news, two of it urgent, and the first page showed none. Finding out meant opening each, which for a full one is a load, the unread list and the search for
sentences to settle. The page was to say it all in 100 ms, load nothing, and cost the main job nothing.

## How a note stays true

| Option | Outcome |
|---|---|
| Remove or update the note whenever the dossier changes | A write for each arriving pack, and a crash between the log and the note leaves a false one. Every offline command and every repair would have to remember. |
| Put it in the summary | The node would have to know of bookmarks and alerts, and marking as read would have to rewrite the summary of a closed dossier |
| **Stamp it with the version that it describes** | Nothing happens when a dossier changes. The stamp is worked out from the summary, which is in memory and is already checked against the log's files. Marking as read changes a hash of the bookmarks, which is beside the stamp. |

The stamp is the count of operations, the digest of all that bears on permissions, and the digest of the tips. The last is not kept up under typing, so it is compared only while the dossier is closed.

## When it is made

| Option | Outcome |
|---|---|
| On each change | A survey for each keystroke |
| Only on demand | The first page after a return loads every dossier again |
| Everything, as a dossier closes | Sentences to settle take from tens of milliseconds to seconds. A returning laptop closes dossiers to make room for the next, and each offline command closes one. |
| Keep the closed dossier's copy until the return is over | That is the memory which closing it was meant to free |
| **The cheap part as it closes, and the rest in a lull** | Chosen. The rest is made only in a home whose first page has been opened, so a peer that nobody looks at writes one small file for each closing, and never wakes for it. |

The full unread list reads every edit since the bookmark, which for someone who has never marked anything is the whole history. Beyond 2,000 edits the overview reads only each author's last one. If one of those is in a listed
document, that is certainly news. If none is, it falls back on the full list, so the two never disagree on whether there is any.

## Live

The page asks once a second while it is visible. A socket would need an event for all dossiers from each one's thread, on the path of every keystroke. Asking reads three small files for each dossier, and makes a note
only for one that is open and has changed.

For 24 full dossiers an answer takes 2.5 ms, and their overviews come to 6 kB. What the note adds to a closing was not measured by itself.
