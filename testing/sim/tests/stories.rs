//! A short run of the simulator, and every seed that has ever failed. For more, `make sim`.

use anyhow::Result;
use tideline_sim::story::{Day, run, run_day};

#[test]
fn every_promise_holds_through_random_faults_and_attacks() -> Result<()> {
    (0..400).try_for_each(|seed| run(seed).map(drop))
}

#[test]
fn every_promise_holds_while_the_trustees_change() -> Result<()> {
    let mut changed = 0;
    for seed in 0..200 {
        changed += usize::from(run_day(seed, Day::OfCharters)?.charters > 1);
    }
    assert!(changed > 40, "the trustees changed on only {changed} days");
    Ok(())
}

#[test]
fn every_promise_holds_while_disks_keep_their_proofs_of_removals() -> Result<()> {
    (0..200).try_for_each(|seed| run_day(seed, Day::OfKeptProofs).map(drop))
}

#[test]
fn every_promise_holds_while_disks_keep_spares_of_removals_too() -> Result<()> {
    (0..200).try_for_each(|seed| run_day(seed, Day::OfKeptSpares).map(drop))
}

#[test]
fn every_promise_holds_while_restored_homes_wait_to_hear_a_member() -> Result<()> {
    (0..200).try_for_each(|seed| run_day(seed, Day::OfNoticedRestores).map(drop))
}

#[test]
fn work_is_withheld_for_a_lost_notice() -> Result<()> {
    run(9192).map(drop)
}

#[test]
fn no_work_is_withheld_for_a_removal_that_is_taken_back_or_stands_by_its_notice() -> Result<()> {
    for outcome in [run(3620)?, run_day(17_279, Day::OfCharters)?] {
        assert!(!outcome.steps.iter().any(|step| step.contains("gives up")));
    }
    Ok(())
}

#[test]
fn nor_for_ones_own_removal_that_has_come_back_and_fallen() -> Result<()> {
    run_day(3624, Day::OfCharters).map(drop)
}

#[test]
fn trustees_appoint_an_admin_where_a_notice_has_left_none() -> Result<()> {
    assert_eq!(run_day(3857, Day::OfCharters)?.without_admin, 0);
    Ok(())
}

#[test]
fn trustees_who_are_all_removed_appoint_an_admin() -> Result<()> {
    for seed in [26_675, 40_010, 40_804] {
        let outcome = run_day(seed, Day::OfCharters)?;
        assert_eq!(outcome.without_admin, 0, "the trustees appointed nobody");
    }
    Ok(())
}

#[test]
fn a_seed_replays_exactly() -> Result<()> {
    assert_eq!(run(7)?, run(7)?);
    Ok(())
}

#[test]
fn a_damaged_copy_is_not_handed_to_a_stranger() -> Result<()> {
    [1670, 2693, 7725].into_iter().try_for_each(|seed| run(seed).map(drop))
}

#[test]
fn forks_that_only_a_removed_peer_accepted_reach_the_members() -> Result<()> {
    [2849, 10_661, 12_833, 13_189, 15_413].into_iter().try_for_each(|seed| run(seed).map(drop))
}

#[test]
fn a_write_that_failed_yet_lasted_costs_at_most_one_more_allowance() -> Result<()> {
    [264, 5437, 9731].into_iter().try_for_each(|seed| run(seed).map(drop))
}

#[test]
fn members_converge_though_the_removed_believe_everyone_removed() -> Result<()> {
    run(55_074).map(drop)
}

#[test]
fn the_removed_keep_what_they_hold_from_someone_whom_a_notice_removes() -> Result<()> {
    run(3356).map(drop)
}

#[test]
fn a_laptop_that_takes_the_outcast_for_a_member_keeps_what_a_member_may_bring() -> Result<()> {
    run_day(703_897_449, Day::OfCharters).map(drop)
}

#[test]
fn a_grant_waives_a_revocation_that_stands_only_by_a_notice() -> Result<()> {
    run_day(27_530, Day::OfCharters).map(drop)
}

#[test]
fn a_signature_that_was_wrongly_left_out_is_sent_in_the_end() -> Result<()> {
    [7914, 49_628].into_iter().try_for_each(|seed| run(seed).map(drop))
}

#[test]
fn a_contest_settles_a_lost_contest_or_a_notice_that_removes_every_honest_admin() -> Result<()> {
    for seed in [1728, 3460, 4330] {
        assert_eq!(run_day(seed, Day::OfCharters)?.without_admin, 0);
    }
    Ok(())
}

#[test]
fn a_removed_laptop_that_bars_every_member_hands_over_its_work_once_the_loss_is_accepted()
-> Result<()> {
    run_day(15_718, Day::OfCharters).map(drop)
}

#[test]
fn trustees_repeat_a_lost_charter_that_had_restored_an_admin() -> Result<()> {
    run_day(20_390, Day::OfCharters).map(drop)
}

#[test]
fn someone_who_is_out_withholds_nothing_for_a_lost_vote_on_her_own_removal() -> Result<()> {
    run_day(28_209, Day::OfCharters).map(drop)
}
