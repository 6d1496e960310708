# Names

## The problem

A person's name was a setting like a document's, so any editor could change it. With the stock program, Mal swapped
names with Bob, and Ann's `grant harbour Bob --role admin` promoted Mal without a question. A name of seven hexadecimal
digits also beat the key that started with them, so `revoke` removed the wrong person. We had thought it enough to print
eight digits of the key beside each name. Nobody knows their colleagues' digits, and 32 bits can be ground.

## Who gives a name

| Option | Why not, or why |
|---|---|
| In the grant | A removed person is sent permission operations, and would learn the names of later sources and lawyers. A rename would also need a new seat. |
| Each person names themselves | Mal calls himself Ann. |
| Refuse it in the API | An editor's own program signs it anyway. |
| Malformed unless the author was ever an admin | A demoted admin goes on renaming people. |
| **An edit that takes effect only if an admin seat covers it** | It is content, every peer decides it from the graph, and it falls with a removed or demoted admin's unseen work. |

The engine already works out the range of each branch that an editor or admin seat covers. It now keeps a second range,
for admin seats alone, on the few branches that have one. An editor's attempt still *counts*, because the rule says that
their edits do and the list of excluded operations must stay the rule's; it just changes nothing, and `why` says so. The
naive model decides the same thing from explicit sets, and the random offices compare the two.

## Names that look alike

We took Unicode's tables of confusables (the `unicode-security` crate), and expected its *skeleton* to be the whole answer.
On the sixteen pairs in `appearance.rs`, which we wrote to be hard and are no sample of anything:

| Compared by | Caught |
|---|---|
| The skeleton | 8 |
| The skeleton of the lower case | 8 |
| The skeleton, lowered, its skeleton again, letters and digits only | 15 |
| The same, lowered first | 14 |
| **Either of the last two** | 16 |

No one order works: Cyrillic `В` passes for `B`, but its lower case does not pass for `b`. The price is that "René" is
flagged beside "Rene", which we accept. "Jon" beside "John" is not flagged, since an edit distance would flag half of any
large office and teach people to ignore the mark.

The tables grow with each version of Unicode, so a likeness only ever warns. The one thing that the format refuses is a
control character, a set that never changes. Other hidden characters are refused by the program, and shown as `�` if an
admin forces them. Joiners are allowed, since Persian and Hindi names need them.

## Finding a person

Letting a key's prefix always win looks safest, and is not: `Ada`, `Bea` and `Dee` are hexadecimal, and among 300 people
one key starts with `dee` 7% of the time. So nothing wins. Everyone whose key starts with what was typed, or whose name looks
like it, is a candidate, and two candidates are an error. Mixed case is never a key, as keys are never printed so.

A promotion is refused by the peer itself unless it has the whole key or the outline of a preview, so no client can forget
to ask.

## Fingerprints

Twelve words from a list of 2,048 are 132 bits of a hash of the key. Six would be easier to read out, but 66 bits against
any of 40,000 colleagues is 2⁵¹ tries. Two keys in one dossier that share their first eight digits are flagged, and shown
whole.
