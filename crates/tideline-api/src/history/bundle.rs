//! The file that carries operations where there is no network: a line that names the format, the
//! dossier's id, then packs, each after its length in four bytes, least significant first.

use tideline_core::{
    OpId, Unprovable,
    graph::{Cut, Graph},
};

use crate::{Kind, Problem};

const MAGIC: &[u8] = b"tideline bundle 1\n";

/// A bundle whose framing is sound. Nothing in it is believed yet.
#[derive(Clone, Debug)]
pub struct Bundle<'a> {
    /// The dossier that it says it is of.
    pub dossier: OpId,
    /// Its packs.
    pub packs: Vec<&'a [u8]>,
}

impl<'a> Bundle<'a> {
    /// Reads the framing.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Problem> {
        let header = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
        let (&id, mut rest) = header.ok_or_else(|| {
            Kind::Invalid.because("that is not a bundle", "`tideline bundle write` makes one")
        })?;
        let mut packs = Vec::new();
        while !rest.is_empty() {
            let framed = rest.split_first_chunk().and_then(|(&length, rest)| {
                rest.split_at_checked(u32::from_le_bytes(length) as usize)
            });
            let cut_short = || Kind::Invalid.because("the bundle is cut short", "copy it again");
            let (pack, after) = framed.ok_or_else(cut_short)?;
            packs.push(pack);
            rest = after;
        }
        Ok(Self { dossier: OpId(id), packs })
    }

    /// The bytes of the file.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [MAGIC, &self.dossier.0].concat();
        for pack in &self.packs {
            bytes.extend((pack.len() as u32).to_le_bytes());
            bytes.extend(*pack);
        }
        bytes
    }
}

/// A bundle of all that `graph` holds beyond `have`.
pub(crate) fn beyond(graph: &Graph, have: Cut) -> Result<Vec<u8>, Unprovable> {
    between(graph, have, &graph.whole())
}

/// A bundle of what is in `want` and not in `have`.
pub(crate) fn between(graph: &Graph, mut have: Cut, want: &Cut) -> Result<Vec<u8>, Unprovable> {
    let packs = graph.packs(&mut have, want)?;
    let packs = packs.iter().map(Vec::as_slice).collect();
    Ok(Bundle { dossier: graph.ledger().dossier(), packs }.encode())
}
