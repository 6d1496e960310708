# Letting a removed key back in

**The problem.** Three routes gave a removed key a seat with nobody asked. A trustee who ran `replace-key` after the new key had been voted out made it an admin again. *Invite…* signed with no preview, even for "Rob (old key)", and offered a former reader the role of editor. `--json approve` showed its caution to nobody. Only `grant` at a terminal said that the key was removed. Each route had its own check, or none.

| Option | Outcome |
|---|---|
| A warning in each route | That is what there was, and the next route would lack it |
| Every readmission needs a flag | It breaks each script that lets someone back in by `grant`, which is the documented way |
| **One check on the grants of the finished plan** | Chosen. It cannot be passed by, since every act is a plan |

The check refuses any act but a grant that would undo a standing removal or demotion. A grant gets a caution, in its preview or its answer. It needs `--readmit KEY`, or a tick, in the two cases that are likely to be mistakes: the key was replaced, or is given another name.

**Siblings that writing it showed.** A late `replace-key` also undid a demotion. A dossier that was moved did not know who had been removed before the move, although it records those operations. A revocation by the replaced key itself must not count, or a thief could block his own replacement by removing the new key.

**What is left.** After a move the key's former name is not known, so a grant under another name gets the caution but needs no flag.

**Tests.** `readmission` in the command line's suite and the editor's, and two stories in `access`.
