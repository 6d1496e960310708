# A revocation that links less

## The problem

[Word of a removal can arrive without the operation](bugs/word_of_a_removal_parts_laptops_for_good.md), since that links everyone's work. Serving then goes by the word, and the text by the graph.

## What was tried

A permission operation already leaves out its author's own heavy backlog. [The patch](thin-revocations.patch) does the same for everyone's: over 16 KiB of an author's edits that no earlier permission operation links, and that no connected
member holds. A laptop that is offline so links little but permissions and what it keeps.

Each history below was played once on real peers, with the patch and without. Dee writes a report of 2 MB, Ann gets it and removes Bob, and Cy hears of that with no room for the report.

| Besides that | Cy, without the patch | With it | Why |
|---|---|---|---|
| Nothing: the story of the bug | Word only | **Applies it** | |
| Bob wrote the report himself | Word only | Word only | `keep` names it |
| Bob typed one word in it, which is kept | Word only | Word only | That edit names the report's characters |
| Ann typed one word in it | Word only | Word only | Her light work is linked. It could be left out too. |
| Ann appointed an admin after it came | Word only | Word only | An appointment must link it, or the new admin could exclude it |
| An earlier grant links an earlier word of Dee's, and Ann got both together | Word only | Word only | By reading, the only signature that Ann has of that word is at the report's end, and a removal must prove its past to its subject |

With the patch Bob could still hand over an unseen edit in the report. But he was no longer sent the report, which was written while he was a member: he read 0 characters of it, where he had read all.
Of 320 tests of the protocol two failed, both since their removal now arrived whole.

## The decision

It was not kept. It cures one history of six, and there only if nobody whose work is linked has touched the report. In return every removal that is signed offline would deny its subject any colleague's long work
that nothing else links. By reading, `revoke --since` such a removal would also have to go by arrival for everyone's work.

No choice of links cures the second and third rows. `keep` must name the last edit that stays, and an operation is applied only with all that it names. To name it without linking it would be a change of the rule:
a revocation would be applied at once, and each edit of its subject would be in doubt until the chain up to `keep` had come, since an id does not show what it descends from. That would decide grants, and so Gus, from permissions alone.
It is the one design that nothing here defeats. It needs a new version of the rule, the model and the check, and another way to bound what the removed may read, since that is the revocation's past. It was not built.
