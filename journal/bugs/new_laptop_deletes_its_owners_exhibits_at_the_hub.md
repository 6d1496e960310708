# A new laptop deletes its owner's exhibits at the hub (open)

**Found by** an independent tester of the core, by reading the code and then on real peers.

**How it showed.** Ann's deed was called left at the hub, and her disk died. She ran `recover`, `join --all` and `sync`. After that neither she nor Ben could fetch it, though both could just before the `sync`. A home that was put back from a copy older than the attaching did the same.

**Cause.** `File::is_to_be_withdrawn` (`tideline-node/src/exhibits/hubs/tending.rs`) infers that a file was destroyed from its being absent both from the disk and from `Saved::left`. A new or older home has neither, so `take_stock` withdraws every such upload of its key. Destroying leaves no record of its own. By reading, any call at the locker does it, and so can two calls after a drawer has been shut to a member, for a file that is freed or damaged.

**Fix.** Destroying a file is recorded for each hub, and only that record or a deletion withdraws an upload. Absence is no longer read as anything.

**Cost.** If that record is lost before the next call, a destroyed file stays at the hub until it expires.

**Test.** The story `lost/new_laptop_deletes_its_owners_exhibits_at_the_hub` is expected to fail.
