//! Over random histories, what is signed always equals what was previewed, and no subject can stop it.

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tideline_core::{Deed, Edit, Founding, OpId, Pack, Role, graph::Cut};

use super::*;

/// The first three found the dossier, and are its trustees.
const PEOPLE: usize = 7;

/// People with a copy each.
struct History {
    signers: Vec<Signer>,
    copies: Vec<Dossier>,
    dice: ChaCha8Rng,
}

impl History {
    fn new(seed: u64) -> Result<Self> {
        let signers = Vec::from_iter((1..=PEOPLE as u8).map(|it| Signer::from_seed([it; 32])));
        let admins = Vec::from_iter(signers[..3].iter().map(Signer::key));
        let founding = Founding { salt: [0; 32], trustees: admins.clone(), admins, quorum: 2 };
        let copies = vec![Dossier::create(founding, &signers[0], 0)?; PEOPLE];
        let mut history = Self { signers, copies, dice: ChaCha8Rng::seed_from_u64(seed) };
        for (who, role) in [(3, Role::Admin), (4, Role::Editor), (5, Role::Reader)] {
            history.sign_anyway(0, &Deed::Grant(history.signers[who].key(), role));
        }
        (1..PEOPLE).try_for_each(|other| history.tell(0, other))?;
        Ok(history)
    }

    fn anyone(&mut self) -> usize {
        self.dice.random_range(0..PEOPLE)
    }

    fn tell(&mut self, from: usize, to: usize) -> Result<()> {
        let graph = self.copies[from].graph();
        for pack in graph.packs(&mut Cut::default(), &graph.whole())? {
            self.copies[to].stage(&Pack::decode(&pack)?.verify()?)?.commit();
        }
        Ok(())
    }

    /// Signs what no command would offer, unless it is malformed.
    fn sign_anyway(&mut self, by: usize, deed: &Deed) {
        let mut author = self.copies[by].author(&self.signers[by], 0);
        if author.deed(deed).is_ok() {
            author.seal().expect("it is well formed").commit();
        }
    }

    fn intention(&mut self, by: usize) -> Result<Intention> {
        let (subject, other) = (self.anyone(), self.anyone());
        let [who, key] = [subject, other].map(|it| self.signers[it].key().to_string());
        let graph = self.copies[by].graph();
        let op = graph.id(tideline_core::Op(self.dice.random_range(0..graph.end().0))).to_string();
        let since = self.dice.random_bool(0.3).then_some(&op);
        let role = Role::ALL[self.dice.random_range(0..3)].as_str();
        let intentions = [
            json!({ "grant": { "who": who, "role": role } }),
            json!({ "revoke": { "who": who, "since": since } }),
            json!({ "revoke": { "who": who } }),
            json!({ "vote_out": { "who": who, "since": since } }),
            json!({ "replace_key": { "who": who, "key": key, "since": since } }),
            json!({ "confirm": { "who": who } }),
            json!({ "propose": { "trustees": [who, key] } }),
            json!({ "vote": { "op": op } }),
            json!("contest"),
        ];
        Ok(serde_json::from_value(intentions.choose(&mut self.dice).context("none")?.clone())?)
    }

    /// Has someone write, act as the program would, or sign whatever they like.
    fn act(&mut self, by: usize) -> Result<()> {
        let subject = self.anyone();
        let subject = self.signers[subject].key();
        match self.dice.random_range(0..6) {
            0 | 1 => {
                let mut author = self.copies[by].author(&self.signers[by], 0);
                if author.edit(&Edit::NewDocument { name: "notes".into() }).is_ok() {
                    author.seal()?.commit();
                }
            }
            2 => self.sign_anyway(by, &Deed::Grant(subject, Role::Admin)),
            3 => self.sign_anyway(by, &Deed::Revoke(subject, Vec::new())),
            _ => {
                let (intention, before) = (self.intention(by)?, self.copies[by].clone());
                if let Ok(plan) = Plan::make(&intention, &before, &[], &self.signers[by]) {
                    let mut author = self.copies[by].author(&self.signers[by], 0);
                    plan.sign(&mut author)?;
                    author.seal()?.commit();
                }
            }
        }
        Ok(())
    }

    /// Has these people act in turn on all that `reader` holds, and gives her the result.
    fn interrupt(&mut self, reader: usize, people: &[usize]) -> Result<()> {
        for _ in 0..4 {
            let Some(&by) = people.choose(&mut self.dice) else { break };
            self.tell(reader, by)?;
            self.act(by)?;
            self.tell(by, reader)?;
        }
        Ok(())
    }
}

fn operations(plan: &Plan) -> Vec<OpId> {
    plan.entries().map(|entry| plan.after.graph().ledger().id(entry)).collect()
}

/// Whether each person whose standing `plan` changes is left just as `other` leaves them.
fn agrees_with(plan: &Plan, other: &Plan) -> bool {
    let (before, after) = (plan.before.roster(), plan.after.roster());
    before.people().chain(after.people()).all(|(who, _)| {
        [before, other.after.roster()].iter().any(|it| it.standing(who) == after.standing(who))
    })
}

/// Previews a random act, lets either its subjects or the others interrupt, and says yes. Returns
/// whether that was signed, unless there was nothing to preview.
fn trial(seed: u64, do_subjects_interrupt: bool) -> Result<Option<bool>> {
    let mut history = History::new(seed)?;
    for _ in 0..history.dice.random_range(0..8) {
        let (one, other) = (history.anyone(), history.anyone());
        history.act(one)?;
        history.tell(one, other)?;
    }
    let me = history.dice.random_range(0..4);
    (0..PEOPLE).try_for_each(|other| history.tell(other, me))?;
    let (intention, signer) = (history.intention(me)?, history.signers[me].clone());
    let before = history.copies[me].clone();
    let Ok(shown) = Plan::make(&intention, &before, &[], &signer) else { return Ok(None) };
    let outline = Outline::parse(&Outline::of(&intention, &shown)?.to_string())?;

    // Whoever has no power that the act would leave them can do only what a subject lends them.
    let with_quorum = shown.previews()?.1.map(|it| it.roster);
    let has_power = |who| {
        let mut rosters = [before.roster(), shown.after.roster()].into_iter().chain(&with_quorum);
        let ledger = shown.after.graph().ledger();
        let admin_seats = || ledger.seats_of(who).iter().filter(|seat| seat.role == Role::Admin);
        rosters.any(|roster| admin_seats().any(|seat| roster.passed(seat.grant)))
    };
    let interrupts = |&it: &usize| {
        let who = history.signers[it].key();
        let is_subject = outline.subjects.contains(&who);
        it != me && if do_subjects_interrupt { is_subject || !has_power(who) } else { !is_subject }
    };
    history.interrupt(me, &Vec::from_iter((0..PEOPLE).filter(interrupts)))?;

    let Ok(signed) = outline.plan(&intention, &history.copies[me], &signer) else {
        let is_excused = !do_subjects_interrupt || outline.drops_unnamed;
        ensure!(is_excused, "its subjects stopped {intention:?}");
        return Ok(Some(false));
    };
    ensure!(operations(&shown) == operations(&signed), "{intention:?} signed other operations");
    let is_as_shown = agrees_with(&shown, &signed) && agrees_with(&signed, &shown);
    ensure!(do_subjects_interrupt || is_as_shown, "{intention:?} did something else");
    Ok(Some(true))
}

#[test]
fn what_is_signed_equals_what_was_previewed_and_no_subject_can_stop_it() -> Result<()> {
    for do_subjects_interrupt in [true, false] {
        let trial = |seed| trial(seed, do_subjects_interrupt).context(format!("seed {seed}"));
        let outcomes = (0..1000).map(trial).collect::<Result<Vec<_>>>()?;
        let count = |outcome| outcomes.iter().filter(|&&it| it == Some(outcome)).count();
        let (signed, refused) = (count(true), count(false));
        let is_telling = signed > 100 && (do_subjects_interrupt || refused > 20);
        assert!(is_telling, "{signed} signed and {refused} refused show little");
    }
    Ok(())
}
