# Lists that stopped in silence

Most lists have a limit, since a hostile colleague can make any of them long. Each limit was added alone, and many did not say that they had been reached.
Several screens also took "I have no news" for "there is none". Stories showed the first six rows. The rest were found by reading every `take`, `truncate`,
`slice` and discarded error in the API, the commands and the screens. All are fixed.

| Where | What was left out | Now |
|---|---|---|
| `permissions` | All but the last 1,000 acts | The command lists all. The route says that there are more, and takes a higher limit. |
| The same | That a revocation was half of a demotion | A change of role, if a lower grant follows with the same claimed time |
| What changed | A change to the reader's own words, in a document never marked as read | Shown |
| The same | Exhibits, people, names, versions, hubs and resolved comments | Two lists, each with its own bookmark |
| Search | Quoted phrases, words apart, deleted documents, all results after 200 | Found, and paged |
| The same | Every exhibit but a PDF, and files that arrived meanwhile | Word, e-mail and text are read in the browser. Any other is named, with the reason. |
| What changed | That nobody had been heard | The all-clear needs a colleague in sync, a finished visit to a hub, or no colleague at all |
| Alerts, proposals, decisions to drop, excluded exhibits and other operations, collisions, a file's missing revocations, ambiguous names, notices, the outline, *Go to*, mentions, named versions | Whatever was past the limit | Each says that there is more |
| The editor's lists, requests to join, the trustees, the check for damage after a command | A failure to read them | It is said |
| The list of dossiers | That one is damaged or cannot be opened, which read "Still arriving" | It is said |

The cause of the third row was first guessed to be only that the document was called new. With that mended, the comparison still credited the reader with
adding his own words. The version that he was taken to know had his edits, but not the grant by which they count.

The route for permissions was first made whole by default. The cost fuzzer's corpus then showed it growing with the power 1.56 of a history of revocations and
endorsements, so it keeps its limit unless asked. Which step of the explaining is to blame was not found.

Cancel in *Add exhibits* only closed the dialog, and the files were shared all the same. It now stops the loop and the upload. The peer may already have the whole of
the file that was on its way, so the notice names that one.

A removal and a lower grant that one admin signs within one second are called a change of role, which is also their effect.
E-mail is parsed by `postal-mime`, which has no dependencies and is loaded only when one is met. Parsing it in the peer was rejected: that process holds the key.

## What a second check found

| Where | What happened | Now |
|---|---|---|
| The link dialog | It listed 1,000 exhibits in silence. Applying it to a link whose exhibit was unlisted or deleted, or before the list had come, removed the link. | It counts the rest, takes any by its address, and keeps the link |
| A document's collisions | A failed read showed none | Those last listed stay, and the failure is said |
| Search | A colleague's Word file or e-mail was parsed on the page's thread, with no limit of time | A worker parses it, and is ended after 20 s. Elements, attachments and paragraphs have limits, which are named. |
| The same | Charts, diagrams, and pictures in headers or notes were passed over unnamed | The file is named as read in part |
| A paste | Labels such as a. and 4.2 became fixed text unsaid, since only Word's reader told of it | The builder that all importers share tells of it |
| A comparison | The unchanged start of a changed figure was drawn apart, with no author | It joins the rest |

Limits on size alone were considered for Search. They bound no parser's worst case, and a worker can be ended whatever it is doing.

The cost fuzzer's first body for an import of a folder replaced the whole story with one letter. That is a save as large as the attack, and it left one huge collision for the stage that chooses, which then grew with
the power 1.2 to 2 of the history, and its save by up to 4. That was not looked into. The body now adds one letter, as that of `edit` does.

## The full list of permissions

The cost fuzzer now also asks for that list with its limit raised, and so showed the power 1.56 again. To explain each act, every revocation of its author was tried, and the strongest that dropped it was taken.
They are now sorted once for each seat, and the first that drops it ends the search. The corpus passes, and no reason changes.

## Still open

By reading, an act that all of many revocations keep is still tried against each. That and the growth of a choice are a known issue with no test. The latter needs the cost fuzzer to make a choice after the whole story has been replaced.
