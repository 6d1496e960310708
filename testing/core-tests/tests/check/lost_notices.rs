//! The steps that settle a charter or a contest of which only word ever comes.

use anyhow::Result;
use tideline_core::{
    Deed, Notice, Role,
    rule::{Entry, Standing},
};

use crate::council::{ANN, BEN, CAT, Council, FINAL};

/// Gives `to` word of every permission operation that `from` holds in another council.
fn send_word(source: &Council, from: usize, council: &mut Council, to: usize) {
    let graph = source.view(from).graph();
    let notices = graph.ledger().entries().filter_map(|entry| Notice::of(graph, entry));
    council.0[to].dossier.hold_notices(notices.collect());
}

/// Takes the step that a lost charter calls for, as far as it goes.
fn supersede(council: &mut Council, by: usize) {
    let votes = |council: &Council| {
        let ledger = council.view(by).ledger();
        ledger.entries().filter_map(|entry| ledger.motion(entry)).count()
    };
    let before = votes(council);
    while votes(council) == before
        && council.act(by, |it, by| it.voter(by).supersede_lost_charter()).is_ok()
    {}
}

/// Ann votes for every charter that `informant` holds and that keeps her a trustee, and tells them.
fn let_ann_vote(council: &mut Council, informant: usize) -> Result<()> {
    council.tell(informant, ANN)?;
    let graph = council.view(ANN).graph();
    let names_her = |&it: &Entry| graph.ledger().trustees_of(it).contains(&council.key(ANN));
    let charters = graph.ledger().entries().skip(1).filter(names_her);
    for charter in Vec::from_iter(charters.map(|entry| graph.op_of(entry))) {
        council.deed(ANN, Deed::Endorse(charter))?;
    }
    council.tell(ANN, informant)
}

#[test]
fn superseding_a_lost_charter_does_not_bring_back_whom_it_voted_out() -> Result<()> {
    // Ben's backup has none of it, the removal, or all but Cat's vote.
    for steps_kept in 0..3 {
        let mut lost = Council::found(3, [0; 32])?;
        let mut backups = vec![lost.clone()];
        lost.remove(BEN, ANN)?;
        backups.push(lost.clone());
        lost.confirm(BEN, ANN)?;
        backups.push(lost.clone());
        lost.tell(BEN, CAT)?;
        lost.confirm(CAT, ANN)?;
        lost.meet(&[BEN, CAT])?;

        let mut council = backups.swap_remove(steps_kept);
        [BEN, CAT].into_iter().for_each(|to| send_word(&lost, BEN, &mut council, to));
        let access = |it: &Council| it.view(BEN).permissions().roster.standing(it.key(ANN));
        assert_eq!(access(&council), FINAL);
        supersede(&mut council, BEN);
        let_ann_vote(&mut council, BEN)?;
        let trustees = council.view(BEN).permissions().roster.trustees().to_vec();
        assert!(!trustees.contains(&council.key(ANN)), "with {steps_kept} steps kept");

        council.tell(BEN, CAT)?;
        supersede(&mut council, CAT);
        council.meet(&[BEN, CAT])?;
        assert_eq!([council.standing(BEN, ANN), access(&council)], [FINAL; 2]);
        assert_eq!(council.view(BEN).lost_charter(), None);
    }
    Ok(())
}

#[test]
fn a_removed_trustee_comes_to_a_vote_on_a_lost_charter() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    council.remove(ANN, CAT)?;
    council.meet(&[ANN, BEN, CAT])?;
    let mut lost = council.clone();
    let charter = lost.propose(ANN, &[ANN, BEN])?;
    lost.tell(ANN, BEN)?;
    lost.vote(BEN, charter)?;
    send_word(&lost, BEN, &mut council, CAT);
    let mut has_voted = false;
    for _ in 0..20 {
        council.act(CAT, |view, by| view.voter(by).supersede_lost_charter())?;
        has_voted = council.view(CAT).roster().followers(Entry::CREATE).next().is_some();
        if has_voted {
            break;
        }
    }
    assert!(has_voted, "she writes copies for ever");
    Ok(())
}

#[test]
fn a_founder_whose_contest_is_lost_can_contest_again() -> Result<()> {
    let mut council = Council::found(1, [0; 32])?;
    council.remove(BEN, ANN)?;
    council.tell(BEN, ANN)?;
    let mut lost = council.clone();
    lost.act(ANN, |view, by| view.plan_contest(by))?;
    send_word(&lost, ANN, &mut council, ANN);

    council.act(ANN, |view, by| view.plan_contest(by))?;
    assert_eq!(council.standing(ANN, ANN), Some(Standing::Member(Role::Admin)));
    assert_eq!(council.view(ANN).permissions().unsettled().count(), 0);
    Ok(())
}
