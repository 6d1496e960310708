//! The words of the rule, as they appear in requests and replies. Keys and ids are hexadecimal.

use std::fmt;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Key, Permissions, View,
    appearance::{self, SHOWN_KEY_DIGITS},
    rule,
};
use utoipa::ToSchema;

/// What a seat allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Receives the dossier.
    Reader,
    /// Also edits it.
    Editor,
    /// Also grants and revokes.
    Admin,
}

impl From<tideline_core::Role> for Role {
    fn from(role: tideline_core::Role) -> Self {
        [Self::Reader, Self::Editor, Self::Admin][role as usize]
    }
}

impl From<Role> for tideline_core::Role {
    fn from(role: Role) -> Self {
        Self::ALL[role as usize]
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        tideline_core::Role::from(*self).fmt(formatter)
    }
}

/// Whether a removed person can undo their removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Removal {
    /// Nothing that they sign can.
    Final,
    /// They can, until a senior or the trustees confirm it.
    Contestable,
    /// Only word of it has come. They are sent nothing new, but can still change the text.
    Announced,
}

impl From<rule::Removal> for Removal {
    fn from(removal: rule::Removal) -> Self {
        match removal {
            rule::Removal::Final => Self::Final,
            rule::Removal::Contestable => Self::Contestable,
        }
    }
}

/// Where someone stands: a member's role, or how finally they are removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Standing {
    /// They hold an open seat.
    Member(Role),
    /// They hold none.
    Removed(Removal),
}

impl Standing {
    /// Where someone stands by both rosters. The access roster says who is in, but the applied one
    /// decides the text, so a removal is final only if it is so in both.
    pub(crate) fn by(access: &rule::Roster, applied: &rule::Roster, who: Key) -> Option<Self> {
        Some(match (access.standing(who)?.into(), applied.standing(who).map(Self::from)) {
            (Self::Removed(Removal::Final), Some(Self::Member(_))) => {
                Self::Removed(Removal::Announced)
            }
            (Self::Removed(Removal::Final), Some(applied)) => applied,
            (access, _) => access,
        })
    }

    /// The same, as a peer with these permissions tells its user, who is `me`. What makes the user's
    /// own removal final may follow text that they may not read, and so stay a notice here for ever.
    pub(crate) fn of(permissions: Permissions, me: Key, who: Key) -> Option<Self> {
        let Permissions { roster, applied_roster, .. } = permissions;
        let is_own_removal = who == me && applied_roster.role(me).is_none();
        Self::by(roster, if is_own_removal { roster } else { applied_roster }, who)
    }
}

impl From<rule::Standing> for Standing {
    fn from(standing: rule::Standing) -> Self {
        match standing {
            rule::Standing::Member(role) => Self::Member(role.into()),
            rule::Standing::Removed(removal) => Self::Removed(removal.into()),
        }
    }
}

impl Standing {
    /// In words, which do not call a removal final while it `may_lapse`.
    pub fn in_words(self, may_lapse: bool) -> String {
        if may_lapse { "removed (can lapse)".into() } else { self.to_string() }
    }
}

impl fmt::Display for Standing {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Member(role) => role.fmt(formatter),
            Self::Removed(Removal::Final) => formatter.pad("removed (final)"),
            Self::Removed(Removal::Contestable) => formatter.pad("removed (contestable)"),
            Self::Removed(Removal::Announced) => formatter.pad("removed (announced)"),
        }
    }
}

/// Someone, as one dossier knows them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Person {
    /// Their key.
    pub key: String,
    /// The name that an admin gave them, with `\u{fffd}` for each character that would be hidden.
    pub name: Option<String>,
    /// Why a reader might mistake who this is. It must be shown wherever the name is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<NameWarning>,
}

impl Person {
    pub(crate) fn of(view: &View, key: Key) -> Self {
        Self::new(key, view.person_name(key), view.name_warning(key).map(NameWarning::from))
    }

    /// Their name alone, if they have one that nobody could mistake. Otherwise the same as `Display`.
    pub fn plain(&self) -> String {
        self.name.clone().filter(|_| self.warning.is_none()).unwrap_or_else(|| self.to_string())
    }

    pub(crate) fn new(key: Key, name: Option<&str>, warning: Option<NameWarning>) -> Self {
        let name = name.map(|name| name.replace(appearance::is_hidden, "\u{fffd}"));
        Self { key: key.to_string(), name, warning }
    }
}

impl fmt::Display for Person {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let key = match self.warning {
            Some(NameWarning::SimilarKey) => self.key.clone(),
            _ => format!("{:.SHOWN_KEY_DIGITS$}", self.key),
        };
        // The quotes keep a name that looks like a key from passing for the real one after it.
        formatter.pad(&match (&self.name, self.warning) {
            (Some(name), Some(warning)) => format!("“{name}” ({key}; beware: {warning})"),
            (Some(name), None) => format!("{name} ({key})"),
            (None, Some(warning)) => format!("{key} (beware: {warning})"),
            (None, None) => key,
        })
    }
}

/// Why a reader might mistake who someone is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NameWarning {
    /// Someone else's key starts with the same eight digits.
    SimilarKey,
    /// Someone else's name looks the same.
    SimilarName,
    /// The name has hidden characters, or no letter or digit.
    Unreadable,
    /// Part of the name looks like a key.
    LikeKey,
    /// Part of the name looks like "you".
    LikeYou,
}

impl From<appearance::NameWarning> for NameWarning {
    fn from(warning: appearance::NameWarning) -> Self {
        match warning {
            appearance::NameWarning::SimilarKey => Self::SimilarKey,
            appearance::NameWarning::SimilarName => Self::SimilarName,
            appearance::NameWarning::Unreadable => Self::Unreadable,
            appearance::NameWarning::LikeKey => Self::LikeKey,
            appearance::NameWarning::LikeYou => Self::LikeYou,
        }
    }
}

impl fmt::Display for NameWarning {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Self::SimilarKey => "another key starts alike",
            Self::SimilarName => "another name looks alike",
            Self::Unreadable => "the name has hidden characters",
            Self::LikeKey => "the name looks like a key",
            Self::LikeYou => "the name looks like “you”",
        })
    }
}

/// `1 edit`, `2 edits`.
pub fn count(number: impl TryInto<u64>, noun: &str) -> String {
    match number.try_into().unwrap_or(u64::MAX) {
        1 => format!("1 {noun}"),
        number => format!("{number} {noun}s"),
    }
}

/// The start of a text, on one line and in quotes.
pub fn excerpt(text: impl IntoIterator<Item = char>) -> String {
    const EXCERPT_CHARS: usize = 72;
    let mut chars = text.into_iter().map(|char| if char == '\n' { '¶' } else { char });
    let start = String::from_iter(chars.by_ref().take(EXCERPT_CHARS));
    format!("“{start}{}”", if chars.next().is_some() { "…" } else { "" })
}

/// `Ann`, `Ann and Ben`, `Ann, Ben and Cat`. A long list is cut short.
pub fn list(items: &[impl fmt::Display], conjunction: &str) -> String {
    const LISTED: usize = 12;
    let mut words = Vec::from_iter(items.iter().take(LISTED).map(ToString::to_string));
    words.extend((items.len() > LISTED).then(|| count(items.len() - LISTED, "other")));
    match words.split_last() {
        None => "nobody".into(),
        Some((only, [])) => only.clone(),
        Some((last, others)) => format!("{} {conjunction} {last}", others.join(", ")),
    }
}

/// Whether a character is one of the twelve invisible ones that can make "009" read as 900.
pub fn steers_direction(char: char) -> bool {
    matches!(char, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}
