# What the fixes of 0.1.0 cost

These are the costs that a user will meet. Each bug's page in [the journal](bugs/) has the rest.

| Three alternating runs on a quiet machine | `27b17ac` | `f949b562` |
|---|---|---|
| The standard catch-up on the office link, median | 193–195 ms | 216–221 ms |
| Its worst trial | 206–208 ms | 228–239 ms |
| Its bytes for each operation, median | 3.9–4.0 | 6.5 |
| One save during it, median | 2.3–2.4 ms | 2.8–3.0 ms |
| The worst such save | 13–15 ms | 52–72 ms |
| One `tideline edit` on an idle peer, median of 200, at the earlier `9be8d30a` | 8.0–10.3 ms | 8.9–9.7 ms |

The first five rows are from `tideline-lab bench catch-up --flood --typing 20 --trials 10 --link office --seed 1`. The extra bytes are a [preface](../docs/PROTOCOL.md#permissions-never-wait):
the returning admin's log has grown, and might have forked, so her 300 earlier grants and removals are sent to her again, in 41 kB. We have not traced the slower worst save to one fix. A laptop's disk syncs more slowly than that machine's, so the second sync will cost it more.

- **Time.** Each save syncs the disk twice, and makes two more small writes. Importing a 2.5 MB file of which a tenth is new [takes 1.1 to 2.4 s, where it took 0.7](imports.md#what-the-later-fixes-cost).
  Cutting a whole sentence searches its document for a copy, and moving a long passage signs a note for each of its sentences.
  A round trip is added to leaving a removal at a hub, to a restored home's first sync, and to each hop of a removal behind a long history of permissions; a busy hub adds several.
  A large import or a long history leaves a laptop for two colleagues at a time, and the others wait for up to three seconds. On a line that one pack fills for six seconds, a short bulk may come once from each colleague, and on one that a pack fills for four, a long one may come twice.
  `verify` reads every exhibit, `bundle read` each that the bundle carries, and freeing one has both laptops read it.
- **Traffic and disk.** An open dossier that has found nobody dials its members more often: about 180 kB a second among 300. A dossier keeps 64 KiB in reserve for removals. Bundles are as large as their exhibits.
  A colleague who has lost excluded work can have you leave up to 64 MiB of it at a hub. A member's parcel that lacks an ancestor [has you load](bugs/parcel_builds_on_work_set_aside.md) the excluded work that you had set aside or declined.
- **Waiting.** A damaged copy casts no vote and makes no move, and one that has lost a removal, or its inventory, sends nobody anything new, there or in a dossier that was moved from it. So does a moved
  dossier whose old one cannot be read, or that cannot record a removal which missed the move, as none can that an earlier build moved. A restored or copied home, a recovered key that reads a bundle, or a home that has lost only its inventories, hears a colleague or a hub before it
  sends, and every other trustee before it votes. Its open invitations are void. A laptop or hub that runs out of its budget of memory drops the connections that hold most.
  Someone who is out [does not wait for a lost vote on her own removal](bugs/removed_owner_withholds_for_her_own_removal.md), so her work can reach a person whom she had let in, if that removal then falls.
- **Bars.** A copy that has lost an admin's removal also bars whoever is a member only by that admin's revocations, votes or promotions. An admin whom only a barred one has made an admin cannot waive or repeat a removal that missed a move.
  Someone whose readmission crossed a repetition of their removal may be only warned of it, and so may someone whose removal crossed a demotion or a readmission, or repeats one that the laptop has lost.
  An inventory that remembers such a loss has a further list, which no earlier build knows. In a moved dossier, to readmit in a lower role someone whom you have just removed signs two grants.
- **A document** does not open in the editor until typing that an earlier window left is saved or taken over.
- **An exhibit that is undeleted** gets a number if its name has been taken. Destroying one by name first reads the excluded work that is set aside.
- **Freeing a file** is refused while your own copy is damaged, and in a moved dossier until a member of the old one has proved theirs.
- **Moves.** The first command after the upgrade loads every dossier. While a removal that missed a move bars a member, the new dossier waits for the old one to load, and sets no excluded work aside.
- **Hubs and relays.** With two hubs, a post that follows an edit first asks the other, for half a second if that is silent, and for up to 30 s in each round if it may hold a removal. `requests` gives a second hub five seconds.
  At a plain relay, colleagues meet only under the same URL, connecting takes a round trip more, and the relay cannot admit them by a list of their keys.
- **Work to do again.** A yes signs exactly what was previewed, so what the person being removed types meanwhile is excluded. Typing in a sentence that an exclusion changes must be
  typed again, as must what was unsaved when a home is restored to before its page was opened. More merges are marked, in old histories too, and some of those marks are needless: long lines with no stops can count as one sentence, a new clause where a colleague deleted one counts as its replacement, and a row of an old table may be marked because a colleague changed its headings later.
  So is a figure that was typed while a colleague deleted the first row of its table, and typing that waited while its author changed that sentence elsewhere.
  A command between two of a window's saves costs two small durable writes. Clauses that are pasted into a list as whole lines take its numbers.
  Undo refuses more often beside a colleague's later edit.
  Words that [outlive their footnote or item](bugs/words_outlive_their_footnote.md) are marked, so listing collisions reads the deleted text of styled documents.
  A [striking or a numbering that meets a colleague's new text or move](bugs/striking_merges_unmarked.md) is marked. That costs records before such formats, and before edits that follow a colleague's. In an old history, words that a colleague typed inside struck text can be marked needlessly.
  So is a style or an emphasis that meets a move, and words that are revived unseen. Nearly every format now comes after a record of what its author has newly seen, and in an old history a move beside a colleague's format can be marked needlessly.
  So is [a bullet among new numbers, or a clause that loses its number](bugs/numbering_misses_a_paragraph.md) to a new paragraph. In an old history, a few such paragraphs that were added in turn can be marked needlessly.
  Words that two people formatted differently at once are marked too, and Undo does not take that choice back.
  So is text that two people restore from one version, for which each signs notes. An import into a formatted document signs formats, and one for only one of two namesakes is refused.
- **Refusals.** The evidence of an earlier version is refused if it would have to hold later edits, unless those are asked for. So are an import of two files that lead to one document,
  a `revoke --since` from before one's own appointment, the appointment of an admin while someone is barred, and a new passphrase of under twelve characters.
- **The removed** are sent less, so some are only warned of their removal and cannot apply it. They no longer find colleagues on a local network, and nor does an older program.
  A senior who contests a removal excludes its author's long unsent work, until someone restores it, and voids an unsent appointment that followed that work. `revoke --since` a vote, a second revocation or a motion to restore a trustee goes by the order of arrival.
  A removed trustee may have to wait for the sitting trustees' votes before she can cast her own.
- **`sync` at a hub** fails while the disk has no room for what is waiting there. A mailbox's record also lists the work that its parcels failed to bring, and keeps a loss until a `sync` has mentioned it, which may be after the work has come again.
- **Right-to-left text.** Marks of direction are drawn as dots and not obeyed, exports and the clipboard leave them out and say where, the boxes for comments and names drop them, and a table's first column is always on the left.
