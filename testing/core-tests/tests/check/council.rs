//! Admins with a replica each, for the tests of what trustees do.

use anyhow::{Context, Result};
use tideline_core::{
    Act, ActError, Deed, Dossier, Founding, Key, Op, OpId, Signer, View,
    rule::{Removal, Standing},
};
use tideline_core_tests::signer_named;

use crate::writer::Writer;

pub const ANN: usize = 0;
pub const BEN: usize = 1;
pub const CAT: usize = 2;
pub const DAN: usize = 3;
pub const EVE: usize = 4;
pub const FAY: usize = 5;

pub const FINAL: Option<Standing> = Some(Standing::Removed(Removal::Final));
pub const CONTESTABLE: Option<Standing> = Some(Standing::Removed(Removal::Contestable));

/// Six founding admins, from Ann, the most senior, to Fay.
#[derive(Clone)]
pub struct Council(pub [Writer; 6]);

impl Council {
    /// The first so many are the trustees, and a majority of those is the quorum.
    pub fn found(trustees: usize, salt: [u8; 32]) -> Result<Self> {
        let signers = ["ann", "ben", "cat", "dan", "eve", "fay"].map(signer_named);
        let admins = Vec::from_iter(signers.iter().map(Signer::key));
        let (quorum, trustees) = (trustees as u32 / 2 + 1, admins[..trustees].to_vec());
        let dossier =
            Dossier::create(Founding { salt, admins, trustees, quorum }, &signers[ANN], 0)?;
        Ok(Self(signers.map(|signer| Writer { dossier: dossier.clone(), signer })))
    }

    pub fn key(&self, who: usize) -> Key {
        self.0[who].signer.key()
    }

    pub fn keys(&self, people: &[usize]) -> Vec<Key> {
        people.iter().map(|&who| self.key(who)).collect()
    }

    pub fn view(&self, who: usize) -> View<'_> {
        self.0[who].dossier.now()
    }

    /// Where `who` stands, as far as `observer` knows.
    pub fn standing(&self, observer: usize, who: usize) -> Option<Standing> {
        self.view(observer).roster().standing(self.key(who))
    }

    pub fn charter_in_force(&self, observer: usize) -> Option<OpId> {
        let view = self.view(observer);
        view.roster().charter().map(|charter| view.ledger().id(charter))
    }

    pub fn is_carried(&self, observer: usize, motion: OpId) -> bool {
        let view = self.view(observer);
        view.ledger().find(motion).is_some_and(|entry| view.roster().is_carried(entry))
    }

    /// The handle that `who` has for an operation.
    pub fn op(&self, who: usize, id: OpId) -> Result<Op> {
        self.view(who).graph().find(id).context("they do not hold that operation")
    }

    /// Signs what `plan` finds, and then the second endorsement if one is due, as a peer does.
    pub fn act(
        &mut self,
        by: usize,
        plan: impl FnOnce(&View, Key) -> Result<Act, ActError>,
    ) -> Result<OpId> {
        let act = plan(&self.view(by), self.key(by))?;
        let id = self.sign(by, &act)?;
        self.endorse_adoption(by)?;
        Ok(id)
    }

    /// Signs anything at all.
    pub fn deed(&mut self, by: usize, deed: Deed) -> Result<OpId> {
        self.sign(by, &vec![deed].into())
    }

    fn sign(&mut self, by: usize, act: &Act) -> Result<OpId> {
        let Writer { dossier, signer } = &mut self.0[by];
        let mut author = dossier.author(signer, 0);
        let op = author.act(act)?.context("the act is empty")?;
        author.seal()?.commit();
        Ok(dossier.graph().id(op))
    }

    fn endorse_adoption(&mut self, by: usize) -> Result<()> {
        if let Some(act) = self.view(by).plan_second_endorsement(self.key(by)) {
            self.sign(by, &act)?;
            assert_eq!(self.view(by).plan_second_endorsement(self.key(by)), None);
        }
        Ok(())
    }

    pub fn remove(&mut self, by: usize, who: usize) -> Result<OpId> {
        let who = self.key(who);
        self.act(by, |view, by| view.plan_removal(by, who, None))
    }

    pub fn confirm(&mut self, by: usize, who: usize) -> Result<OpId> {
        let who = self.key(who);
        self.act(by, |view, by| view.plan_confirmation(by, who))
    }

    pub fn propose(&mut self, by: usize, trustees: &[usize]) -> Result<OpId> {
        let trustees = self.keys(trustees);
        self.act(by, |view, by| view.plan_charter(by, &trustees, None, &[]))
    }

    pub fn vote(&mut self, by: usize, motion: OpId) -> Result<OpId> {
        let motion = self.op(by, motion)?;
        self.act(by, |view, by| view.voter(by).vote(motion))
    }

    /// Gives `to` all that `from` holds.
    pub fn tell(&mut self, from: usize, to: usize) -> Result<()> {
        let source = self.0[from].clone();
        self.0[to].hear(&source)?;
        self.endorse_adoption(to)
    }

    /// Lets these people pool what they hold, with whatever they sign on hearing it.
    pub fn meet(&mut self, people: &[usize]) -> Result<()> {
        for _ in 0..2 {
            people[1..].iter().try_for_each(|&other| self.tell(other, people[0]))?;
            people[1..].iter().try_for_each(|&other| self.tell(people[0], other))?;
        }
        Ok(())
    }
}

/// Why an act was refused, if it was.
pub fn refusal<T>(outcome: Result<T>) -> Option<ActError> {
    outcome.err()?.downcast().ok()
}
