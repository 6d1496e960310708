//! Knowing a request that is sent again because its answer was lost.
//!
//! Its sender gives it a token. That is recorded with the operation that it signs, before the operation is saved, so
//! the record is there even if the peer is killed before it can answer.

use tideline_core::{Author, Op, Refusal};
use tideline_store::{Records, record};

use crate::{Problem, kept, lookup, service::Desk, spell};

/// How many of a dossier's tokens are remembered.
const REMEMBERED: usize = 128;

/// The hash of each token and the name of its operation, the oldest first.
type Tokens = Vec<(String, String)>;

/// The token of one request, if it has one.
pub(super) struct Token(Option<(String, Tokens, Records)>);

impl Token {
    pub fn look_up(desk: &Desk, token: Option<&str>) -> Result<Self, Problem> {
        let Some(token) = token else { return Ok(Self(None)) };
        let (hash, records) = (blake3::hash(token.as_bytes()), desk.open.records());
        let all = kept::read(&records, record::TOKENS)?;
        Ok(Self(Some((hex::encode(&hash.as_bytes()[..16]), all, records))))
    }

    /// What an earlier request with this token saved.
    pub fn saved(&self, desk: &Desk) -> Option<Op> {
        let (hash, all, _) = self.0.as_ref()?;
        let (_, name) = all.iter().rfind(|it| it.0 == *hash)?;
        desk.dossier().graph().locate(&lookup::name(name).ok()?)
    }

    /// Signs the request's operation.
    pub fn sign(
        self,
        desk: &mut Desk,
        write: impl FnOnce(&mut Author) -> Result<Op, Refusal>,
    ) -> Result<Op, Problem> {
        desk.sign(|author| {
            let op = write(author)?;
            if let Some((hash, mut all, records)) = self.0 {
                all.push((hash, spell(&author.graph().name(op))));
                // A disk that has room for the words alone must still take them.
                _ = kept::write(
                    &records,
                    record::TOKENS,
                    &&all[all.len().saturating_sub(REMEMBERED)..],
                );
            }
            Ok(op)
        })
    }
}
