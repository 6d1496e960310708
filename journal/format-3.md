# One change of format

Five pieces of work each needed new bytes at the same time: waivers and drops for the rule, hubs, marks on sentences, the move to a
new dossier, and the end of room. Each change of version strands every home and peer of the one before, so they share one.

| Option | Why not, or why |
|---|---|
| A version for each change | Five generations of homes that nobody ever used, each needing its own refusal |
| Read version 2 as well | An id is the hash of its encoding, so both encodings would have to be kept, and both rules. Version 2 was never released, and its guarantee was false. |
| **One version, with the tags dealt out first** | The pieces could be built side by side. Version 2 is refused in plain words, and left untouched. |

Until now the parts had different numbers: the protocol and tickets said 1 while homes and packs said 2. That is why a peer of the
version before could connect, and then only fail. Everything now says 3.
