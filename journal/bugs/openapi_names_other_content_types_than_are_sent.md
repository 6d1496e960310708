# `/openapi.json` named other content types than were sent

**Found by** an independent test of the clients.

**How it showed.** `/metrics` and `bundled-exhibits` answered with types that it did not list.

**Cause.** One description had the default type, and one answer had none.

**Fix.** Both agree now. The story asks every route that needs only a dossier. Errors were already listed, as each route's `default` response.

**Cost.** None.

**Test.** `testing/stories/run wrong/openapi_names_other_content_types_than_are_sent`
