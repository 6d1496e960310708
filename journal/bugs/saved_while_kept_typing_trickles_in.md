# The page said "Saved" while kept typing was still arriving, and new typing landed inside it

**How it showed.** Ann typed 1,050 keys while her peer was down, and closed the tab. When she came back, the document showed a tenth of them and said
"Saved". The rest arrived key by key, and what she typed at the end landed in the middle: "100014 1000 Total 7715". A tester of the editor found it.

**Cause.** Opening the dossier starts a writer with no screen for each abandoned outbox. The editor then got an empty outbox, and looked only at its own.
Leaving a document with much unsaved and coming straight back did the same.

**Fix.** A writer with no screen holds a lock that every window can see, and a document opens only when none does (`claimAfterRescue`). Meanwhile the page says
that earlier typing is being saved. And no window says "Saved" while another outbox holds edits of its document.

**Cost.** The document opens only once that typing is saved, which took about 10 s for a thousand keys on a loaded machine. A window that is already open
stays open to typing while another saves, since to refuse keys in mid-word would lose them. It says that it does not have everything.

**Test.** In `faults.test.ts`: "a document does not open while this window saves earlier typing out of sight", the same for another window, and "a window does not say Saved while
another has typing that is not". All three failed before the fix.

**Later.** A window that was already open could still type inside what another was saving, which gave "1000 Total 7715". Now [all that waits goes in one message](../kept-typing.md), and the peer says when a change is the user's own.
Text that carries on from another window's last goes before the cursor, and before anything that waits there. "typing does not land inside what another window is still saving", and the two tests after it, show that.

**A tester's attack.** The first script passes, and no window said Saved untruly. But if a second window is closed in mid-typing, the first still says 15 seconds later that its typing is not all saved, and has not saved it.
