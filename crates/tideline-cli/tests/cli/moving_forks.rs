//! A barred mover who forks his account of the move, and hides behind a puppet.

use anyhow::{Context, Result};
use tideline_core::{
    Deed, Dossier, Edit, Inheritance, Key, OpId, Role, Setting, Transcription, limits,
};
use tideline_harness::{Laptop, Sandbox};

use crate::{
    colleague, copy_of, founder,
    moving_steps::{
        claiming_origin, concerns, gets, gets_news, hand_over, record_of, set, sign, signer_of,
    },
};

const DECOY: OpId = OpId([7; 32]);

/// An account that names an `origin`, and says that its transcript was too long to record.
fn naming(origin: OpId) -> Vec<Edit> {
    vec![set(Setting::MovedFrom(origin)), set(Setting::Waived(Key([0; 32]), origin))]
}

/// Mal has moved `d` with Ann, Ben and Cat, and Ann's removal of him has missed that. Only Ben has the
/// new dossier, and only Ann the removal.
struct Story<'a> {
    sandbox: &'a Sandbox,
    ann: Laptop<'a>,
    ben: Laptop<'a>,
    cat: Laptop<'a>,
    mal: Laptop<'a>,
    puppet: Laptop<'a>,
    old: OpId,
    new: Dossier,
    id: String,
}

impl<'a> Story<'a> {
    fn begin(sandbox: &'a Sandbox) -> Result<Self> {
        let ann = founder(sandbox)?;
        let ben = colleague(sandbox, &ann, "Ben", "editor")?;
        let cat = colleague(sandbox, &ann, "Cat", "editor")?;
        let mal = colleague(sandbox, &ann, "Mal", "admin")?;
        let old = copy_of(sandbox, &mal)?;
        ann.run("revoke d Mal --yes")?;
        let mut new = claiming_origin(old.id(), &[&mal, &ann, &ben, &cat])?;
        sign(&mut new, &signer_of(&mal)?, Inheritance::bequest(&old, None, &Default::default()))?;
        hand_over(sandbox, &new, &ben)?;
        let (puppet, id) = (Laptop::new(sandbox, "Puppet")?, new.id().to_string());
        Ok(Self { sandbox, ann, ben, cat, mal, puppet, old: old.id(), new, id })
    }

    /// A copy in which Mal has let the puppet in, and then given another `account`. If he `hides`, the
    /// puppet then removes him and keeps just that.
    fn fork(&self, account: Vec<Edit>, is_puppet_first: bool, hides: bool) -> Result<Dossier> {
        let (mal, puppet) = (signer_of(&self.mal)?, signer_of(&self.puppet)?);
        let founding = self.new.graph().ledger().founding().context("no founding")?;
        let mut fork = Dossier::create(founding.clone(), &mal, 0)?;
        let (mut author, grant) = (fork.author(&mal, 0), Deed::Grant(puppet.key(), Role::Admin));
        let early = is_puppet_first.then(|| author.deed(&grant)).transpose()?;
        let edits = account.iter().map(|it| author.edit(it)).collect::<Result<Vec<_>, _>>()?;
        let grant = early.map_or_else(|| author.deed(&grant), Ok)?;
        author.seal()?.commit();
        if hides {
            let mut author = fork.author(&puppet, 0);
            let keep = edits.last().copied().into_iter().chain([grant]).collect();
            author.deed(&Deed::Revoke(mal.key(), keep))?;
            author.seal()?.commit();
        }
        Ok(fork)
    }

    /// Cat gets her first copy from Mal, and then Ben's news. Says whether she passes that to the puppet.
    fn leaks_through_cat(&mut self, fork: &Dossier) -> Result<bool> {
        let Self { sandbox, ann, ben, cat, puppet, id, .. } = self;
        ben.receive("d", ann)?;
        ben.run(&format!("edit {id} notes --at 0 --insert Secret"))?;
        hand_over(sandbox, fork, cat)?;
        ben.up()?;
        assert!(gets(cat, ben, id, "Secret")?);
        ben.down()?;
        cat.up()?;
        gets(puppet, cat, id, "Secret")
    }
}

#[test]
fn a_puppet_does_not_read_by_a_decoy_origin_that_his_removal_of_the_mover_keeps() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut story = Story::begin(&sandbox)?;
    let fork = story.fork(naming(DECOY), false, true)?;
    assert!(!story.leaks_through_cat(&fork)?);

    let Story { ann, cat, mal, puppet, id, .. } = &story;
    assert_eq!(concerns(cat, id)?[0], "barred");
    hand_over(&sandbox, &fork, ann)?;
    for who in [puppet, mal] {
        ann.run(&format!("revoke {id} {} --yes", who.key))?;
    }
    cat.receive(id, ann)?;
    assert!(!concerns(cat, id)?.contains(&"barred".into()) && gets_news(ann, cat, id)?);
    Ok(())
}

#[test]
fn nor_by_one_that_says_that_he_came_along() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut story = Story::begin(&sandbox)?;
    let fork = story.fork(vec![set(Setting::MovedFrom(DECOY))], true, false)?;
    assert!(!story.leaks_through_cat(&fork)?);
    Ok(())
}

#[test]
fn nor_by_a_fork_that_names_the_true_origin_and_drowns_its_records() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut story = Story::begin(&sandbox)?;
    let junk = Transcription { signature: [0; 64], ..record_of(&sandbox, &story.ann, &story.mal)? };
    let mut account = naming(story.old);
    account.resize(limits::TRANSCRIBED_BYTES / 128, set(junk));
    let fork = story.fork(account, false, false)?;
    assert!(!story.leaks_through_cat(&fork)?);
    Ok(())
}

#[test]
fn a_decoy_does_not_displace_an_origin_that_is_held() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let story = Story::begin(&sandbox)?;
    hand_over(&sandbox, &story.fork(naming(DECOY), false, true)?, &story.ben)?;
    let Story { ann, mut ben, puppet, id, .. } = story;
    ben.receive("d", &ann)?;
    ben.up()?;
    assert!(!gets_news(&puppet, &ben, &id)?);
    Ok(())
}

#[test]
fn a_mover_who_has_been_removed_cannot_stop_the_work_by_a_fork() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let story = Story::begin(&sandbox)?;
    let fork = story.fork(naming(DECOY), false, false)?;
    let Story { mal, new, id, .. } = story;
    let (mut dee, eve) = (Laptop::new(&sandbox, "Dee")?, Laptop::new(&sandbox, "Eve")?);
    hand_over(&sandbox, &new, &mal)?;
    for who in [&dee, &eve] {
        mal.run(&format!("grant {id} {} --role admin --yes", who.key))?;
    }
    dee.receive(&id, &mal)?;
    dee.run(&format!("revoke {id} {} --yes", mal.key))?;
    hand_over(&sandbox, &fork, &dee)?;
    dee.up()?;
    assert!(gets_news(&eve, &dee, &id)?);
    Ok(())
}
