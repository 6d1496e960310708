# A peer that started on a full disk hung every command

**How it showed.** `stops/started_on_a_full_disk_hangs_commands`: commands waited two minutes and failed, even once there was room.

**Cause.** The record of where the API is was written once, as a new file, and the peer went on without it.

**Fix.** The record is blanked rather than removed, and overwritten in place. If that fails too, the peer leaves a mark that needs no room and tries again four times a second, and a command says after two seconds what is wrong.

**Cost.** Starting and stopping each sync one small file.

**Test.** Both tests of `full_disk` in the command line's suite. Only the story was seen to fail without the fix.

**Attack.** A second engineer reran the story, and tried nothing more.
