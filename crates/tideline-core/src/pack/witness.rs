//! The signatures in a pack, each with what says whose it is.

use crate::{
    Key, Log, Malformed, Op, OpId, Proof, Refusal,
    codec::{Put, Reader},
    graph::{Graph, IdCache, Name, ShortName},
    limits, verify_all,
};

/// A signature with all that is needed to check it and to find its operation.
#[derive(Clone, Debug)]
pub(crate) struct Witness {
    pub(super) author: Key,
    log: Log,
    seq: u32,
    pub(super) id: OpId,
    pub(super) proof: Proof,
}

impl Witness {
    pub(super) fn name(&self) -> Name {
        Name::new(self.author, self.log, self.seq, self.id)
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.author.0);
        out.put_byte(self.log as u8);
        out.put_number(self.seq);
        out.put(&self.id.0);
        self.proof.encode(out);
    }

    pub(super) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            author: Key::decode(from)?,
            log: Log::decode(from)?,
            seq: from.number()?,
            id: OpId::decode(from)?,
            proof: Proof::decode(from)?,
        })
    }
}

/// A signature without the key and the id, which are half of a [`Witness`]. The receiver has both
/// once it has read the pack's records, so this is checked only then.
#[derive(Clone, Debug)]
pub(crate) struct ShortWitness {
    pub name: ShortName,
    pub proof: Proof,
}

impl ShortWitness {
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.name.encode(out);
        self.proof.encode(out);
    }

    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { name: ShortName::decode(from)?, proof: Proof::decode(from)? })
    }

    /// Finds the operation of each witness and checks its signature, a batch at a time, unless that very
    /// signature is kept for it.
    pub(super) fn verify_all(
        witnesses: &[Self],
        graph: &Graph,
        paths: &super::lanes::ForkedPaths,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<Vec<(Op, Proof)>, Refusal> {
        let found = witnesses.iter().map(|it| Some((paths.locate(graph, &it.name)?, it.proof)));
        let proofs = found.collect::<Option<Vec<_>>>().ok_or(Refusal::Unproven)?;
        let claim = |&(op, proof): &(Op, Proof)| {
            (graph.author(op), Proof::message(graph.id(op)), proof.signature)
        };
        let is_kept = |&&(op, proof): &&(Op, Proof)| {
            graph.proof(op).is_some_and(|kept| kept.signature == proof.signature)
        };
        let unchecked = Vec::from_iter(proofs.iter().filter(|it| !is_kept(it)).copied());
        for batch in unchecked.chunks(limits::SHORT_WITNESSES_A_BATCH) {
            if is_interrupted() {
                return Err(Refusal::Interrupted);
            } else if !verify_all(batch.iter().map(claim)) {
                return Err(Refusal::BadSignature);
            }
        }
        Ok(proofs)
    }
}

/// How a pack names an operation whose signature it carries.
#[derive(Clone, Copy, Debug)]
pub enum Signed {
    /// In full.
    Named(Name),
    /// In short, which only a lean pack does.
    Short(ShortName),
}

impl Signed {
    /// The operation, if `graph` holds it.
    pub fn locate(&self, graph: &Graph) -> Option<Op> {
        match self {
            Self::Named(name) => graph.locate(name),
            Self::Short(name) => graph.locate_short(name),
        }
    }

    /// Its name, if that is given in full.
    pub fn name(self) -> Option<Name> {
        if let Self::Named(name) = self { Some(name) } else { None }
    }
}

impl Graph {
    pub(crate) fn witness(&self, op: Op, proof: Proof) -> Witness {
        let (branch, seq) = self.position(op);
        let branch = self.branch(branch);
        let id = self.id_of_named(op, &mut IdCache::default());
        Witness { author: branch.author, log: branch.log, seq, id, proof }
    }

    /// The short witness of an operation, if it has a short name and its signature is kept.
    pub(super) fn short_witness(&self, op: Op) -> Option<ShortWitness> {
        Some(ShortWitness { name: self.short_name(op)?, proof: *self.proof(op)? })
    }
}

#[cfg(test)]
mod tests {
    use crate::{Anchor, Dossier, Founding, Pack, PackOptions, Signer, pack::LaneStart};

    /// A dossier, and a lean pack for it with one edit by each of five admins.
    fn dossier_and_lean_pack() -> (Dossier, Pack) {
        let admins = [1, 2, 3, 4, 5].map(|seed| Signer::from_seed([seed; 32]));
        let mut founding = Founding::sole(admins[0].key(), [7; 32]);
        founding.admins.extend(admins[1..].iter().map(Signer::key));
        let mut sender = Dossier::create(founding, &admins[0], 0).unwrap();
        let mut author = sender.author(&admins[0], 0);
        let root = author.new_document("notes").unwrap();
        author.seal().unwrap().commit();
        let (receiver, held) = (sender.clone(), sender.graph().whole());
        for admin in &admins {
            let mut author = sender.author(admin, 0);
            author.insert(Anchor::after(root), "text").unwrap();
            author.seal().unwrap().commit();
        }
        let (graph, lean) =
            (sender.graph(), PackOptions { signed: Some(&held), ..Default::default() });
        let bytes = graph.next_pack_with(&mut held.clone(), &graph.whole(), lean).unwrap().unwrap();
        let pack = Pack::decode(&bytes).unwrap();
        assert_eq!((pack.witnesses.len(), pack.short_witnesses.len()), (0, 5));
        (receiver, pack)
    }

    #[test]
    fn a_pack_is_taken_only_if_every_short_witness_is_there_and_good() {
        let (mut dossier, pack) = dossier_and_lean_pack();
        let mut is_taken = |pack: Pack| dossier.stage(&pack.verify().unwrap()).is_ok();
        for nth in 0..pack.short_witnesses.len() {
            let (mut forged, mut swapped, mut unsigned) =
                (pack.clone(), pack.clone(), pack.clone());
            forged.short_witnesses[nth].proof.signature[40] ^= 1;
            swapped.short_witnesses[nth].proof = pack.short_witnesses[(nth + 1) % 5].proof;
            unsigned.short_witnesses.remove(nth);
            assert_eq!([forged, swapped, unsigned].map(&mut is_taken), [false; 3]);
        }
        assert!(is_taken(pack));
    }

    #[test]
    fn a_sender_who_is_confined_to_a_view_may_use_no_short_witness() {
        let (mut dossier, mut pack) = dossier_and_lean_pack();
        for lane in &mut pack.lanes {
            if let Some(op) = lane.locate(dossier.graph()) {
                *lane = LaneStart::At(dossier.graph().name(op));
            }
        }
        let (view, pack) = (dossier.graph().whole(), pack.verify().unwrap());
        assert!(dossier.stage_within(&pack, Some(&view), &|| false).is_err());
        assert!(dossier.stage(&pack).is_ok());
    }
}
