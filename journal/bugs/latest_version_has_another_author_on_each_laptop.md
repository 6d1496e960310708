# Each laptop credited the latest version to another person

**Found by** an independent test of the clients.

**How it showed.** Ann and Ben edited apart, and met. Her history said that the present version followed an edit of his, and his said the opposite.

**Cause.** A version's author was that of the operation which had arrived last.

**Fix.** It is that of the tip which claims the latest time. Ties go to the tip that had seen most of the others, and then by id.

**Cost.** A step of the slider that brings in old work from a colleague is still credited to whoever wrote last, and a wrong clock can claim the credit.
In the middle of a log, a laptop may have let a signature go, and then dates that edit by a later one. So two laptops could still differ over a past version, until [times lost their say](past_version_has_another_author_on_each_laptop.md).

**Test.** The story `wrong/latest_version_has_another_author_on_each_laptop`.
