# A removal that a newcomer left raised no alarm

**Found by.** An independent test of the core promises, on real peers.

**How it showed.** An editor who had joined since Ben's last visit carried Mal's removal to the hub, and Ben served Mal before he had read it.

**Cause.** Only the members whom Ben had named could change his alarm, and only a new admin was announced to him.

**Fix.** The hub also changes it when one of those members first posts for a different audience. Announcing every grant would have added a post to each.

**Cost.** A round trip more on the first new network after anyone has joined. The hub must be upgraded.

**Test.** The story `access/removal_left_by_a_newcomer_raises_no_alarm`, and `alarms::a_new_editor_is_news_too`.
