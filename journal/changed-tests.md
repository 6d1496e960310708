# Changed tests

A test that was wrong may be replaced only with one as strict, and someone who did not write the change must check that. This is that check
for the changes from `27b17ac` to `9be8d30a`. **It was made by reading, and nothing was run**.
The audit's and the lab's other changes were [checked earlier](promise-checks.md#the-audits-checks-put-back).

## Weaker, and since put back

Each remedy has been applied and passes. Another engineer has since read those that were applied, found each to be as described here, and put back the audit's storms.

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
| The simulator's healing (`withholding.rs`) | A laptop that lacks a removal may accept the loss, and all then get ten more seconds | The old check demanded [the leak](bugs/barred_person_reads_through_colleague.md) | **No: such work misses the ten seconds until a person acts.** The excuse is narrow, and all else must have come in the first ten. But any lost permission operation counts as the loss, the replica itself says what it may send, and colleagues are searched only for standing removals of those whom it has barred. The time that is reported is that of the second spell alone. |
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
| The benchmark of getting online favoured the hubs | **Yes.** That now takes `--favour-hubs`, which only the story of the jammed hub gives. No figure for a crowd has been taken without it. |
| The siege's clock stopped before the digests were compared | **Yes** |
| `make check-rule` searched smaller histories | **In part.** *Unruly* is back at 20 operations and 7 keys. The other two claims are back at 15 and 6 in its last two lines, but [nobody has run those to the end](checking-the-rule.md). |
| The audit took any charter for a contest, and any vote for a `confirm` | **Yes** |
| CI's storm could leave nine promises untested, and had no hub | **Yes.** A drill with two hubs tests all nineteen on purpose. Storms still go on until one tests the other ten, as eight of fourteen did, and one more has a hub. |
| The oracle for needless marks; the bound of 1,024 on compression | **No, on purpose.** The bound is part of the format, and a needless mark hides nothing. |
| The audit excused a member who was cut off by a lost notice | **Yes** |
| The simulator excuses that member until one step is taken, and a day with no admin | **No.** Of 4,000 fresh days, 9 still needed that step, 6 had work withheld after a disk had lost a removal, and 1 had no admin. |
| The lab handed out addresses again, and retried in silence | **Yes.** Each retry is reported. A home gets one address book, in place of the days that the lab skips, and none after a restart, a restore, damage or a wipe. The same goes for the fleet's laptops. |
| Scripts allowed 120 s, or 25, where ten are promised | **Yes.** The 25 s are for 2.2 MB on 1 Mbit/s, which cannot cross in ten. That check stays, and the same absence must now also take under ten on 2.5 Mbit/s: it took 8.3 s. Only a full-size copy that was damaged or wiped has no deadline. `make test` extends the small scripts' deadlines, and CI also runs them as written. |
| Long checks were outside CI | **In part.** The attacks, but for a year of imports, the damage tests and the audit's storms are in it. The full-size scripts, the networks, `check-rule`, the mutants and the fuzzers are too long for it. |
| No simulated or audited peer had a snapshot, and the audit neither formatted nor moved text | **Yes** |
| Tests of cost on real peers assert no time. The fleet of 40,000 ran an older protocol. | **No.** Cost is asserted in steps, by the cost fuzzer, which now asks `/sign` too and [found a stall](bugs/a_yes_holds_up_saves.md) there. That fleet needs many machines. |
| Three flaky tests: random choices, the demo, and a waiver in a storm | **Yes**, each at its cause |

## Not yet checked

- The story `many_removals_clog_a_dozen_hotel_lines` became `scripts/small/many-removals.jsonl`, with the same steps and ten seconds. Its simulated test now also bounds what the first holder sends.
- `none_of_many_connections_falls_silent_…` excuses no failure any more. `reappointments_of_a_puppet_who_forks…` lost its mark. The meddlers take their kinds of frame from the decoder, since their list had missed one.
- `moving_killed` meant to rot two copies in different segments, and for some seeds chose the same one, which nothing could mend. It now counts in segments.
- The audit's *synced* excuses a sync if its answer had a caveat *and* one of the two has word that either is removed. [Seed 11203](promise-checks.md#5d596bdb-before-the-last-round-of-fixes) failed without that,
  though the promise allows for a caveat. A doctored record shows that neither excuses it alone.
- `exhibits::an_exhibit_follows_an_escape_whose_pointer_has_been_excluded` demanded that a ticket alone bring the file, which [is the leak](bugs/false_move_draws_out_exhibits_and_removals.md). It now demands
  that the file stay, that `status` say why, and that it follow after `--trust-mover`. `leaks_to_a_false_successor` lets Ben's sync fail, and then also looks for the leaks once he sends again.
- `a_false_record_of_a_bar_counts_only_while_its_signer_is_an_admin` demanded that an admin's forgery be believed. As `a_forged_or_replayed_revocation_bars_nobody_whoever_records_it`, it demands that none is.
  The three expected failures about moves lost their marks and gained assertions, and `a_mover_whose_new_dossier_names_no_origin…` now damages a record.
- `net streams::after_a_flood_of_strangers_from_one_host_only_known_keys_are_answered` demanded that strangers be refused after the first 512, to bound what iroh keeps. [Nothing is kept now](bugs/endpoint_remembers_every_key.md), so
  it demands that 600 are answered, and then the known key. `hub_abuse.rs` and `departed_keys.rs` hold the memory to their old limits.
- `nor_does_one_that_dawdles_during_an_approval` lost its mark, and now also demands that the other command succeeds.
- `every_file::` has two more kinds of home: one with an exhibit, an invitation and a mailbox, and one that is already damaged. The earlier scenes and their assertions are the same.
- `a_passphrase_that_could_be_guessed_is_never_set` tries one more passphrase. `a_log_that_is_lost_just_after_a_crash…` lost its mark, and now requires the sync and `verify` to pass too.

## The editor's, not yet checked

| The test | What changed | Why |
|---|---|---|
| "the browser is started with only the path of a private page" | It takes the token from the peer's answer, and not from the browser's storage | The token is no longer stored |
| "an editor whose work is beyond the quota…" | It ends by requiring exactly one alert, that the work is cut short, and not none | [It passed only by a race](bugs/flaky_removal_beyond_the_quota.md) |
| "a page that was loaded from whoever had the port…" | It moved to `squatter.test.ts`. His page comes from a real server, and also tries a code, the storage, the cache and a window | It was expected to fail |
| "a row that is added while a colleague adds one column…" | It requires the mark itself on both peers, none on a later row, and that it can be settled | It was expected to fail |

## Changed with the cure of stranded removals, and not yet checked

| The test | What changed | Why |
|---|---|---|
| `a_revocation_overtakes_a_long_import_and_is_passed_on` | Its three round trips are lengthened by the time that the bare operation takes on its line of 24 kbit/s, which must be under 300 ms | The notice and the operation are now one frame, so that neither arrives alone |
| `a_backlog_is_left_out_only_where_no_verdict_can_depend_on_it`, now `…of_all_but_the_grant_of_an_admin` | A contestable removal must leave the backlog out | That is the fix |
| `nobody_is_stranded_by_a_lost_removal_that_needs_work…` | The disk is lost as the word arrives, and the senior must be out. It no longer requires that Bob be unsettled first. | He now has the whole removal at once |
| `a_bundle_brings_word_of_the_removals_that_its_text_was_written_on` | The removal keeps an edit of its subject's that Ben lacks | Otherwise the one parcel now brings it whole, and he has no mere notice |
| `the_vote_that_confirms_a_removal_does_not_tell…` | It has a second case, and more assertions | It is fixed |
| The tests in `discovery/call.rs` and `net/local_network.rs` | The listener now takes the caller for a colleague. A newcomer's case has moved to the tests of introductions, and `members_meet_on_each_new_network…` is unchanged. | A call by anyone else is no longer answered |

## The collisions', not yet checked

| The test | What changed | Why |
|---|---|---|
| `the_items_of_a_list_stay_apart…` | **It is weaker.** Its items are short, or end in a semicolon, or come before a bullet | Its first item could not be told from [a wrapped line](bugs/sentence_cut_short_is_unmarked.md) |
| `two_links_that_are_put_on_one_word_at_once_collide` | It asks for rival formats, and not for wordings, and then settles them | They are listed beside the collisions, as the editor's test shows |
| The other three of `unmarked.rs` | They moved, and have more cases | They were expected to fail |
| The sessions of `marks.rs` | The last choices are as many as the collisions if those are over 40, and the kept survey is checked after each | Long passages leave more |
