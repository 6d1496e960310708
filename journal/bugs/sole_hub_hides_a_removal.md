# A sole hub can hide a removal

**How it showed.** A review of the threat model. Cat's only contact is one hub, which withholds Ann's removal of Mal. Cat seals new text for Mal, and the hub passes it on.

**No fix is possible while laptops work apart.** Cat receives the same bytes as if Ann had closed her laptop just before the removal. So whatever Cat does here she must also do whenever an admin is away.

| Option | Why it fails |
|---|---|
| Seal nothing without fresh word from every admin | One admin's holiday stops the dossier, and until the word is stale the leak is the same. |
| Fresh word from any admin | The hub hides the removal from that admin too, or Mal is one. |
| Warn when word is old | It shows on every honest absence, and stops nothing. |

None was built. Any parcel that follows the removal gives it away, so the hub must keep the two apart altogether. A second hub, or one direct sync, ends that.
