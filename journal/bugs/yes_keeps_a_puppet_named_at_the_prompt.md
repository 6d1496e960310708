# A yes kept a puppet who was appointed at the prompt

**How it showed.** `access/yes_keeps_a_puppet_named_at_the_prompt`: an admin who was being removed appointed a puppet while the remover read her prompt. Her yes kept that grant. With `--since`, one grant at each prompt put the removal off instead.

**Cause.** The act was planned afresh at the yes, and only a hash of whose standing would change was compared. The editor also swapped its preview for a new one whenever anything arrived.

**Fix.** A preview's `outline` now holds the operations themselves, unsigned and with their links (`Rehearsal`), and a yes signs exactly those (`permissions/outline.rs`). What came meanwhile is then concurrent with the act, as if the yes had been instant. The act's effect is compared on a ledger without what its subjects and their new appointees have signed beside it (`acts/effect.rs`), so only someone else can stop it. The subjects are all whom the preview showed losing a role. The signer is told what else went. The editor's preview holds still, and offers to look again.

Keeping only the deeds and giving them fresh links was rejected, since a vote's past decides under which charter it is cast. The outline carries the signatures that a revocation needs, because a replica drops those as people type on.

**Cost.** What an honest subject types while the prompt is open is now excluded, though it can be restored. An outline takes about 200 characters for each author whom a revocation links, so there is a route, `sign`, that takes it in the body. `?shown=` is still honoured.

**Test.** `consent::a_yes_keeps_nothing_that_its_subject_signs_at_the_prompt` and its neighbours, and in the browser "a removal keeps nothing that its subject signs while the preview is read". `permissions::nothing_is_signed_that_would_change_other_things_than_were_shown` required that the subject's own grant stop the act; it now has a third person change the effect.

**Attack.** A second engineer broke it twice: the subject could [stop the yes through another key](subject_stops_a_yes_through_another_key.md), and an outline [was signed beside any act](outline_signs_another_act.md). The class is now tested over random histories, in `permissions/outline/tests.rs`. The two older tests that were changed are as strict as the new rule allows.
