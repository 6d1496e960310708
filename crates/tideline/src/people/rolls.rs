//! A roll: what a steward tells her offices of one dossier. It has keys and their standing, and no name or text.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_core::{Key, OpId, View};
use utoipa::ToSchema;

use super::enquiries::Mark;
use crate::{
    Removal, Role, Standing,
    kept::Text,
    permissions::{finality, other_keys::linked},
};

/// Where a struck key stands in one dossier, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum SeatState {
    /// It is removed, and cannot undo that.
    Final,
    /// It is removed, and could.
    Contestable,
    /// It is still in.
    Member,
    /// Nobody has said since it was struck.
    Unheard,
}

impl SeatState {
    pub(super) fn of(view: &View, key: Key) -> Self {
        finality::removal(view, key).map_or(Self::Member, |it| Standing::Removed(it).into())
    }
}

impl From<Standing> for SeatState {
    fn from(standing: Standing) -> Self {
        match standing {
            Standing::Member(_) => Self::Member,
            Standing::Removed(Removal::Final) => Self::Final,
            Standing::Removed(Removal::Contestable | Removal::Announced) => Self::Contestable,
        }
    }
}

/// Where one key stands in one dossier, and on whose word.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// The dossier's id if it is on this computer, and otherwise a hash of that.
    pub dossier: String,
    /// Its name, likewise.
    pub name: Option<String>,
    /// The key.
    pub key: String,
    /// Where it stands.
    pub state: SeatState,
    /// The steward whose roll says so, or the peer whose own copy does.
    pub by: String,
    /// How long ago that was.
    pub age_s: u32,
    /// The keys of its admins.
    pub admins: Vec<String>,
    /// Further keys of the same person that are still in, and that the report was not asked about.
    pub other_keys: Vec<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Roll {
    /// Changes whenever the roll may have.
    pub mark: Mark,
    /// With none, the roll is withdrawn.
    pub seats: BTreeMap<Text<Key>, Standing>,
    /// Pairs of keys that are one person's, by a card or a replacement.
    links: Vec<(Text<Key>, Text<Key>)>,
    /// Those of the keys that its sender knew to be struck, as an admin whose copy was sound.
    pub struck: BTreeSet<Text<Key>>,
    /// When the office received it, in Unix seconds.
    #[serde(default)]
    pub received_at_s: u32,
}

impl Roll {
    pub fn of(view: &View, struck: &BTreeSet<Key>, mark: Mark) -> Self {
        let permissions = view.permissions();
        let (ledger, roster) = (permissions.ledger, permissions.roster);
        let standing = |key| Standing::by(roster, permissions.applied_roster, key);
        let keys = || roster.people().map(|(key, _)| key);
        let cards = keys().filter_map(|key| Some((view.card_of(key)?.keys()[0], key)));
        let links = cards.filter(|(first, key)| first != key).chain(ledger.replacements(roster));
        // A key whose grant has fallen has no standing, and is out for good.
        let fallen = struck.iter().copied().filter(|&it| ledger.names(it));
        let seat = |key| (Text(key), standing(key).unwrap_or(Standing::Removed(Removal::Final)));
        Self {
            mark,
            seats: keys().chain(fallen.clone()).map(seat).collect(),
            links: links.map(|(one, other)| (Text(one), Text(other))).collect(),
            struck: fallen.map(Text).collect(),
            received_at_s: tideline_node::unix_seconds(),
        }
    }

    /// What it costs to keep, in seats.
    pub fn weight(&self) -> usize {
        self.seats.len().max(self.links.len()).max(self.struck.len()) + self.mark.len() / 64
    }

    /// What it says of each of `keys` that has had a seat. It is `by`'s roll of `dossier`.
    pub fn receipts(&self, dossier: &str, by: Key, keys: &[Key]) -> Vec<Receipt> {
        let mut seated =
            keys.iter().filter_map(|&key| Some((key, *self.seats.get(&Text(key))?))).peekable();
        if seated.peek().is_none() {
            return Vec::new();
        }
        let links = Vec::from_iter(self.links.iter().map(|(one, other)| (one.0, other.0)));
        let is_in = |key: &Key| {
            self.seats.get(&Text(*key)).is_some_and(|&it| SeatState::from(it) != SeatState::Final)
        };
        let admins = self.seats.iter().filter(|it| *it.1 == Standing::Member(Role::Admin));
        let admins = Vec::from_iter(admins.map(|(key, _)| key.0.to_string()));
        let receipt = |(key, standing): (Key, Standing)| Receipt {
            dossier: dossier.into(),
            name: None,
            key: key.to_string(),
            state: if self.struck.contains(&Text(key)) {
                standing.into()
            } else {
                SeatState::Unheard
            },
            by: by.to_string(),
            age_s: tideline_node::unix_seconds().saturating_sub(self.received_at_s),
            admins: admins.clone(),
            other_keys: (linked(key, &links).into_iter())
                .filter(|it| !keys.contains(it) && is_in(it))
                .map(|it| it.to_string())
                .collect(),
        };
        seated.map(receipt).collect()
    }
}

/// What an office calls a dossier. With its id, anyone who can use its hubs could hand a newcomer a first copy.
pub(super) fn alias(id: OpId) -> String {
    hex::encode(blake3::derive_key("tideline 8: the alias of a dossier", &id.0))
}

/// What peers say of some keys, by their own copies and by rolls.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Findings {
    pub copies: Vec<Receipt>,
    pub rolls: Vec<Receipt>,
}

impl Findings {
    /// One receipt for each key in each dossier. A copy decides it, or else the worst roll since the strike.
    pub fn verdicts(self) -> Vec<Receipt> {
        let mut worst = BTreeMap::<(String, String), (_, Receipt)>::new();
        for (receipts, is_copy) in [(self.rolls, false), (self.copies, true)] {
            for receipt in receipts {
                let (is_heard, newness) =
                    (receipt.state != SeatState::Unheard, u32::MAX - receipt.age_s);
                let weight = (is_heard, is_copy, receipt.state, receipt.other_keys.len(), newness);
                let place = (receipt.dossier.clone(), receipt.key.clone());
                if worst.get(&place).is_none_or(|known| known.0 < weight) {
                    worst.insert(place, (weight, receipt));
                }
            }
        }
        worst.into_values().map(|it| it.1).collect()
    }
}
