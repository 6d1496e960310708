# Two laptops credited a past version to different people

**Found by** a review of [the fix for the latest version](latest_version_has_another_author_on_each_laptop.md).

**How it showed.** Ann and Ben edited apart, met, and typed on. Each laptop could then name another person for the version at which they had met.

**Cause.** The credit went to the tip that claimed the latest time. That time is not signed, and lies beside a signature that a laptop lets go of, after which it dates the edit by a later one.
Excluded work, which not every laptop holds, could take the credit too.

**Fix.** Only the operations have a say. Among the tips of what counts, all are credited that no other has in its past or is recorded as having seen: `author` and `coauthors`, in order of key.
A named version has one, who named it. To choose one of several by id would also agree everywhere, but would often name someone who had not typed for a month.

**Cost.** People record what they have seen only where their work meets. So a step of the slider often names several people, and it takes *Compare* to say who made that step.
The date is still only claimed, and a laptop may give a later bound than another.

**Test.** `named_versions::a_past_version_is_credited_alike_whichever_signatures_a_laptop_has_kept`.
