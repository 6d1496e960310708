# Peers with the same operations offered different wordings

**How it showed.** Four peers held the same 524 operations, among them several forks of which one side was excluded. All marked the same
place, but two gave the collision another id. About one storm in 57 failed so (seed 31014).

**Who found it.** A storm of the promise check. The faults after the first were found by reading, while it was fixed.

**Cause.** A survey pays for weighing doubts from a budget, and the price counted branches. A branch goes on into whichever fork arrived
first, so one path of a log is one branch here and three there. Near the end of the budget one peer weighed the doubts and another did not.
The storm's record was lost, so this is inferred: in random histories like it the price often differed between replicas, and the budget ran out from about 600 operations on.

The same mistake was made elsewhere:

- Formats were searched for rivals only if they were on two branches, and a table's headings were compared branch by branch.
- Documents are kept in order of their arrival. That order showed in a move whose source ends in another document, in the order in which copies are asked about, and in a walk back past a document's start.
- Whether a stretch had more text beyond it counted excluded text, which only some peers hold.
- Four answers depended on where a paste, a deletion or a row of keystrokes had been cut into rows or blocks.
- A kept survey was trusted if its last operation had the same number and id, though a dossier that is rebuilt may number all the others afresh.

**Fix.** Prices and comparisons go by paths, which `Graph::reaches` and `Stretch::ends_of_paths` tell. Documents are ordered by id, a stretch looks at nothing
beyond its ends, and a survey belongs to the replica that it was made of.

**Cost.** No format changes, but a peer of the last release may list other wordings where it did not agree with itself. A sentence with a doubt is marked
unread if it is crowded, or if one log has more than 64 counted forks in it. A dossier that is loaded again is surveyed afresh.

**Tests.** The core's `arrival.rs` has a story each for the price, the formats, the source, the excluded text and the survey, and `shifted.rs` one for the headings.
Its random histories compare collisions and choices whole, in other orders, through a snapshot and without the excluded work; they passed before the fix too.
The four cuts into rows, the order of copies and the walk back have no test of their own.

**A tester's attack.** Three peers cut, moved and replaced text in two documents, and exchanged bundles in different orders. They listed the same 120 collisions and wordings in 37 histories, so it held. Forks and exclusions were not tried.
