# A restored laptop does not remove a computer that is reported lost (open)

**Found by** an independent test of the operator's tools.

**How it showed.** Ann, the only admin, restored her backup and ran `device lost --device 2`. It exited 0 and signed nothing. It said that the key was still a member and that stewards act by themselves, though there was none, and gave no reason. Her next edit went to Ben by `sync`, and from him to the stolen computer.

**Cause.** `revoke_wherever_admin` (`crates/tideline/src/people/steward.rs`) picks its dossiers by the steward's `case_of`, which needs `Summary::is_sound`. That is false while a restored copy listens. Only a running peer tries again, and only once it has begun to send.

**Fix.** `device lost` signs wherever `revoke` would. Only what a peer does unasked waits for a restored copy to hear its colleagues.

**Cost.** As with `revoke` on a restored copy, work of the lost computer that this copy lacks is excluded.

**Test.** The story `access/restored_laptop_does_not_remove_a_lost_device` is expected to fail.
