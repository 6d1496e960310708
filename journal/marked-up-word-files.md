# A marked-up Word file

An import accepted every tracked change and dropped every comment, with a passing notice. A story showed the other side's figure standing as agreed text, written by whoever imported it.

| Option | Result |
|---|---|
| Strike out and underline, as a redline | `cat`, Search and a plain export read "400975" |
| Refuse the file until it is clean | The comments are lost all the same |
| Keep the file as an exhibit | The text still misleads |
| Keep the old wording, and make each change a comment | Done until there were suggestions. Each change had to be retyped. |
| **Keep the old wording, and make each change a [suggestion](suggestions.md)** | Chosen |

The reader already wrote a file with its changes accepted. To reject them, the tree is rewritten first: insertions and deletions swap names, and properties are put back. So there is one reader, and not two.
Changes and comments are signed by the importer, since nobody else's key is at hand. The file's name for their author is a field of its own, so that it can be shown as a claim.

## A file that comes back

| To find where its changes belong | Result |
|---|---|
| Compare it with the document as it is now | What colleagues have done since would read as the other side undoing it |
| A bookmark or an id on each paragraph | Lost by cut and paste, and says nothing of the words |
| **The document's id and version, in the file's custom properties** | Chosen. The changes are placed on that version's characters, and follow them like any suggestion. |

With the version known, whatever else differs was changed with tracking off. That is the oldest trick in a negotiation, so it becomes a suggestion that says so. An export and an import do not give back quite what they took,
so the file is compared with a copy of that version which has been through both. The peer drops changes and remarks that it has had before, answered or not, so a file may be brought in twice.

Forty random documents with random changes were put through two other programs:

| Program | Result |
|---|---|
| pandoc, accepting all and rejecting all | The expected words in 78 of 80. In two, it reordered a paragraph whose split it had rejected. |
| LibreOffice, opening and saving | The version, every word and every thread came back in all 40. In 15, it also changed a style or a blank line, which came in as a suggestion. |

Word itself was not at hand.

## Held against what went out

An independent test found nine faults in a returned file, four of them silent losses. Most had one cause: the file was compared with the version's bare text, and whatever else had gone out in it was inferred or ignored.
An export now records each suggestion and thread that it holds, with its place. Where those suggestions and the file's changes touch, the words that each would leave are compared, so it does not matter how Word came to them.

| Where the file departs from our suggestion | Result |
|---|---|
| Bring in its pieces beside ours | As it was: 975 and 500 made 975500 |
| Reject ours, and suggest theirs | *Accept all* would match Word, but the other side's file would withdraw a colleague's proposal |
| Suggest theirs beside ours, always | Two insertions at one place can both be accepted, and double |
| **A comment with both wordings, and a suggestion only if accepting either outdates the other** | Chosen. Their alteration of words that we only add must be retyped. |

The same rule keeps a revised second return from doubling the first. And a change that matches a suggestion which stayed here, and was rejected, is no longer dropped.

## Comments and footnotes in LibreOffice 7.4

Twenty files, each with four footnotes, were converted by LibreOffice.

| File | Footnotes |
|---|---|
| Comments in the body, numbered from 0 | Mixed up |
| The same, numbered from 1000 | Right |
| Footnotes numbered from 1000 instead | Lost |
| A comment in a footnote, with any number, or without its range | Mixed up |
| The same without its reference | Right, but the comment is lost |

So comments are numbered after the last footnote, and one in a footnote goes on the note's sign, quoting its words.

## Size and direction

A picture's width is part of its paragraph's style. Writing it into the image's own header would have altered an exhibit.
A paragraph's direction is an attribute of its characters. As part of its style, it would have had to be understood by everything that merges lines. An import sets it only where the first letter would mislead.
