# A barred new key that synced by a hub was never told

**Found by** an independent test of the fixes.

**How it showed.** Ann removed Dee's stolen key while Ben replaced it, so the new key was barred. It got no new text from the hub, but each `sync` said that all was well.

**Cause.** An outsider was shown only what decided the standing of her own key.

**Fix.** A barred key is also sent what decides that of the keys which it replaced. At a hub those operations go whole, as in a session, if she has been left all that they refer to. Her own laptop then shows the bar.

**Cost.** None. If the removal refers to text that she lacks, she has only its notice, which `status` names as awaited.

**Test.** The story of this name.
