//! Someone who signs what they like with the key of their own laptop.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use tideline_core::{After, Anchor, Deed, Dossier, Draft, Key, Links, Op, Role, Signer};
use tideline_harness::{Laptop, Sandbox};
use tideline_lab::hostile_client::{Answer, HostileClient};
use tideline_store::Home;
use tideline_sync::{Decline, Message, Notice};

use crate::copy_of;

/// Forks are sent a few to a pack, so that a peer takes nearly all that its quota allows.
const FORKS_IN_A_PACK: usize = 20;

/// A key, a copy of the dossier `d`, and the packs of all that has been added to that copy.
#[derive(Clone)]
pub struct Intruder {
    pub dossier: Dossier,
    pub signer: Signer,
    /// Other keys whose secrets they have.
    pub other_signers: Vec<Signer>,
    /// The start of the first document.
    pub start: Anchor,
    secret: [u8; 32],
    unsent: Vec<Vec<u8>>,
}

impl Intruder {
    /// Takes the key and the present copy from a laptop, which is not changed by anything that follows.
    pub fn on(sandbox: &Sandbox, laptop: &Laptop) -> Result<Self> {
        let (dossier, secret) = (copy_of(sandbox, laptop)?, Home::open(laptop.home())?.seed()?);
        let start = Anchor::after(dossier.now().documents().first().context("no document")?.root);
        let (signer, other_signers, unsent) = (Signer::from_seed(secret), Vec::new(), Vec::new());
        Ok(Self { dossier, signer, other_signers, start, secret, unsent })
    }

    pub fn key(&self) -> Key {
        self.signer.key()
    }

    pub fn client(&self, victim: &Laptop) -> Result<HostileClient> {
        HostileClient::new(self.secret, &self.dossier, victim.address()?.parse()?)
    }

    /// Offers all that has been written since the last call, and returns the victim's last answer.
    pub fn send(&mut self, victim: &Laptop) -> Result<Answer> {
        self.client(victim)?.offer_all(&self.take_packs())
    }

    /// Gives each victim all that has been written since the last call, or fails.
    pub fn hand_over(&mut self, victims: &[&Laptop]) -> Result<()> {
        let packs = self.take_packs();
        for victim in victims {
            let answer = self.client(victim)?.offer_all(&packs)?;
            ensure!(answer == Answer::Read, "{} answered {answer:?}", victim.name);
        }
        Ok(())
    }

    /// The notices of the permission operations after the first `known`.
    pub fn notices_since(&self, known: usize) -> Vec<Notice> {
        let graph = self.dossier.graph();
        graph.ledger().entries().skip(known).filter_map(|it| Notice::of(graph, it)).collect()
    }

    /// The notices of deeds that are signed on a copy, and then lost.
    pub fn word_of(&self, deeds: impl IntoIterator<Item = Deed>) -> Result<Vec<Notice>> {
        let mut copy = self.clone();
        copy.sign_deeds(deeds)?;
        Ok(copy.notices_since(self.dossier.graph().ledger().len()))
    }

    /// Sends the victim [word](Intruder::word_of) of these deeds, and nothing more.
    pub fn send_word(&self, deeds: impl IntoIterator<Item = Deed>, victim: &Laptop) -> Result<()> {
        let (notices, mut client) = (self.word_of(deeds)?, self.client(victim)?);
        notices.chunks(4000).try_for_each(|part| client.tell(&Message::Notices(part.into())))
    }

    pub fn take_packs(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.unsent)
    }

    /// Adds operations in packs of their own. Where the author's secret is lacking, the intruder's
    /// own signature takes the place of theirs.
    pub fn write<T>(&mut self, write: impl FnOnce(&mut Draft) -> Result<T>) -> Result<T> {
        let mut have = self.dossier.graph().whole();
        let mut draft = self.dossier.draft();
        let written = write(&mut draft)?;
        let signer_of = |author| self.other_signers.iter().find(|other| other.key() == author);
        let batch = draft.seal(|graph, op| {
            Some(signer_of(graph.author(op)).unwrap_or(&self.signer).prove(graph.id(op), 0))
        })?;
        batch.commit();
        let graph = self.dossier.graph();
        self.unsent.extend(graph.packs(&mut have, &graph.whole())?);
        Ok(written)
    }

    /// The latest grant to `who`.
    pub fn grant_to(&self, who: Key) -> Result<Op> {
        let graph = self.dossier.graph();
        Ok(graph.op_of(graph.ledger().seats_of(who).last().context("no seat")?.grant))
    }

    /// Makes the intruder an admin in the founder's name, with a signature that is not the founder's.
    pub fn forge_promotion(&mut self) -> Result<Op> {
        let (create, deed) = (Op(0), Deed::Grant(self.key(), Role::Admin));
        let founder = self.dossier.graph().author(create);
        self.write(|draft| Ok(draft.deed(founder, None, &[create], &[], &deed)?))
    }

    /// Begins `author`'s edits with so many keystrokes, and returns the last.
    pub fn begin_typing(&mut self, author: Key, keystrokes: usize) -> Result<Op> {
        let (claims, start) = (&[self.grant_to(author)?], self.start);
        let links = Links { author, prev: None, after: After::NONE, claims };
        self.write(|draft| Ok(draft.type_text(links, start, &".".repeat(keystrokes))?))
    }

    /// Adds so many different keystrokes that all follow `prev`, and returns them.
    pub fn fork(&mut self, prev: Op, count: usize) -> Result<Vec<Op>> {
        let (links, start) =
            (Links::following(self.dossier.graph().author(prev), prev), self.start);
        let letters = Vec::from_iter(('\u{4e00}'..).take(count).map(String::from));
        let mut forks = Vec::new();
        for letters in letters.chunks(FORKS_IN_A_PACK) {
            self.write(|draft| {
                for letter in letters {
                    forks.push(draft.type_text(links, start, letter)?);
                }
                Ok(())
            })?;
        }
        Ok(forks)
    }

    /// Signs these deeds in a row, under the intruder's latest grant, and returns them.
    pub fn sign_deeds(&mut self, deeds: impl IntoIterator<Item = Deed>) -> Result<Vec<Op>> {
        let (me, basis) = (self.key(), [self.grant_to(self.key())?]);
        self.write(|draft| {
            let mut signed = Vec::new();
            for deed in deeds {
                signed.push(draft.deed(me, signed.last().copied(), &basis, &[], &deed)?);
            }
            Ok(signed)
        })
    }

    /// Gives a role to so many new keys, and has each of those sign one operation under its grant.
    pub fn raise_puppets(
        &mut self,
        count: u32,
        role: Role,
        act: impl Fn(&mut Draft, Key, Op) -> Result<Op>,
    ) -> Result<()> {
        let puppets = Vec::from_iter((0..count).map(made_up_signer));
        let grants = self.sign_deeds(puppets.iter().map(|it| Deed::Grant(it.key(), role)))?;
        for (puppets, grants) in puppets.chunks(500).zip(grants.chunks(500)) {
            self.other_signers = puppets.into();
            let mut pairs = puppets.iter().zip(grants);
            self.write(|draft| {
                pairs.try_for_each(|(puppet, &grant)| act(draft, puppet.key(), grant).map(drop))
            })?;
        }
        Ok(())
    }
}

pub fn made_up_signer(nth: u32) -> Signer {
    let mut secret = [0x5a; 32];
    secret[..4].copy_from_slice(&nth.to_le_bytes());
    Signer::from_seed(secret)
}

/// The revocation of a key that was never a member, which changes nothing.
pub fn idle_revocation() -> Deed {
    Deed::Revoke(made_up_signer(u32::MAX).key(), Vec::new())
}

pub fn is_beyond_quota(answer: Answer) -> bool {
    matches!(answer, Answer::Declined(Decline::Quota { .. }))
}

/// So many different ones.
pub fn idle_revocations(numbers: Range<u32>) -> impl Iterator<Item = Deed> {
    numbers.map(|nth| Deed::Revoke(made_up_signer(nth).key(), Vec::new()))
}

/// A revocation that keeps nothing.
pub fn revocation_of(who: &Laptop) -> Result<Deed> {
    Ok(Deed::Revoke(who.key.parse()?, Vec::new()))
}
