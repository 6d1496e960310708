# A fork outside a named version refused its evidence

**Found** by the audit's *proof*, in a storm: one member of three was told that the version could be proved only with "1 later edit".

**Cause.** An author's log had forked, and the version held only one side. On the laptop where the other side had arrived first, that side was the trunk, and the version ended on the trunk at an edit with no kept signature.
`add_provable_history` ran on to the next one, although the fork's own signature proves the edit that it leaves from.

**Fix.** Evidence first packs the version as it is, since the writer of packs knows that. The test is `so_it_is_where_a_fork_that_the_version_lacks_arrived_first`.

**What is left, by reading.** The fork and the edit that it leaves from must fit one pack. If more than a pack of the version's work arrived between them, that laptop still refuses, and gives no wrong file. It has no test.
