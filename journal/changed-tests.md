# Changed tests

A test that was wrong may be replaced only with one as strict, and someone who did not write the change must check that. This is that check
for the changes from `27b17ac` to `9be8d30a`. **It was made by reading, and nothing was run**.
The audit's and the lab's other changes were [checked earlier](promise-checks.md#the-audits-checks-put-back).

## Weaker, and since put back

Each remedy has been applied and passes. Another engineer has since read those that were applied, found each to be as described here, seen the mutant caught, and put back the audit's storms.

| The test | What changed | Why | As strict? | The remedy |
|---|---|---|---|---|
| The model's `a_counted_edit_has_a_standing_grant…` | A revocation is excused if it is in the edit's past. It used to have to be in the grant's past, or waived. | Version 4 of the rule | **No.** It now catches an edit beside a waived revocation, but passes one that *follows* its author's removal with no new grant. | Both conditions: the grant follows or waives the revocation, and the edit follows it. |
| `an_admin_who_restores_a_backup_a_hundred_times…` | Nothing, but a removal now leaves out its author's unsent import | Its neighbours were given `link_backlog`, and it was missed | **No.** Its removal no longer follows the import. | `link_backlog` between the import and the removal |
| `make cost-mutants` | The line that "Views run on the dossier's thread" replaces is gone | Views moved to a queue for each dossier | **No.** The run stops there, and CI does not notice. | The mutant, on the new line of `service.rs` |
| The audit's storms in CI | They need not test any promise. Storms used to be repeated until one tested ten. | A drill now tests all nineteen | **In part.** The drill is stricter, but has no random faults, and a storm that tests little passes. | The search for a storm that tests those ten, beside the drill |
| The lost charter that needs two removed trustees | It moved from a model to real sessions, with a third turn, a second case and a check for leaks | The fix is in what sessions send | **Nearly.** It never asserts that a charter is lost, so it would pass if the notices were ignored. | That assertion, after the notices are imported |
| `a_choice_leaves_alone_what_a_side_went_on_to_type` | Ann's wording need only begin with her words. The result must have one rent, and no 900. | It had accepted both rents | **Stricter in the result, looser in the wording.** Ben's sentences could be doubled. | That her rent shows, and that each of his sentences shows once |
| `a_lost_manifest_loses_nothing` | The statuses are compared without their caveats, of which one must be about listening first | A home that has lost all its records counts as restored | **Nearly.** A second, false caveat would pass. | That there is just one |
| `kept_notices`, with no reserve | The inventory is deleted too | It now has a reserve of its own | **The same assertions, on another fault.** No case has an inventory but no record of notices. | That case, in which the person must still not be served |

## Weaker, as the cost of a fix

These cannot be put back while the fix stays.

| The test | What changed | Why | As strict? |
|---|---|---|---|
| The simulator's healing (`withholding.rs`) | A laptop that lacks a removal may accept the loss, and all then get ten more seconds | The old check demanded [the leak](bugs/barred_person_reads_through_colleague.md) | **No: such work misses the ten seconds until a person acts.** [The excuse](simulation.md#what-is-excused) is narrow, and all else must have come in the first ten. The time that is reported is that of the second spell alone. |
| The audit's *told* | Fallen revocations narrow what is owed, and a fallen grant earns no text | [A fall widened what was sent](bugs/fallen_revocation_widens_reading.md) | **No.** More people may be left with only a warning, which is still required. The bound is the system's own new one, so the check cannot show that it is too narrow. |
| The lab's `awareness.rs`, and the puppet in `a_member_who_was_promoted_or_added_since…` | The same. The puppet need only have word of its maker's removal. | The same, and [a puppet is sent no text](bugs/puppet_reads_past_its_makers_removal.md) | **No**, in the same way. The second now also asserts that the puppet has no text. |
| `random_choices_do_as_shown…` | The list need not grow shorter if fewer sentences are marked | [An entry can come apart](bugs/choice_repeats_words_or_settles_nothing.md) | Weaker in that, and stricter in that nothing new may be marked |

## As strict

| The test | What changed | Why | As strict? |
|---|---|---|---|
| The simulator's `cut_off.rs` | It lifts the bars as well as accepting the loss | A bar now outlasts that | Yes. The two steps do what the one did, and everyone must then converge. |
| `a_newcomer_for_whom_the_quota…` | Seven eighths of the quota are spent, where it was half | First copies may now use more | Yes. A new test spends half, and requires the copy. |
| The mailbox's pauses | Over 20 of 40 visits must pause, where it was over 10 of 20 | The first seven losses are now made good at once | Not alone, since it allows 19 posts where it allowed 9, and it was changed with the limit that it tests. With the new test that pins each pause to the second, it is stricter. |
| `evidence_of_an_earlier_version…` | A colleague must refuse, and the author must give the exact file | Only an author can sign in mid-stretch | Yes, for what is disclosed. It no longer asks a colleague for an exact file, which none can make. |
| `a_member_hundreds_of_grants_deep…` | Its precondition measures the chain uncompressed | That is how a hello carries it | Yes |
| The cost fuzzer's evidence route | It asks for the later edits too | It might be refused otherwise | Yes. It measures the packing, as before. The refusal is not measured. |
| The cost fuzzer's `/sign` | The route is left out | It needs an outline | Nothing is lost, since no outline was ever sent. But it was a gap, since the editor signs by this route. It is now asked. |
| The audit's excuse for a `.part` | Someone removed may finish a file if they had every byte | They were given nothing | Yes. The recorder hashes it before the last fetches, and a member gets no excuse. |
| The false holder in `outsiders.rs` | It answers again when it is dialled again | A fetcher may now come back | Yes, with the same lies and the same patience |
| The lab's homes | Those built from copied records are anchored | They were taken for restored | Yes. They start as they did. Only the building of a home does this, so a scripted restore is left to be noticed. |
| Tests that gained `link_backlog`, the import in `lane.rs`, and `worlds.rs` | The removal is made to follow the long import | It would leave it out | Yes. That keeps the hard case. |
| Tests of a killed move | They build the state that a kill leaves | The moment is too short to hit | Yes, with the new test that really kills one |
| `a_lost_revocation_is_reported…`, `an_admin_whose_removal_was_lost…`, `…a_restored_backup_lost`, `another_dossiers_file…` | Each asserts the new refusal, and then the old outcome | They asserted the bugs | Yes |
| Tests that expect *announced*, *contestable* or *waived*; `nothing_is_signed_that…`; the flood's alert | Their expected answers | Each old answer was a bug | Yes |
| The store's blobs | Damage to the hash tree has a test of its own | It is now rebuilt | Yes |

No test was deleted without a successor, none was newly ignored, and no script's deadline grew.

## Loosened before `27b17ac`

These checks were weaker than the promises when the fixing began.

| The check | Is it restored? |
|---|---|
| The benchmark of getting online favoured the hubs | **Yes.** That now takes `--favour-hubs`, which no story gives. [One run](bugs/crowd_jams_its_hubs_line.md) has been timed without it. |
| The siege's clock stopped before the digests were compared | **Yes** |
| `make check-rule` searched smaller histories | **In part.** *Unruly* is back at 20 operations and 7 keys. The other two claims are back at 15 and 6 in its last two lines, but [nobody has run those to the end](checking-the-rule.md). |
| The audit took any charter for a contest, and any vote for a `confirm` | **Yes** |
| CI's storm could leave nine promises untested, and had no hub | **Yes.** A drill with two hubs tests all nineteen on purpose. Storms still go on until one tests the other ten, as eight of fourteen did, and one more has a hub. |
| The oracle for needless marks; the bound of 1,024 on compression | **No, on purpose.** The bound is part of the format, and a needless mark hides nothing. |
| The audit excused a member who was cut off by a lost notice | **Yes** |
| The simulator excuses that member until one step is taken, and a day with no admin | **As far as can be.** Trustees must now appoint an admin, and [the other excuses](simulation.md#what-is-excused) go by the simulator's own records. |
| The lab handed out addresses again, and retried in silence | **Yes.** Each retry is reported. A home gets one address book, in place of the days that the lab skips, and none after a restart, a restore, damage or a wipe. The same goes for the fleet's laptops. |
| Scripts allowed 120 s, or 25, where ten are promised | **Yes.** The 25 s are for 2.2 MB on 1 Mbit/s, which cannot cross in ten. That check stays, and the same absence must now also take under ten on 2.5 Mbit/s: it took 8.3 s. Only a full-size copy that was damaged or wiped has no deadline. `make test` extends the small scripts' deadlines, and CI also runs them as written. |
| Long checks were outside CI | **In part.** The attacks, but for a year of imports, the damage tests and the audit's storms are in it. The full-size scripts, the networks, `check-rule`, the mutants and the fuzzers are too long for it. |
| No simulated or audited peer had a snapshot, and the audit neither formatted nor moved text | **Yes** |
| Tests of cost on real peers assert no time. The fleet of 40,000 ran an older protocol. | **No.** Cost is asserted in steps, by the cost fuzzer, which now asks `/sign` too and [found a stall](bugs/a_yes_holds_up_saves.md) there. That fleet needs many machines. |
| Three flaky tests: random choices, the demo, and a waiver in a storm | **Yes**, each at its cause |

## Changed from `5d596bdb` to `a0d95c5f`

An engineer who wrote none of these read every change to an existing test, listed by its author or not. Three are weaker, each as the cost of a fix.

| The test | What changed | Why | As strict? |
|---|---|---|---|
| `a_revocation_overtakes_a_long_import_and_is_passed_on` | Its three round trips are lengthened by the time that the bare operation takes on a line of 24 kbit/s | The notice and the operation are now one frame, so that neither arrives alone | **No, and the old test was not wrong. It has been put back**, and [the system changed](bugs/removal_lost_with_its_authors_disk.md) to pass it. |
| `an_exhibit_follows_an_escape_whose_pointer_has_been_excluded` | The file must stay until `--trust-mover`, and `status` must say why | A ticket alone bringing it [was the leak](bugs/false_move_draws_out_exhibits_and_removals.md) | **No.** It now takes a person's step. |
| `the_items_of_a_list_stay_apart…` | Its items are short, or end in a semicolon, or come before a bullet | Its first item could not be told from [a wrapped line](bugs/sentence_cut_short_is_unmarked.md) | **It was weaker, and is put back** as it stood, by [a further fix](bugs/long_items_of_a_list_collide.md). The changed one stays beside it. |
| The tests in `discovery/call.rs` and `net/local_network.rs` | The listener takes the caller for a colleague | Nobody else is answered | **No.** A newcomer now needs an introduction, and [some members were no longer met](bugs/removed_member_is_answered_on_a_wifi.md). |
| The thief of a hub's disk, and the attackers' tally | The thief read only the first pack of a frame, and the tally none that came bare | Packs now go with notices | **They were weaker, and are put back.** Both now read every pack. |
| `after_a_flood_of_strangers_from_one_host…` | 600 strangers must be answered, where they had to be refused after 512 | [Nothing is kept of them](bugs/endpoint_remembers_every_key.md) | Yes. The refusal was only there to bound memory, and two tests hold that to its old limits. |
| `leaks_to_a_false_successor` | Ben's first sync may fail | He sends nothing while he cannot record a bar | Yes. It then has him send, and looks for the leaks again. |
| `a_forged_or_replayed_revocation_bars_nobody…` | Not even an admin's forgery is believed | It asserted the bug | Stricter |
| `nobody_is_stranded_by_a_lost_removal_that_needs_work…`, `a_backlog_is_left_out…` | The disk is lost as the word arrives, and a contestable removal leaves the backlog out | That is the fix | Yes. The senior must be out, and a new test tries 200 other moments. |
| `a_bundle_brings_word_of_the_removals…` | The removal keeps an edit that Ben lacks | Otherwise he would have no mere notice | Yes. That keeps the hard case. |
| The story `many_removals_clog_a_dozen_hotel_lines` | It is now `scripts/small/many-removals.jsonl` | It is fixed | Yes: the same steps, seed and ten seconds |
| `moving_killed` | It rots two copies in different segments | Some seeds chose the same one, which nothing could mend | Yes |
| The sessions of `marks.rs` | There are more last choices if there are over 40 collisions | The new sessions leave more | Yes. The old sessions needed no more, and the kept survey is now checked too. |
| "an editor whose work is beyond the quota…" | It requires exactly the alert that the work is cut short | [It passed only by a race](bugs/flaky_removal_beyond_the_quota.md) | Yes |
| "the browser is started with only the path of a private page" | It takes the token from the peer's answer | The token is no longer stored | Yes |
| `every_file::`, the meddlers' kinds of frame, `none_of_many_connections_falls_silent…`, `a_passphrase_that_could_be_guessed…`, `a_mover_whose_new_dossier_names_no_origin…` | More cases, or fewer excuses | | Stricter |
| The other tests that were expected to fail, and are now ordinary | Some moved, and most gained cases or assertions | They are fixed | Yes. Each keeps its first case. That of two links asks for rival formats, where it asked for wordings. |

## Changed from `a0d95c5f` to `c08352a6`

Another engineer, who wrote none of these, read every change to an existing test, and ran none of them. The first row is older, and had not been checked.

| The test | What changed | As strict? |
|---|---|---|
| The audit's *synced* | A sync is excused if its answer had a caveat *and* one of the two has word that either is removed | Yes. [The old check was wrong](promise-checks.md#5d596bdb-before-the-last-round-of-fixes), and the promise allows any caveat, so this still asks more. A doctored record shows that neither excuses it alone. |
| `an_endpoint_keeps_nothing_of_keys_that_have_long_gone` | One key first makes 2,700 calls, since [a bounded cache grew at a random point](bugs/flaky_departed_keys.md) | Yes, for what is kept of each key: the crowds and the limit are the same. A list that grew with each *call* could now have room for the second crowd, and go unseen. |
| `a_preview_that_was_asked_for_before_a_restart_is_not_given` | It holds the handshake up, since it passed without its fix | Stricter |
| `isLetIn`, in `squatter.test.ts` | It also reads the page with `only-if-cached`. A fetch that fails now yields nothing, where it failed the test. | Stricter. Whatever he can read is still tried. |
| `editor_address.rs`, `api.rs`, `shown.test.ts` | Lost and spoilt records, a forwarded port, and `cat` | Stricter. Every old assertion stays. |
| The tests in `socket_owner.rs` | They call the function that reads the table again | Yes. The new one beside them holds [a looser rule](bugs/owner_outside_the_system_is_locked_out.md), that an unlisted far end is let in. No old one denied that. |
| `only_a_sitting_admins_invitation_makes_a_newcomer` | Its grants are encoded and decoded, and it says which are spent, where it said who is named | Yes, with the same cases. It does not test how a summary finds the spent grants. |
| `a_revocation_overtakes_a_long_import…`, `the_items_of_a_list_stay_apart…` | They are put back | Yes. Each is as at `5d596bdb`, letter for letter. |
| The thief and the attackers' tally | They read every pack | Stricter |
| The hostile hub; the tests in `mask.rs`, `question.rs`, `many_removals.rs` and `long_ledgers.rs` | They follow a changed function, or share a helper | Yes |

The same engineer read the restored storms of the audit, the lab's address books, the scripts' deadlines and the cost fuzzer's `/sign`, and found them as described above.

## Changed after `c08352a6`

| The test | What changed | As strict? |
|---|---|---|
| The audit's *authentic*, and its working out of links | A link may answer a choice, and may then lead to a colleague's address. [Rival formats](bugs/rival_formats_are_unmarked.md) are settled so, and every storm failed without it. | Another engineer agreed that the old test was wrong, but found that the first change let one choice excuse any number of links. As they asked, each is now set against one choice, and a doctored record shows it. |
| The audit's *exhibits* | Someone whose [readmission is stranded](bugs/readmission_lost_with_its_authors_disk.md) must be able to fetch, where they must not, since serving [goes by the access roster](../docs/PROTOCOL.md#permissions-never-wait). | Another engineer agreed that the old test was wrong and that nothing had leaked, but found that the first change took the peers' word for it. As they asked, the record must now have the lost grant or contest, and a doctored record shows it. |

A third engineer found both changes still a little looser than the tests that they replaced, so they were made again. A fourth has read these beside the checker of `5d596bdb`, and ran no test. Their three remedies were applied, and a fifth engineer read those. The gaps that this table still shows are [closed below](#the-last-gaps), where each remedy has a doctored record.

| The test | What changed | As strict? |
|---|---|---|
| *authentic* | A link to a colleague's address must be on words that had been linked to that address and to another. It uses up one acknowledged choice, or one unanswered choice, and never an unanswered attaching. | Yes. The old test was wrong, since it could not work out such a link. It let an acknowledged choice have any content, so the new one asks more. |
| *exhibits* | A lost readmission counts only if no revocation that stands was first heard of after it. A held grant that is excluded counts too, if its author has such a readmission. | **Nearly.** The old test was wrong. The second case ends the false failure of a storm in which a lost contest made its author's held grant count. Every member must still say that they serve on a notice. But neither case asks whether the lost operation would have won. Nor does the second ask why the grant is excluded, or whether a revocation that stands came after it, so an outdated grant can excuse a fetch. It follows only one author, so a longer chain would fail a storm wrongly. |
| *convergence* | The old test was wrong where a disk loses a removal that nobody else holds: it demanded [the leak](bugs/barred_person_reads_through_colleague.md), and so failed a storm now and then. If the record shows that removal and that harm, the first ten seconds must deliver everyone else's work to all. An admin then repeats the removal, as the hint advises, and the old test applies in full. No seed, limit or fault changed. | **Not quite.** The old test was wrong there, and a laptop's word alone excuses nothing. Only a bar of someone who is still a member by the model now counts, and *told*, *blameless* and *collisions* judge both calms. But the model reads no notices, and an unanswered removal is still taken for lost. So the excuse covers a lost removal that stands by its notice, and an unanswered one that arrived and was taken back. Withholding for either [is a bug](bugs/work_withheld_for_a_removal_that_was_not_lost.md), which only the simulator and the tests of the sync crate would catch. |
| *access* | Two readings show that no notice came between the answers only if their applied rosters are equal too. In storm 13204 the first was torn by a removal, and a contest's notice then came between two answers of the second. | Yes. The record bears that out, and has the alert in the next reading. With equal logs, only a torn reading has another applied roster, and the pair after it is still judged. |

## Changed with the links of an appointment

| The test | What changed | As strict? |
|---|---|---|
| `link_backlog`, in the tests of the sync crate and of the command line, and `worlds.rs` | The appointment is signed as if a colleague held its author's work, since [it would now leave that out](bugs/removal_lost_with_its_authors_disk.md). Its links are as before. `to_repeat_a_stranded_removal…` now calls it too. | Yes, by a second engineer. With all its author's work noted as shared, the grant takes the same links as before. |
| `a_backlog_is_left_out_of_all_but_the_grant_of_an_admin` | It is now `…of_every_permission_operation`, since that is the fix. Two new tests hold what a new admin can reach. | No, by design: one expectation is reversed. What it guarded is now `an_admin_who_was_appointed_offline…`, which is expected to fail. |
| Three in `lost_disk.rs` and one in `secrecy.rs` that were expected to fail | They are ordinary tests, and two assert more | Yes. Their stories are the same, or have more text in them, and so are their limits. |
| `a_new_admin_cannot_reach_back_to_long_work…` | It expected a refusal that came whatever the grant linked. It now signs the revocation unchecked, and expects the text to stay. | Yes, and stricter, by another engineer's reading. The old refusal was certain, since the work after the report includes the grant itself. The same unchecked revocation does reach back in `an_admin_who_was_appointed_offline…`, and `since_is_refused…` still holds the refusal. |

## Changed after `f388a7ea`: the editor

| The test | What changed | As strict? |
|---|---|---|
| The tests in `socket_owner.rs` | They ask whether a far end is ours, where they asked whether it is another's. One that no reading lists is [no longer ours](bugs/another_user_is_unknown_off_linux.md). | Yes. Every case that was refused still is, and one more. The one reversed assertion is the fix. |
| `a_home_keeps_its_editors_port_or_refuses_to_start` | It also deletes both records | Yes. Every old assertion stays. |
| `a_figure_that_marks_of_direction_would_reverse_is_quoted_as_typed_when_it_goes_out` | The file must [lack the marks](bugs/marks_of_direction_leave_in_exports.md), where it had to keep them, and importing it must leave them in the document | Yes: it still compares the whole file, and the warnings. But the old assertion also stood for losing no honest mark unawares, which the new one [held only in the easiest case](bugs/honest_marks_of_direction_go_in_silence.md). New tests hold the rest. |
| The two known bugs in `misplaced.test.ts` | They are ordinary tests, and the second also settles its mark | Yes. Their steps and assertions are the same. |
| `the_owner_is_known_on_a_system_that_has_no_table_of_sockets`, `the_hunks_of_any_two_texts_turn_one_into_the_other` | Each keeps its assertions and has more | Yes, and stricter, by another engineer's reading. The seeds are the same. The first passes without a check if it can bind neither address, where it used to fail. |

## The tests of moves, after `f388a7ea`

| The test | What changed | As strict? |
|---|---|---|
| `moving*.rs` | Their repeated steps are now in `moving_steps.rs`, and the two random tests take `FIRST_SEED`. The seeds that CI plays, and every assertion, stay. | Yes. Every changed line was compared, and each step does what its copies did. |
| `a_mover_whose_new_dossier_names_no_origin…` | It is in `moving_ties`. The pointer alone now bars him, so it also asserts that he is still trusted, which only the damaged record's copy says. | Yes. It keeps both assertions and adds that one. |
| The three known bugs of moves | They are ordinary tests. In `a_removal_holds_though…` the new dossier has some text before the removal. | Yes. Each keeps its steps and its assertion. The text makes that one stricter, since the founder's first edit now comes before the removal, as in a real move. |
| `a_flood_does_not_let_its_author_blame_the_mover_for_an_undone_grant` | Cat is let in by the new dossier's id. Its name is rightly ambiguous if Anna has by then heard that her pointer is excluded, which was a race. | Yes, by another engineer's reading. The old test was wrong to count on the name. The grant, the second move and every assertion stay. |

## Changed with the introductions

| The test | What changed | As strict? |
|---|---|---|
| `a_newcomer_behind_a_thousand_made_up_keys_is_heard_within_ten_seconds` | It drove the queue alone, where her key has nothing to show, so no fix could pass it. It now runs real peers and a real hub, in `hub_abuse.rs`, with as many keys and the same ten seconds. | Yes, says another engineer. The flood is as large and goes on, and the ten seconds now include the handshake and her grant. |
| The tests in `network/introductions.rs` and `discovery/introduction.rs` | Their helpers follow the division into parts. The cases are the same, with one of 193 grants added. | Yes, says the same engineer. No assertion was dropped. |
| `a_running_peer_follows_a_hub_that_has_moved_to_another_address` | It demanded [a wrong answer](bugs/left_at_a_hub_that_a_member_does_not_know.md): that all was left for two members who could not know the new address. They now join with a fresh ticket first, and Ann makes one more edit. Its assertions and limit stay. | **Nearly,** by another engineer's reading. The old test was wrong, and the timed edit is judged as before. But Ann now also writes before the first wait, so it no longer shows that the change of hubs alone takes her to the new address. The remedy is to wait, before the tickets, until her status names those who do not know the hub. It now does, and until the hub at the new address has had a request, since her status may rest on a visit to the old one. With that it is as strict, by a third engineer's reading: the hub's count starts afresh, and nobody but Ann is running. |
| `a_copy_is_not_said_to_be_left_at_a_hub_that_was_listed_after_the_link_was_made`, `a_link_still_works_once_its_hub_has_been_replaced` | The first is an ordinary test. Each also asserts what `approve` says. | Stricter, by another engineer's reading. Every step and assertion stays. |
| `work_is_not_said_to_be_left_at_a_hub_of_which_a_member_cannot_have_heard` | It is an ordinary test, which also asserts who is named, and that a fresh ticket ends that | Yes, and stricter, by another engineer's reading. The story is the same, and `shortfall` still asserts that the work is not counted as left. |

## The tests of marks, after `f388a7ea`

| The test | What changed | As strict? |
|---|---|---|
| `two_who_delete_a_clause_get_no_mark_though_one_writes_another_that_begins_alike` | The other clause is written at the end. In the deleted one's place it is a replacement, [which must be marked](bugs/replaced_sentence_undoes_a_deletion.md). | Another engineer agreed: the old case is now rightly marked, and the new one still fails if a mere likeness of beginnings is taken for a move. |
| `a_clause_that_is_written_again_long_after_its_cut_has_still_moved`, `half_a_sentence_is_marked_though_it_was_once_a_sentence_by_itself` | They are no longer expected to fail, and have more cases. The first writes at the end, so that it cannot pass as a replacement. | Yes, and stricter. |
| `a_long_excluded_paste_in_a_moved_clause_hides_no_mark`, `a_mark_outlasts_a_move_whose_source_is_too_long_to_read` | Their long texts are measured by the budget that replaced their limit, and are eight times as long | Yes. Each is still longer than what may be read. |
| `any_notes_of_runs_leave_the_same_marks…`, `a_survey_is_not_quadratic_in_the_moves_from_one_place_or_to_one`, and the seeds in `marks.rs` and `sentences.rs` | One shares a helper, and the others have more cases | Yes. The helper draws the same notes from the same seeds. |
| `no_edit_clears_the_mark_of_a_sentence_that_is_too_long_to_read_in_a_save` | It allowed two notes for a word. It now demands exactly four before the first keystroke, and none after, which is [the cost of a fix](bugs/new_sentences_part_a_doubt_from_its_sentence.md). | It allows the two notes that the fix costs, and is otherwise stricter: the count is exact, and every assertion about the mark stays. |
| `cutting_a_marked_sentence_within_a_disputed_phrase…` | It [passed without its fix](bugs/cut_phrase_loses_half_its_mark.md). Nobody now deletes, it cuts at four places, and it checks both figures. | Yes, and stricter, by another engineer's reading. The old cut is the first of the four. The form in which both delete is no longer played. |
| `a_clause_has_still_moved_among_more_text_than_a_save_searches` | The case that was expected to fail must now hold. One of two million characters is expected to fail in its place. | Stricter, by another engineer's reading. Either smaller case would fail with other words than those expected, and so fail the test. |
| The simulator's `cut_off.rs`, `withholding.rs` and `losses.rs` | [What is excused](simulation.md#what-is-excused) goes by the simulator's records, and trustees must appoint an admin. Seed 17,279 moved to a test that also forbids withholding. | Another engineer read them. **Stricter, but for one thing:** a laptop that withholds owes only what survived all its lost blocks, even one that was mended long ago. The test of 17,279 asserted nothing about withholding before. |
| The simulator's `appoint_admin`, and `trustees_who_are_all_removed_appoint_an_admin` | Trustees take up to four turns, name drops and repeat a lost charter as their alerts offer, and from the second turn get a bundle if they have only word of the motion. Removed trustees [are no longer excused](bugs/removed_trustees_vote_in_vain.md). The seeds and the assertion stay. | **Stricter in who must succeed, and looser in how,** by another engineer's reading. The old trustees were wrong to ignore steps that their alerts offered. But trustees who are members had to succeed with one vote each and no bundle, and now have the further turns and the bundle too, on day 3,857 as on any other. The bundle is a colleague's whole copy, and the simulator works out the need itself and reads no alert. Day 40,804 passes only with it. The remedy, [since applied](#the-last-gaps), is to fail a day on which a quorum of members needs a second turn. |
| `different_junk_for_every_peer_at_once_delays_a_revocation_by_under_ten_seconds` | It required the admin to end with over 128 MiB, which she reached only by [being sent what she had excluded](bugs/floods_delay_agreement_on_a_removal.md). It now requires less. A second test removes once she holds that much, and keeps every old assertion. | Yes, by another engineer's reading. The old bound was no promise, and only showed that the junk was large. The first test keeps the old timing, three round trips and ten seconds, and the second shows that the same attack is that large. The second alone would be easier, since the junk has spread before the removal. |
| `stops/crowd_jams_its_hubs_line` | It no longer passes `--favour-hubs`, which makes it harder | Yes, by the same reading. It is expected to fail, and can now also fail for want of processors, so a failure says less about the hub's line. |
| The fleet's gauge | It counts only the processors on which the fleet may run | Yes. Only figures and plots use it, and no verdict does. Earlier figures of a fleet on some of a machine's cores cannot be compared with it. |

## Other changes after `f388a7ea`

An engineer who wrote none of them searched the changes up to `09701855` for any that the tables above leave out, and ran nothing. No limit was lengthened and no seed was dropped.

| The test | What changed | As strict? |
|---|---|---|
| `a_removed_trustee_is_told_that_the_last_admin_has_gone…` | It was expected to fail. It now has a secret that must not reach her, and goes on to an appointment. It no longer asserts that Dee knows that no admin is left. | Yes. Ann must still know, and can have heard it only from Dee. |
| `a_file_that_is_given_on_a_notice…` and `a_link_to_a_rivals_address…`, among the audit's doctored records | The first adds an outdated grant. The second doctors a real choice, where it made one up, and counts the breaches exactly. | Stricter |
| The two of `concurrent_appointments…`, `packs_are_stored_in_proportion…`, `new_sentences_in_the_middle…` and `a_moved_dossier_opens_without_waiting…` | They are no longer expected to fail | Yes, with the same steps and bounds |
| `random_choices_do_as_shown…`, and `seeds` in the core's tests | There are two more seeds, and `FIRST_SEED` can move the range | Yes. It begins at zero unless that is set. |
| `damaged.rs`, `left.rs` and `shelter.rs` in the mailbox's simulator | They tell `reach` that every member knows the hub | Yes. It used to assume that. |
| `dead_ends.rs`, `removed_trustees.rs`, `turns.rs`, `lost_disk.rs`, `lobby.rs`, the outline's tests, the lab's homes and the editor's `holdSaves` | They share a helper, or follow a changed function | Yes, with the same values |
| `a_removed_admins_made_up_guest_is_not_shown_who_has_lost_a_seat` | It has the notices found, as [only a peer that is online does](bugs/every_request_reads_the_whole_ledger.md), and makes its assertion again after a grant | The reviewer asked for the first change. The second only adds. |
| The *bad-wraps* part of `scripts/small/mailbox.jsonl` | The saboteur no longer visits the hub before he turns. His first visit [now posts a report](bugs/left_at_a_hub_that_a_member_does_not_know.md), with a sound key, which left him no new key to spoil: the fault never happened, and the script said so. Both checks and their limits stay. | Yes, by another engineer's reading. The first check proves that the fault occurs. |
| `two_homes_reach_each_other_only_once_both_have_sent` | The server sees the second home at another port. Binding one port twice failed once with "address in use", probably while another test's child still held it. Every assertion stays. | Yes, by another engineer's reading. These routers keep a port whatever the destination, so the server sees the same address at either. Neither home has yet sent to the other, so the first datagram must still be dropped. |

## When appointments came to link a backlog again

The first six follow [that fix](bugs/new_admin_reaches_back_to_a_backlog.md). An engineer who wrote none of these read them all, and searched the changes from `2d1dc830` to `7212e23c` for any that were left out. No test was deleted, no limit lengthened and no seed dropped.

| The test | What changed | As strict? |
|---|---|---|
| `a_backlog_is_left_out_of_every_permission_operation` | It is `…of_all_but_the_grant_of_an_admin` again, with its earlier expectation | Yes. The three other steps are judged as before. The old expectation of the fourth was the bug itself, and the opposite is now required. |
| `link_backlog` in the tests of the sync crate and of the command line, and the simulator's `worlds.rs` | The grant that ties the backlog in is to a reader. A removal would now be signed beside an appointment, and those tests would pass untested. | Yes. A reader's grant links the same work, and the removal still follows it. |
| `nobody_is_stranded_by_a_lost_readmission` | An editor's readmission must arrive without the backlog, as an admin's had to. An admin's must now be lost whole, and still strand nobody. | **As strict about stranding, but it asks less for an admin,** whose readmission had to survive the disk. It could do so only by leaving the backlog out, which was the bug, so this cannot be put back. It is that fix's recorded cost. |
| `a_vote_is_not_stranded_with_the_readmission_that_follows_it` | It readmits an editor, since an admin's grant no longer goes ahead | **No.** It dropped the very case for which it was written, and that case still passes. The checker put it back beside the editor's, and Bob may now hold no notice at any moment, where only the last was judged. A tester read that remedy, and found it stricter. |
| `whoever_left_a_backlog_out_of_an_appointment_can_undo_its_exclusion` | It chooses the appointment's links by hand, as an earlier version signed them | Yes. It reaches the same state, and every assertion stays. |
| `a_new_admin_cannot_reach_back_to_long_work…` | It required a caution when offline. It now requires the text to stay then too. | Stricter. The caution is gone with the risk that it named. |
| `nobody_is_stranded_by_word_that_only_a_removed_person_passes_on` and `a_trustee_is_not_asked_to_back_two_charters_by_turns` | They are no longer expected to fail. Their steps and assertions are the same. | Stricter |
| `a_replacement_is_marked_though_its_author_has_just_retyped_a_like_clause` | It was expected to fail, and sought the replacement among the wordings on offer. Those are only the other wordings, so it failed even with no like clause. It now requires a collision at the replacement whose wording removes just that, and no mark on the retyped clause. It adds that control, and a like clause that is new. | Stricter. The old test was wrong, since a collision does not list the wording that shows. The old story is the first of the three. |
| `a_colleague_can_fetch_a_file_in_the_old_dossier…` and `an_old_summary_that_is_put_back…` | The first is no longer expected to fail. The second shares its steps with a new test. Both keep every step and assertion. | Stricter, and the same |
| `an_admin_who_was_appointed_offline…`, `nor_does_a_trickle_hold_up_a_longer_bulk_that_fits_the_line`, `a_clause_that_is_cut_long_after_it_was_rewritten…` and `a_clause_has_still_moved_among_more_text…` | They are no longer expected to fail, and had not been listed | Stricter, with the same steps and bounds |
| The test of when a former hub expires, the helpers of `bounds.rs` and `invitations.rs`, and `stops/overloaded_peers_miss_ten_seconds` | A constant moved, helpers are shared, and a description changed | Yes, with the same values |

## Changed with format 5

| The test | What changed | As strict? |
|---|---|---|
| `old_formats.rs`, the store's tests of its version, and those that name the protocol | [Each version is one higher](bugs/last_release_is_not_refused_by_name.md): the present one is 5 for a home and 6 for the protocol, and the later one that must be refused is 6. The test of an earlier peer is run for `tideline/5` as well as 4. | Yes, with more cases, by a tester's reading. |

## The last gaps

These close what the tables above found to be looser than the tests that were replaced. No seed, limit or workload changed. An engineer who wrote none of them read each beside the test that it replaces.

| The test | What changed | As strict? |
|---|---|---|
| The audit's *convergence* | Withholding is not excused if any member's access roster is without the person barred, since the removal then stands by its notice. An unanswered removal is not taken for lost if an operation that fulfils it is held, answered no other request, and was not listed before. Doctored records show both, a bar of someone who is out, and that *told*, *blameless* and *collisions* judge the first calm. | Stricter: both conditions only narrow the excuse. An unanswered contest is taken to have arrived if any later revocation by its author answered no request, which could refuse a right answer, but has not. |
| The audit's *exhibits* | The lost grant or contest is put back, and the model must then make the asker a member (`readmissions.rs`). A contest, and a grant that nobody listed, are written afresh as if their author had seen all that anyone had heard of. Doctored records show operations that would have lost, a grant that fell for another reason, a later revocation, and a chain of two authors. In the older doctored record the lost grant is now a founder's, where it could be an editor's. | Stricter in each case that was found loose, and every member's alert is still required. It newly excuses only someone whom the model seats once the loss is put back. It cannot tell which notices survived, so it tries each loss alone and all together. |
| The audit's *authentic* | It refused a right answer, in one storm of 57 (seed 31028). A contest that is repeated word for word is the same revocation, so the first new operation is the vote for it. That vote is now accepted if it directly follows its signer's own revocation, which answered no other kind of request. A doctored record shows each condition. | Yes. The old test was wrong by reading, though that storm's record was not seen again. It took any revocation as the answer to a contest, so a vote for one's own excuses no more. |
| The audit's hubs | [Their ports](bugs/audit_hub_lost_its_port.md) are below those that the system hands out, and one that would not start is backed up all the same. | Yes. The faults are the same, and a hub that will not start is still a breach. |
| Three `so_…` tests in `unseen_formats.rs` | They are no longer expected to fail, since [those meetings are marked](bugs/striking_merges_unmarked.md). Their bodies are the same. | Yes, by a tester's reading. |
| The simulator's `appoint_admin` | A day fails if the honest trustees who are members are a quorum, and there is still no admin after one turn each. | Stricter, and it is the remedy that was asked for. In that one turn a trustee may still name drops or repeat a lost charter, as the alert offers. |
| `a_charter_that_unseats_other_trustees_is_not_offered…` | Its story is a function, which a new test shares. Both cases stay. | Yes, by two testers' reading. The quorums are the same, and the offer must still be the charter or the grant. |
| The audit's *told* | It no longer counts as readable the past of a revocation whose author knew its subject to be out already, since [sending that was a leak](bugs/second_removal_shows_the_text.md). A warning is still required. | **No, it is looser,** by a tester's reading. A warning now suffices where only a repeated removal closes the seat. The old check demanded the very text that leaked, so both cannot hold. That is the fix's recorded cost. |
| The audit's *told* | Nor does it count the past of a revocation whose author [may have had notice](bugs/repeating_a_removal_known_by_notice.md) of an earlier one. A warning is still required. | **No, it is looser,** by a tester's reading, who saw no tighter bound in the signed history. The remover's own readings could give one. It excuses [an open bug](bugs/removal_that_crosses_a_demotion_is_never_applied.md), which a story shows instead. |
| The editor's "still waiting at a crash" | It is no longer expected to fail, since [the bug](bugs/own_waiting_edit_merges_unmarked.md) is fixed. Its steps are the same. | Yes, by another engineer, who compared both versions and ran it. Only the mark of a known bug is gone, so the same assertion must now hold, and it does. |
| `spoil_and_mend` in `collected_at_hub`, and `holdEdits` in `faults.test.ts` | The first shares its spoiling with a new test, and the second can let one edit through. What the old tests do and assert is the same. | Yes, by a tester's reading. |
| Three tests in the mailbox's `spared.rs` | Their set-up is split into functions, which new tests share. Its steps and their checks are the same. | Yes, by a tester's reading. |
| Five tests of a deserted hub in the mailbox's `left.rs` | They are now expected to fail, since [their fix was undone](bugs/absentees_vouch_for_a_deserted_hub.md). Their steps and assertions are the same. A story of one more such case was deleted, since its control no longer holds. | Not checked by anyone else |

## Gaps at a hub

| The test | What changed | As strict? |
|---|---|---|
| Five tests in the mailbox's `left.rs`, one in `spared.rs`, and `sync_says_so_again_until_what_that_parcel_held_comes` | They are no longer expected to fail. Their steps and assertions are the same. | Yes, by a second check of the difference from 0035fbc6. Only the marks went, and one `unwrap` became a result. |
| `a_former_hub_is_left_after_thirty_days_or_if_the_clock_is_set_that_far_back` | Such a hub is now [tried once more](gaps.md), so the same three times are checked for being overdue. `a_dropped_hub_is_told_so_however_late_and_then_left` checks the leaving, on real programs. | Yes, by a second check. Alone it is looser, since being overdue is not leaving. The new test requires one visit and then none, and both directions of the clock go through the one function. |
| The mailbox simulator's `Office::with` | Its founder speaks for the hub that she has listed, as a real peer does. Some helpers of the random stories moved into `Office`, and draw the same numbers. | Yes, by a second check. The line does what the peer does, and the tests of a first visit begin from records that lack it. The helpers' bodies are the same. |
| The stories of a whole mailbox that expires, and of a newcomer's warning | They are now ordinary tests in `expiry.rs`, which age the parcels in the hub's file and leave the clocks alone | Stricter, by a second check. The first requires the warning each time, and its end. The second requires that all is well, where one phrase had to be absent. |
| The simulator's check of lasting warnings | It was narrowed to those whom Ann takes for members, since a grant may be lost with a disk | **Looser**, by a second check: it also skipped a newcomer whose grant had failed to reach Ann, and everyone if her copy was not whole. It now skips only someone of whose grant no laptop has a copy. A third reading finds that sound: it also requires four members, so it cannot skip everyone. Nobody is removed in those stories, or it would skip them too. |
| The story of a guest who stays away after a dispute | It is now `a_guest_who_has_yet_to_come_is_taken_to_go_by_her_ticket`, which requires no shortfall at all, and that she can then join | Stricter. A second check agrees. The dispute is the same, an empty shortfall implies that the phrase is absent, and a test beside it requires the warning where it is true. It reads `status` where the story read `sync`. |
| `a_dropped_hub_that_was_left_early_and_then_wiped_is_not_trusted` | It is still expected to fail, and is marked as [a limit](bugs/dropped_hub_that_is_also_wiped.md) | Yes: only a comment changed |

## Replacing a key

| The test | What changed | As strict? |
|---|---|---|
| `when_former_trustees_are_a_quorum_beyond_repair_nothing_is_called_final` | Its set-up gave the key of Dee as Ann's new one, which [is now refused](bugs/acts_that_did_not_do_as_they_said.md). It first gives that key Ann's name. The permission operations and the assertions are the same. | Yes, by a second check. A name is no permission, so the same keys are granted, revoked and voted for. |
| The editor's "a duel goes to the senior" | It submitted *Remove as of a moment* with no moment, which is now asked for. It ticks *From now on*, which signs the same removal. So does the tour of the screens. | Yes, by a second check. No assertion changed, and the tour still requires the button to be enabled. |
| `a_new_key_that_was_let_in_as_a_reader_takes_over_…` | A new key with no name must first be refused, and is then named. The other assertions are the same. | Stricter. Not checked by anyone else |
| The cost fuzzer's corpus | It now asks the import of a folder, which it left out. One entry's save of that is [too long](bugs/import_among_forks_holds_up_saves.md), and has a test of its own that is expected to fail. No other stage or bound changed. | Yes, by a second check, since that stage was not measured before. The exception matches one entry and one stage, and the README lists it. Nothing caps that save but its growth, so it could get slower unnoticed. |
| The cost fuzzer's `replace-key` | Its new key was a nameless former member's, which would now be refused and measure nothing. It is a fresh key. | Yes, by a second check: the request is again one that can be signed. The fuzzer would take a refusal for an answer, there as elsewhere. |

## Sealed homes and backups

| The test | What changed | As strict? |
|---|---|---|
| `a_home_that_is_sealed_while_it_runs_holds_no_text_name_or_key` | It required `up --no-open` to exit on a sealed home, [which was the bug](bugs/a_home_that_could_not_be_got_back.md). It now requires that of a wrong passphrase. The editor's test of unlocking starts the peer with `--no-open`, and requires that it answers nothing until then. | Yes, by a second check. Only the refusal that was the bug is gone, and every search for secrets stays. The editor's other test of unlocking still starts without `--no-open`, so both ways are tried. |
| `the_phrase_opens_its_own_home_and_replaces_nobody_elses_key` | The other key had no dossiers, and such a home is now taken. It is given one, and the assertions are the same. | Yes, by a second check. A key with dossiers must still be refused and kept, and a new test requires that one without is kept too. |
| Two tests in `exhibits.rs` that write a bundle which lacks an exhibit | They require that to fail, and then make their old assertions with `--allow-missing-exhibits`. `copy_of`, which reads only the history, passes `--no-exhibits`. | Stricter, by a second check: each old assertion stays, after a new refusal. `copy_of` never looked beyond the packs. |
| The editor's "a clause counts on in an empty item" | It is no longer expected to fail | Stricter, by a second check: the same keys and lines |
| The editor's "a file is imported, found by search, and exported in each form" | Bold in a Word file must now have `<w:bCs/>` after `<w:b/>`, as the export writes for complex scripts | As exact as before. A second check agrees: the pattern gains one fixed element and no wildcard. |

## Kept typing

[The design](kept-typing.md) no longer places typing by its words, keeps it in IndexedDB, and sends all that waits at once.

| The test | What changed | As strict? |
|---|---|---|
| In `faults.test.ts`, two tests of a home put back from a backup. In `stranded.test.ts`, "over a restored home" and "the striking of a word". | They required typing to be saved where its sentence was found again. They now require the exact typing to be shown as unsaved, and the text to be unchanged. | Yes, by a second check, which ran them. The issue forbids what they required. The first two now also require that just the typed words are marked in what is shown. |
| Two unit tests of the search for a sentence, in `stranded.test.ts` | Deleted with that search. The tests of twins and copies in the browser stay. | Yes, by a second check. They tested only the deleted search, and each wrong placing that they ruled out is now impossible. |
| Two tests in which each keystroke crosses with another edit | They count seven crossings, one for each message. Each key now waits for the last to be saved, so there are still seven. | Looser alone, by a second check, since no key waited behind another while it crossed. Two new tests hold six keys back and cross them all at once, so together they are as strict. |
| "typing does not land inside what another window is still saving" | No longer expected to fail. It waited to see half of what now arrives at once. It asserts the whole text, and two new tests have both windows waiting. | Stricter, by a second check. The whole text is asserted, where a part was. |
| "so is what it typed before the other was opened", "has no room for", "typing that his page has altered" | They watch, refuse or alter IndexedDB where they did `localStorage`. The first is no longer expected to fail. | Yes, by a second check. The first now waits for the status line to say *kept*, which is what a user has. |
| "a paste over several cells" | It reached the second row by End and the right arrow, and End now stays in its cell. It goes down instead. The selection and the assertions are the same. | Yes, by a second check. The same eight characters are selected. |
| "however edits cross", in `queue.test.ts` | It now also lets the peer's insertion go first, in about half of its crossings. The dice are the same. | Yes, by a second check. Its one assertion holds for either order, and each order is met thousands of times. |
| "typing that the last release kept in localStorage is taken over whole" | It waits for `localStorage` to be empty, where it looked once | Yes, by a second check. The old copy goes only once the new is durable, so one look was a race. The value is the same, and it now also requires that nothing is stranded or kept. |

## Removals

| The test | What changed | As strict? |
|---|---|---|
| The audit's *told* | A warning no longer suffices. Where a removal cannot be applied, `status` must also call it announced, and never call its subject a member. The bound that the remover's own readings could give was weighed and not taken: it would demand that the text be sent whenever the remover had no notice of a crossing revocation, which no other peer can know, and [guessing was a leak](bugs/repeating_a_removal_known_by_notice.md). What it would have caught is [now caught](bugs/removal_that_crosses_a_demotion_is_never_applied.md) without it. | Stricter, by a second check: whatever passes now passed before |
| The audit's typists | They give `show_to` with each vote and contest. When they are refused for an announced removal they call `write-anyway` and ask again. So they sign what they did before. | A second check found it a little looser. If `write-anyway` went unanswered, the refused request was recorded as one that might have been signed, which other checks take as an excuse. It no longer is. A third reading finds it as strict: only a 403 that `write-anyway` says it has lifted is sent again, and no dice are drawn. The audit never meets a refusal for want of `show_to`, which the command line's tests hold. |
| `nobody_is_stranded_by_a_lost_removal_that_keeps_work_…`, `nobody_is_stranded_by_word_that_could_reach_…`, `a_removed_trustee_whose_vote_is_needed_reads_nothing_new_…` | They are unchanged, and still expected to fail, but are marked as limits. Beside each, a new test holds what is promised there. | Yes: only a comment changed. A second check kept the first as a limit, and made the other two known issues again. |
| `a_contest_says_which_removed_trustee_it_will_show_the_text` | It is renamed, and first demands a refusal without her name, by the command and by the API | Stricter, by a second check |
| `a_trustee_who_appoints_an_admin_can_name_the_decision_that_she_drops` | The offered command must now succeed as it is, and be refused without its `--drop` | A second check found that nothing ran the short id that the refusal suggests any more. It now plays both commands, and a third reading finds that stricter than before: the id in the refusal must also be the offer's. |
| Tests of the command line in which a vote shows the text, a repetition is meant to leave a puppet in, or someone writes after word of their removal | They give `--show-to` or `--keep`, or run `write-anyway`. Their assertions are the same. | Yes, by a second check of one in `dead_ends`, two in `lost_notices` and one in `moving_bars`. Each option brings about the state that the test had before. |
| The audit's clerk | He passes `--no-exhibits` to `bundle write`, which now fails if any is missing. | Yes, by a second check. His copy comes from the API's bundle, which is the history alone, so he never had an exhibit to write. The audit has never checked a bundle's exhibits. |
| The audit's storms, and *damage* | If a laptop still bars a member after the calm, and no admin could repeat that removal, its owner [runs `accept-loss --readmit`](audit-errands.md#a-laptop-that-bars-everyone). That is done only if the record proves that its disk lost a permission operation which nobody holds. *damage* then forgives what it lacked at that moment, and is breached by an acceptance without such proof. | It is looser in that case alone, where it demanded files across a bar. The first calm is judged as before, and every promise after it. No seed, limit, timing or fault changed. Not checked by anyone else |

## Whole words in comparisons

| The test | What changed | As strict? |
|---|---|---|
| The editor's "a returning laptop is shown each change" and "a named version reads alike on every laptop" | They expected "4.2" to become "2.4" in "$4.2m". Comparisons now give [whole words](comparisons.md), so they expect exactly "4.2m" and "2.4m". | Yes, by a second check. Each is still an exact list of all that is added and deleted. |
| The editor's "a comparison says who deleted" | The old word now always comes before the new, where the order was that of their characters. The words and credits are the same. | Yes, by a second check. It is still the exact text of the whole comparison. |
| `an_earlier_formatting_is_brought_back_with_its_text` | `View::reformatted` is now told which stretches were replaced, so the test passes its one deletion. The expected spans are the same. | Yes, by a second check, for that function. Working the stretches out has left it, and `the_changes_always_turn_the_old_text_into_the_new` and the editor's "only struck through" check that. |
| The editor's "words that a colleague only struck through" | A comparison now says who formatted, so the exact text ends ", by Ben". | Stricter. A second check agrees: it is still the exact text, and Ben is who struck it. |

## Lines

| The test | What changed | As strict? |
|---|---|---|
| The core's `missed_numbers.rs` | It is now `numbers.rs`, and edits by [the one function](lines.md). Where it expected a mark on a paragraph that the numbering had missed, it expects that paragraph to be numbered, unmarked. The other cases are kept. | It was looser, by a second check: nothing numbered on newlines alone any more, as stored edits did, and the mark on the half of a last item had gone. That mark and those cases are back. The rest is stricter. A third reading finds every old case there, but only counted marks, where the styles that each offers were compared. Those are compared again. The bullet's mark offers the same two, now with the number first, since a numbering reaches that line. |
| The editor's two tests of "words that have landed in a new footnote" | They waited for words to land there, which no longer happens. A new test demands that they never do, and the two now split a footnote to get their mark. The first compares the text, and no longer the styles. | The first was looser, by a second check, and compares the styles again. The new test is stricter than both. |
| "imports that drop the first clause and the second leave no empty one" | It is still expected to fail, and first demands a mark that one choice mends | Stricter, by a second check. The new demand comes before the expected failure, and the right text is still demanded after it. |

## Moved lines

| The test | What changed | As strict? |
|---|---|---|
| `random_choices_do_as_shown_and_agree_in_any_order_of_arrival` | A choice had to change nothing outside its own text. One for [moved lines](moved-lines.md) must now also delete exactly the characters that it lists as left behind, and a blank wording may take its line's newline. Such lines count among the marks that must grow fewer. | By a second check, as strict for every choice that existed before. For moved lines it takes the engine's word for what was left behind, and lets a blank wording keep or lose its line. The oracle of moves judges both independently. |
| The editor's three tests of a figure that was kept while its clause was moved | Some wording had to offer 65,000. There must now be one mark with just that wording, and choosing it must leave the figure once, in bold, with no mark. | Stricter, by a second check. Every earlier assertion stays or is implied. |
| The oracle of moves, on marked numbers | It came to accept any outcome whose only marks are on styles | It was looser, by a second check, since it then compared no text. The lines and their order must now be right too, and are in all 263 such pairs. Only a style is left to the mark, where [either may be meant](lines.md#not-cured). A third reading agrees: the texts of all lines, blank ones too, must be those of a meant result. |
| The same, on a join that builds on an excluded move | It came to ignore styles and blank lines | It was looser, by a second check, and demands the exact lines and styles again. A third reading agrees. |
| `keeping_the_clause_as_it_reads_…` and `a_wording_of_ones_own_…` | They required no mark, and now require exactly one, on a sub-clause | Yes, by a second check. The text is the same. The choice leaves that sub-clause under another clause than it was written for, which should be marked. |
| `so_is_one_that_makes_another_line_the_first` | It was expected to fail. Its pairs are now marked, so the test before it no longer leaves them out. | Stricter: the same pairs and the same demand |

## A second reading of the audit's `accept-loss`

The recorder takes that step only where the record proves that a change of permissions is lost for good, and no admin could repeat it. Every other storm is judged as before, and a false acceptance is caught by a doctored record.
**In that one state the check is looser:** it used to demand exhibits of a laptop that barred everyone, and now demands them only after its owner has acted. That is the README's limit, so the change is kept.

## Format 7

An engineer who wrote none of these changes read the whole difference from b38d5bc3. The verdicts come from reading, and no suite was run for them.

| The test | What changed | As strict? |
|---|---|---|
| The fixtures of format 5 | Their digests are no longer compared, since a digest covers more | **Looser** until the new digests are pinned. Nothing else holds a stored home to one. |
| `formatting_is_in_the_digest_…` | Bold and then plain had to give the first digest. It must now give no spans, and another digest than the bold one. | **Looser** until then too. Any edit now changes a digest, so this would pass with formats left out of it. So would the tests of names and exhibits. |
| The new story `main_job_at_full_size` | It adds its slowest view to the time of catching up | **Looser than its promise** until one clock runs from the start to the last answer. Two requests go untimed, earlier views warm later ones, and some may be read after the tenth second. |
| The story of a killed import | Unchanged, but its kill now comes before anything is saved | It no longer reaches its bug. `a_file_that_has_changed_since_a_killed_import_of_it_is_refused` has taken that over. |
| The Makefile and CI | Timed tests and attacks have parts of their own | Yes. Each name that one target skips another runs, on the same suites. The same four large stories and the year of imports are left out. No failure is put down to luck any more, and a missing namespace or mount fails. |
| The stories | They have moved, and those that are fixed must hold | Stricter. Beside their originals, they lose an unused import and an unused name, and one gains a check. An open one that holds now fails, even if it plays alone. |
| `a_peer_that_loses_power_at_random_moments_…` | A thirteenth cut waits for one save | Yes. The first twelve have the same timing and checks. |
| `the_websocket_tells_of_each_change` | It passes over notices of the status, and has a deadline | Yes. The next notice of any other kind must be the exact change. |
| `a_removal_is_not_called_final_…` | Fingerprints are taken out before it looks for "final" | Yes |
| `a_removed_editor_can_neither_guess_…` | Its control reads the salt, which is now random | Yes. Both demands stand. |
| `an_import_refuses_two_files_…` | The files are `plan.md` and `plan.MD`, since the old pair are now two documents | Yes. The refusal and the unchanged text are still demanded. |
| Three tests of forged successors | The forger names his guest first | Yes. That only helps him, and the assertions are the same. |
| `a_bundle_that_omits_stranded_edits_…` | `verify` must fail, unless a part is allowed | Stricter |
| The editor's "a version is not named if one's own later edit would be part of it" | It expects "has changed since that version was shown" for "have changed" | Stricter. Only that refusal has those words. |
| The simulator | Its people sign with salts, so a seed gives other ids. Two checks are added. | Yes. Seeds, steps and limits are the same, though ties between ids may fall otherwise. |
| The audit, and the core's random tests | They compare more views, and each way of loading a dossier | Stricter |
| The harnesses | Hubs and editors get ports that no other test can take. Clearing up tries for longer, a shell writes the opener, and IPv6 addresses work at once. | Yes. A hub that restarts must still find its port by itself. |
| Numbers of formats, new arguments, and the tests of `diff.rs`, which moved | No demand | Yes |
| `die_before_pointing`, in the tests of moves | It puts the anchor back with the files | Yes. It stands for a kill, and had looked like a restored backup. Seeds, steps and assertions are the same. |
| The cost fuzzer's victim | It relies on its deputy before it serves | Yes. It would otherwise send nothing to measure. The budgets are the same. |
| `a_file_from_a_later_export_brings_back_nothing_…` | The import must first refuse and change nothing, and then merge with `--keep-later` | Yes, for a changed behaviour. The final text is the same. |
| `no_act_but_a_restoration_adopts_an_excluded_exhibit` | The exhibit must be offered as it was last left, and not under its first name | Yes, for a changed behaviour. It compares the name and the deletion, and the exhibit must still be unlisted. |

The three looser ones were then mended: the digests are pinned, and the main job has one clock.

These came later, and another reader who wrote none of them judged them.

| Test | Change | As strict? |
|---|---|---|
| The simulator's restored homes | It required a restored home to believe a lone member, which is the bug. Its user now names that member after 5 s. | Yes: the same seeds, ten seconds and assertions. The new session could hide a stuck one, for that pair. The wait is a known issue. |
| The lab's `require_identical` | Digests cannot be equal while a withholder drips edits that count. A peer may differ if it has the same content, and the right digest for what it holds. | As strict as at `b38d5bc3`, but **looser than it could be**: only a withholder's edits should be allowed to be missing. |
| `unread`, in the cost fuzzer and in `bench views` | They give the present in its new form | Yes, though the benchmark's bare count leaves the check of a position untimed |
| `a_file_from_a_later_export_brings_back_nothing…` | It expects a refusal first, and then the same text | Yes |
| `no_act_but_a_restoration_adopts…` | It had pinned a bug | Stricter |

## Changed after `3de7215f`

A reader who wrote none of these changes judged them from the diff, and built nothing.

| Test | Change | As strict? |
|---|---|---|
| The audit's `must_withhold` | A laptop may withhold its work for a lost removal that any honest person signed, and not only for its own | **Looser.** The old check was wrong, since the promise never asked who signed. But the new one does not prove that the laptop had heard of the removal. At first anyone's lost or unanswered contest excused any bar. That was narrowed, and read again: the contester's own disk must have been harmed since. No doctored record tests that yet. The laptop must still have been corrupted and report the bar, and nobody is excused after the repeat. |
| `make test-long` | It has four parts | Yes. Each suite is in one part with its old filter, and CI runs all four. |
| `remove_twice` | The hidden text is a colleague's, and long | Yes, for a changed behaviour. A short text now arrives by envelope, which `lost_disk` tests. The assertions are the same. |
| `word_that_could_reach_only_a_removed_person…` | The removed person now withholds the envelope | Yes. Its old steps pinned the bug, and its neighbour now demands their cure. |
| The home and bundle of version 4 | Real ones replace relabelled ones | Stricter |
| `sort_during_a_correction` | It chooses only if there is a mark | Yes. It no longer demands a mark, but still the exact text, and now that no mark is left. |
| `restores_as_bob_had_it` | A restoration may take several steps | Yes in the result, which is compared as before |
| The surveys of paragraphs | None may end wrong and unmarked, where up to four in a thousand could | Stricter. Two known bugs lie outside the fixed sample, so a larger `SEEDS` may meet them. |
| `nor_by_undoing_her_grant…`, the dragged clauses, `an_earlier_formatting_is_brought_back…` | They expect her words, numbers that run on, and the link | Yes. Each had pinned a bug, and is still exact. |
| `unread`, `finding` and `faithful-editing` | New wording, and a figure has its currency | Yes |
| Known bugs that are cured, in `consent`, `numbers`, `moved_lines`, `paragraphs` and `kept-typing` | They must pass, and ask for more | Stricter |
| The stories of `cat` and OpenAPI, guessable passphrases, and removal from all dossiers | More cases | Stricter |
| `move_from_a_copied_home_is_called_left_at_the_hub` | It catches a second false report | Stricter |
| `assert_kept`, the keychain's skip, `stranded`, the order of stories | Messages and plumbing | Yes |

Two new stories depended on a quiet machine, and now play alone with the same limits. `search_stalls_on_a_scan_with_recognised_text` allows eight seconds,
and `removal_waits_behind_an_upload_to_the_hub` needs an upload to begin within three.
Sixty-three new stories that need no browser were each played eight times or more on a busy machine, and none varied.

## Changed in and after `5affa905`

A reader who wrote none of these changes judged them from the diff, and built nothing. No limit, timing or seed was eased, and no test was deleted.

| Test | Change | As strict? |
|---|---|---|
| `Way::Call`, in `gate.rs` | It runs without `--json`, and a restored home tries it too | Stricter. Five other states had lost the call that vouches, and that was put back. |
| `removal_waits_behind_another_dossiers_upload` | It failed about one run in ten, and is now a known bug that CI does not play | **Looser.** Its steps and limit stand, but CI would not notice if it always failed. |
| `a_vote_that_a_removal_needs_is_missed…` | Bob calls Ann, where she called him, and Eve must still get nothing | Stricter for Eve, but **looser** for Bob: nothing shows that Ann's call alone mends the damage. That call and assertion should come first. |
| `a_copy_whose_records_of_a_notice_are_all_lost…` | It must still listen after the sole trustee's call, until its user calls her | Yes, for a changed behaviour |
| The simulator's `name_only_colleague` | A restored home's user vouches for a sole trustee too | **Looser,** as the cost of a fix: that pair need not converge unaided. The old rule demanded [a leak](restored-homes.md), which a new test forbids. |
| The audit's `has_lost_permissions` | A colleague's lost removal also justifies `accept-loss` | **Looser.** It does not prove that the laptop had heard of the removal, and the record of [the storm that failed](bugs/storm_leaves_a_laptop_barring_every_admin.md) is gone, so nothing shows that the audit was at fault. The proof is the one that already excused withholding, four lies bound it, and every exhibit must still come. |
| "typing that a program keeps outrunning" | It is expected to fail, since its fix was undone, and the program's errors are ignored | **Looser.** The assertions stand, but any failure now passes, even one in setting up. |
| `a_command_does_not_wait_for_a_slow_system…` | It floods the commands' new lobby, and must pass | Yes, with the same flood and deadline. It does not show that commands use that lobby. |
| `a_home_that_is_wrongly_taken_for_a_copy…` | `touch` replaces `chmod`, which no longer misleads | Yes. It still asserts that the home is taken for a copy. |
| `join_forged`, `a_restored_sole_admin_who_meets_an_absentee…` | Their setting up says `--yes` | Yes. That does what the plain command did. |
| `nor_does_an_unreadable_one…`, now `an_unreadable_dossier_between_two_moves…` | It must pass, with new text, and checks for a leak | Stricter |
| Stories of fixed bugs, and `make story-laptop` | They must hold, with the same steps | Stricter |
| The cost fuzzer | It also asks for all permissions at once | Stricter |
| `play_all`, `lose_disk_while_connected`, the tests of the proxy and the queue, and literals of `Bundle` | Plumbing | Yes |

## Changed after `ffdee29e`

A checker who wrote none of these changes read the whole difference up to `832d5dd4`, and built nothing. No limit, timing, workload or seed was eased, and no test was deleted.

| Test | Change | As strict? |
|---|---|---|
| "typing that a program keeps outrunning" | It must pass again | Stricter, but **still looser than before `5affa905`**: the program's errors are still ignored, so it passes if only one insertion lands. The three new tests beside it ignore none. Only an error after the last assertion should be excused. |
| "typing that an older release kept under the name localhost" | It must pass, and looks for the words on the page under that name, not for a card in the editor | Yes, for a changed behaviour. It now demands the exact words and text, and that *Discard* lasts. |
| "a removal that would no longer do what was shown" | It waits for "who cannot undo that", not "for good" | Yes. The refusal is judged as before, and three other tests still demand "for good". |
| `a_fetch_goes_back_only_to_a_holder_who_was_much_quicker` | Each holder has two stints | Yes, for a changed behaviour. One stint pinned the bug, and a new test holds that case. |
| `removal_waits_behind_another_dossiers_upload` | It must hold in CI, and its own target is gone | Stricter: the same line, upload and ten seconds |
| `hub_destroys_a_restored_key_that_it_may_not_read` | Its finder's draft failed even on a refusal, which it meant to allow. The hub is now started again. | Yes, and the refusal must name the file. Played once each, it fails before the fix and holds after it. |
| The other stories of fixed bugs | They must hold, with the same steps | Stricter |
| `a_clause_that_is_moved_to_another_document_leaves_no_stray_digits_unmarked` | It is new, and expected to fail since its fix was undone | The same assertions. Only the missing mark counts as that failure. |
| The stories' runner, the tests of the proxy and of restoring a version, and two comments on expected failures | Plumbing | Yes |

The same checker read `.ci/run`, the Makefile and eight test files against `b38d5bc3`: the surveys of paragraphs, the audit's *convergence* and hubs, `old_formats`, `last_release`, `numbers`, `consent` and `editor_address`.
The tables above miss two things.

- **The audit's `must_withhold` is looser than they say.** A colleague's *unanswered* removal or confirmation excuses a bar even if that colleague's disk was never harmed. If nobody holds it then, it was never signed,
  and no laptop can have heard of it. `has_lost_permissions` takes the same proof. The remedy is for `can_excuse` to demand a harmed disk for every request, as it does for a contest.
- **The timed tests have an easier machine.** Those in `TIMED_TESTS` ran beside other tests, and now run one at a time on cores of their own. Their deadlines are the same, but CI no longer holds them under load.

## Changed after `8cb064d4`

A checker who wrote none of these changes read every test that lost a line, and compared the names and bodies of all Rust tests, those inside `src` too. It built nothing.
No deadline, seed or count of runs was eased. Five Rust tests are gone by name, and each has a successor below.

### Looser

| Test | Change | What is lost |
|---|---|---|
| `packaging/linux/check` | The 30 MB bound each download, where they bound the program | The program may now be any size that packs into 30 MB. That is [the price of one build](packaging.md). |
| `gaps::a_dropped_hub_that_was_left_early_and_then_wiped_is_not_trusted`, now `at_a_dropped_hub_…_nobody_is_said_to_come` | It was expected to fail. It passes by checking that Ben is told who has never been heard from there. | **Its one assertion, that Ben is not told "left", is gone, and he is still told so.** That stays among [the known issues](../docs/KNOWN_ISSUES.md). |
| `gaps::a_gap_that_everyone_has_ends_when_all_have_answered`, `a_hub_remembers_only_so_many_emptied_mailboxes_…` | 401 more days pass in the first, and 401 for 31 in the second, so that slips expire too | The assertions stand, and `slips::` covers the shorter absence. Nothing shows that many mailboxes which hold only slips are bounded in the year between. |
| `repeated_removals::after_a_loss` | It runs `accept-loss` only if there is damage | The tests that lose every proof no longer show that they reached the state which they are about. They now run it regardless again. |
| `a_move_that_a_copy_of_the_folder_has_made_is_not_made_again` | The import may sign notes, where it could sign nothing | That it signs nothing, which adoptions end by design. It now also demands the same text and no mark. |
| Nine stories, and `lost_disk::nobody_is_stranded_by_a_lost_removal_that_keeps_work_…`, which are now tests of [limits](../docs/LIMITS.md) | Each was expected to fail. It now asserts what the limit says: that honest work flows, and that nothing leaks once the removal is heard or its user has spoken. | No passing check was lost, but none demands the old right result, and **none of those behaviours has changed**, bar the word "final". Each row's two worlds were read, and do give a laptop the same bytes. |

### As strict

| Test | Change | Why |
|---|---|---|
| `hostile::a_member_who_always_gets_in_first_…`, `nor_can_he_keep_two_colleagues_apart_…`, `scripts/small/mailbox.jsonl` | The text is a third person's, which the victim passes on | They demanded that the saboteur fool an author about her own work, which was a bug. The checks and the number of visits stand, and `an_author_posts_her_own_work_…` demands the opposite for all three kinds of sabotage. **The old script now fails its two checks "fools its victim at first"**, since the text arrives. No step has changed its meaning. |
| Tests of bars in `damage`, `every_file`, `lost_files`, `moving_hindered`, `restored`, `soundness` and `kept_notices`, and the stories' `spoil` | They lose the proofs of removals too | The fault is larger, and the assertions stand. The simulator's old days keep no proofs, so only 200 seeds try them. |
| Three stories of lost removals, with `keeps_proofs=True` | They must hold | They spoil and delete just what they did |
| Tests that call `sync_vouching` or `--still-a-member`, the harness's `sync_with` and `join`, and the audit's `sync_with` | They give the word that the default gave | The same world as before. So neither the lab nor the audit tries the new default, and only `vouching::` and the stories do. The audit's judges are unchanged. |
| `vouching::a_restored_home_takes_…`, `a_copied_home_that_joins_…` | `--yes`, `--json` and a ticket must not vouch | Stricter. The old result was the leak. |
| `a_proxy_that_cannot_be_used_is_not_passed_over`, now `a_setting_that_names_no_proxy_is_an_error` | `ftp://` for `socks5://`, which now works | The same assertion |
| `an_answer_of_several_words_stays_with_its_label` | It was expected to fail, and is deleted | Its successor demands a mark, and 7,500 forms are searched. The label may still be typed again. |
| `a_clause_that_is_moved_to_another_document_…` | It must pass, with one choice for two | Stricter: exactly one card in each document, and the same final text |
| `exclude_a_shared_change`, the marks of direction, and the judges of `work_at_random` | They make the choice, demand the mark, and count a card's other passages as shown | Stricter, or the same. The first excuses a blank line, which is a known issue. |
| Word's tracked changes, directions and comments in footnotes; the Hebrew and Japanese stories | They demand the right text, where a notice would do | Stricter |
| `squatter.test.ts`, `kept-typing.test.ts`, `CrashWhileSealing` | Kept typing is decrypted before it is altered, and a crash must leave the home sealed | The same, or stricter. The first plants bare text, so only a new test plants a spoilt cipher. |
| The cost fuzzer's `LEFT_OUT` | It gains `/refuse`, `/withdraw` and `/seal/assure` | All three are new, and do no work that grows with a history. No bound or entry of the corpus changed. The fuzzer signs no claim, and no comment with a time. |
| The cost fuzzer's `settle` | It waits for the last step of setting work aside, which it charged to whichever request came then | That step is now a stage of its own, under the same limit. The two are no longer added together, which they were only by chance. |
| `slips::a_removal_that_was_left_only_as_word_is_awaited_too` | It fills the hub's shelter first, since the word now lingers otherwise | The same days and assertions, and two more. `shelter::` has the other case. |
| `stops/connected_for_an_exhibit_stays_apart` | It closes the direct line between the two | Setting up only. The fetch must now stay on the thin line, as the story always meant. |
| The audit's `lose_a_removal` | Ann loses her proofs with her log | The fault is larger, and no judge or lie changed. The drill does not play a removal whose proof survives. |
| Version numbers, typed records, new fields, `traced` | Plumbing | |

### What CI runs

The groups of `.config/nextest.toml` were read against the old Makefile's names. Every test that the old `.ci/run` ran is in one group that some part runs, the ignored attacks and the test of damage among them, and nothing is retried.
So are the examples, both browser suites, the stories, the scripts and the simulator's seeds. Four slow-hub tests now run at once, and the stories share their processors with other tests, which is no easier.
The attacks have half of the processors, where they had all. That slows attackers as well as victims, so a flood may be weaker than it was.

## Changed after `f5c52a4c`

A checker who wrote none of these changes read every test, story, harness and benchmark that lost a line, the tests inside `src` too, and the limits that tests take from the program. Where a judge or a fault had changed,
the checker also played the old one against the new program. No test was deleted, or is newly skipped on Linux, and no deadline, seed or count of runs was eased.

### Looser, and put back

| Test | What was lost | Now |
|---|---|---|
| The simulator's days of kept proofs | The disk came to keep the spares too, which heal the loss. No seed still tried a removal of which only the signed word is left. | The 200 seeds are played both ways, and pass. |
| The judge of `work_at_random/wandering`, on a line that stands twice | A choice may now drop a word that somebody replaced in one copy. That is right: in seed 142 the old judge faulted the choice of a colleague's new figure. But an act that deleted a spare copy whole, and added any word anywhere, excused every word of that line. | Such an act excuses none. The same seeds pass. |

### Looser

| Test | Change | What is lost |
|---|---|---|
| The same judge, on restoring a version | That counts as a choice for each card on screen | The old judge was wrong in 3 stories of 600 (216, 328 and 406), where the restored text had the word that "came back". But the program settles cards only if the version had none, and the judge does not ask. A word that was only on offer could vanish in the other case unnoticed. The 600 stories that CI plays pass without this change too. |
| `bench whole-laptop` | It said that what it measures must not change. By default it now also wakes by the lid, has a smaller dossier on screen in half of the trials, and spends an evening online before each. It has 300 edits to send, and syncs of 4 ms. | **Its medians cannot be set beside earlier ones**, since three trials in four are of an easier kind. `--wake start --screen largest --own-edits 0 --sync-ms 0` is the nearest to the old. [The return](return.md) timed its own baseline afresh. After a lid, it does not check that no path went round the hub, though the line's count must still cover all that was heard. |
| `bench hub-mail` | Its laptops use the link, and make a broken request four times, where they made it twice | Its figures are of another load. A repeat still counts towards the delay. |
| The targets in PERFORMANCE.md | A whole laptop: 1.2 MB and 250 MB, for 1 and 200. A start: 40 ms, 40 MB of memory and 25 on disk, for 25, 16 and 18. A catch-up: 50 kB, for 60. | No test holds them. The 40 MB is met only because it was eased. |

### As strict

| Test | Change | Why |
|---|---|---|
| `damage::ruin`, `spoil(keeps_proofs=True)`, `moving::a_damaged_copy_is_not_moved…`, `proofs::a_proof_outlasts_the_whole_log…` | They also delete the first record of proofs | A lost removal now counts again from its spare there. The fault is larger, and no assertion changed. With the old fault, 79 of the 81 tests in `damage`, `soundness`, `lost_files`, `gate`, `backups` and `restored` pass, and one of the four stories. The other five stop because the copy is no longer damaged. `proofs::the_only_copy_of_a_removal…` keeps the smaller fault. |
| `an_import_is_not_uploaded_again_to_a_colleague_who_gets_it_by_relay` | Whichever of Bob and Cy is sent more is the relay | Their links are equal, and it assumed Bob. The limit and workload stand, and it now also bounds the other's bytes. |
| `the_mailbox_is_reached_through_the_relay_where_its_own_port_is_not` | It also leaves 96 kB, and the relay must carry 64,000 bytes, for 1,000 | Stricter. Short requests now go on the link, and the short edit must still arrive. |
| `a_loaded_hub_keeps_every_parcel_that_it_acknowledged` | Its parcels are checked after the hub has been killed and started again | Stricter |
| `archive::tests` | The page that is decoded alone is one that was added after the last load | Loaded pages are now on a `Shelf`, of which `shelved::tests` demands the same. Every entry is still compared. |
| `packed::tests` | It reads in steps of 7 as well as 62 | Stricter |
| `partners::tests` | They pass no ration | That is the old behaviour, with the same assertions. Two new tests have the ration. |
| `strain::tests` | Their periods were halved, and then put back | Unchanged |
| The lobby's `a_flood_pushes_out_neither…` | It uses the new calls | The same flood and assertions |
| Two tests of `paragraphs::`, five of choices, and four stories | They were expected to fail, and must now pass | The same stories and seeds. Only seed 142 rests on a change of judge. |
| The tests of cards | `Board` lists bars too, and a meeting passes on notices | The first generator and its 60 seeds are the same. Two further seeds fail, and are known issues. |
| `hostile::Target`, the simulator's promise about outsiders, the fuzzer of packs | They also check stored blocks, `Found` and packs in columns | Stricter, but `make fuzz` gives rows only half of its time |
| The attackers' `talk` | It finds abridged tips | Otherwise they would take their victim to hold nothing. |
| `keys::sealing_spares_a_backup…` | Its waiter's lock must be had at once | Stricter |
| Some of the store's tests | They are for Unix only, and one is ignored on Windows | Linux runs all that it ran. |
| The cost fuzzer's `LEFT_OUT` | It gains `/api/pool`, `/api/autostart` and four routes of backups | All are new. Two of them write or read bundles, whose own routes it knows. |
| The fleet's report | It keeps each laptop's slowest replica, and more parts of a core's time | The same delays and shares |
| `sharing::tests`, `cipher::tests`, new fields and arguments, the lab's `Caches` | Plumbing | |
| The judge of `work_at_random/wandering` | Restoring a version counts as a choice for the cards that were on screen: their words are owed if the version has them, and must go if it lacks them | The program now settles those cards, and the judge treats it as it does any choice. Words on no card are judged as before. |
| The same | A choice may drop a word that somebody had replaced or deleted in one of two copies of a line | The judge compared sets of words, so it missed that change while the other copy stood, and then faulted the choice of that very wording (seed 142). Deleting a whole spare copy still disputes nothing. |
| Five tests that were expected to fail, and two stories | They must now pass, with the same seeds | |
| `a_snapshot_that_is_damaged_while_its_dossier_is_open_or_closed_costs_only_time` | The request that meets the loss must fail with `Reloading`, where any error would do | It is stricter. The error used to say that the peer was shutting down. |

`restored::so_it_does_with_no_peer_running` had a second half, for a peer under `--manual`. That half was dropped with the behaviour: such a peer is promised to dial nobody unasked, and three older
tests of `trustees.test.ts` failed when it did. Those are unchanged. A second reader found the remaining half as strict, and the dropped one contrary to the help for `--manual`.

## Changed after dd7fceab

| Test | Change | Why it is as strict |
|---|---|---|
| `a paused program is not taken to have no news…` | After the pause, the page must stop saying that the program is silent. The test then syncs the two peers again. | The test was wrong. Its pause lasts 3 to 5.5 s, a silent connection ends after 5.5 s, and its peers dial only when told to. The page then rightly says that nobody has been heard. That failed a CI run, and a third of some 60 runs with a pause up to 5 s longer. It now passed 96 of 96 such runs. A page that rested for the ten minutes would still fail, since every reading of the status takes the same turn. |

## Hubs in a rush

| Test | Change | Why it is as strict |
|---|---|---|
| `a_newcomer_learns_of_a_whole_crowd_and_wakes_few_of_it` | The sixteen who must be woken are now sixteen more laptops, which know of nobody else | A hub now wakes only those. All sixteen must hear, where any sixteen of a hundred would do, and the bound on all who are told is the same. |
| `a_flood_pushes_out_neither_other_hosts_nor_a_neighbour_who_knocked` | It counts the places of the flooding host, and not of all | The lobby now grows for other hosts. The flooder's bound is within one of what it was. |
## Changed when search moved into the peer

| Test | Change | Why it is as strict |
|---|---|---|
| `match-conversion`, `exhibit-conversion`, and the unit tests of `editor/search.rs` | Moved with the code, to `search/matching/tests.rs` and `tideline-reader/tests/reading.rs` | The same inputs and results. The case of a footnote's sign now checks its first and last words, as the others do. |
| `spelling-conversion` | It checks only Find | The page no longer matches for Search. The peer's test reads the same list. |
| `an exhibit that is past a limit is named…` | 1,001 attachments and 2.1 million paragraphs, and no count of workers | The limits are higher, and each file is still just past its own. No worker reads them now. |
| `an exhibit that takes too long to read is passed over` | Replaced by `a_file_that_kills_its_reader_is_named_and_the_others_are_searched` | It stubbed a worker that is gone. The new one has a real file end a real reader, by memory, which takes the same path. The limit on time is the system's, and has no test that is quick enough. |
| `nor is one given an exhibit to read` | The squatter's script is that of the PDF worker | It is the only worker left |
| `wrong/search_gives_up_on_files_after_a_restart` | The peer stops as the page asks for the search, and not for the file | The page no longer asks for the file |
| `the button that tries a fetch again does not move…` | It answers the route `exhibit-tree` in place of `exhibits`. | The page of one exhibit now reads that route. The answers and the assertions are the same. |

## Several computers

| Test | Change | Why it is as strict |
|---|---|---|
| `a_senior_can_contest_a_removal`, `a_move_takes_the_text_and_the_people_and_leaves_the_history`, the first of `moving.test.ts` | They expect the new field `people` of `members` | They still compare the whole answer |
## Tracked changes as suggestions

| Test | Change | Why it is as strict |
|---|---|---|
| `review-conversion`, and the first of `word-review` | They expected a comment for each tracked change, and *Accept them all* in the dialog | Changes are now suggestions. The same files must give the same two wordings, and each change's range, words and author. |
| The two in `formatting` that import an exported Word file | They choose *A new document* | Such a file now goes back to its own document unless told otherwise, which `word-review` checks. They assert the same. |
| `wrong/refused_file_hides_what_an_import_accepted` | It looked for the word "tracked" in the notice | Stricter. The change must wait as a suggestion, in its place, and the notice must count it. |
| The tour of `screens` | It opens the folders of exhibits before it chooses the deed | The hostile names are the same, and their slashes now make folders. Those are now checked too. |
| `lost/word_import_drops_counsels_comments` | It expected the proposal as a comment, and counsel's name in each comment's text | Stricter. The suggestion's place, both figures, the comment's words and both claimed names must be exact, and there may be no others. |
| `conversion`, `word-conversion`, `unusual-conversion`, `faithful-conversion`, `word-layout-conversion` | They read the accepted text and the comments from the reader's new fields | The files and the expected texts are the same. A comment's author is checked in its own field. |
| `the_model_agrees_with_the_log_of_random_quarrels` | It sets `people` apart, and counts them | The rest of the answer must still equal the model's |
| Two in `conversion`, and the moved clause in `word-review` | They expected 7.1 and 8.1 as text | Those now count on, and must read the same. The test of the warning uses labels that end in a stop, which are still text. |

## The check of all that changed after dd7fceab

A checker who wrote none of the code read every change to an existing test, story, benchmark and CI file from `dd7fceab` to `9d64a5fc`, listed above or not. It was made by reading.
No seed, number of runs or time limit of a test changed, and nothing in `.ci` did. Two stories lost their mark of an open bug, which is stricter. **The rows above are as strict as they say, but for the first four of these. The fifth was eased unlisted.**

| Test | Listed | Verdict |
|---|---|---|
| `an exhibit that takes too long to read is passed over` | Yes | **Weaker.** Its replacement ends a reader by memory. Neither the limit on processor time, nor the wait for a reader that is stuck, nor their message has a test now. |
| `a phrase runs past a footnote's sign` | Yes | **Weaker.** It compared the whole quotation, and came to compare only its ends. The other layouts no longer asked for a space after the first word. It has not been put back. |
| `an exhibit that is past a limit is named…` | Yes | It follows two limits that the product raised. It no longer shows that each file has a reader of its own, but the test of a reader that dies does. |
| `wrong/search_gives_up_on_files_after_a_restart` | Yes | It no longer reaches its bug's moment, since the peer dies before any file is being read. The outside check's `frontpage` kills peers in the midst of a search. |
| `a dropped folder goes in once, waits at the hub…` | No | **Eased**, soon after it was written. The reader now disconnects before the author is killed, since waiting out her dead connection came close to the test's limit. The outside check's `locker` has that case, with 30 s allowed. |
| `transfers_resume_and_what_a_hub_spoils_or_loses_is_left_again_when_it_is_wanted` | No | As strict. A `sync` now ends the earlier errands, and a start must still make no call. |
| `stretches_may_come_in_any_order_and_cross_pages`, and a search by id in the test of `shelved.rs` | No | They went with the functions that they tested. The hints that replace that search have no unit test. |
| The size of the download | No | The limit is still 30 MB, but the archive is now xz. As gzip the program would not pass. Users do fetch the smaller file. |
| `bench desk` | No | It lets the dossier that a start opens stay loaded. A search still may load no more. |
| `bench whole-laptop`, by a hub alone | No | Stricter: the laptop is off before colleagues collect its work. |
| `outsiders`, `spreading`, `turns`, `paged`, `partners`, `worker`, and the stray labels of `review-conversion` | No | They follow changed names and types, and assert the same. |
| `a paused program is not taken to have no news…` | Yes | As strict. It keeps its assertions, and gains one. |
| `a_newcomer_learns_of_a_whole_crowd_and_wakes_few_of_it` | Yes | As strict in number: 16 and under 34 make under 50. That a laptop in company is woken is no longer promised or tested. |
| `wrong/main_job_at_full_size`, changed since | No | As strict. It leaves the new field `at_hub` out of a comparison of laptops, and that field is one laptop's own. |
| `stops/documented_hub_unit_cannot_start`, changed since | No | Less work in the same 240 s: it packs at xz's level 0. It asserts the same, and only of what the package holds. |
| `a reference reads as its clause is numbered…`, changed since | No | As exact. A moved clause is expected to read (i), and not (a). The first form never passed. |
| `wrong/main_job_at_full_size` | It does not compare an exhibit's new field `at_hub` between laptops | That says what this laptop knows of the hubs, as `holders` does of colleagues. All that it compared before is still compared. |
| `stops/documented_hub_unit_cannot_start` | It packs at the lowest level of xz | Two packages at the usual level passed its 240 s on a busy machine. It reads only their files. `test-dist` checks the size, at the usual level. |
| The first of `clauses` | It expected (a) for a clause of the third level that is pasted straight under 1., and failed every time | That level reads (i) unless it is under a dotted clause. The label and the reference must still agree exactly. |
| The six tests of `every_file::` | The scene's hub is stopped before the home is judged | Three failed because `fetch` now got the harmed exhibit back from the hub, after `verify` had rightly called it damaged. With no hub the harmed copy is the only one, as it was, and every assertion is unchanged. |
| `cost_follows_bytes_and_no_view_holds_up_a_save` | A home that is stocked with over 1,024 packs joins its blocks before it is closed | It failed once, with 290,442 steps for the chores after opening. The cost is real: joining 512 blocks of grants takes 148,636 steps every time, and 800 take 8 ms. The judged history has about 2,050, which are joined at each 1,025th, so that usually next to none were left. By the code, one late join leaves a thousand. The test now always judges the usual case, and **no longer meets the other by chance.** A new test, which is expected to fail, always meets that cost. No limit changed. |
| The audit's drill, `lose_a_removal` | A wait of up to ten seconds for her copy to be complete was added, **and taken out again** | It failed once: she had lost her log, held every operation again, and 0.8 s later was still refused an edit as incomplete. A copy is complete only on a colleague's word, which follows the last pack, so agreement never implied it. Ten further runs got that far. One was seen in the same state, and was complete at its next reading. A second reader could not call the wait as strict, so the drill is as it was, and the program has yet to be mended. In all of them she first found a colleague only 7 to 11 s after her start, perhaps since her first dials met the partition. |

## Search's tests, put back

| Test | Change | Why it is as strict |
|---|---|---|
| `a_phrase_runs_past_a_footnotes_sign` | It is a test of its own again, which compares the whole quotation. The other layouts ask for a space after the first word again. | These are the assertions of `dd7fceab`. |
| `an exhibit that takes too long to read is passed over` | It is now `a_reader_that_has_used_up_its_time_or_is_stuck_is_passed_over`, with a real process that never answers, and a clock that is put forward | Both limits must give their exact message. The story below reads the limit on processor time off a real reader. |
| `wrong/search_gives_up_on_files_after_a_restart` | `strace` stops the reader, and the peer is killed while the file is with it and the page is asking | It reaches its bug's moment again, every time, and asserts what it did. |
| `wrong/sync_after_a_hubs_restart_says_the_work_is_not_there` | A last part was added, which forces the link's return after a visit | Its three trials are as they were. They met that order once in thousands. |
| `cost_follows_bytes_and_no_view_holds_up_a_save`, again | Every stocked home joins its blocks before it is closed. Joining has two stages of its own, in another home where all blocks are loose. | The longest join is held to the same 40,000 steps, and all joins to the same growth. The case that was met by chance is now met every time, with 2,050 loose blocks where chance left 1,024 at most. **The limit is now on one join, and no longer on their sum,** since a save waits for only one. Other chores are still summed. |
| `the_blocks_of_hundreds_of_grants_are_joined_briefly` | It is no longer expected to fail, and judges the longest join as well as the chores | [The bug is fixed](bugs/joining_grants_holds_up_saves.md). |

## Found by [making threads late](racy-tests.md)

| Test | Change | Why it is as strict |
|---|---|---|
| `someone who is warned of their removal cannot go on typing unaware` | After *Write anyway*, it waits for the text to be editable before it types | The test was wrong. The page tells the peer first, and stays paused until that has answered, so keys that came sooner were rightly refused. Every assertion stays, and a page that stayed paused still fails. |
## With the muster, the backup's list and pins

| Test | Change | Is it as strict? |
|---|---|---|
| `tips_take_under_ten_bytes_for_each_author_each_way` | The ten bytes leave out the new pins, which are held to two for each tip and a salt of four | **No.** [Pins](untrue-reports.md#forks-that-look-alike) cost that much: 654 bytes for 60 authors, where 600 were allowed. The rest has its old bound. |
| The tests of `own_backup::` | `files` leaves out the backup's list, which is a new file that each change replaces | Yes. The histories and exhibits are counted as before. The list is counted apart, must not be written again needlessly, and must show no words. |
| `a_report_awaits_a_steward_who_was_away…` and `a_fork_that_a_broken_catch_up_showed…` | They were expected to fail. Each keeps its assertion, and goes on until the wait has ended. | Stricter |
| The storms of `tideline-audit run` | [A ninth peer and some scripted steps](audit.md#storms-that-reach-each-promise) come before the faults | No check has changed. The eight have the same faults and typing, but start with a fourth admin and a second charter, and a seed draws other numbers. CI's storms are as they were. |

## Word beside a reading

| Test | Change | Why it is as strict |
|---|---|---|
| `nothing_is_concluded_from_a_hub_that_has_lost_parcels_or_lists_what_cannot_be_read` | It also asks without an alarm | It asserts all that it did, and one thing more. |

## Wordings that nobody meant

These are [checked below](#the-check-of-all-that-changed-after-91f36a78).

| Test | Change | Why |
|---|---|---|
| The judge of random stories, `takes_away` | A word that somebody replaced or removed in one of two copies of a line is no longer owed. It counts as disputed even if a file thinned several words. | The judge demanded a word that its own writer had taken away (seeds 100475, 202094 and 204067). It is less strict there. |
| `a_choice_after_an_older_file_undoes_no_deletion` | It must now pass | Its bug is fixed |
| `word-review.test.ts`, typing within a replacement | It must now pass, and asserts more | Its bug is fixed |

## An edit on half a copy

`an_edit_awaits_the_word_that_a_copy_is_complete_while_a_colleague_is_connected` shares its steps with [a new test](breaking-the-last-fixes.md#an-edit-that-waited-for-the-rest-of-its-copy), in the same order. Its edit now replaces a figure, where it inserted a letter. It checks the text too, and also plays a copy that lacks a change to another document.
## The check of all that changed after 91f36a78

A checker who wrote none of the code read the changes to existing tests, stories and CI files from `91f36a78` to `d2e6c0ca`, listed above or not. It was made by reading, and nothing was built.
No seed, number of runs or time limit of a test changed, and nothing in `.ci` did. Five tests lost their mark of an open bug, and kept their assertions. **The first two rows are weaker, and the next three are narrower.**

| Test | Listed | Verdict | The smallest change that would restore it |
|---|---|---|---|
| The judge of random stories, `takes_away` | Yes | **Weaker, by more than its reason needs.** A word that anyone ever took from one copy of a line is owed nowhere, even if the other copy was left alone. A program that then lost it from the only copy would pass. A choice may also drop or revive each of several thinned words, where one was allowed. No planted fault tries either. | Keep the old judge, and list seeds 100475, 202094 and 204067 as its known mistakes. Or excuse a word only once all its copies have been thinned or deleted, and plant a fault that loses it sooner. |
| `tips_take_under_ten_bytes…` | Yes | **Weaker,** as its row says: twelve bytes for each author and four more, for ten. The old test was not wrong. A bound on cost was raised to pay for a fix, and its name says so. It is still exact about each part. | None in the test. The message would have to lose 55 bytes for 60 authors. |
| The cost corpus, and `the_blocks_of_hundreds_of_grants_are_joined_briefly` | Yes | **Looser in number, and as strict for a save.** The thread looks for a job after each join, so a save waits for one, or two if the blocks are cluttered. The worst case is now met every time. But the sum, once held to 40,000 steps, is held only to its growth and its steps for each byte. Joins are measured only above 128 packs, and after no load. That a save gets in between two joins is tested nowhere. | Queue a job behind the first join of a real dossier's thread, and assert that blocks are still loose when it runs. |
| `own_backup::`, the unplugged disk | In part | **Narrower.** It cut every file short, and now spares the list. `files_that_rot_are_written_again` harms the list too, but asks for the backup. The other tests of `own_backup::` are as strict. | `all_files` for `files`, in that one line |
| `showcase.ts`, a removal in mid-edit | No | **Eased.** The removal came during the typing, and now comes once that is saved. It only takes the manual's pictures, in `make pictures`. Its assertions are the same, and `stranded.test.ts` has the race. | None is needed. |
| The storms of `tideline-audit run` | Yes | As strict: no check or limit changed, and the eight have the same faults. The leaver adds a secret to keep. The mole does not call her, but calls all whom he did. Seeds 10 and 18 now draw other numbers, so their passing does not show that their bugs are fixed. | |
| `someone who is warned of their removal…` | Yes | As strict. "Unaware." is still typed while paused, and the whole text is still compared. | |
| `a_phrase_runs_past_a_footnotes_sign` | Yes | As strict as at `dd7fceab`: the same pages and quotation | |
| `a_reader_that_has_used_up_its_time_or_is_stuck_is_passed_over` | Yes | As strict about the limits and their messages. That the other files are then searched is shown only for a reader that dies, which takes the same path. | |
| `wrong/search_gives_up_on_files_after_a_restart` | Yes | As strict as at `dd7fceab`, and it also reads the reader's limit | |
| `the_first_to_answer_may_have_been_removed…` | No | The same assertions, but only for an idle line. During a catch-up the program now does what this test forbade, for up to 2.5 s or until its user writes. [The limits](../docs/LIMITS.md) say so, and a new test holds it to that. | |
| `a_report_awaits_a_steward…`, `a_fork_that_a_broken_catch_up_showed…`, `a_choice_after_an_older_file…`, `word-review`, `nothing_is_concluded_from_a_hub…`, `wrong/sync_after_a_hubs_restart…` | Yes | Stricter. The third is judged by the weaker judge, but its fault was a word that came back, and that clause is unchanged. | |
| `check_ids`, `backups_pass_once_an_admin…`, the test of `shelved.rs`, and `make lint-rust` | No | Stricter: each only gains | |
| `protocol.rs`, `always_on.rs`, and the stories' links to the manual | No | They assert the same. | |

## What was put back after that check

| Test | Now |
|---|---|
| The judge of random stories | It is as it was at `91f36a78`. Seeds 100475, 202094 and 204067 are its known mistakes. Seed 204662 passed only by the looser one, so it has left the new list of cured stories for [those still wrong](unfit-wordings.md#still-wrong). |
| `own_backup::`, the unplugged disk | It cuts the list short too. |
| `backups_pass_once_an_admin…` | It loses its new assertion on `held`, with [the cure that was taken back](untrue-reports.md#a-cure-that-was-taken-back). |
| `an_edit_awaits_the_word…` | Someone who did not write its change has read it. It is stricter. |
| The browser tests of a full quota, and of exhibits past a limit | They are unchanged, in [a quiet lane](racy-tests.md#two-browser-tests-that-starve). |

The bound on tips and the cost corpus stay as the check describes them.
`an_edit_awaits_the_word_that_a_copy_is_complete_while_a_colleague_is_connected` shares its steps with [a new test](breaking-the-last-fixes.md#an-edit-that-waited-for-the-rest-of-its-copy), in the same order. Its edit now replaces a figure, where it inserted a letter. It checks the text too, and also plays a copy that lacks a change to another document. Nobody but its author has checked that.

## An admin in a dispute

`a_senior_whom_colleagues_take_for_removed_hears_their_removals_before_her_gate_opens` and `access/contested_admin_misses_a_removal_at_the_hub` must now pass, as [their bug is fixed](breaking-the-last-fixes.md#a-removal-that-raises-no-alarm). Their steps are unchanged.

## A theft with no work to exclude

`stewards_remove_a_thief_and_a_leaver…` plays one seed, and fails if it leaves a promise untested. But the scheduler decides whether a struck key types unaware of its removal, and in one run none did.

It was changed to play further seeds if that alone was lacking. Two readers in turn found that less strict: work that was wrongly kept, or an insertion that was reported as failed and yet counted, would have led only to another seed.
So the test was left as it was, until [a step made sure of such work](#the-storms-that-failed-by-chance).

The checker keeps one new clause, which only adds to it: what a struck key signs after the faults must be in nobody's text. No planted lie tries that.

## Exports and kept typing

`lost/export_overwrites_a_file_that_is_saved_meanwhile` is played as before, and then again with every file out of date, since an export now passes over a current one. It also checks the text that the spared file gives on import.
## Evidence is no longer half a copy

`soundness::read_half_copy` gave a member half a first copy by relabelling a whole bundle as `Extent::Part`. That extent now means evidence, so it uses `Extent::Rest`. Its callers' checks are unchanged.
The checker keeps one new clause, which only adds to it: what a struck key signs after the faults must be in nobody's text.

## The storms that failed by chance

No seed, limit, fault or rate of typing has changed.

| Test | Change | Why it is as strict |
|---|---|---|
| The theft | After all its former steps, the thief puts back an image from before the strike and types while cut off. The run waits until Ann holds that edit. | It only adds work that must be excluded. A new lie has every member count it, and is caught. |
| *authentic* | It accepts [the edit that `accept-loss` signs](bugs/audit_refuses_an_accepted_loss.md) | The old check was wrong. Six lies bound the new one. |
| *told* | A warning is enough if every peer with a copy is removed | The old check was wrong: nobody dials the finally removed, so with no member left nobody can send the removal whole. The promise is to be told or warned. One member, or no warning, is still caught. |
| *blameless* | An alert of a quota may not offer to remove an honest person either | Stricter |
| The calm of a storm | If a restored laptop has heard the only other member who runs a peer, and some member runs none, its user vouches for that colleague | The product asks just that of its user, and otherwise waits for ever, which is a stated limit. The ten seconds run on meanwhile, and no other wait is helped. |
| `admins_are_offered_the_removal_of_whoever_built_on_a_flood…` | It is renamed, requires that no step is offered, and runs the command in the hint | It demanded [an accusation that fits an honest member too](bugs/flood_alert_accuses_an_honest_member.md). Its workload and its last assertion are the same. |
| `lost_removal_that_another_admin_repeats_fails_every_backup` | One more assertion | Stricter |
| All of the audit's tests | A run's record, homes and logs are kept, and named, unless its test passes | The assertions are the same |
## Facts that are kept twice

| Test | Change |
|---|---|
| In `backups.rs`, `damage.rs` and `full_disk.rs`, those that lose `matched`, `recovered-documents` or `hub-port` | They lose the record's new second copy too. |
| `wrong/one_wrong_bit_lets_a_short_backup_pass` | It also flips a bit in each copy of `open-account`, to which that mailbox has moved. |

## A lapsed removal stays loaded

`set_aside::a_preview_shows_what_work_that_is_set_aside_would_do_once_it_counts_again` began by requiring that 8 MiB of junk be set aside, with the lapsed removal of a member that followed it. That is the state in which [no admin was told](bugs/removal_lapses_in_silence_beside_set_aside_work.md), and the fix failed it there.

It is now two tests, and both check the preview as before. One has 24 MiB, which is beyond the allowance, and still requires it to be set aside. The other has the old 8 MiB, and requires the alert. Nobody but their author has checked them yet.
## A returned Word file

Two tests in `review-conversion.test.ts` follow what `placeOn` now returns. It no longer counts untracked changes, so the random test checks that none became a comment instead; its check of the authors' names still fails on any untracked one.
The other test reads a change that could not be placed from `unsuggested` as well as `annotations`, and expects the same words.

## With recorded clauses

| Test | Change | Is it as strict? |
|---|---|---|
| The judge of random stories, on restoring a version | It is as it was at `f5c52a4c`: a restoring is no choice for the cards on screen | Stricter. It also faults a word that the restored version had, so its counts are an upper bound. CI's runs of seeds pass. Three of the cured stories, 200681, 201922 and 208212, now stop at their restoring, and are pinned so. They alone are played with the looser judge as well, to reach the faults that they were kept for. |
| The same judge, on positions | It counts characters, where it counted bytes | The same for the old layouts, which are ASCII. A footnote's sign is not. |
| `a_mark_for_a_word_that_was_deleted_and_restored_goes_with_its_line` | It is one line of the list `still_wrong` | The same seed and fault. The list pins every other story that is known to go wrong. |
| `a_phrase_runs_past_a_footnotes_sign` | None | It had [been put back](#searchs-tests-put-back), and compares the whole quotation. |
| `tips_take_under_ten_bytes_for_each_author_each_way` | It is back, with its old bound on the whole message, and is expected to fail | The looser test stays beside it. One byte for each pin would pass, and let a twin through once in 256. |
| `all_the_joins_of_hundreds_of_grants_together_are_brief` | New. It holds the sum of the joins to the old 40,000 steps, and is expected to fail. | The limit on one join stays. |
| `wrong/word_import_raises_the_digits_of_a_tracked_footnote` | It looks for the footnote's words in a suggestion, where it looked in a comment | Yes. A tracked change now comes in as a suggestion, so the story failed even without its trigger. |
## A backup needs a phrase that is written down

`web/tests/backup.test.ts` seals through the API, and now also says that the phrase is written down, as the editor's own dialog does. A backup is refused until then. No check was changed.
## A suggestion that is accepted as it is typed

`wrong/suggestion_accepted_as_it_is_typed_is_scrambled` knew that the acceptance had reached the page by seeing its words twice, which was part of the bug. It now waits for them in the line's own text,
outside the redline. Its keys, its holding of saves and its verdict are the same, and it still fails without the fix.
## The tests that failed by chance, and the new numbers

| Test | Change | Why it is as strict |
|---|---|---|
| `protocol::Client::greet` | It awaits the victim's hello, and opens a second stream only if it sees her own crossing its first and her key is the lower | She rightly refuses his stream then. Any other hang-up still fails, and an unanswered hello now does too. |
| `a paused program is not taken to have no news…` | Ann roams, as users do, and the test no longer syncs the two by hand. A second case outlasts their connection. | Stricter: the page must recover unaided |
| `a dropped folder goes in once…` | Put back: the author is killed while the reader is still connected | The fetch then takes 10 s of the 20 allowed, all of it on a timer |
| `stops/hub_upgraded_on_a_full_disk…` | It starts from the hub that 0.3.0 stored, and not from the old program | Stricter: refusing the upgrade no longer passes |
| The tests of newer and older formats and protocols | Each number is one higher | The same relations |
| The schedule | `make test` and the attacks have the machine to themselves, and no two parts share a processor | No test, limit or seed changed |

## The check of 0.5.0

By a checker who wrote none of the changes, from `c3a2e3cb` to `5c669384`. It was done by reading, so no cure below has been run.

| Weaker | Why | Cure |
|---|---|---|
| The theft | It does not only add work. The checker judges each member's last reading, which now follows a restart of the hub, a sync and more time. Texts that differed or lacked a token at the old end can pass. | In `tests/audit/theft.rs`, find the last `Event::Theft(Theft::People(_))` with `rposition`, and require `checker::check(&record[..=end]).unwrap().broken()` to be empty too. |
| The calm of a storm | It vouches within 200 ms even beside a sound hub, which should end that wait by itself. No run is known to have taken the step. | `lone_colleague` also requires `reading.status.hubs.iter().all(\|it\| it.problem.is_some())`. |
| *told* | It is looser, though only when no member is left. The argument holds, but was made without the failed record. | None needed |
| The schedule | "No limit changed" is true only of the tests' own. Four deadlines for a hung part rose: stories from 1,200 s to 1,500, long from 900 to 1,500, storms from 1,000 to 1,500, and lone stories from 600 to 900. The attacks meet their ten seconds on twice the processors, and `make test` runs under less load. | Recorded here |

| May fail by chance | Why |
|---|---|
| `lost/export_overwrites_a_file_that_is_saved_meanwhile`, lines 35 to 37 | Since the fix, Ann's play writes no draft of a document. Only the record's drafts appear, for about 300 ms, and the story looks every 200 ms and must then find the export running. **Cure:** if not `is_outdated`, give `with_faults` `"/^rename:delay_enter=3s"` too. |
| `run --these`, line 110 | It now plays stories that are marked to play alone, side by side. So `make check` can fail `stops/stopped_hub_stalls_requests_for_each_link`. CI does not use it. |
| `wrong/interrupted_import_run_again_doubles_a_clause`, lines 42 to 44, and `wrong/interrupted_move_stops_keeping_all_exhibits`, line 27 | Each must act within a delay of 4 s, and the first sleeps for one of them. |
| `exhibit-folders.test.ts`, lines 63 to 72 | The fetch spends 10 s of its 20 on a timer. |

No open story was seen that could hold by chance.

**Sound, as listed:**

- `Client::greet` is stricter on the whole. Any stream of the victim's within a minute counts as crossing, so one wrong hang-up could be excused, but only if her key is the lower, and the second try must hold.
- The paused program: "Nothing has changed" cannot show beside "not answering", so the dropped check is implied.
- *authentic*, *blameless*, the flood's alert, both tests of a lapsed removal, the second copies, the judge of random stories and its pinned seeds, the tests of Word files and backups, and the new numbers.
- The 70 files that came from the independent tests differ in code only as listed here and above.

**Sound, and not listed before:**

- `wrong/colleague_is_said_to_hold_stranded_work` calls `spoil_only`, which is just what `spoil` was for its author.
- `imports::hand_over` uses `Extent::Rest`, as the program now does.
- `a_bystander_whom_colleagues_take_for_removed…` and `stops/power_cut_and_a_wiped_hub_withhold_left` are no longer marked open, and play as before.
- `nor_by_saying_that_the_hub_has_moved` has a reserved port and a second case, and a test in `connections.rs` has one more condition.
- The stories' libraries keep logs and homes, and `lib/operating.py` has lost the helpers for an earlier program, which no story uses.

The checker's cures for the theft, for vouching beside a sound hub, for the story of a save during an export and for `--these` were then applied.

## Word that is read to its end

| Test | Change | As strict? |
|---|---|---|
| `mailbox/word.rs`, `hears_all_by` | It follows an `Inquiry` to its end, as a peer now does, where it took one reply | Yes. No story or assertion has changed. |
| `the_writer_only_notes_a_first_visit…` | It follows the writer's new interface, which now makes no post's page either | Yes. It has one more assertion. |
| The stories' `stall_mailboxes` | It can be told which threads to stop | Yes. By default it stops the same. |
| `bench hub-mail` | Its laptops ask for word in the new lane, and it refuses more laptops than the hub has files for | The load is the same |

## The peak's new tests

An independent reader compared the changed tests of this work with what they had been. All that existed before are as strict, but for `the_writer_only_notes…`, which was not read. These new ones were changed after they had failed:

| Test | Change | As strict? |
|---|---|---|
| `overloaded_peers_who_fall_behind_by_turns…` | Its bound went from 1,600 Places to 2,000, when children were let leave a starved parent sooner | **No.** The count is 1,729, and was 3,030 before any change and 938 [in the design that lost](the-peak.md#wrong-turns). |
| That of a removal's duplicates | Its bound went from 800 to 2,000 | **No.** The count is 928, and was 15,595. |
| `of_two_volunteers…`, `packs_do_not_pile_up…` | One counts stored parcels and not attempts. The other has longer to settle. | Not checked by anyone else. The second was never run without its fix. |
