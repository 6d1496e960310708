//! What must hold whatever bytes a replica is sent. The seeded tests and the fuzzer both use this.
//!
//! A broken invariant is an error. A panic, of course, is a failure too.

use anyhow::{Context, Result, ensure};
use tideline_core::{
    Dossier, Key, Op, OpId, Pack, PackOptions, Permission, Proof, Signer,
    codec::Reader,
    graph::{Cut, Graph, Name},
};

use crate::{
    delivery::{copy, packs},
    office::{Office, PEOPLE},
    oracle::check_text,
    signer_named,
};

/// A replica under attack, and an honest pack that it has yet to receive.
pub struct Target {
    victim: Dossier,
    /// The honest pack, from which to make hostile ones.
    pub pack: Vec<u8>,
    /// The same operations, lean and in columns.
    pub columns: Vec<u8>,
    before: Fingerprint,
    after: Fingerprint,
    signers: [Signer; PEOPLE.len()],
}

/// All that a replica shows, and all that it would tell a newcomer.
type Fingerprint = (tideline_core::Digest, Vec<Vec<u8>>);

fn fingerprint(dossier: &Dossier) -> Fingerprint {
    let graph = dossier.graph();
    (dossier.now().digest(), packs(graph, &mut Cut::default(), &graph.whole()))
}

impl Target {
    /// The first part of a random session, with the rest as the pack.
    pub fn new(seed: u64) -> Result<Self> {
        let mut office = Office::run(seed, 40, |_| 0)?;
        let victim = office.laptops[0].dossier.clone();
        office.make_news()?;
        office.settle()?;
        let graph = office.laptops[0].dossier.graph();
        let pack = graph.next_pack(&mut graph.before(victim.graph().end()), &graph.whole())?;
        let pack = pack.context("the victim has heard everything already")?;
        let held = graph.before(victim.graph().end());
        let options = PackOptions {
            signed: Some(&held),
            short_witnesses_from: 0,
            columns_from: Some(0),
            ..PackOptions::default()
        };
        let columns = graph
            .next_pack_with(&mut held.clone(), &graph.whole(), options)?
            .context("there is a pack in rows")?;
        let mut informed = victim.clone();
        informed.receive(&pack)?;
        let (before, after) = (fingerprint(&victim), fingerprint(&informed));
        Ok(Self { victim, pack, columns, before, after, signers: PEOPLE.map(signer_named) })
    }

    /// Sends bytes as a pack, and says whether the victim took anything new from them.
    ///
    /// If it refuses them it must be as it was, and take the honest pack as if nothing had
    /// happened. If it accepts them it must show the model's text, and be able to pass them on.
    pub fn send(&self, bytes: &[u8]) -> Result<bool> {
        let mut victim = self.victim.clone();
        let Ok(update) = victim.receive(bytes) else {
            ensure!(fingerprint(&victim) == self.before, "a refused pack changed the replica");
            victim.receive(&self.pack).context("a refused pack blocked an honest one")?;
            ensure!(fingerprint(&victim) == self.after, "a refused pack left a trace");
            return Ok(false);
        };
        check_text(&victim.now())?;
        self.check_stored(bytes, &victim)?;
        victim.receive(&self.pack).context("a hostile pack blocked an honest one")?;
        let third = copy(&victim, &victim.graph().whole()).context("it cannot be passed on")?;
        ensure!(third.now().digest() == victim.now().digest(), "two replicas have diverged");
        Ok(!update.added.is_empty())
    }

    /// The blocks that the victim stores of a pack must bring back what it showed once it had `taken` that.
    fn check_stored(&self, bytes: &[u8], taken: &Dossier) -> Result<()> {
        let (mut receiver, mut restarted) = (self.victim.clone(), self.victim.clone());
        for (_, block) in receiver.stage(&Pack::decode(bytes)?.verify()?)?.blocks() {
            restarted.stage_stored(&block.pack).context("a block cannot be loaded")?.commit();
        }
        ensure!(fingerprint(&restarted) == fingerprint(taken), "a block says something else");
        Ok(())
    }

    /// As [`Target::send`], by someone who has no key: the victim may gain only honest operations.
    pub fn send_forged(&self, bytes: &[u8]) -> Result<()> {
        if self.send(bytes)? {
            let mut victim = self.victim.clone();
            victim.receive(bytes)?;
            victim.receive(&self.pack)?;
            let mut informed = self.victim.clone();
            informed.receive(&self.pack)?;
            ensure!(victim.graph().end() == informed.graph().end(), "a forgery was accepted");
        }
        Ok(())
    }

    /// Loads bytes as a block from the disk. A refusal must change nothing.
    pub fn load(&self, bytes: &[u8]) -> Result<()> {
        let mut victim = self.victim.clone();
        drop(victim.stage_stored(bytes));
        ensure!(fingerprint(&victim) == self.before, "a block that was not committed left a trace");
        Ok(())
    }

    /// The same bytes with good signatures for whatever they now say, as authors who were all
    /// hostile would send them. There are none if the records are not even well formed.
    pub fn sign_afresh(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        let mut accomplice = self.victim.clone();
        let mut draft = accomplice.draft();
        draft.add_unproven(&Pack::decode(bytes).ok()?).ok()?;
        let prove = |graph: &Graph, op: Op| {
            let signer = self.signers.iter().find(|signer| signer.key() == graph.author(op))?;
            Some(signer.prove(graph.id(op), 0))
        };
        let (_, signed) = draft.seal(prove).ok()?.blocks().next()?;
        let [header, _, body] = sections(bytes)?;
        let [_, proofs, _] = sections(&signed.pack)?;
        Some([header, proofs, body].concat())
    }
}

/// A pack's header, its list of proofs, and the rest.
pub fn sections(pack: &[u8]) -> Option<[&[u8]; 3]> {
    let mut reader = Reader::new(pack);
    reader.byte().and_then(|_| reader.number()).and_then(|_| reader.number()).ok()?;
    let header_end = pack.len() - reader.rest().len();
    for _ in 0..reader.number().ok()? {
        Key::decode(&mut reader).and_then(|_| reader.byte()).and_then(|_| reader.number()).ok()?;
        OpId::decode(&mut reader).and_then(|_| Proof::decode(&mut reader)).ok()?;
    }
    let proofs_end = pack.len() - reader.rest().len();
    Some([&pack[..header_end], &pack[header_end..proofs_end], reader.rest()])
}

/// Whatever a decoder of one value accepts must be that value's only encoding.
pub fn check_canonical(bytes: &[u8]) -> Result<()> {
    round_trip(bytes, Permission::decode, Permission::encode)?;
    round_trip(bytes, Proof::decode, Proof::encode)?;
    round_trip(bytes, Name::decode, Name::encode)
}

fn round_trip<T: std::fmt::Debug, E>(
    bytes: &[u8],
    decode: fn(&mut Reader) -> Result<T, E>,
    encode: fn(&T, &mut Vec<u8>),
) -> Result<()> {
    let mut reader = Reader::new(bytes);
    if let Ok(value) = decode(&mut reader) {
        let mut again = Vec::new();
        encode(&value, &mut again);
        ensure!([&again, reader.rest()].concat() == bytes, "{value:?} has two encodings");
    }
    Ok(())
}
