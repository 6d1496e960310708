# A marked-up Word file

An import accepted every tracked change and dropped every comment, with a passing notice. A story showed the other side's figure standing as agreed text, written by whoever imported it.

| Option | Result |
|---|---|
| Strike out and underline, as a redline | `cat`, Search and a plain export read "400975" |
| Refuse the file until it is clean | The comments are lost all the same |
| Keep the file as an exhibit | The text still misleads |
| **Keep the old wording, and make each change a comment** | Chosen. The dialog lists the changes, and can accept them all instead. Each still gets its comment. |

The reader already wrote a file with its changes accepted. To reject them, the tree is rewritten first: insertions and deletions swap names, and properties are put back. So there is one reader, and not two.
A comment is signed by the importer, since nobody else's key is at hand, and names its author in its text. Hidden words are not quoted in it.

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
