//! What a session may read of its replica.

use std::{cell::OnceCell, collections::BTreeSet};

use tideline_core::{
    Digest, Dossier, Key, OpId, Permissions, Signer,
    codec::Put,
    graph::{Cut, Graph, Name},
};

use crate::{
    CopyState, Millis,
    access::KnownPasts,
    admission::accounts_of,
    announced::Announced,
    bare::WaitingBare,
    set_aside::Manifest,
    soundness::{Bars, Listening},
};

/// The local replica at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Local<'a> {
    pub me: Key,
    pub signer: &'a Signer,
    pub dossier: &'a Dossier,
    pub graph: &'a Graph,
    pub essentials: &'a Essentials,
    pub permissions: Permissions<'a>,
    pub pasts: &'a KnownPasts,
    /// The operations that have come bare, and wait for what they link.
    pub bare: &'a [WaitingBare],
    /// The permission operations that a member other than their author has sent here.
    pub witnessed: &'a BTreeSet<OpId>,
    /// Whose work waits for a removal that is only a notice.
    pub announced: &'a Announced,
    pub copy: CopyState,
    /// All that members may be sent, unless they may be sent everything.
    pub sendable: Option<&'a Cut>,
    /// How far the copy has got with listening, if nothing else keeps it from sending.
    pub listening: Option<&'a Listening>,
    /// The people whom the host bars, for a removal in another dossier.
    pub barred_by_host: &'a BTreeSet<Key>,
    /// What removed trustees may be shown, if the host asks the user about that.
    pub showings: Option<&'a crate::Showings>,
    /// Who is refused because the disk has lost a removal.
    pub bars: &'a Bars,
    /// The sponsors whose allowance is used up here.
    pub no_room_for: &'a [Key],
    /// The tips that the disk has lost.
    pub lost: &'a BTreeSet<Name>,
    /// What is set aside.
    pub set_aside: &'a Manifest,
    /// How many sessions there are.
    pub partners: usize,
    /// Whether some partner seems to be bringing a bulk.
    pub is_receiving_bulk: bool,
    /// How late timers have lately been.
    pub lateness: Millis,
    /// How much longer every answer may take, because this machine is overloaded.
    pub slack: Millis,
    /// The time of one of our turns, if the host has chosen it.
    pub turn_at: Option<Millis>,
    pub now: Millis,
}

impl Local<'_> {
    /// The digest of the essentials, and of the roles that notices have changed. Two members are in
    /// step only if they would also serve the same people.
    pub fn digest(&self) -> Digest {
        let Permissions { roster, applied_roster, .. } = self.permissions;
        let mut roles = Vec::new();
        for who in self.permissions.unsettled() {
            if roster.role(who) != applied_roster.role(who) {
                roles.put(&who.0);
                roles.put_option(roster.role(who), |role, out| out.put_byte(role as u8));
            }
        }
        self.essentials.digest(self.graph).and(&roles)
    }

    /// Those of `authors` for whom one of `sponsors` answers.
    pub fn sponsored_by(
        &self,
        sponsors: &[Key],
        authors: impl IntoIterator<Item = Key>,
    ) -> BTreeSet<Key> {
        if sponsors.is_empty() {
            return BTreeSet::new();
        }
        let sponsors = BTreeSet::from_iter(sponsors);
        let accounts = accounts_of(self.permissions.ledger, self.permissions.roster, authors);
        accounts
            .into_iter()
            .filter(|(_, it)| sponsors.contains(&it.sponsor()))
            .map(|(who, _)| who)
            .collect()
    }
}

/// What every member must hold. Its digest is worked out only when a peer is to be told.
#[derive(Debug)]
pub(crate) struct Essentials {
    pub cut: Cut,
    digest: OnceCell<Digest>,
}

impl Essentials {
    pub fn new(cut: Cut) -> Self {
        Self { cut, digest: OnceCell::new() }
    }

    fn digest(&self, graph: &Graph) -> Digest {
        let tips = || self.cut.tips(graph).into_iter().map(|tip| graph.id(tip));
        *self.digest.get_or_init(|| Digest::of_set(tips()))
    }
}
