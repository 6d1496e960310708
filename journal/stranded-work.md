# Stranded work: what is signed again, and how it is backed up

**The problem.** After a spoilt block, restoring brought back text, exhibits, and some formats and names. It dropped other settings, a format that a later one partly covered, and
whatever was given to a colleague's stranded text. It judged all the stranded blocks together, so a colleague's link that arrived between two of them counted as seen by both, and was overwritten.
No backup held any of it, though `verify` passed. The README listed the first of these, and a story on real homes showed the last.

## What may be overwritten

| Option | |
|---|---|
| Sign each edit again with its own `replaces`, so that unseen formats become rivals | The author's log has gone on since, and its records say that she has seen the colleague's format. Hers could win with no mark. Taking those records back would disturb every other mark. |
| Go by the author's clock | It is right to the second, and says nothing of colleagues |
| **Read each edit's own `replaces`, and cover only what that shows was seen** | Chosen. An edit replaces the foremost that its author sees, so anything that outranks that is newer. A colleague's lower one must also be in her records. |

A format is cut into the parts that cover nothing newer. What is left is listed with whose it is, and `restore` says so. The cost is that two formats which would have been rivals are told of once,
on one laptop, and are not marked. The clock still decides if the edit that was replaced is itself lost.

A pointer to another dossier, a waiver and word of a lost removal are only listed, since they decide who is sent the text. So is the name of a version, which had the lost work in it.

A colleague's edit that he has sent again is now read from the graph. Before, it stayed stranded for as long as it shared a block with lost work, and took the owner's formats with it.
The first version knew such an edit by its place and its text, which dropped any letter that its author happened to type again in the same place. It is now known by the id of his last signed edit in the block.

## Backups

| Option | |
|---|---|
| Fail the backup until the work is restored or dismissed | Accepting the loss is documented as what makes backups pass again |
| Warn | The work is still on the failing disk alone |
| Put the blocks among the bundle's packs | A reader would hold them for want of ancestors, and call the copy incomplete |
| **Carry them beside the history** | Chosen. The reader keeps them in a record, and the same code lists and restores them. |

The first draft carried them unsigned. But nothing proves what a stranded block says, so anyone could have planted a hub or a sentence in a bundle, for `restore --all` to sign as the reader's own. The carrier now signs
them, and to a home with another key they are only the carrier's work.

## Counting

The editor asks what is waiting after every change, and reading work that is set aside takes a second or two. That share of the count is kept in a record, until the amount set aside changes, or something is dismissed
or restored.

**Tests.** The stories `lost/spoilt_block_takes_later_settings`, `lost/stranded_text_is_in_no_backup` and `wrong/set_aside_work_is_not_counted_as_waiting`, and `a_format_on_a_colleagues_stranded_text_comes_back_with_that_text`.
