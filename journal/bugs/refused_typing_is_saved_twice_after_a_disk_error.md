# Typing that a failing disk took was saved twice

**Found by** an independent test of the clients.

**How it showed.** The disk took a write and failed its sync. After a restart the edit was there, and the page sent it again: 400 became 4400.

**Cause.** The page took every refusal for proof that nothing was saved, and so did not ask about those edits on reopening.

**Fix.** After a refusal of the kind `failed`, edits count as sent until one is saved.

**Cost.** Until then a run of typing is not joined into one edit.

**Test.** The story of this name.
