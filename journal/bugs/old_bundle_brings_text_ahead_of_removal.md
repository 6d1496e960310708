# An old bundle brought text ahead of its removal

**Found by.** The author of [the fix for new bundles](bundle_brings_text_ahead_of_removal.md), who recorded it as a cost.

**How it showed.** The reader of a bundle of formats 3 to 5 could pass its first packs to someone whose removal was in a later one.

**Cause.** Those bundles do not list the removals in their packs as notices.

**Fix.** Such a bundle is first applied to a copy in memory, and the removals found there are enforced before any pack is stored.

**Cost.** It takes twice as long to read one of several packs into a dossier that is already here.

**Test.** `evidence::a_bundle_of_format_5_brings_word_of_its_removal_before_any_text`.
