# Evidence without the hubs' passwords

**The problem.** A hub's address is its password, and an admin lists it in the signed history. Evidence holds all of that history, so a stranger who was given a file could keep dossiers of his own at the hub. A story did just that.

| Option | Outcome |
|---|---|
| Hide the address when it is printed | It is still in the file |
| Give the operation's id in place of the operation | The maker could then hide any edit, such as a deletion, by calling it a listing |
| A password for each dossier | The stranger still has the relay, and that dossier's mailbox |
| Seal the address to each member | A record for each member and hub, and a newcomer who is let in while a hub is being listed never learns it |
| Pass it beside the history | Sessions, bundles, parcels and tickets would each need a second channel |
| **The id covers only a hash of the address** | Chosen. The address travels with the operation, and evidence leaves it out. The file verifies to the same digest. A listing is one byte longer |

**The price is two forms of one operation.** A hostile member could pass on the short one, and so hide a hub and the removals that wait there. So a pack from the network is refused if it brings one, and so is a bundle that a member reads. Only an outsider's copy takes it. That copy can never be mended, since no colleague sends an operation that it holds. It is therefore never complete, and is emptied when its owner joins. It has none of her work: a file that names her key is not read into an empty home.

**What cannot be done.** The id of a listing from 0.3.0 covers the address itself, and no hash can be checked without its input. Evidence is refused while such a hub is still listed, unless the user chooses to include its password. Once the hub is dropped the file is made, though laptops use a dropped hub for up to 30 days, so its operator should stop it then.

**Tests.** `withheld_hubs`, and `access/evidence_holds_the_hubs_password`.
