# A removed member's call on a Wi-Fi was answered

**How it showed.** It was admitted in [the threat model](../../docs/THREAT_MODEL.md#someone-on-the-same-wi-fi): he learned that a colleague's laptop was on that network, and no text.

**Cause.** A call did not say who made it, so that a newcomer would be answered by colleagues who had not heard of her.

**Fix.** A call's tags now come from both people's own keys, and a laptop recognises only those of people whom it would dial (`discovery/call.rs`). A fresh key gains him nothing. A newcomer also sends an
introduction: the end of her chain of grants, sealed for each colleague (`discovery/introduction.rs`). Nobody answers that. If it leads from a sitting admin through nobody known, she is answered from then on (`network/introductions.rs`).

**Cost.** The packets have changed, so this version and the last do not find each other on a local network. Someone who is finally removed no longer finds colleagues there, so learns of it, and hands over their last work, only by a
hub, an address or a bundle. A newcomer sends a further packet for each 32 colleagues, for 90 days, and is found up to a second later by one who has not heard of her. Such a colleague does not find her after that time, or if more than two grants lie between
her and an admin whom he knows. Hearing a call takes a hash for each colleague, in place of one key agreement.

**What no fix removes.** He can still look for the laptop's port, dial it, and be shown its key. A laptop must finish a handshake with a key that it has never seen, or no newcomer and no invitee could reach it, and he can make such a key.

**Test.** `nobody_answers_a_removed_member_who_knows_the_dossier_and_their_key`, `only_a_sitting_admins_invitation_makes_a_newcomer`, and, unchanged, `members_meet_on_each_new_network_though_one_has_never_heard_of_the_other`.
The other half of this admission [is fixed too](preview_is_replayed_after_a_restart.md).

**Attack.** Nobody but its author has tried this fix.
