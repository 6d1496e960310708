# A new act is a new operation

An id was the hash of author, links and content. A restored home could therefore sign a forgotten operation again, which [lost text](bugs/old_deletion_takes_work_saved_after_a_restore.md) and [undid a removal](bugs/final_removal_from_a_restored_home_is_undone.md).
Only the last of these options was built; the others' figures are worked out.

| Option | Cost for two million keystrokes | Verdict |
|---|---|---|
| Salt only once a restore is noticed | Nothing | A snapshot of the whole disk leaves no trace |
| Salt every save | 38 MB, and no runs of keystrokes | Many times the history |
| Mix the time into ids | The same | A restored computer can have a restored clock |
| One random value for each process | 19 bytes for each start | A dossier can lose its tail and be loaded again in one process |
| **Fresh bytes in every permission operation, and in the first edit after a load or a minute's pause** | 16 bytes for each of the first, and 19 for each of the second: 190 KB for 10,000 pauses | Chosen |

Every later edit hashes the salted one through `prev`, so it is new too. The pause is for a virtual machine that is put back with its memory: the process then
believes that it never stopped, and only the clock jumps. One that is put back and repeats an edit within a minute, by its own clock, still signs the same operation.

Edits needed no new encoding. A salt comes with an `after`, so an edit that has nothing else to name names its own `prev`. Naming the permission heads again would have let an
admin with thousands of branches use up her colleagues' quotas.

The core still has no randomness. The host gives its `Signer` a source, which for the simulator is a counter.
