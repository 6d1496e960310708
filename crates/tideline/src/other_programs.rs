//! Telling the user whose Tideline is too old to talk to the other's.

use serde::{Deserialize, Serialize};
use tideline_core::View;
use tideline_node::{Age, Peer};
use utoipa::ToSchema;

use crate::Person;

/// A colleague with whom no work can be exchanged until one of the two has upgraded.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OtherProgram {
    /// Whose it is.
    pub person: Person,
    /// Whether it is this computer's that must be upgraded.
    pub is_newer: bool,
    /// That, and what to do, in a few sentences.
    pub message: String,
}

impl OtherProgram {
    /// Those of a dossier's members, by the latest handshake with each.
    pub(crate) fn all(view: &View, peer: &Peer) -> Vec<Self> {
        let mut others = peer.other_versions();
        others.retain(|&(who, _)| view.permissions().roster.role(who).is_some());
        others.sort_by_key(|&(who, _)| who);
        others.into_iter().map(|(who, age)| Self::of(Person::of(view, who), age)).collect()
    }

    fn of(person: Person, age: Age) -> Self {
        let name = person.plain();
        let step = match age {
            Age::Older => format!("Ask {name} to upgrade"),
            Age::Newer => "Upgrade Tideline on this computer".into(),
        };
        let message = format!(
            "{name}’s Tideline is {age} than yours, so the two cannot exchange work. {step}. \
             Meanwhile all work is kept, and it goes out afterwards."
        );
        Self { person, is_newer: age == Age::Newer, message }
    }
}

/// What to do about a peer or a hub whose program is of this age.
pub(crate) fn hint(age: Age) -> &'static str {
    match age {
        Age::Older => "ask whoever runs it to upgrade; your work is kept, and goes out afterwards",
        Age::Newer => {
            "upgrade Tideline on this computer; your work is kept, and goes out afterwards"
        }
    }
}
