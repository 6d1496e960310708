//! What trustees are led to sign, what they are refused, and what they are told.

use anyhow::Result;
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tideline_core::{ActError, Ballot, Deed, Obstacle, Op, Role, rule::Standing};
use tideline_core_tests::oracle;

use crate::{
    council::{ANN, BEN, CAT, CONTESTABLE, Council, DAN, EVE, FAY, FINAL, refusal},
    seeds,
};

/// Ben and Cat vote Ann out, and then hear of all that the other has signed.
fn without_ann() -> Result<Council> {
    let mut council = Council::found(3, [0; 32])?;
    council.remove(BEN, ANN)?;
    council.confirm(BEN, ANN)?;
    council.tell(BEN, CAT)?;
    council.confirm(CAT, ANN)?;
    council.meet(&[BEN, CAT])?;
    Ok(council)
}

#[test]
fn voting_a_trustee_out_takes_one_step_from_each_and_names_whose_is_missing() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    let [ann, ben, cat] = [ANN, BEN, CAT].map(|who| council.key(who));
    council.remove(BEN, ANN)?;
    let charter = council.confirm(BEN, ANN)?;
    assert_eq!(refusal(council.confirm(BEN, ANN)), Some(ActError::AlreadyVoted));
    let ballot = Ballot { voted: vec![ben], awaited: vec![cat], needed: 1 };
    let proposal = Some(council.op(BEN, charter)?);
    let obstacles = [
        Obstacle::SeatCanRevoke { seniors: Vec::new(), proposal: None, ballot: ballot.clone() },
        Obstacle::StillTrustee { proposal, ballot },
    ];
    assert_eq!(council.view(BEN).obstacles(ann), obstacles);

    council.tell(BEN, CAT)?;
    assert!(!council.view(CAT).would_make_final(cat, ann));
    council.confirm(CAT, ANN)?;
    let unseen =
        Obstacle::AdoptionUnseen { charter: council.op(CAT, charter)?, awaited: vec![ben] };
    assert_eq!(council.view(CAT).obstacles(ann), [unseen]);

    council.tell(CAT, BEN)?;
    assert_eq!(council.standing(BEN, ANN), FINAL);
    assert_eq!(council.charter_in_force(BEN), Some(charter));
    Ok(())
}

#[test]
fn only_a_senior_admins_confirmation_would_make_a_removal_final() -> Result<()> {
    let mut council = Council::found(1, [0; 32])?;
    council.remove(EVE, CAT)?;
    let (view, cat) = (council.view(EVE), council.key(CAT));
    let deciders = [ANN, BEN, DAN, EVE].map(|by| view.would_make_final(council.key(by), cat));
    assert_eq!(deciders, [true, true, false, false]);
    Ok(())
}

#[test]
fn a_preview_with_a_quorum_shows_what_the_first_vote_leads_to() -> Result<()> {
    let mut council = Council::found(5, [0; 32])?;
    council.remove(BEN, ANN)?;
    let ann = council.key(ANN);
    let act = council.view(BEN).plan_confirmation(council.key(BEN), ann)?;
    let ben = &mut council.0[BEN];
    let mut author = ben.dossier.author(&ben.signer, 0);
    author.act(&act)?;
    let batch = author.seal()?;
    assert_eq!(batch.preview().roster.standing(ann), CONTESTABLE);
    assert_eq!(batch.preview_with_quorum().roster.standing(ann), FINAL);
    Ok(())
}

#[test]
fn confirming_a_removal_never_votes_for_a_charter_that_does_more() -> Result<()> {
    for trustees in [&[BEN][..], &[BEN, CAT, FAY]] {
        let mut council = Council::found(3, [0; 32])?;
        let removal = council.remove(BEN, ANN)?;
        let (trustees, upholds) = (council.keys(trustees), [council.op(BEN, removal)?]);
        let takeover =
            council.act(BEN, |view, by| view.plan_charter(by, &trustees, None, &upholds))?;
        council.tell(BEN, CAT)?;
        council.confirm(CAT, ANN)?;
        assert_ne!(council.charter_in_force(CAT), Some(takeover));
    }
    Ok(())
}

#[test]
fn confirming_a_removal_does_not_carry_the_one_that_its_subject_wrote() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    let honest = council.remove(BEN, ANN)?;
    let own = council.deed(ANN, Deed::Revoke(council.key(ANN), vec![Op(0)]))?;
    council.vote(ANN, own)?;
    council.tell(ANN, BEN)?;
    council.confirm(BEN, ANN)?;
    assert_eq!(council.view(BEN).proposals()[0].upholds, [council.op(BEN, honest)?]);
    Ok(())
}

#[test]
fn a_charter_needs_trustees_who_are_admins_and_a_quorum_that_is_a_majority() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    council.remove(ANN, FAY)?;
    let plan = |people: &[usize], quorum| {
        council.view(ANN).plan_charter(council.key(ANN), &council.keys(people), quorum, &[]).err()
    };
    assert_eq!(plan(&[], None), Some(ActError::NoTrusteeLeft));
    assert_eq!(plan(&[ANN, FAY], None), Some(ActError::TrusteeNotAdmin(council.key(FAY))));
    let quorums = [1, 2, 3, 4].map(|quorum| plan(&[ANN, BEN, DAN], Some(quorum)));
    assert_eq!(quorums, [Some(ActError::BadQuorum), None, None, Some(ActError::BadQuorum)]);
    Ok(())
}

#[test]
fn a_rival_that_a_removed_trustee_could_complete_is_outbid_by_a_repair() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    council.remove(BEN, ANN)?;
    council.confirm(BEN, ANN)?;
    council.tell(BEN, CAT)?;
    council.confirm(CAT, ANN)?;
    // Ben has not heard of the adoption, and votes for a later charter that Ann could complete.
    let rival = council.propose(BEN, &[BEN, CAT, DAN])?;
    council.meet(&[BEN, CAT])?;
    assert_eq!(council.standing(CAT, ANN), CONTESTABLE);
    assert_eq!(council.view(CAT).repair_needed(), Some(Op(0)));

    let repair = council.act(CAT, |view, by| view.voter(by).repair())?;
    council.tell(CAT, BEN)?;
    assert!(council.view(BEN).proposals()[0].is_repair);
    assert_eq!(refusal(council.vote(BEN, repair)), Some(ActError::UnaskedRepair));
    council.confirm(BEN, ANN)?;
    council.meet(&[BEN, CAT, ANN])?;
    council.deed(ANN, Deed::Endorse(council.op(ANN, rival)?))?;
    council.tell(ANN, BEN)?;
    assert_eq!((council.charter_in_force(BEN), council.standing(BEN, ANN)), (Some(repair), FINAL));
    assert_eq!(
        refusal(council.act(BEN, |it, by| it.voter(by).repair())),
        Some(ActError::NothingToRepair)
    );
    Ok(())
}

#[test]
fn a_sole_trustee_who_handed_over_is_beyond_repair_once_removed() -> Result<()> {
    let mut council = Council::found(1, [0; 32])?;
    council.propose(ANN, &[BEN])?;
    council.tell(ANN, BEN)?;
    council.remove(BEN, ANN)?;
    council.confirm(BEN, ANN)?;
    let obstacles = council.view(BEN).obstacles(council.key(ANN));
    assert_eq!(obstacles, [Obstacle::BeyondRepair { charter: Op(0) }]);
    assert_eq!(refusal(council.confirm(BEN, ANN)), Some(ActError::BeyondRepair));
    Ok(())
}

#[test]
fn what_a_charter_upholds_can_be_repealed_by_the_trustees_before_it() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    let removal = council.remove(FAY, EVE)?;
    council.tell(FAY, ANN)?;
    let (trustees, upholds) = (council.keys(&[ANN, BEN, DAN]), [council.op(ANN, removal)?]);
    let charter = council.act(ANN, |view, by| view.plan_charter(by, &trustees, None, &upholds))?;
    council.tell(ANN, BEN)?;
    council.vote(BEN, charter)?;
    assert!(council.is_carried(BEN, removal));
    for trustee in [BEN, CAT] {
        council.meet(&[ANN, BEN, CAT])?;
        let removal = council.op(trustee, removal)?;
        council.act(trustee, |view, by| view.voter(by).repeal(removal))?;
    }
    assert!(!council.is_carried(CAT, removal));
    assert!(council.view(CAT).roster().trustees().contains(&council.key(DAN)));
    Ok(())
}

#[test]
fn a_former_trustees_later_votes_oblige_nobody_to_fetch_them() -> Result<()> {
    let mut council = without_ann()?;
    let (charter, digest) = (council.charter_in_force(BEN), council.view(BEN).essentials_digest());
    council.tell(BEN, ANN)?;
    let trustees = council.keys(&[ANN]);
    let rival = council.deed(
        ANN,
        Deed::Charter { follows: Op(0), trustees, quorum: 1, upholds: vec![], drops: vec![] },
    )?;
    for motion in charter.into_iter().chain([rival]) {
        council.deed(ANN, Deed::Endorse(council.op(ANN, motion)?))?;
    }
    council.tell(ANN, BEN)?;
    assert_eq!(council.view(BEN).essentials_digest(), digest);
    assert_eq!(council.view(BEN).proposals(), []);
    Ok(())
}

#[test]
fn a_removed_trustees_vote_is_essential_if_the_line_rests_on_it() -> Result<()> {
    let mut council = Council::found(3, [0; 32])?;
    let charter = council.propose(ANN, &[ANN, BEN, DAN])?;
    council.tell(ANN, CAT)?;
    council.vote(CAT, charter)?;
    council.remove(ANN, CAT)?;
    council.tell(ANN, DAN)?;
    council.tell(CAT, DAN)?;
    assert_eq!(council.charter_in_force(DAN), Some(charter));
    assert_ne!(council.view(DAN).essentials_digest(), council.view(ANN).essentials_digest());
    Ok(())
}

#[test]
fn honest_trustees_who_keep_confirming_reach_final_whatever_the_removed_one_signs() -> Result<()> {
    for seed in seeds(60) {
        let mut ousting = Ousting::begin(seed)?;
        (0..ousting.dice.random_range(0..25)).try_for_each(|_| ousting.muddle(false))?;
        ousting.remove()?;
        (0..ousting.dice.random_range(0..25)).try_for_each(|_| ousting.muddle(true))?;
        ousting.settle()?;

        let Ousting { honest, hostile, .. } = &ousting;
        let (witness, hostile) = (honest[0], *hostile);
        assert_eq!(ousting.council.standing(witness, hostile), FINAL, "seed {seed}");
        let digest = ousting.council.view(witness).digest();
        for _ in 0..10 {
            ousting.misbehave(true)?;
            ousting.council.meet(&[witness, hostile])?;
            assert_eq!(ousting.council.view(witness).digest(), digest, "seed {seed}");
        }
        oracle::check(&ousting.council.view(witness))?;
    }
    Ok(())
}

/// One hostile trustee, and five honest admins who do only what the engine plans for them.
struct Ousting {
    council: Council,
    dice: ChaCha8Rng,
    hostile: usize,
    honest: Vec<usize>,
}

impl Ousting {
    /// Enough for concurrent proposals to be resolved, adopted and repaired.
    const ROUNDS: usize = 6;

    fn begin(seed: u64) -> Result<Self> {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let council = Council::found([3, 5][seed as usize % 2], dice.random())?;
        let hostile = dice.random_range(ANN..=CAT);
        let honest = (ANN..=FAY).filter(|&who| who != hostile).collect();
        Ok(Self { council, dice, hostile, honest })
    }

    fn anyone_honest(&mut self) -> usize {
        self.honest[self.dice.random_range(0..self.honest.len())]
    }

    fn remove(&mut self) -> Result<()> {
        let by = self.anyone_honest();
        self.council.remove(by, self.hostile).map(drop)
    }

    /// Something happens among people who are out of step. A refusal changes nothing.
    fn muddle(&mut self, is_removed: bool) -> Result<()> {
        let (by, other) = (self.anyone_honest(), self.dice.random_range(ANN..=FAY));
        let attempt = match self.dice.random_range(0..10) {
            0 => {
                let everyone = Vec::from_iter(ANN..=FAY);
                let count = [3, 5][self.dice.random_range(0..2)];
                let trustees = everyone.choose_multiple(&mut self.dice, count).copied();
                self.council.propose(by, &Vec::from_iter(trustees)).map(drop)
            }
            1 | 2 => {
                let view = self.council.view(by);
                // Nobody honest hands the dossier to fewer than three.
                let mut proposals = view.proposals();
                proposals.retain(|proposal| proposal.trustees.len() >= 3);
                let choice = proposals.choose(&mut self.dice).map(|it| view.graph().id(it.op));
                choice.map_or(Ok(()), |charter| self.council.vote(by, charter).map(drop))
            }
            3 if is_removed => self.confirm(by),
            4 => self.misbehave(is_removed),
            _ => self.council.tell(other, by).and_then(|()| self.council.tell(by, other)),
        };
        attempt.or_else(|error| if error.is::<ActError>() { Ok(()) } else { Err(error) })
    }

    /// Confirms the removal, and checks that the engine foretold the result.
    fn confirm(&mut self, by: usize) -> Result<()> {
        let (council, who) = (&mut self.council, self.hostile);
        let is_foretold = council.view(by).would_make_final(council.key(by), council.key(who));
        council.confirm(by, who)?;
        assert_eq!(council.standing(by, who) == FINAL, is_foretold);
        let obstacles = council.view(by).obstacles(council.key(who));
        assert_eq!(council.standing(by, who) == CONTESTABLE, !obstacles.is_empty());
        Ok(())
    }

    /// The hostile trustee votes for anything, writes any charter, or takes revenge.
    fn misbehave(&mut self, is_removed: bool) -> Result<()> {
        let (me, victim) = (self.hostile, self.anyone_honest());
        let view = self.council.view(me);
        let (graph, ledger) = (view.graph(), view.ledger());
        let choice = |dice: &mut ChaCha8Rng, is_fit: &dyn Fn(_) -> bool| {
            let fit = Vec::from_iter(ledger.entries().filter(|&entry| is_fit(entry)));
            fit.choose(dice).map(|&entry| graph.op_of(entry))
        };
        let deed = match self.dice.random_range(0..4) {
            0 => choice(&mut self.dice, &|it| ledger.is_charter(it)).map(|follows| Deed::Charter {
                follows,
                trustees: self.council.keys(&[me]),
                quorum: 1,
                upholds: Vec::new(),
                drops: Vec::new(),
            }),
            1 if is_removed => Some(Deed::Revoke(self.council.key(victim), Vec::new())),
            _ => choice(&mut self.dice, &|it| ledger.is_motion(it)).map(Deed::Endorse),
        };
        deed.map_or(Ok(()), |deed| self.council.deed(me, deed).map(drop))
    }

    /// The honest meet, each takes the step that is theirs without waiting for the others, and so on.
    fn settle(&mut self) -> Result<()> {
        let witness = self.honest[0];
        self.council.tell(self.hostile, witness)?;
        for _ in 0..Self::ROUNDS {
            self.council.meet(&self.honest)?;
            if self.council.standing(witness, self.hostile) == FINAL {
                break;
            }
            let mut order = self.honest.clone();
            order.shuffle(&mut self.dice);
            for by in order {
                self.confirm(by).or_else(|error| error.downcast::<ActError>().map(drop))?;
            }
        }
        let admin = Some(Standing::Member(Role::Admin));
        let harmed =
            self.honest.iter().filter(|&&who| self.council.standing(witness, who) != admin);
        assert_eq!(Vec::from_iter(harmed), [&0; 0]);
        Ok(())
    }
}
