# One search

The editor read every exhibit in the page's own memory: 45 s for the first search of 300 files, and again after each reload. It searched one dossier, read no spreadsheet, and could not be asked by a program. The peer had a second
matcher, for documents. A search of 24 full dossiers was to take 300 ms, with or without a browser.

## Who reads an exhibit

| Option | Outcome |
|---|---|
| The browser reads, and sends the words to the peer | Every reader stays as it is, but `tideline search` finds nothing in a file that no browser has seen |
| The editor's readers in an embedded JavaScript interpreter | Nothing is written twice, and the script can make no system call. Not built: pdf.js is the slow part even with a compiler behind it. |
| **Readers in Rust, in a confined process** | Chosen. The editor's readers, its matcher and its parser of e-mail are deleted. The stories that they had earned pass, and only one had to change. |

PDFs are interpreted by `hayro`, which gives each glyph with its place and each picture without decoding it. So every page is checked for scans, where the editor had time for the first five, and a raised figure is quoted raised. It also
gives a PDF's own statement of what some glyphs read, which pdf.js ignores. Word's styles are still resolved twice: an import needs all that a style says, in the browser, and a search only what strikes, hides or raises.

There is one process for each file, so that no file can alter the reading of another. A reader that dies may have been killed for a reason of the laptop's, so its file gets a second try from the next peer.

## What is indexed

A search finds part of a word, a word that a PDF has spaced out, and one that is hyphenated over the number of a line. An index of words would miss all three, and "every match" forbids that. So the tokens are every four letters in a
row, with spaces and signs left out, and the index only rules exhibits out. The matcher decides the rest. A test checks on random texts that it never rules out a match.

| Option | Outcome |
|---|---|
| SQLite's file on the disk, with keyed hashes for tokens | The lengths of its lists give away the frequency of each run of letters, which is most of the way to the text |
| A file system for SQLite that encrypts pages | Unsafe code, and an index that a crash can leave half written |
| SQLite's own tokens of three letters | Nearly every long text has every common three |
| **Volumes that never change: a full-text table built in memory, and its image sealed as a large record** | Chosen. A search decrypts each image, which is a fraction of the text. A crash leaves only a volume that is not listed. |

Documents are not indexed. They change with each keystroke, and a full dossier has only a few megabytes, which a search scans in a few milliseconds. They are kept folded, in a [note](first-page.md) that is stamped with its
version. That note also lists the exhibits that count, so the index is never asked about one that is excluded.

## Who pays

A home whose user has never searched does nothing. Its first search loads each dossier once. From then on a dossier's note and index are brought up to date after it closes, in a lull, on one thread of low priority.

## Reading and citing

pdf.js is given ranges, and the peer decrypts only the segments that hold them. The match is found again in pdf.js's own text, by its letters and those around it, since the two readers guess spaces differently.
A link's page is `#page=N` after the exhibit's id. An export writes the citation in words, and not again where an earlier export's has been imported.

## What it takes

[The figures](earlier-performance.md#the-first-page-and-search) are from one run, by a script that asked the API of a home that `bench idle` had made. A search with few results costs about 125 ms of processor time whatever its words, so most of that is
presumably reading and decrypting the 72 MB of notes, which hold each text both as written and folded. Reading the written half only where there is a match should halve it; that was not tried. A PDF of 20 pages costs 55 ms: 12 to start its process, 28 in
the reader, where looking up the names of glyphs is the largest part, and the rest in the peer. The 300 take 30 MB on the disk with their index. The old 45 s were for other files, so the two do not compare exactly. The index was not timed against a plain scan.

## What it weighs

The readers and the search add about 5 MB of code, besides fonts and maps of characters. Most of that is libraries, and the largest are those of fonts and pictures, which the interpreter of PDFs brings with it. The archive was
already 29.2 MB of the 30 that a download may be, and an optimized build without LTO came to 36.0 MB with these and the rest of the release's features. It is now compressed with xz, as the Debian package was, which gives 25.0 MB.
