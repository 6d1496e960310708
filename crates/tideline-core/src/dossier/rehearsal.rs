//! Permission operations that were worked out and shown, and that await a person's yes.
//!
//! They are signed later exactly as they are, links included. Whatever has arrived meanwhile is then
//! concurrent with them, as if the yes had come at once, and no revocation among them keeps it.

use super::Author;
use crate::{
    Malformed, Op, Permission, Proof, Refusal,
    codec::{Put, Reader},
    graph::{Effect, Graph, Name},
    limits,
    rule::Entry,
    verify,
};

/// Some permission operations, unsigned, and in a form that outlasts the copy that they were made on.
#[derive(Clone, Debug)]
pub struct Rehearsal(Vec<Unsigned>);

#[derive(Clone, Debug)]
struct Unsigned {
    permission: Permission,
    after: Vec<Link>,
    kept_edits: Vec<Name>,
}

/// A linked edit. A revocation travels with these signatures, and a replica lets one go once its
/// author has typed on.
#[derive(Clone, Debug)]
struct Link {
    name: Name,
    proof: Option<Proof>,
}

impl Rehearsal {
    /// These operations of a copy, without their signatures.
    pub fn of(graph: &Graph, entries: impl Iterator<Item = Entry>) -> Self {
        let unsigned = |entry| {
            let piece = graph.piece(graph.op_of(entry));
            let link = |&op: &Op| Link { name: graph.name(op), proof: graph.proof(op).copied() };
            let kept_edits = match piece.effect() {
                Effect::Permission { kept_edits, .. } => kept_edits,
                _ => &[],
            };
            Unsigned {
                permission: graph.ledger().get(entry).clone(),
                after: piece.after().iter().map(link).collect(),
                kept_edits: kept_edits.iter().map(|&op| graph.name(op)).collect(),
            }
        };
        Self(entries.map(unsigned).collect())
    }

    /// Signs them. It fails if one is by someone else, or links what the author's replica lacks.
    pub fn perform(&self, author: &mut Author) -> Result<(), Refusal> {
        for Unsigned { permission, after, kept_edits } in &self.0 {
            let mut linked = Vec::new();
            for Link { name, proof } in after {
                let graph = author.graph();
                let op = locate(graph, name)?;
                if let (Some(proof), None) = (proof, graph.proof(op)) {
                    let message = Proof::message(graph.id(op));
                    if !verify(graph.author(op), &message, &proof.signature) {
                        return Err(Refusal::Unproven);
                    }
                    author.keep_others_proof(op, *proof);
                }
                linked.push(op);
            }
            let kept_edits = kept_edits.iter().map(|name| locate(author.graph(), name));
            let kept_edits = kept_edits.collect::<Result<Vec<_>, _>>()?;
            author.permission(permission.clone(), &linked, &kept_edits)?;
        }
        Ok(())
    }

    /// Appends the encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_list(&self.0, |Unsigned { permission, after, kept_edits }, out| {
            permission.encode(out);
            out.put_list(after, |Link { name, proof }, out| {
                name.encode(out);
                out.put_option(proof.as_ref(), Proof::encode);
            });
            out.put_list(kept_edits, Name::encode);
        });
    }

    /// Reads what [`Rehearsal::encode`] wrote.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let link = |from: &mut Reader| {
            Ok::<_, Malformed>(Link {
                name: Name::decode(from)?,
                proof: from.option(Proof::decode)?,
            })
        };
        let unsigned = |from: &mut Reader| {
            Ok(Unsigned {
                permission: Permission::decode(from)?,
                after: from.list(limits::LINKS, "a set of links", link)?,
                kept_edits: from.list(limits::LINKS, "a keep", Name::decode)?,
            })
        };
        from.list(usize::MAX, "an act", unsigned).map(Self)
    }
}

fn locate(graph: &Graph, name: &Name) -> Result<Op, Refusal> {
    graph.locate(name).ok_or(Refusal::MissingAncestor)
}
