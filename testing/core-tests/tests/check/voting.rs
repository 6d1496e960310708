//! The rules that an honest trustee's votes obey, and the guarantee that they give: a removal that is
//! firm and final lasts.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Act, ActError, Deed, Key, Obstacle, Op, OpId, View, Voter};
use tideline_core_tests::oracle;

use crate::{
    council::{ANN, BEN, CAT, CONTESTABLE, Council, DAN, EVE, FAY, FINAL, refusal},
    seeds,
    writer::Writer,
};

/// Has `by` sign what `plan` finds, having named one motion to be dropped.
fn dropping(
    council: &mut Council,
    by: usize,
    motion: OpId,
    plan: impl FnOnce(&Voter) -> Result<Act, ActError>,
) -> Result<OpId> {
    let motion = council.op(by, motion)?;
    council.act(by, |view, by| plan(&view.voter(by).dropping(&[motion])?))
}

/// Fay removes Dan, who is senior to her, and Ann and Ben carry that. Cat has heard nothing.
fn without_dan() -> Result<(Council, OpId)> {
    let mut council = Council::found(3, [0; 32])?;
    let removal = council.remove(FAY, DAN)?;
    for (from, voter) in [(FAY, ANN), (ANN, BEN)] {
        council.tell(from, voter)?;
        council.vote(voter, removal)?;
    }
    Ok((council, removal))
}

#[test]
fn a_charter_upholds_what_is_carried_even_by_someone_whom_it_leaves_out() -> Result<()> {
    let (mut council, removal) = without_dan()?;
    let charter = council.propose(BEN, &[BEN, CAT, EVE])?;
    council.tell(BEN, CAT)?;
    council.vote(CAT, charter)?;
    assert_eq!(council.charter_in_force(CAT), Some(charter));
    assert!(council.is_carried(CAT, removal));
    Ok(())
}

#[test]
fn a_vote_for_a_charter_that_omits_what_the_voter_backed_writes_one_on_top() -> Result<()> {
    let (mut council, removal) = without_dan()?;
    let unaware = council.propose(CAT, &[ANN, CAT, EVE])?;
    // Ann has backed the removal, and does not know that it is carried.
    council.tell(CAT, ANN)?;
    let on_top = council.vote(ANN, unaware)?;
    council.tell(ANN, CAT)?;
    council.vote(CAT, on_top)?;
    assert_eq!(council.charter_in_force(CAT), Some(on_top));
    assert!(council.is_carried(CAT, removal));
    Ok(())
}

#[test]
fn a_vote_for_a_charter_backs_what_it_upholds() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    let removal = council.remove(FAY, DAN)?;
    council.tell(FAY, BEN)?;
    let (trustees, upholds) = (council.keys(&[ANN, BEN, CAT]), [council.op(BEN, removal)?]);
    council.act(BEN, |view, by| view.plan_charter(by, &trustees, None, &upholds))?;
    council.propose(BEN, &[ANN, BEN, EVE])?;
    assert_eq!(council.view(BEN).proposals()[0].upholds, upholds);
    Ok(())
}

#[test]
fn what_a_charter_drops_is_in_its_past_though_nothing_else_links_it() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    let removal = council.remove(BEN, DAN)?;
    let (removal, trustees) = (council.op(BEN, removal)?, council.keys(&[ANN]));
    let (author, follows, drops) = (trustees[0], Op(0), vec![removal]);
    let deed = Deed::Charter { follows, trustees, quorum: 1, upholds: Vec::new(), drops };
    let mut draft = council.0[BEN].dossier.draft();
    let charter = draft.deed(author, None, &[follows], &[], &deed)?;
    assert!(draft.graph().past(charter).contains(draft.graph(), removal));
    Ok(())
}

#[test]
fn a_vote_for_a_charter_that_is_not_late_enough_writes_one_on_top() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    let earlier = council.propose(ANN, &[ANN, BEN, DAN])?;
    council.tell(ANN, BEN)?;
    let later = council.propose(BEN, &[ANN, BEN, EVE])?;
    assert_eq!(refusal(council.vote(BEN, later)), Some(ActError::AlreadyVoted));
    let on_top = council.vote(BEN, earlier)?;
    assert_eq!(council.view(BEN).roster().line().len(), 1);
    council.tell(BEN, DAN)?;
    assert_eq!(refusal(council.vote(DAN, later)), Some(ActError::NotTrustee));

    council.tell(BEN, ANN)?;
    council.vote(ANN, on_top)?;
    council.tell(ANN, CAT)?;
    assert_eq!(council.charter_in_force(CAT), Some(on_top));
    assert!(council.view(CAT).roster().trustees().contains(&council.key(DAN)));
    assert_eq!(refusal(council.vote(CAT, later)), Some(ActError::StaleCharter));

    let overtaken = council.view(CAT).overtaken_change(council.key(BEN));
    let mut both = council.keys(&[ANN, BEN, DAN, EVE]);
    both.sort();
    assert_eq!(overtaken.map(|it| (it.trustees, it.quorum)), Some((both, 3)));
    assert_eq!(council.view(CAT).overtaken_change(council.key(ANN)), None);
    Ok(())
}

#[test]
fn a_trustee_who_has_voted_for_a_charter_backs_a_revocation_only_by_another() -> Result<()> {
    type Purpose = fn(&mut Council, OpId) -> Result<OpId>;
    let purposes: [Purpose; 3] = [
        |council, removal| council.vote(BEN, removal),
        |council, _| council.confirm(BEN, DAN),
        |council, _| {
            council.remove(CAT, BEN)?;
            council.tell(CAT, BEN)?;
            council.act(BEN, |view, by| view.plan_contest(by))
        },
    ];
    for purpose in purposes {
        let mut council = Council::found(3, [0; 32])?;
        council.propose(BEN, &[ANN, BEN, EVE])?;
        let removal = council.remove(FAY, DAN)?;
        council.tell(FAY, BEN)?;
        let charter = purpose(&mut council, removal)?;
        let view = council.view(BEN);
        assert!(view.ledger().endorsed().all(|motion| view.ledger().is_charter(motion)));
        let latest = &view.proposals()[0];
        assert_eq!((view.graph().id(latest.op), latest.upholds.len()), (charter, 1));
        assert_eq!(latest.ballot.voted, [council.key(BEN)]);
    }
    Ok(())
}

#[test]
fn a_motion_is_dropped_only_if_each_voter_names_it() -> Result<()> {
    let (mut council, removal) = without_dan()?;
    let trustees = council.keys(&[ANN, BEN, CAT]);
    let charter = dropping(&mut council, BEN, removal, |it| it.propose(&trustees, None))?;
    council.tell(BEN, CAT)?;
    let unnamed = ActError::UnnamedDrops(vec![council.op(CAT, removal)?]);
    assert_eq!(refusal(council.vote(CAT, charter)), Some(unnamed));
    let charter = council.op(CAT, charter)?;
    dropping(&mut council, CAT, removal, |it| it.vote(charter))?;
    assert!(!council.is_carried(CAT, removal));
    assert_eq!(council.view(CAT).dropped_motions(), []);
    Ok(())
}

#[test]
fn confirming_a_removal_does_not_lead_to_a_charter_that_drops_another() -> Result<()> {
    let (mut council, removal) = without_dan()?;
    council.tell(FAY, CAT)?;
    council.remove(CAT, BEN)?;
    council.tell(CAT, ANN)?;
    let (trustees, dismissal) = (council.keys(&[ANN, CAT]), council.view(CAT).graph().end());
    let dismissal = [Op(dismissal.0 - 1)];
    dropping(&mut council, CAT, removal, |it| {
        it.clone().upholding(&dismissal)?.propose(&trustees, None)
    })?;
    // Ann has backed the removal of Dan, and does not know that it is carried.
    council.tell(CAT, ANN)?;
    council.confirm(ANN, BEN)?;
    assert!(council.view(ANN).proposals()[0].upholds.contains(&council.op(ANN, removal)?));
    Ok(())
}

#[test]
fn a_plain_yes_does_not_uphold_a_lost_motion_that_its_author_once_backed() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    let lost = council.remove(FAY, EVE)?;
    council.tell(FAY, BEN)?;
    council.vote(BEN, lost)?;
    council.remove(ANN, FAY)?;
    council.deed(ANN, Deed::Revoke(council.key(BEN), Vec::new()))?;
    council.tell(ANN, BEN)?;
    let undecided = ActError::Undecided(vec![council.op(BEN, lost)?]);
    assert_eq!(refusal(council.propose(BEN, &[ANN, CAT, DAN])), Some(undecided));
    let trustees = council.keys(&[ANN, CAT, DAN]);
    let charter = dropping(&mut council, BEN, lost, |it| it.propose(&trustees, None))?;
    let ledger = council.view(BEN).ledger();
    let dropped = ledger.find(charter).into_iter().flat_map(|charter| ledger.drops(charter));
    assert!(dropped.map(|motion| ledger.id(motion)).eq([lost]));
    Ok(())
}

#[test]
fn nobody_votes_for_a_charter_that_would_make_a_removed_person_a_trustee() -> Result<()> {
    let (mut council, _) = without_dan()?;
    let charter = council.propose(CAT, &[ANN, CAT, DAN])?;
    council.tell(CAT, BEN)?;
    let outsider = ActError::TrusteeNotMember(council.key(DAN));
    assert_eq!(refusal(council.vote(BEN, charter)), Some(outsider));
    Ok(())
}

#[test]
fn a_removal_that_is_carried_but_not_firm_is_made_final_by_a_loose_member() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    let charter = council.propose(ANN, &[FAY])?;
    council.tell(ANN, BEN)?;
    council.vote(BEN, charter)?;
    council.tell(BEN, FAY)?;
    council.remove(FAY, DAN)?;
    council.confirm(FAY, DAN)?;
    let obstacles = council.view(FAY).obstacles(council.key(DAN));
    assert!(matches!(obstacles[..], [Obstacle::AdoptionUnseen { .. }]), "{obstacles:?}");
    council.tell(FAY, CAT)?;
    assert_eq!(council.standing(CAT, DAN), CONTESTABLE);
    council.confirm(CAT, DAN)?;
    assert_eq!(council.standing(CAT, DAN), FINAL);
    Ok(())
}

#[test]
fn a_motion_that_is_lost_to_a_vote_against_the_rules_is_reported_until_carried() -> Result<()> {
    let (mut council, removal) = without_dan()?;
    let unaware = council.propose(CAT, &[ANN, BEN, CAT])?;
    council.tell(CAT, BEN)?;
    council.deed(BEN, Deed::Endorse(council.op(BEN, unaware)?))?;
    council.meet(&[ANN, BEN, CAT])?;
    assert_eq!(council.view(CAT).dropped_motions(), [council.op(CAT, removal)?]);
    for voter in [ANN, CAT] {
        council.vote(voter, removal)?;
        council.meet(&[ANN, BEN, CAT])?;
    }
    assert_eq!(council.view(CAT).dropped_motions(), []);
    Ok(())
}

#[test]
fn a_firm_and_final_removal_lasts_however_honest_votes_cross() -> Result<()> {
    let (mut promises, mut tested) = (0, 0);
    for seed in seeds(150) {
        let mut crossing = Crossing::begin(seed)?;
        for _ in 0..Crossing::STEPS {
            crossing.step()?;
            crossing.check().map_err(|error| error.context(format!("seed {seed}")))?;
        }
        let everything = crossing.everything.dossier.now();
        oracle::check(&everything)?;
        let in_force = everything.roster().charter().map(|it| everything.ledger().id(it));
        promises += crossing.promises.len();
        tested += crossing.promises.values().filter(|it| it.charter != in_force).count();
    }
    println!("{promises} removals were firm and final, and {tested} outlived their charter");
    assert!(tested > 25, "only {tested} of {promises} removals outlived their charter");
    Ok(())
}

/// Honest admins who seldom meet and sign only what the engine plans, and two whom they remove.
struct Crossing {
    council: Council,
    dice: ChaCha8Rng,
    /// A replica that hears at once of all that anyone signs.
    everything: Writer,
    /// By revocation: the removals that some honest peer has seen firm and final.
    promises: BTreeMap<OpId, Promise>,
}

struct Promise {
    subject: Key,
    /// The charter that was in force for the peer that first saw it so.
    charter: Option<OpId>,
}

impl Crossing {
    const STEPS: usize = 100;
    /// A trustee and another admin. Each is senior to Eve and Fay, who remove them.
    const REMOVED: [usize; 2] = [ANN, DAN];
    const HONEST: [usize; 4] = [BEN, CAT, EVE, FAY];

    /// Half of the time the first charter is replaced at once, so that Ann is no trustee.
    fn begin(seed: u64) -> Result<Self> {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut council = Council::found(3, dice.random())?;
        if dice.random() {
            let charter = council.propose(BEN, &[BEN, CAT, EVE])?;
            council.tell(BEN, CAT)?;
            council.vote(CAT, charter)?;
        }
        Self::REMOVED.into_iter().try_for_each(|who| council.remove(FAY, who).map(drop))?;
        council.meet(&Self::HONEST)?;
        Ok(Self { everything: council.0[FAY].clone(), council, dice, promises: BTreeMap::new() })
    }

    /// One person does one thing. A refusal changes nothing.
    fn step(&mut self) -> Result<()> {
        let Self { council, dice, .. } = self;
        let [by, other] = [(); 2].map(|()| Self::HONEST[dice.random_range(0..4)]);
        let removed = Self::REMOVED[dice.random_range(0..2)];
        let attempt = match dice.random_range(0..12) {
            0 | 1 => {
                let trustees = Vec::from_iter(Self::HONEST.choose_multiple(dice, 3).copied());
                council.propose(by, &trustees).map(drop)
            }
            2..6 => match any_motion(&council.view(by), dice) {
                Some(motion) => council.act(by, |view, by| view.voter(by).vote(motion)).map(drop),
                None => Ok(()),
            },
            6 => council.confirm(by, removed).map(drop),
            7 => return self.misbehave(removed, other),
            _ => council.tell(other, by),
        };
        attempt.or_else(|error| error.downcast::<ActError>().map(drop))?;
        self.everything.hear(&self.council.0[by])?;
        self.note_promises(by);
        Ok(())
    }

    /// Someone who is finally removed votes for anything or takes revenge, and tells `listener`.
    fn misbehave(&mut self, who: usize, listener: usize) -> Result<()> {
        let council = &mut self.council;
        if self.promises.values().all(|it| it.subject != council.key(who)) {
            return Ok(());
        }
        council.0[who].hear(&self.everything)?;
        let vote = any_motion(&council.view(who), &mut self.dice).filter(|_| self.dice.random());
        council
            .deed(who, vote.map_or(Deed::Revoke(council.key(FAY), Vec::new()), Deed::Endorse))?;
        self.everything.hear(&council.0[who])?;
        if self.dice.random_bool(0.2) {
            council.tell(who, listener)?;
        }
        Ok(())
    }

    fn note_promises(&mut self, observer: usize) {
        let (council, view) = (&self.council, self.council.view(observer));
        for who in Self::REMOVED.into_iter().filter(|&who| council.standing(observer, who) == FINAL)
        {
            let (subject, charter) = (council.key(who), council.charter_in_force(observer));
            let revocations = view.ledger().revocations_of(subject).iter();
            for &revocation in revocations.filter(|&&it| view.roster().is_firm(it)) {
                let id = view.ledger().id(revocation);
                self.promises.entry(id).or_insert(Promise { subject, charter });
            }
        }
    }

    fn check(&self) -> Result<()> {
        let view = self.everything.dossier.now();
        let roster = view.roster();
        for (&revocation, Promise { subject, .. }) in &self.promises {
            let is_carried = view.ledger().find(revocation).is_some_and(|it| roster.is_carried(it));
            ensure!(is_carried, "a firm revocation is carried no more");
            ensure!(!roster.trustees().contains(subject), "its subject is a trustee");
            ensure!(roster.role(*subject).is_none(), "its subject is a member");
        }
        Ok(())
    }
}

/// Any charter at all, or a revocation that stands. Nobody honest votes for a removed person's revenge.
fn any_motion(view: &View, dice: &mut ChaCha8Rng) -> Option<Op> {
    let ledger = view.ledger();
    let pending = Vec::from_iter(view.proposals().into_iter().map(|it| it.op));
    let standing = ledger.entries().filter(|&it| ledger.is_motion(it) && view.roster().stands(it));
    let standing = Vec::from_iter(standing.map(|entry| view.graph().op_of(entry)));
    if dice.random() { pending.choose(dice) } else { standing.choose(dice) }.copied()
}
