//! Which signatures an operation takes with it into every pack, and keeps from being let go.

use super::{Effect, Piece};
use crate::{Edit, Op, Setting};

impl<'a> Piece<'a> {
    /// Whether it carries the signature of each operation in its `after`, so that its past can be proved
    /// without anything later. A revocation does, and so does the naming of a version.
    pub(crate) fn pins_its_past(&self) -> bool {
        match self.effect() {
            Effect::Permission { entry, .. } => self.graph.ledger().is_revocation(entry),
            Effect::Edit(Edit::Set { setting: Setting::ProvenVersion(_), .. }) => true,
            _ => false,
        }
    }

    /// The operations whose signatures it carries, its own among them.
    pub(crate) fn pins(&self) -> impl Iterator<Item = Op> + use<'a> {
        let pins_its_past = self.pins_its_past();
        let pins_itself = pins_its_past || matches!(self.effect(), Effect::Permission { .. });
        let past = if pins_its_past { self.after() } else { &[] };
        past.iter().copied().chain(pins_itself.then(|| self.first()))
    }
}
