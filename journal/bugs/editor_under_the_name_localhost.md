# An editor that was opened as `localhost` kept its typing apart, and could be overheard

**How it showed.** By reading, in an attack on [the editor's address](typing_stranded_by_another_port.md).

**Cause.** To a browser that name is another site, with its own storage. It also stands for `[::1]`, where another user can listen while the peer runs, and be sent the token.

**Fix.** The front page leads from that name to the peer's own address (`guard.rs`).

**Cost.** Typing that an earlier release left unsaved under that name is not found.

**Test.** "the editor is never served under the name localhost", in `web/tests/squatter.test.ts`, which failed before the fix.

**Attack.** Another engineer forwarded the editor to another port. `localhost` at that port was led to the peer's own, where on that computer anyone may listen, and a browser takes a code or a token along. It is refused again, as `only_a_local_caller_with_the_token_is_served` requires.
