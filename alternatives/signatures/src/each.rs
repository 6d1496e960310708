//! The same packs, with more signatures beside them.

use std::{collections::BTreeMap, num::NonZero, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use ed25519_zebra::VerificationKey;
use testbed::worked;
use tideline_core::{Block, Dossier, Key, Op, OpId, Pack, Proof, Signature, Signer, graph::Graph};
use tideline_lab::{
    bench::{megabytes, milliseconds},
    report,
};
use tideline_sync::Message;

/// How many signatures are checked together.
const BATCH: usize = 4096;

/// Which operations carry a signature, besides those that a pack has anyway.
#[derive(Clone, Copy, Debug)]
enum Scheme {
    /// None, as shipped.
    AuthorInPack,
    /// The last of each run of adjacent keystrokes.
    Run,
    /// All, checked in batches.
    OperationBatched,
    /// All, checked one by one with keys that are already decompressed.
    OperationSingly,
}

struct Signed {
    key: Key,
    id: OpId,
    signature: Signature,
}

/// Prints what it costs `replica` to take in these blocks under each scheme, and returns it.
pub fn compare(what: &str, mut replica: Dossier, blocks: &[Block]) -> Result<Dossier> {
    let mut verifying = Duration::ZERO;
    let mut applying = Duration::ZERO;
    let mut signatures = 0;
    let mut ranges = Vec::new();
    for block in blocks {
        let pack = Pack::decode(&block.pack)?;
        signatures += pack.signatures();
        let pack = worked(&mut verifying, || pack.verify())?;
        let apply = || replica.stage(&pack).map(|batch| batch.commit().added);
        ranges.push(worked(&mut applying, apply)?);
    }
    for scheme in Scheme::ALL {
        let signed = in_parallel(&ranges, |ops| scheme.sign(replica.graph(), ops.clone()));
        let mut verifying = verifying;
        let verdicts = worked(&mut verifying, || in_parallel(&signed, |it| scheme.verify(it)));
        ensure!(!verdicts.contains(&false), "a good signature was refused");
        let blocks = Vec::from_iter(blocks.iter().zip(&signed).map(with_signatures));
        let disk = testbed::write_log(tempfile::tempdir()?.path(), replica.id(), &blocks)?;
        report! {
            "what": what,
            "scheme": format!("{scheme:?}"),
            "signatures": signatures + signed.iter().map(Vec::len).sum::<usize>(),
            "wire_bytes": blocks.into_iter().map(frame_bytes).sum::<usize>(),
            "disk_mb": megabytes(disk),
            "applying_ms": milliseconds(applying),
            "verifying_ms": milliseconds(verifying),
        }?;
    }
    Ok(replica)
}

impl Scheme {
    const ALL: [Self; 4] =
        [Self::AuthorInPack, Self::Run, Self::OperationBatched, Self::OperationSingly];

    /// Each author has a stand-in with a key of their own, since only the cost matters.
    fn sign(self, graph: &Graph, ops: Range<Op>) -> Vec<Signed> {
        let chosen = match self {
            Self::AuthorInPack => Vec::new(),
            Self::Run => graph.pieces(ops).map(|piece| piece.last()).collect(),
            _ => (ops.start.0..ops.end.0).map(Op).collect(),
        };
        let mut signers = BTreeMap::new();
        let sign = |op| {
            let (author, id) = (graph.author(op), graph.id(op));
            let signer = signers.entry(author).or_insert_with(|| Signer::from_seed(author.0));
            Signed { key: signer.key(), id, signature: signer.prove(id, 0).signature }
        };
        chosen.into_iter().map(sign).collect()
    }

    fn verify(self, signed: &[Signed]) -> bool {
        if let Self::OperationSingly = self {
            let mut keys = BTreeMap::new();
            return signed.iter().all(|it| {
                let key = keys.entry(it.key).or_insert_with(|| VerificationKey::try_from(it.key.0));
                key.is_ok_and(|key| {
                    key.verify(&it.signature.into(), &Proof::message(it.id)).is_ok()
                })
            });
        }
        let item = |it: &Signed| (it.key, Proof::message(it.id), it.signature);
        signed.chunks(BATCH).all(|batch| tideline_core::verify_all(batch.iter().map(item)))
    }
}

/// A signature's place says whose it is and what it signs, so it adds only its own 64 bytes.
fn with_signatures((block, signed): (&Block, &Vec<Signed>)) -> Block {
    let mut block = block.clone();
    block.pack.extend(signed.iter().flat_map(|it| it.signature));
    block
}

/// The length of the frame that carries a block's pack.
pub fn frame_bytes(block: Block) -> usize {
    Message::Pack { epoch: 0, spare: None, bytes: block.pack }.encode().len()
}

/// Two million signatures take minutes on one core. The time reported is that of all cores added up.
fn in_parallel<T: Sync, U: Send>(items: &[T], work: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get).min(8);
    std::thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(cores).max(1));
        let threads = Vec::from_iter(
            shares.map(|share| scope.spawn(|| Vec::from_iter(share.iter().map(&work)))),
        );
        let joined = threads.into_iter().map(|thread| thread.join());
        joined.flat_map(|it| it.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_scheme_accepts_what_it_signed_and_refuses_one_flipped_bit() -> Result<()> {
        let newsroom = testbed::Size::small(1).history.newsroom()?;
        for scheme in &Scheme::ALL[1..] {
            let mut signed = scheme.sign(newsroom.world.graph(), Op(0)..Op(500));
            assert!(scheme.verify(&signed));
            signed[40].id.0[0] ^= 1;
            assert!(!scheme.verify(&signed), "{scheme:?}");
        }
        Ok(())
    }
}
