//! What an attacker does, at any scale.

use serde::{Deserialize, Serialize};

/// An attack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub(crate) attacker: Attacker,
    pub(crate) steps: Vec<Step>,
}

/// The attacker's standing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Attacker {
    Reader,
    Editor,
    /// Their removal has arrived before their work does.
    RemovedEditor,
    /// Their work counts, until an appointed admin revokes them since their first edit.
    RevokedSince,
    Admin,
    RemovedAdmin,
}

/// One thing to sign, or a way to go on signing. Whatever would be malformed is left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Step {
    Repeat(Amount, Vec<Step>),
    /// So many keystrokes after a character.
    Type(Pick, Amount),
    /// One insertion of so many characters before a character.
    Paste(Pick, Amount),
    /// Deletes one character.
    Erase(Pick),
    /// One deletion, which names all of each of so many insertions.
    Delete(Pick, Amount),
    /// Signs a record, a mark or a choice at a character, naming so many of the signer's edits.
    Settle(Pick, Amount),
    /// Makes a document, under a new name or one that was used before.
    Document(Option<Pick>),
    /// Comments from one character to another.
    Comment(Pick, Pick),
    /// Formats from one character to another, in place of an earlier format.
    Format(Pick, Pick, Pick),
    /// Replies to a comment or reply.
    Reply(Pick),
    /// Changes a setting, replacing an earlier one or none.
    Set(Subject, Option<Pick>),
    /// The next edit follows one of the signer's earlier edits.
    Fork(Pick),
    /// The next permission operation follows one of the signer's earlier ones, and sees no others.
    ForkPermissions(Pick),
    /// The operations from now on have so many others in their `after`.
    Link(Pick, Amount),
    /// Appoints a new puppet, or one of the attacker's people again, as an editor or an admin.
    Grant(Option<Pick>, bool),
    /// Revokes one of the attacker's people, keeping one of their edits or nothing; or, as the
    /// last choice, an honest admin.
    Revoke(Pick, Option<Pick>),
    /// Writes a charter that follows the create or an earlier one, with the signer as its trustee
    /// and perhaps upholding a permission operation.
    Charter(Pick, Option<Pick>),
    /// Endorses a permission operation.
    Endorse(Pick),
    /// One of the attacker's people signs from now on.
    Become(Pick),
    /// Ends a pack.
    Send,
}

/// The name of every exhibit that an attacker lists.
pub(crate) const EXHIBIT: &str = "scan";

/// What a setting is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Subject {
    Title,
    PersonName(Pick),
    DocumentName(Pick),
    DocumentDeleted(Pick, bool),
    Resolved(Pick),
    /// A new exhibit, with the same name as all the others.
    Exhibit,
}

/// Which of a list of things.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Pick {
    First,
    Last,
    Random,
    /// Each in turn.
    Next,
}

/// How many, given the scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Amount {
    One,
    Few,
    Hundred,
    /// The scale's square root, so that two can be nested.
    Root,
    /// A sixteenth of the scale, for what is large or scarce.
    Some,
    Many,
    /// For characters that are pasted, which are small.
    Plenty,
}

impl Amount {
    pub fn at(self, scale: usize) -> usize {
        match self {
            Self::One => 1,
            Self::Few => 3,
            Self::Hundred => 100,
            Self::Root => scale.isqrt(),
            Self::Some => scale.div_ceil(16),
            Self::Many => scale,
            Self::Plenty => scale * 32,
        }
    }
}

/// The steps in the order in which they run, with their repetitions written out.
pub(crate) fn unroll(steps: &[Step], scale: usize) -> Box<dyn Iterator<Item = &Step> + '_> {
    Box::new(steps.iter().flat_map(move |step| match step {
        Step::Repeat(times, body) => {
            Box::new((0..times.at(scale)).flat_map(move |_| unroll(body, scale)))
        }
        _ => Box::new(std::iter::once(step)) as Box<dyn Iterator<Item = &Step>>,
    }))
}
