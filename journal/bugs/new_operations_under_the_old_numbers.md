# New kinds of operation had the numbers of the last release

**Found by** comparing the constants of 0.4.0 with those of the work that followed it.

**How it would show.** That work added suggestions, cards of keys, packs in columns and a floor in the log's mark, but still called itself 0.4.0, with format 8, bundle 8 and `tideline/9`. The released program would have
opened such a home, taken what it could not read for damage, and accepted sessions that it could not follow.

**Cause.** That work took 0.4.0 for unreleased.

**Fix.** It is 0.5.0, with format 9, bundle 9 and `tideline/10`. The first protocol that tells who is older is 10, since 0.4.0 does not.

**Cost.** Every laptop and hub must be upgraded.

**Test.** `last_release::` opens homes, a hub, a bundle, a phrase and an exported folder that the real 0.4.0 made, and `versions::` meets its protocol.
