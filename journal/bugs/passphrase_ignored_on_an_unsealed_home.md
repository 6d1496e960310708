# `up` took a passphrase that protected nothing

**How it showed.** `access/passphrase_ignored_on_an_unsealed_home`: nothing said that the home was not sealed.

**Cause.** Each command had to remember the note, and `up` and `hub` did not. `--json` hid it too.

**Fix.** The one function that uses a passphrase gives the warning, to people and programs alike. It does not refuse, since a service that is started so would then stop syncing.

**Cost.** None.

**Test.** `sealing::every_command_says_so_if_it_is_given_a_passphrase_that_protects_nothing`.

**Attack.** A second engineer gave one to `id`, `list`, `verify`, `up` and `hub`, and with `--json`. Each warned. `seal` and `recover` take it for the new passphrase. Nothing was found.
