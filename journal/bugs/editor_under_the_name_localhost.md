# An editor that was opened as `localhost` kept its typing apart, and could be overheard

**How it showed.** By reading, in an attack on [the editor's address](typing_stranded_by_another_port.md).

**Cause.** To a browser that name is another site, with its own storage. It also stands for `[::1]`, where another user can listen while the peer runs, and be sent the token.

**Fix.** The front page leads from that name to the peer's own address (`guard.rs`).

**Older typing.** What an earlier release left unsaved under that name was then never found. Only a page from there can read it, so a window now gets a small page that shows it, and with none goes straight on
(`by_name.html`; "typing that an older release kept under the name localhost is shown"). To hand it to the editor in the address would leave it in the browser's history, and let any site plant some.

**Cost.** It is shown only to someone who opens that name again, and must be copied by hand.

**Test.** "the editor is never served under the name localhost", in `web/tests/squatter.test.ts`, which failed before the fix.

**Attack.** Another engineer forwarded the editor to another port. `localhost` at that port was led to the peer's own, where on that computer anyone may listen, and a browser takes a code or a token along. It is refused again, as `only_a_local_caller_with_the_token_is_served` requires.
