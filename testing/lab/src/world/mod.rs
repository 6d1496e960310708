//! A made-up history of one dossier, and what each person holds of it.
//!
//! One [`Dossier`] holds every operation. A person is only a key and a view of it, a [`Cut`], so
//! three hundred people cost no more than one. They act on their own view, views pool, and any view
//! can become the home of a real peer.
//!
//! ```
//! use tideline_core::{Founding, Role};
//! use tideline_lab::world::{self, Bulk, World};
//!
//! # fn main() -> anyhow::Result<()> {
//! let founder = world::secret(7, "ann");
//! let mut world = World::create(Founding::sole(world::key(founder), [7; 32]), founder)?;
//! let (ann, dee) = (world::key(founder), world.enrol(world::secret(7, "dee")));
//! world.grant(ann, dee, Role::Editor)?;
//! world.pool(&[ann, dee]);
//! world.bulk(&[dee], &Bulk { ops: 500, deletes: 0.0, ..Bulk::default() })?;
//! world.revoke(ann, dee)?;
//!
//! assert_eq!(world.text(world.view(dee)).len(), 500);
//! world.pool(&[ann, dee]);
//! assert_eq!(world.text(world.view(dee)), "");
//! # Ok(())
//! # }
//! ```

mod acts;
mod bulk;
mod export;
mod filing;
mod notes;
mod page;
mod pick;
mod prose;
mod scribe;
mod sheet;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::{Context, Result};
pub use bulk::Bulk;
pub use pick::{Positions, Spot, zipf};
pub use prose::Prose;
use tideline_core::{
    Char, Dossier, Founding, Key, Op, Pack, Proof, Signer, View,
    graph::{Cut, Graph},
};
pub use tideline_harness::DOCUMENT;
use tideline_harness::remote::Remote;
use tideline_store::Seed;

/// The secret of the person with this name, in the world with this seed.
pub fn secret(seed: u64, name: &str) -> Seed {
    blake3::derive_key("tideline lab: a person", &[&seed.to_le_bytes(), name.as_bytes()].concat())
}

/// The key that goes with a secret.
pub fn key(secret: Seed) -> Key {
    Signer::from_seed(secret).key()
}

/// Everyone's secrets, with which any operation can be signed when that turns out to be needed.
#[derive(Clone, Default)]
struct Keyring {
    people: BTreeMap<Key, (Seed, Signer)>,
    clock_s: u32,
}

impl Keyring {
    fn person(&self, who: Key) -> Result<&(Seed, Signer)> {
        self.people.get(&who).with_context(|| format!("{who:?} is not enrolled in this world"))
    }

    fn prove(&self, graph: &Graph, op: Op) -> Option<Proof> {
        let (_, signer) = self.people.get(&graph.author(op))?;
        Some(signer.prove(graph.id(op), self.clock_s))
    }
}

/// Every operation of one dossier, and everyone's view of it. A clone is a world to return to.
#[derive(Clone)]
pub struct World {
    dossier: Dossier,
    root: Char,
    keyring: Keyring,
    views: BTreeMap<Key, Cut>,
    /// The view of someone who has been given nothing.
    nothing: Cut,
    protected: BTreeSet<Char>,
}

impl World {
    /// Makes a dossier with one [document](DOCUMENT). Only the founder holds it.
    pub fn create(founding: Founding, founder: Seed) -> Result<Self> {
        let mut world = Self::of(Dossier::create(founding, &Signer::from_seed(founder), 0)?, 0);
        let founder = world.enrol(founder);
        world.set_view(founder, world.graph().whole());
        world.root = world.sign(founder, None, |author| author.new_document(DOCUMENT))?;
        Ok(world)
    }

    /// Takes over a dossier that was made elsewhere, and the document with this root. Nobody holds it.
    pub fn of(dossier: Dossier, root: Char) -> Self {
        let (keyring, views, nothing, protected) = Default::default();
        Self { dossier, root, keyring, views, nothing, protected }
    }

    /// Lets the world sign for someone, and returns their key.
    pub fn enrol(&mut self, secret: Seed) -> Key {
        let signer = Signer::from_seed(secret);
        let key = signer.key();
        self.keyring.people.insert(key, (secret, signer));
        key
    }

    /// Sets the time that signatures claim from now on, in Unix seconds.
    pub fn set_clock(&mut self, clock_s: u32) {
        self.keyring.clock_s = clock_s;
    }

    /// The replica that holds everything.
    pub fn dossier(&self) -> &Dossier {
        &self.dossier
    }

    /// The same, to add operations that no honest person would sign. Their authors must be enrolled.
    pub fn dossier_mut(&mut self) -> &mut Dossier {
        &mut self.dossier
    }

    /// Its graph, to which all handles and views refer.
    pub fn graph(&self) -> &Graph {
        self.dossier.graph()
    }

    /// The root of the document.
    pub fn root(&self) -> Char {
        self.root
    }

    /// What someone holds.
    pub fn view(&self, who: Key) -> &Cut {
        self.views.get(&who).unwrap_or(&self.nothing)
    }

    /// Replaces what someone holds, as restoring a backup does.
    pub fn set_view(&mut self, who: Key, view: Cut) {
        self.views.insert(who, view);
    }

    /// All that any of these people hold.
    pub fn union(&self, people: &[Key]) -> Cut {
        let mut union = Cut::default();
        for &who in people {
            union.merge(self.view(who));
        }
        union
    }

    /// Adds to what each of these people holds.
    pub fn deliver(&mut self, held: &Cut, to: &[Key]) {
        for &who in to {
            self.views.entry(who).or_default().merge(held);
        }
    }

    /// These people pool all that they hold.
    pub fn pool(&mut self, people: &[Key]) {
        self.deliver(&self.union(people), people);
    }

    /// What a peer shows that holds `view`.
    pub fn seen(&self, view: &Cut) -> View<'_> {
        if self.is_everything(view) { self.dossier.now() } else { self.dossier.at(view.clone()) }
    }

    /// The document's text in a view.
    pub fn text(&self, view: &Cut) -> String {
        self.seen(view).text(self.root)
    }

    /// Keeps [`World::bulk`] from deleting these characters, or typing between two of them.
    pub fn protect(&mut self, chars: Range<Char>) {
        self.protected.extend(chars);
    }

    /// Takes in a pack that a real peer made, and returns its operations with their past.
    pub fn absorb(&mut self, pack: &[u8]) -> Result<Cut> {
        let pack = Pack::decode(pack)?.verify()?;
        self.dossier.stage(&pack)?.commit();
        Ok(self.graph().history(pack.signed_in(self.graph())))
    }

    /// Takes in all that a real peer holds and the world does not.
    pub fn absorb_from(&mut self, peer: &Remote) -> Result<()> {
        let graph = self.graph();
        let known = Vec::from_iter(graph.whole().tips(graph).into_iter().map(|it| graph.name(it)));
        let packs = peer.packs_beyond(self.dossier.id(), &known)?;
        packs.iter().try_for_each(|pack| self.absorb(pack).map(drop))
    }

    fn is_everything(&self, view: &Cut) -> bool {
        view.covers(&self.graph().whole())
    }
}
