# What changed while I was away

A laptop caught up in a fifth of a second, and "$4.2m" became "$2.4m" with nothing to show it.

The comparison of two versions existed already, and needs no guessing, since characters have identities. What was missing was the first version.

| When is a document read? | Why not, or why |
|---|---|
| When it is opened | A figure on page forty is then read by someone who fixed a comma on page one |
| When each change has been on screen | It needs a state for each character, and scrolling past is not reading |
| **When its reader says so** | It is never wrong. The page holds still, and marking names the version that it showed, so later arrivals stay unread. |

| What is a bookmark? | Why not, or why |
|---|---|
| A count of operations, as in the history's slider | Setting junk aside or repairing damage renumbers them, and unread work would pass for read |
| A copy of the text | It cannot say who changed what, or tell a deletion from an exclusion |
| **The names of a version's tips** | About 60 bytes an author. If a tip is lost, more is shown and never less. |

Marking one document moves every document that has no news to the same bookmark, so there are only as many as there are batches of documents left unread.
The reader's own edits are added to the bookmark, which keeps them off the page, unless a removal excludes them.

The dots are worked out from the edits that count in only one of the two versions, with no text read. Until someone first marks anything as read,
that is the whole history.
