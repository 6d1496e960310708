# Defects that were found, and what holds them fixed

A hostile review of 63699e9 found these. *Before* is what it recorded on real peers. *Now* is the same attack on a release
build, on loopback, on a busy machine. Where the old attack is now malformed, it was adapted: signed with the attacker's own
key, split into several packs, or made by an admin with puppets. The bugs that were found later are in [the journal](bugs/), and these times are from before their fixes. What still works is in [the threat model](../docs/THREAT_MODEL.md#what-is-not-promised).

Tests drive real `tideline` processes, and are in `crates/tideline-cli/tests/cli` unless a path is given. Each is named by its
module and its first words. `make test-attacks` runs those in `hostile` and `never_stopped`. A mark says how a test was seen to fail:

| Mark | Meaning |
|---|---|
| **old** | Run against the old program, it failed because of this defect |
| **broken** | It speaks the new format, so it cannot be run against the old program. It failed when the defence was taken out of the new one. |
| none | It was not seen to fail in this check. Most such tests speak the new format. |

## Saved work lost, or secrets read

| Defect | Before | Now | The fix | Test |
|---|---|---|---|---|
| A pack that grows when it is encoded again | The victim lost a saved edit and a revocation, and nobody could sync with her | The fullest pack that fits an editor's quota is stored, loaded and passed on. Nothing is lost. | Packs are limited by work, which passing them on never adds to | `hostile::lost_work::the_fullest_pack` |
| The same, with the attacker's former key | The same | A former reader's edits are malformed. A former editor's 6,000 forks are taken, and nothing is lost. | The same; only named keys sign | `hostile::lost_work::forks_by_an_editors_former_key` |
| A removed editor guesses ids, and asks which are held | He recovered the newer text in under a second | None of 3 million guesses is confirmed, nor are the true ids | Salted ids; he is answered only from what he may read | `hostile::secrets::a_removed_editor` **broken**; `tideline-node/tests/outsiders.rs` |
| One flipped bit on the disk | A revocation vanished and `verify` passed; a bundle left out edits and claimed to be whole | The bit is put right, and all 61 operations are there. Worse damage is reported until it is mended. | Correcting checksums; an inventory that outlasts the process | `damage::one_flipped_bit`, `a_lost_revocation`, `a_bundle_that_omits` |

## Removals that did not hold

A second review, of e437d16, found these between a notice and its content. [One roster for access](access-roster.md) is the fix for all but the last.
The tests are in `hostile::former_admins` and `hostile::lost_notices`.

| Defect | Now | Test |
|---|---|---|
| A finally removed admin reached a returning laptop first, and kept it for good | The first member to meet it recovers it, even behind 6,000 grants or a seat that his remover had not seen | `a_finally_removed_admin`, `nor_can_he` |
| After a lost or planted notice, people shown as finally removed were served | The list of people is who is served, and one step settles the notice | `an_admin_who_is_let_back_in`, `a_seniors_planted_notice` |
| An admin's flood displaced his removal; his drip delayed it by 93 s | Neither does, and his removal ends their cost | `an_admins_flood`, `relaying_an_admins_drip` |
| An admin whom a notice removes still rewrites the text | So he does, until he is removed afresh | `an_admin_whom_a_notice_removes` |
| A contest was too large to deliver, behind 3,000 grants or against 2,000 puppets | It arrives, and revokes only the puppets' sponsor | `a_contest_arrives`, `a_founder_answers` |

## Honest people stopped

| Defect | Before | Now | The fix | Test |
|---|---|---|---|---|
| An admin restores a backup | All that she signed was refused for good | Her next edit arrives in 0.1 to 0.3 s, and her revocation is applied | Forks cost quota, and accuse nobody | `quotas::an_admin_who_restores` **old** |
| Two copies of a home are online | The same | 240 edits make one fork, and all agree | Each copy follows its own last edit | `quotas::two_copies_of_a_home` |
| A revocation after an import | 76 s late after 5 MB, and 267 s after 10 MB | 0.5 to 1.2 s after either | A quota by author, large enough for any honest day | `never_stopped::a_revocation_after_a_large_import` **old** |
| One's own 500,000 offline keystrokes | 33 s | 1.0 to 1.5 s | The same | `never_stopped::an_editors_million` |
| A member 20 grants deep | Refused | Syncs at the first try | A hello may carry some 20,000 grants | `never_stopped::a_member_twenty_grants_deep` **old** |
| A victim relays an editor's forks | Her next edit took 217 s | 0.3 s. The editor is stopped at 128 forks; after an admin's 20,000 puppets it is 0.4 s. | Authors are charged, and not relays | `hostile::delays::an_editors_forks` **broken** |
| Different junk for each of 65 peers | A revocation took 20 to 46 s | It is enforced as a notice, and applied once the junk that it keeps has come | Permissions have a lane | `hostile::delays::different_junk` |
| An editor imports daily, or restores her own work | Her total for life ran out inside an import, and `import` said only "Saved" | Only more than 55 MB in a day waits, and every command says so | Daily quotas | `quotas::work_beyond_the_quota`, `quotas::an_editor_restores` |
| A removed editor has more work than is kept | `sync` said that both were done | It says what stays behind | | `quotas::an_editor_restores` |
| An editor builds on a reader's set-aside work | The reader showed a text that nobody would take | All converge | A member may hand over their own work that is needed | simulated: `quotas::a_reader_can_hand_over` |
| 200 strangers, during a catch-up | 5 s, 12 s, and twice over 30 s | 0.3 s, as [the journal](strangers.md) records | Few unknown callers are lent a wide window | `scripts/full/strangers.jsonl` |
| More than 32,768 branches | Every sync took 145 s | An editor cannot make so many. With an admin's 34,000, a sync takes 0.3 s. | Tips that do not fit are summarised | `hostile::delays::peers_with_more_branches`, only in `make test-attacks` |

## Cost out of all proportion

The tests on real peers assert nothing about time, so **they would not notice if one of these became slow again**. They check what
is taken, printed and held in memory. The growth of processor time is checked in one process, by the named lines of
`testing/cost-fuzzer/corpus.jsonl` and by `testing/core-tests/tests/check/proof_before_work.rs`.

| Defect | Before | Now | The fix | Test |
|---|---|---|---|---|
| A removed reader's unsigned pack | Saves stopped for 49 s, again and again | While he sends 260 of the fullest in 9 s, the `edit` command takes 0.1 s | A frame pays for its pack's work; finding a name is bounded | `hostile::cost::a_removed_readers_unsigned_packs`; `proof_before_work.rs` |
| Forks that inherit many claims | 1.7 GB on every peer, from an editor or a reader | A reader's are refused. A peer takes 35 MB after an editor's, 56 MB after an admin's, and 33 MB in peace. | Forks share their claims, and cost quota | `hostile::cost::forks_that_each_inherit` **broken**; "forks that inherit many claims" |
| A tangle of void revocations | Every load took 12.6 s | An editor's are refused, and a load takes 0.01 s. A removed admin's stop at 3 MiB. After a sitting admin's 11,600, a load takes 0.5 to 1.4 s. | Only admins sign them; the ledger shares its sets | `hostile::cost::nobody_but_an_admin`, `a_removed_admins_tangle` **broken** |
| An editor writes to 16 peers in turn | 11 times the stated bound | It stops at the one quota | Relayed work drains its author's quota too | `hostile::delays::an_editor_who_writes_to_each_peer` **broken** |
| A removed editor's 41,000 settings | `/excluded` took 46 s, and a keystroke waited as long | `/excluded` takes 0.3 s, `/comments` 0.02 s, and `edit` 0.2 s meanwhile | The settings in force are indexed; views run on a copy | `hostile::cost::a_removed_editors_settings`; "excluded names behind excluded passages" |
| A member relays for a former editor's key | No bound: 150 MB in 5 s, and 2 GB of memory | 512 MiB a day, and admins are told who brought it | A quota for relayed work | `hostile::floods::a_former_editors_key` |
| An appointed admin's `revoke --since` | `/excluded` took 47 s | 0.02 s, on two million operations | A past is walked once for all the reasons | `hostile::cost::thousands_of_passages`; "passages revoked by an appointed admin" |
| Edits that share thousands of links | `log` printed gigabytes, and the peer took 1.1 GB | `log` prints 27 MB in 0.4 s, and the peer takes 40 MB | Every link counts in its edit's size | `hostile::cost::edits_that_share` **broken**; "one large after on every keystroke" |
| A flood of heads | By reading alone: it might push a revocation out of an edit's past | Among 8,203 heads, the revocation is linked | Authors take turns at the links | `hostile::lost_work::more_heads` **broken** |

## People misled

| Defect | Before | Now | The fix | Test |
|---|---|---|---|---|
| Swapped names; a name that looks like a key; a document with no name | The wrong person was promoted or removed, and `export` failed | The editor cannot rename anyone, the promotion asks first, the right person is removed, and both documents are exported | Only admins give names; keys come first | `names::an_editor_who_swaps` **old**, `a_name_never_beats`; `evidence::every_document` |
| `verify` | It passed a tampered file, showed forged rows, and gave no caveat | It asks which is meant, keeps each name on its line, and lists the revocations that a file lacks | An ambiguous subject is refused; names are quoted | `evidence::a_dossier_named_after_a_file` **old**, `verify_says` **old**, `no_name_starts_a_line` |
| The API's token | It was in the browser's arguments | They hold only the path of a private page | A code that works once | `web/tests/entry.test.ts` |
| Dialling the removed | It showed him where the members were | His address hears nothing in 90 s | Nobody dials someone who is finally removed | `tideline-node/tests/outsiders.rs` |
