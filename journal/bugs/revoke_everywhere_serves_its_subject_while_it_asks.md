# `revoke --everywhere` gave its subject a last sync

**Who found it.** An independent test of the fixes to access.

**How it showed.** With no peer running, Mal got Ann's unsent note while the command that was to remove him waited for her yes.

**Cause.** The command had begun to go online, to ask the hubs of dossiers in which he seems to have no place. It then answered any member's call.

**Fix.** A peer that goes online for this answers no call from him.

**Cost.** His work that had not arrived is not collected, as when the command stays offline. A colleague who calls meanwhile is still served, and can pass the text on.

**Test.** The story `access/revoke_everywhere_serves_its_subject_while_it_asks`.
