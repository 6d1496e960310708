# Lines and documents that two laptops imported apart came twice

**Who found it.** A check of exported folders.

**How it showed, and why.** Ann and Ben each imported a copy of one edited folder while they were out of touch. Each import is its user's own typing, so every new line and document was
then there twice. Nothing was marked, since each sentence read as somebody had written it.

| Option | Why not |
|---|---|
| Have an import name what it adds, and show equal ones as one | Whether a character shows would depend on another insertion. Corrections that hang from the hidden copy would have no place, and stored documents would read differently. It would also miss a paste, and folders that were edited further. |
| Have a peer delete one copy by itself | It would sign in its user's name unasked. If the other copy's author were then removed, the line would be gone. Two payments of the same sum would become one. |
| **Mark the copies, and let one choice remove the second** | Chosen |

Nothing new is recorded, so homes that already have such copies are marked too. Two insertions that hang on the same side of one character were made unseen by each other.
Their lines are compared *as they were inserted*, so a correction to one copy does not hide the repeat, and the choice carries the correction over. Lines that are only part of both
insertions must have 16 letters, or a shared "Signed:" would be marked. Documents are compared by their name and first text.

Every wording removes the second copy and rewrites the first. If each wording removed the other's copy, two people who chose differently at once would lose both.

Words that are doubled within one sentence were a collision already, and stay one. Text that two people *type* alike, key by key, is not compared.

**Cost.** Listing or counting the marks now reads every run of the shown text.

**Left open.** Both copies show until somebody chooses, so `wrong/folder_imported_apart_comes_twice`, which asks for one, is still expected to fail.

**Tests.** `folders_apart.rs`.
