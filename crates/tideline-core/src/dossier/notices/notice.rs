//! A permission operation that travels by itself.

use crate::{Malformed, OpId, Permission, Proof, codec::Reader, graph::Graph, rule::Entry};

/// A signed permission operation on its own. It can be checked, but never enters the graph.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    /// The operation.
    pub permission: Permission,
    /// Its author's signature.
    pub proof: Proof,
}

impl Notice {
    /// The notice of an operation in a graph.
    pub fn of(graph: &Graph, entry: Entry) -> Option<Self> {
        Some(Self {
            permission: graph.ledger().get(entry).clone(),
            proof: *graph.proof(graph.op_of(entry))?,
        })
    }

    /// Appends the encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.permission.encode(out);
        self.proof.encode(out);
    }

    /// Reads what [`Notice::encode`] wrote.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { permission: Permission::decode(from)?, proof: Proof::decode(from)? })
    }

    /// The length of its encoding.
    pub fn size_bytes(&self) -> usize {
        let mut encoding = Vec::new();
        self.encode(&mut encoding);
        encoding.len()
    }

    /// Whether each has its author's signature, as an operation of `dossier`.
    pub fn verify_all(dossier: OpId, notices: &[Self]) -> bool {
        crate::verify_all(notices.iter().map(|Self { permission, proof }| {
            (permission.author, Proof::message(permission.id(dossier)), proof.signature)
        }))
    }
}
