# The standing check

**The problem.** Three rounds of fixes had each passed their own tests, and merged text still went wrong. The random test that there was let people work once, apart, on plain sentences. It had no lists whose lines end
in ":", ";" and "; and", no undoing or restoring, and nobody who worked beside a mark.

**The check** (`content/documents/work_at_random/wandering.rs`) has three laptops edit, move, sort, import, undo, restore, sync, choose and be removed, in any order. Every name, word and figure is unique. The judge
keeps what each act *meant*: the words that it added and removed, and the acts that its author had seen. It knows of the engine only which lines are marked and what is on offer. It reads a screen after every step,
and at the end after every wording of every card. No rate of failure is allowed, so a genre that fails on any seed is a test that is expected to fail.

| Genre | Stories | Wrong under 0.3.0's rules |
|---|---|---|
| Typing, with syncs and choices | 150 | 1 |
| Edits and moves, apart | 300 | 7, all after a choice |
| Files, apart | 300 | 25, all after a choice |
| Drafting, with each mark settled at once | 150 | 26 |
| Anything | 150 | 9 |

**It can fail.** Nine faults are planted in the stories, from hidden marks to a choice that drops a line, and each must be caught as what it is. With [an import's claims](import-claims.md) switched off, the search of forms beside it finds 1,323 wrong texts.

**Upgrades.** `tests/settled-marks` is a home with 136 documents whose marks 0.3.0 settled, each in one of six ways. They must read the same, with no mark. Writing it showed that in 0.3.0 a choice in one
document could delete a figure in another that had the same clause.

**Through the editor**, `drafting-at-random.test.ts` plays six stories by the keyboard. Typing a line and then Enter, at the start of a line that a colleague moves, is something that the engine's stories never do, and it found a lost mark at once.
Real laptops have random keys, which order some merges, so the choices there are played only on request.

**Not judged:** the order of lines, blank lines, formats, split and joined lines, and several documents.
