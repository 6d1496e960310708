# What a comparison compares

A comparison listed the characters that only one version shows. That is exact about edits, and wrong for a reader in two ways, both met in use.
A version and its own restoration differed by 32 characters added and 32 removed, since a restore types copies. And 14,500 changed to 17,500 read
"17 written by Ben 4 deleted by Ben ,500".

| Option | For | Against |
|---|---|---|
| Cancel a removal against a like addition at the same place | Small | A restore may type its copy a word or a line feed along from the original, and figures stay in pieces |
| Compare the two texts, as an import does | Right for every restoration | It reads all of a long document for one edit. Of two like words it may pick the one that nobody touched, which then has no author. |
| **Widen the edits to whole words, and compare spellings only in a passage that has both removals and additions. The spelling wins only if it is shorter.** | Edits keep their authors, and what reads alike is no change | Two ways of finding a change |

The last was chosen (`editor/redline.rs`). A passage is edits no more than 240 characters apart. Spellings are compared in at most a million characters of one
comparison, so a hostile rewrite costs a bounded time; beyond that, a passage that reads alike is still dropped. The options were not timed.
A test draws 2,000 edited texts, and checks that the changes always turn the old into the new.

A word is credited to those behind its characters that the other version lacks. When "pier" becomes "piers", the old word has no such character, and so no credit.

Dropping like text nearly hid a real change. Formatting was compared only on characters that both versions show, so a struck-out "never" that was typed again
plain would have been "the same in both". It is now compared everywhere outside the changes that are reported.
