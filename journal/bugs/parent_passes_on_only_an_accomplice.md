# A parent who passed on only an accomplice delayed a crowd's edits by 11 s

**How it showed.** `sync parents::a_parent_who_passes_on_only_an_accomplice…`, among 300.

**Cause.** A peer that had to pull an edit offered it to the others at once only if its parent had been silent. Otherwise each hop waited up to five seconds for its turn.

**Fix.** It does so after every such pull.

**Cost.** More offers while the tree is failing.

**Test.** The one that showed it.

**Attack.** A second engineer had an editor run the real protocol but be slow, silent or chatty with each kind of frame in turn, towards one colleague or all, as the root of the tree and as a leaf (`sync meddlers::`). Three colleagues agreed within ten seconds each time. They do so even without the backstop: it takes the crafted messages of `turns::` and `parents::` to need it.
