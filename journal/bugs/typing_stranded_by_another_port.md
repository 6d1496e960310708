# Unsaved typing never came back if the editor's port changed

**How it showed.** The story `lost/typing_stranded_by_another_port`, and row 26 of the admitted bugs.

**Cause.** `up` fell back on any port without a word, and a browser keeps unsaved typing under the page's address. Nothing was kept at all while a large removal was being applied.

**Fix.** A home remembers its editor's address, a fallback too, and `up` refuses to start if that is taken. Moving it with `--api` warns where the typing waits. Between two versions, typing is now kept with its sentences.

**Cost.** A peer does not start while another program has its port, unless it is given `--api`.

**Test.** `editor_address::a_home_keeps_its_editors_port_or_refuses_to_start`. Only the story was seen to fail without the fix. No test crashes a browser during a removal.

**Attack.** Another engineer read the code, and found that `localhost` was [a second address](editor_under_the_name_localhost.md) at the same port. If the record of the address was lost, or a full disk refused it, `up` [fell back without a word](editor_moves_when_its_record_is_lost.md).
