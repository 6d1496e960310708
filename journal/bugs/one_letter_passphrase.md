# `seal` took a passphrase of one letter

**How it showed.** `access/one_letter_passphrase`: the home was opened by trying the alphabet.

**Cause.** The minimum of twelve characters was in the editor's page alone.

**Fix.** The peer checks it wherever a passphrase is set, and never where one is used.

**Cost.** None. A home that has a short one still opens.

**Test.** `sealing::a_passphrase_that_could_be_guessed_is_never_set`.

**Attack.** A second engineer padded one letter with spaces, newlines and no-break spaces, and gave a short one to `recover` and as a change of passphrase. All were refused. Six accented
letters passed if each was typed as two characters, and the same six in one character each then opened the home. Letters are now counted composed, and the test has that case. Length is all that is checked,
so one letter twelve times passes.
