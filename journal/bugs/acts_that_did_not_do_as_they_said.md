# Acts that did not do as they said

Each was met by using the product, and each is fixed. The tests are in `trustees.rs` of the command line, and in `permissions.test.ts` and `trustees.test.ts`.

| What happened | Why | Now |
|---|---|---|
| A reader's key, pasted as an admin's new one, made her an admin and removed him for good | Only a higher role was refused | A key that the dossier knows by another name is refused, whether it is a member or removed |
| `replace-key` reported success, and left the new key a reader | Any new key that was a member was taken for a finished replacement | It is finished only if the role and the name have moved |
| A trustee who had lost a duel was promised that a contest lets her back in, and signed one in vain | The page decided for itself what to offer | It shows the peer's alert, and the peer refuses a repeat |
| A stolen key was replaced with the thief's edits left in | The dialog had no choice of moment | It shares that of *Remove as of a moment* |
| That choice listed 300 sentences, so a thief could bury his first | The limit was silent | The list says that there is more, and fetches it |
| A removal from all dossiers gave no warning of unseen work, and stopped at the first refusal | It was a second form | It draws the same warnings, and goes on to the other dossiers |

Refusing every key that is already a member was considered. The second trustee gives just such a key, and so does an admin who has let the new
laptop in by a link. The name is the one recorded fact about whose a key is, so the name decides. A member with no name was at first accepted, as an unknown key is,
which left the same slip open in any dossier that names nobody. It is now refused until both keys have one name, unless the replacement is already finished.
