# A home restored from a stick stayed open to other users

**How it showed.** It came back with the modes 755 and 644, and another user of the computer copied it and read new text.

**Who found it.** An independent test of backups, keys and services.

**Cause.** The mode was set only when a home was made.

**Fix.** Every opening makes the home's folder private. The files keep their modes, since a change to those marks a home as a copy.

**Cost.** A home cannot be shared with a group. One that is used on a file system with no modes stays as open as that is.

**Test.** `a_home_that_has_come_back_open_to_all_is_made_private_again` in the store's `keys.rs`.
