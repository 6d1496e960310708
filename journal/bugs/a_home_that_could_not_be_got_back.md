# A home that could not be got back

| What happened | Fix |
|---|---|
| After one start on a new laptop, `recover` said that the home belonged to another key. | A key with no dossiers gives way. It may have been sent to an admin, so it is kept with its records, and the user is told. |
| The prescribed service, `up --no-open`, exited on a sealed home. | It waits in the browser whenever there is no terminal to ask at. |
| Escape closed the recovery phrase, and the page looked protected. | The page warns, and shows it again, until it is confirmed. After a reload, setting a passphrase shows it. The phrase is never stored in the browser. |

**Tests.** `sealing.rs`, and `web/tests/sealing.test.ts`.
