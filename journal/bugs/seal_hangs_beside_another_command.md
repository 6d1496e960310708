# `seal` hung beside another command

**How it showed.** A command that started while `seal` ran waited for two minutes, as did `seal`, and then failed. First commands on a new home could do the same.

**Who found it.** An independent test of the operator's tools.

**Cause.** One lock on the home's folder both showed that a command was waiting for the home, and guarded the writing of the key.

**Fix.** Waiters lock another folder. A command that finds the home sealed once its turn has come unlocks it then.

**Cost.** None.

**Test.** The story `stops/seal_hangs_beside_another_command`.
