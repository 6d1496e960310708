# Evidence of a named version

**The problem.** Ben named a version "As served" while Ann, apart, changed "denies" to "ADMITS" and began a privileged document. Ann's evidence of
"As served" held both, and verified. The page sent her computer's count of operations at the naming's arrival, and a count is a prefix of one
computer's order of arrival. The version is the naming's history, which is no such prefix.

Packing that history is not enough. A signature proves its author's edits up to it, and compaction keeps one for a block. Once a colleague has typed on, the
signature at the version's end is gone, and only they can make it again.

| Option | Why not |
|---|---|
| Refuse, or add the later edits | It is what older versions still get. But it fails just when it matters, months later, in any dossier where colleagues went on typing. |
| Keep every signature | 68 bytes for each save, on every laptop, for ever. |
| Each peer keeps the signatures at named versions, by local policy | Someone who joins later is sent packs without them. It has to be a rule of packs. |
| Put the signatures in the setting's bytes | They would be a second kind of witness, with its own checks, outside lean packs and the batch that verifies the rest. |
| Make the old setting 9 carry them | Stored logs and bundles would no longer be well formed. |
| **A new setting, 16, that pins its `after` as a revocation does** | Chosen. One function, `Piece::pins`, now says what any operation carries, for packs and for compaction. |

**Cost.** Each link of a naming is charged 256 bytes and not 44, so about 77 kB with 300 authors, once for each name. Its work is counted as a permission operation's is: at
three times its size, a naming with 8,192 links would not have fitted in a pack.

**Traps.** The naming's own signature must be pinned too, since its author types on. The edit also links its author's last edit and the permission heads, whose
pasts can reach beyond what is on screen, so the plan takes those in, and is refused if they change before it is signed. A bundle of everything carried word of removals that
had not been applied, which are in no version; evidence now never does.

**The name is not a label.** `verify` finds the named version whose history is the whole file, so the name is signed and the bundle's layout is unchanged.

**Tests.** `named_versions.rs`, and `web/tests/named-versions.test.ts`.
