# Votes from a disk that may be old

## The problem

A trustee's vote that contradicts a forgotten one can undo a final removal. Only a home that knew itself for a copy waited for the other trustees. A disk that was rolled back whole, or a copy whose original stayed in use, voted at once.
And the editor gave a restored trustee no way on, so the very trustee whom he wanted to vote out could stop him by staying away.

## The decision

| Step | Why |
|---|---|
| A vote begins with a round of the other trustees and the hubs, for two seconds at most | A forgotten vote usually comes back, and the rules for voting then see it |
| An operation by the user's own key, which comes from a colleague, a hub or a bundle and which the disk never listed, starts the wait for the trustees | It is signed proof of an old disk, or of a second home |
| A vote is refused while a member has shown a permission operation that has not come | It may be the forgotten vote. The word of the vote's subject does not count, or she could put it off. |
| The preview names whoever was silent, and the user's last known vote | Only the user can remember a later one |
| The editor previews a refused vote, and signs it once a box is ticked | The same risk as `--despite-restore` |

| Not built | Why |
|---|---|
| Always wait for every trustee | One closed laptop would stop every vote |
| Go online for the round when no peer is running | Commands are promised to work offline then. The preview says that nobody was heard. |
| Have the own operation start the listening too | Two laptops with one key would stop each other at every edit |

**What is left** is [a limit](../docs/LIMITS.md): the forgotten vote is only on a silent laptop or hub.

**Tests.** `restored::a_trustee_who_is_sent_work_of_his_own…`, `restored::the_preview_of_a_vote_names…`, `restored::a_vote_begins_with_a_round_of_the_trustees`, the story `access/trustee_votes_while_a_change_of_permissions_is_awaited` and `web/tests/restored.test.ts`.
