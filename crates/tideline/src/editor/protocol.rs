//! What an editor and its peer say about one document. Positions count code points.
//!
//! 1. The peer is the authority. Every position is in the text as of the last version that it sent.
//! 2. The editor has one message of edits in flight, which holds all that waits and names that
//!    version. If the text has moved on, the peer [moves the edits with it](super::crossing), or else
//!    asks for them again.
//! 3. On connecting, the editor lists the edits that it may have sent and never saw confirmed, and
//!    the peer [finds in the graph](super::resume) how many of them were saved. If the browser's
//!    disk could not note that they were sent, [the peer has](super::outdated_copies).
//! 4. So that it can, an edit is moved only past other people's edits: never past a change of
//!    permissions, nor past what the same person typed in another window, unless that has
//!    [outrun it again and again](super::overtaking).
//! 5. Formatting travels with the edit that it belongs to, and both are saved or neither. The peer
//!    [corrects](super::formats) the editor's formatting before it says anything more about the text.
//! 6. Typing that is not saved yet is never moved past an exclusion in its own sentence, nor put on a
//!    version that the peer does not know. The editor shows it as unsaved.
//! 7. Typing that waited while a colleague deleted or moved its words is [saved on the version where
//!    it was typed](super::apart), like any work that was done apart. If its author has edited the
//!    document elsewhere since, it cannot be, and the editor shows it as unsaved. Keys that only
//!    crossed with such news on a live connection are saved at the edge of the cut, and marked.

use serde::{Deserialize, Serialize};
use tideline_core::{Change, Char, Dossier, Log, Op, View, graph::Graph};
use tideline_node::Manifest;
use utoipa::ToSchema;

use super::{formats::Formats, marks::Marks, suggestions::Accepted};
use crate::Problem;

/// Replaces a stretch of text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Step {
    pub at: u32,
    pub delete: u32,
    pub insert: String,
}

/// The first so many operations to reach this peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Moment {
    pub operations: u32,
    /// The id of the last that is not an excluded edit, which would differ if the home were put back from a backup.
    pub last: String,
    /// How many excluded edits follow that.
    #[serde(default)]
    pub excluded: u32,
}

/// One keystroke or command.
#[derive(Deserialize, ToSchema)]
pub struct Typed {
    /// They are in reading order and do not touch. The position of each is in the text before any of them.
    pub steps: Vec<Step>,
    /// What to format, in the text after the steps. Later spans prevail.
    #[serde(default)]
    pub formats: Formats,
    /// The version that was on screen when it was typed, if that was before the one that it is sent on.
    pub typed_on: Option<u32>,
}

/// Typing on the browser's disk, which has refused to note that it is being sent.
#[derive(Deserialize, ToSchema)]
pub struct OutdatedCopy {
    pub name: String,
    /// How many edits it holds, if each is in this message or was saved before it.
    pub edits: Option<usize>,
}

#[derive(Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum Request {
    /// The first message.
    Open {
        /// Names the queue of edits. A later connection with the same name silences this one.
        writer: String,
        /// The version that the editor last had, if any.
        version: Option<Moment>,
        /// The steps of each edit on top of `version` that may have been saved.
        unconfirmed: Vec<Vec<Step>>,
        /// Names the copy on the browser's disk that they were read from, if they were.
        copy: Option<String>,
    },
    /// The edits that wait. Nothing that another window types can come between them.
    Edit {
        base: u32,
        #[serde(flatten)]
        first: Typed,
        /// Each is made in the text that the one before leaves.
        #[serde(default)]
        later: Vec<Typed>,
        replaces: Option<OutdatedCopy>,
    },
    /// An edit of the text in the last [`Reply::Opened`], before its steps. The answer is another
    /// such reply, which counts this edit too if it could be saved.
    Apart {
        #[serde(flatten)]
        typed: Typed,
        replaces: Option<OutdatedCopy>,
    },
    /// What is on screen, and what is selected.
    Look { base: u32, from: u32, to: u32, anchor: u32, head: u32 },
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum Reply {
    /// The text at the editor's version, with the first `saved` of its unconfirmed edits, and the
    /// steps from there to now. If that version is not known here, the present text and no count.
    /// The formats are those of the present text.
    Opened {
        text: String,
        saved: Option<usize>,
        version: Moment,
        steps: Vec<Step>,
        formats: Formats,
        /// Whether any edit that counted at the editor's version no longer does, or the reverse.
        changes_verdicts: bool,
        /// Whether this person made some of the steps, in another window or by a command.
        is_own: bool,
        /// This person's suggestions that the steps carry out.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        accepted: Vec<Accepted>,
    },
    /// What others did. Each step applies to the result of the one before.
    Steps {
        version: Moment,
        steps: Vec<Step>,
        /// Whether some edits have ceased to count, or count again.
        changes_verdicts: bool,
        /// Whether this person made some of them, in another window or by a command.
        is_own: bool,
        /// This person's suggestions that the steps carry out.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        accepted: Vec<Accepted>,
    },
    /// All the formatting within some ranges of slots, each given by its start and its end.
    Formats { ranges: Vec<[u32; 2]>, formats: Formats },
    /// The first `count` of the edits are durable. Any others should be sent again as they now are.
    Saved { version: Moment, count: usize },
    /// The first edit could not be moved past what it crossed with, and should be sent again as it now is.
    Stale,
    /// The first edit cannot be saved just now, and may be tried again.
    Refused { problem: Problem },
    /// What to draw over the text.
    Marks(Marks),
}

impl From<&Step> for Change {
    fn from(step: &Step) -> Self {
        Self { at: step.at, delete: step.delete, insert: step.insert.clone() }
    }
}

impl Moment {
    /// The present. Excluded edits at the graph's end are not named as the last, since a restart may set them aside.
    pub fn now(dossier: &Dossier) -> Self {
        let (graph, view) = (dossier.graph(), dossier.now());
        let operations = graph.end().0;
        let mut last = Op(operations - 1);
        while graph.branch(graph.position(last).0).log == Log::Edits && !view.counts(last) {
            last.0 -= 1;
        }
        Self { operations, last: graph.id(last).to_string(), excluded: operations - 1 - last.0 }
    }

    /// Where it ends, wherever the set-aside work now is, provided that none of that counted in it.
    pub fn locate_without(&self, dossier: &Dossier, aside: &Manifest) -> Option<Op> {
        let graph = dossier.graph();
        let end = self.locate(graph, aside.all_operations())?;
        aside.is_excluded_in(&dossier.at(graph.before(end))).then_some(end)
    }

    /// Where it ends in `graph`, if it is a version of that. Up to `set_aside` operations may have been
    /// taken out from before that place, and the rest have kept their order.
    pub fn locate(&self, graph: &Graph, set_aside: usize) -> Option<Op> {
        let last = self.last.parse().ok()?;
        let end = self.operations.saturating_sub(self.excluded);
        let first = end.saturating_sub(set_aside as u32 + 1);
        let mut ids = graph.ids_of(Op(first)..graph.end().min(Op(end)));
        ids.rposition(|id| id == last).map(|index| Op(first + index as u32 + 1))
    }
}

/// The steps from one version of a document to another, in reading order.
pub(super) fn steps_between(old: &View, new: &View, root: Char) -> Vec<Step> {
    let (mut steps, mut end) = (Vec::<Step>::new(), None);
    for difference in old.differences(new, root) {
        if end != Some(difference.at) {
            steps.push(Step { at: difference.at, delete: 0, insert: String::new() });
        }
        let (last, length) = (steps.len() - 1, difference.chars.len() as u32);
        if difference.is_added {
            steps[last].insert.extend(new.graph().chars(difference.chars));
            end = Some(difference.at + length);
        } else {
            steps[last].delete += length;
            end = Some(difference.at);
        }
    }
    steps
}

#[cfg(test)]
mod tests {
    use tideline_core::{Founding, Signer};

    use super::*;

    #[test]
    fn a_version_is_found_again_after_earlier_operations_are_set_aside() {
        let ann = Signer::from_seed([1; 32]);
        let dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0).unwrap();
        let before = Moment { operations: 1001, ..Moment::now(&dossier) };
        assert_eq!(before.locate(dossier.graph(), 1000), Some(Op(1)));
        assert_eq!(before.locate(dossier.graph(), 999), None);
    }
}
