# A fork outside a named version refused its evidence

**Found** by the audit's *proof*, in a storm: one member of three was told that the version could be proved only with "1 later edit".

**Cause.** An author's log had forked, and the version held only one side. On the laptop where the other side had arrived first, that side was the trunk, and the version ended on the trunk at an edit with no kept signature.
`add_provable_history` ran on to the next one, although the fork's own signature proves the edit that it leaves from.

**Fix.** Evidence first packs the version as it is, since the writer of packs knows that. The test is `so_it_is_where_a_fork_that_the_version_lacks_arrived_first`.

The fork and the edit that it leaves from must also share a pack, which they did not if more than a pack of work had arrived between them. Such a fork is now packed first,
with just its own past. The test is `so_it_is_where_more_than_a_pack_of_work_arrived_between_the_two_sides`.
