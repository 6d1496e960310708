# Notices covered the Manage buttons

**How it showed.** A review of the editor. An admin's own notices piled up over the list of people.

**Cause.** They floated over every page, as they do over a document.

**Fix.** On other pages they take room below the page.

**Cost.** That page is shorter until they are dismissed.

**Test.** The removal from all dossiers, in `permissions.test.ts`.
