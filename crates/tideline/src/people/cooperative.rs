//! What the user has chosen to heed: a cooperative's clerks and offices, and whether her peer is a steward.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{Key, OpId};
use tideline_node::{PeerTicket, Summary};
use utoipa::ToSchema;

use super::strikes::CLERKS_NEEDED;
use crate::{Kind, Problem, Service, kept::Text, lookup};

/// Each more clerk is one more whose key could be half of a strike.
const MOST_CLERKS: usize = 16;

/// What the home remembers.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Cooperative {
    pub(super) is_steward: bool,
    pub(super) clerks: BTreeSet<Text<Key>>,
    /// All of the cooperative's. Whoever strikes tells them all.
    pub(super) offices: Vec<Text<PeerTicket>>,
    /// Her own bureau's, unless she has chosen none and so uses them all.
    chosen: BTreeSet<Text<Key>>,
    /// The dossiers of which no office is told.
    pub(super) unlisted: BTreeSet<Text<OpId>>,
    /// Those that she has listed again, and which stay so though they were moved from one that is not.
    #[serde(default)]
    listed: BTreeSet<Text<OpId>>,
    /// The offices that have yet to be told that she is their steward no longer.
    #[serde(default)]
    pub(super) untold: BTreeSet<Text<Key>>,
}

impl Cooperative {
    /// The offices that the user watches, reports to, and takes dossiers from.
    pub(super) fn own_offices(&self) -> impl Iterator<Item = &PeerTicket> {
        let offices = self.offices.iter().map(|it| &it.0);
        offices.filter(|it| self.chosen.is_empty() || self.chosen.contains(&Text(it.key())))
    }

    /// Those to which she sends rolls.
    pub(super) fn attended(&self) -> impl Iterator<Item = &PeerTicket> {
        self.own_offices().filter(|_| self.is_steward)
    }

    /// Unlists each dossier that comes, by some of these `moves` from old to new, from one that is unlisted.
    fn follow(&mut self, moves: &[(OpId, OpId)]) {
        while let Some(&(_, new)) = moves.iter().find(|it| self.is_to_follow(it)) {
            self.unlisted.insert(Text(new));
        }
    }

    fn is_to_follow(&self, &(old, new): &(OpId, OpId)) -> bool {
        let is_chosen = self.unlisted.contains(&Text(new)) || self.listed.contains(&Text(new));
        self.unlisted.contains(&Text(old)) && !is_chosen
    }
}

/// A `cooperative.json`.
pub(super) struct Charter {
    pub clerks: BTreeSet<Text<Key>>,
    pub offices: Vec<Text<PeerTicket>>,
}

#[derive(Deserialize)]
struct File {
    clerks: Vec<Entry>,
    #[serde(default)]
    offices: Vec<Entry>,
}

/// A key or an address, by itself or beside a name that is only for the reader.
#[derive(Deserialize)]
#[serde(untagged)]
enum Entry {
    Bare(String),
    Office { peer: String },
    Clerk { key: String },
}

impl Charter {
    pub fn read(text: &str) -> Result<Self, Problem> {
        let hint = r#"it must read {"clerks": [KEY, …], "offices": [PEER, …]}"#;
        let wrong =
            |cause: String| Kind::Invalid.because(format!("the cooperative's file {cause}"), hint);
        let file: File = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| wrong(format!("cannot be read: {error}")))?;
        let text =
            |(Entry::Bare(text) | Entry::Office { peer: text } | Entry::Clerk { key: text })| text;
        let listed = file.clerks.len();
        let clerks = file.clerks.into_iter().map(|it| lookup::key(text(it).trim()).map(Text));
        let clerks = clerks.collect::<Result<BTreeSet<_>, _>>()?;
        if clerks.len() < listed || !(CLERKS_NEEDED..=MOST_CLERKS).contains(&listed) {
            return Err(wrong(format!(
                "must list {CLERKS_NEEDED} to {MOST_CLERKS} clerks, each once"
            )));
        }
        let office = |(entry, number)| {
            text(entry)
                .parse()
                .map(Text)
                .map_err(|_| wrong(format!("has no whole address for office {number}")))
        };
        Ok(Self {
            clerks,
            offices: file.offices.into_iter().zip(1..).map(office).collect::<Result<_, _>>()?,
        })
    }
}

/// Whether this peer is a steward, and whom it heeds.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Stewardship {
    /// Whether it revokes struck keys unasked, wherever its user is an admin.
    pub on: bool,
    /// The keys of which any two can strike another.
    pub clerks: Vec<String>,
    /// The keys of the offices that it uses.
    pub offices: Vec<String>,
    /// The ids of the dossiers of which it tells them nothing.
    pub unlisted: Vec<String>,
    /// Whether its user is a clerk.
    pub is_clerk: bool,
}

/// Changes that. Whatever is left out stays as it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct ChangeStewardship {
    /// Whether it is to be a steward.
    pub on: Option<bool>,
    /// The text of a `cooperative.json`.
    pub cooperative: Option<String>,
    /// The keys of her own bureau's offices. With none she uses all that the file lists.
    pub offices: Option<Vec<String>>,
    /// Dossiers of which offices are to be told nothing from now on.
    pub unlist: Vec<String>,
    /// Those of which they are to be told again.
    pub list: Vec<String>,
}

/// Whether this peer is a steward, and whom it heeds.
pub async fn stewardship(service: &Service) -> Stewardship {
    let mut own = Cooperative::clone(&service.affairs.cooperative.get());
    if !own.unlisted.is_empty() {
        own.follow(&moves_among(&service.peer.glance().await.0));
    }
    Stewardship {
        on: own.is_steward,
        clerks: own.clerks.iter().map(|it| it.0.to_string()).collect(),
        offices: own.own_offices().map(|it| it.key().to_string()).collect(),
        unlisted: own.unlisted.iter().map(|it| it.0.to_string()).collect(),
        is_clerk: own.clerks.contains(&Text(service.peer.key())),
    }
}

/// Opts in or out, or loads a cooperative's file.
pub async fn change_stewardship(
    service: &Service,
    change: ChangeStewardship,
) -> Result<Stewardship, Problem> {
    let charter = change.cooperative.as_deref().map(Charter::read).transpose()?;
    let keys = |typed: Vec<String>| -> Result<BTreeSet<_>, Problem> {
        typed
            .iter()
            .map(|it| {
                it.parse::<PeerTicket>().map(|it| it.key()).or_else(|_| lookup::key(it)).map(Text)
            })
            .collect()
    };
    let chosen = change.offices.map(keys).transpose()?;
    let mut listings = Vec::new();
    for (dossiers, is_listed) in [(&change.list, true), (&change.unlist, false)] {
        for dossier in dossiers {
            listings.push((Text(service.find(dossier).await?), is_listed));
        }
    }
    let revise = move |own: &mut Cooperative| {
        let mut new = own.clone();
        if let Some(Charter { clerks, offices }) = charter {
            (new.clerks, new.offices) = (clerks, offices);
        }
        new.chosen = chosen.unwrap_or(new.chosen);
        if let Some(Text(key)) =
            new.chosen.iter().find(|key| new.offices.iter().all(|it| it.0.key() != key.0))
        {
            let cause = format!("the cooperative's file lists no office {key:.12}");
            return Err(
                Kind::NotFound.because(cause, "choose your offices among those that it does")
            );
        }
        for (id, is_listed) in listings {
            let (from, to) = match is_listed {
                true => (&mut new.unlisted, &mut new.listed),
                false => (&mut new.listed, &mut new.unlisted),
            };
            from.remove(&id);
            to.insert(id);
        }
        new.is_steward = change.on.unwrap_or(new.is_steward);
        let attended = BTreeSet::from_iter(new.attended().map(|it| Text(it.key())));
        new.untold.extend(own.attended().map(|it| Text(it.key())));
        new.untold.retain(|key| !attended.contains(key));
        *own = new;
        Ok(())
    };
    service.affairs.cooperative.revise(revise).await??;
    service.update_welcome();
    Ok(stewardship(service).await)
}

fn moves_among(summaries: &[Summary]) -> Vec<(OpId, OpId)> {
    summaries.iter().filter_map(|it| Some((it.moved_from?, it.id))).collect()
}

impl Service {
    /// Keeps out of the rolls those of these dossiers that were moved from one that is kept out.
    pub(super) async fn unlist_moved(&self, summaries: &[Summary]) -> Result<(), Problem> {
        let (moves, own) = (moves_among(summaries), self.affairs.cooperative.get());
        if !moves.iter().any(|it| own.is_to_follow(it)) {
            return Ok(());
        }
        self.affairs.cooperative.revise(move |own| own.follow(&moves)).await
    }

    pub(super) fn is_office(&self, key: Key) -> bool {
        self.affairs.cooperative.get().offices.iter().any(|it| it.0.key() == key)
    }
}
