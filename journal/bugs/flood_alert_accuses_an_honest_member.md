# The alert about a former member's flood accused an honest member

**How it showed.** An independent run of the audit broke *blameless* in storm 7037. An alert of heavy writing was about an honest editor, who had not forked.

**Cause.** By reading, since the record is gone. Sixty-five forks use over half of a day's quota. If their author is out already, the alert was about whoever had built on them or else brought them, and it offered to remove a builder.
But a member who has not yet heard of the removal does both, and so does an admin whose next removal links every branch. An accomplice can sign just the same, so nothing tells them apart.
[The same was found](flood_alert_offers_to_remove_a_carrier.md) of carriers before, and mended only for them.

**Fix.** The alert is about the flood's author, and offers a step only against that author. It still says who brought the work and who built on it, lasts while that member is in, and gives the command that ends it if they prove to be its source.

**Cost.** An admin who finds that a builder is guilty must run that command, and has no button for it.

**Test.** `admins_are_told_who_built_on_a_flood_and_how_to_end_it_but_only_its_author_is_accused`. The audit's *blameless* now also refuses an alert that offers to remove an honest person.
