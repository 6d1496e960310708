//! What an exported folder remembers: which characters its files held, with none of their text.
//!
//! A file begins as its document in one version. Each import adds the user's changes to that, and not
//! what colleagues have done meanwhile. So the result is no version, and is kept as stretches of
//! that version's text and of later insertions. It reads the same on every member's computer.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Char, Document, Key, Log, Op, View,
    graph::{Cut, Graph},
};
use utoipa::ToSchema;

use crate::{Kind, Problem, lookup, spell, timeline::Timeline};

/// The version that a folder was exported from, and the edits that its files have taken in since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FolderVersion {
    /// The names of the version's last operations.
    tips: Vec<String>,
    /// The names of the first and last edits of each stretch that it has taken in.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    imported: Vec<[String; 2]>,
}

/// What a file held when it was last exported or imported.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Basis {
    /// The id of its document.
    document: String,
    /// Its characters in order, unless they are the document's in the folder's version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stretches: Option<Vec<BasisStretch>>,
    /// What stands for the folder's version, if the file came from another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    version: Option<FolderVersion>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
struct BasisStretch {
    /// The name of the insertion that it is part of. Without one, it is part of the version's text.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    insertion: Option<String>,
    at: u32,
    length: u32,
}

impl FolderVersion {
    /// The names of operations that have all of it in their past.
    pub fn last_names(&self) -> Vec<&String> {
        self.tips.iter().chain(self.imported.iter().map(|[_, last]| last)).collect()
    }

    pub(super) fn of(view: &View) -> Self {
        let graph = view.graph();
        let tips = view.essentials().tips(graph).into_iter().map(|tip| spell(&graph.name(tip)));
        Self { tips: tips.collect(), imported: Vec::new() }
    }

    /// Fails if the timeline lacks some of it that is set aside.
    pub(super) fn require_in(&self, timeline: &Timeline) -> Result<(), Problem> {
        let names = self.tips.iter().chain(self.imported.iter().flatten());
        let is_aside =
            names.filter_map(|it| lookup::name(it).ok()).any(|it| timeline.is_aside(&it));
        if is_aside { timeline.require_whole() } else { Ok(()) }
    }

    /// Itself, if all of it is in `graph`. Otherwise each log that it has more of is taken as far as that goes here.
    pub(super) fn held_part(&self, graph: &Graph) -> Self {
        let held_of = |tip: &String| match lookup::name(tip) {
            Ok(name) if graph.locate(&name).is_none() => {
                let here = graph.whole().tips(graph).into_iter().map(|it| graph.name(it));
                let shorter = here.filter(|it| {
                    (it.author, it.log) == (name.author, name.log) && it.seq < name.seq
                });
                shorter.min().map(|it| spell(&it))
            }
            _ => Some(tip.clone()),
        };
        let imported = self.imported.iter().filter(|it| locate_stretch(graph, it).is_ok());
        Self {
            tips: self.tips.iter().filter_map(held_of).collect(),
            imported: imported.cloned().collect(),
        }
    }

    /// If all that `graph` lacks of it is work by `me`: the rest, with that log as it is here.
    pub(super) fn without_lost_work(&self, graph: &Graph, me: Key) -> Option<Self> {
        let is_mine = |it: &String| {
            lookup::name(it)
                .is_ok_and(|name| me.0.starts_with(&name.author) && name.log == Log::Edits)
        };
        self.last_names()
            .into_iter()
            .all(|it| is_mine(it) || locate(graph, it).is_ok())
            .then_some(())?;
        let mut held = self.held_part(graph);
        if self.tips.iter().any(|it| locate(graph, it).is_err()) {
            let here = graph.whole().tips(graph).into_iter().map(|it| spell(&graph.name(it)));
            held.tips.retain(|it| !is_mine(it));
            held.tips.extend(here.filter(is_mine));
        }
        Some(held)
    }

    pub(super) fn operations(&self, graph: &Graph) -> Result<Cut, Problem> {
        let tips: Result<Vec<Op>, _> = self.tips.iter().map(|it| locate(graph, it)).collect();
        Ok(graph.history(tips.and_then(|it| if it.is_empty() { Err(unknown()) } else { Ok(it) })?))
    }

    pub(super) fn imported(&self, graph: &Graph) -> Result<Vec<[Op; 2]>, Problem> {
        self.imported.iter().map(|it| locate_stretch(graph, it)).collect()
    }

    pub(super) fn tips(&self) -> &[String] {
        &self.tips
    }

    /// Whether the two differ only in what has been imported since.
    pub fn is_of_same_export(&self, other: &Self) -> bool {
        self.tips == other.tips
    }

    /// The same, with whatever else another import of that export has taken in.
    #[must_use]
    pub fn joined(mut self, other: &Self) -> Self {
        let more = other.imported.iter().filter(|it| !self.imported.contains(it));
        self.imported.extend(Vec::from_iter(more.cloned()));
        self
    }

    pub(super) fn with_imported(self, graph: &Graph, stretches: &[[Op; 2]]) -> Self {
        let imported = stretches.iter().map(|ends| ends.map(|op| spell(&graph.name(op))));
        Self { imported: imported.collect(), ..self }
    }
}

impl Basis {
    /// That of a file which has just been exported from the document with this id.
    pub fn exported(document: &str) -> Self {
        Self { document: document.into(), stretches: None, version: None }
    }

    /// The same for use outside its folder, which is of this version.
    #[must_use]
    pub fn in_version(self, version: FolderVersion) -> Self {
        Self { version: self.version.or(Some(version)), ..self }
    }

    /// That of a fresh export of its document.
    pub(super) fn as_exported(&self) -> Self {
        Self::exported(&self.document)
    }

    /// Fails if it is of its folder's version.
    pub fn own_version(&self) -> Result<&FolderVersion, Problem> {
        self.version.as_ref().ok_or_else(unknown)
    }

    pub(super) fn is_of_same_document(&self, other: &Self) -> bool {
        self.document == other.document
    }

    pub(super) fn is_of_same_export(&self, other: &Self) -> bool {
        self.version.as_ref().map(|it| &it.tips) == other.version.as_ref().map(|it| &it.tips)
    }

    /// That of a file which holds these characters, in a folder that was exported from `then`.
    pub(super) fn of(then: &View, root: Char, chars: &[Char]) -> Self {
        let graph = then.graph();
        let positions: HashMap<Char, u32> = then.shown_chars(root).flatten().zip(0..).collect();
        let places = Vec::from_iter(chars.iter().map(|char| match positions.get(char) {
            Some(&at) => (None, at),
            None => {
                let (op, inserted) = graph.origin(*char);
                (Some(op), char - inserted.start)
            }
        }));
        let runs = places.chunk_by(|one, next| (one.0, one.1 + 1) == *next);
        let stretches = runs.map(|run| BasisStretch {
            insertion: run[0].0.map(|op| spell(&graph.name(op))),
            at: run[0].1,
            length: run.len() as u32,
        });
        let document = graph.id(graph.origin(root).0).to_string();
        Self { document, stretches: Some(stretches.collect()), version: None }
    }

    /// Its document, which may have been deleted or excluded since `then`.
    pub(super) fn document(&self, now: &View, then: &View) -> Result<Document, Problem> {
        let id = self.document.parse().map_err(|_| unknown())?;
        now.document_with_id(id).or_else(|| then.document_with_id(id)).ok_or_else(unknown)
    }

    /// Its characters, in reading order.
    pub(super) fn chars(&self, then: &View, root: Char) -> Result<Vec<Char>, Problem> {
        let (graph, exported) = (then.graph(), Vec::from_iter(then.shown_chars(root).flatten()));
        let Some(stretches) = &self.stretches else { return Ok(exported) };
        let mut chars = Vec::new();
        for &BasisStretch { ref insertion, at, length } in stretches {
            let (at, length, before) = (at as usize, length as usize, chars.len());
            match insertion {
                Some(name) => {
                    chars.extend(graph.chars_of(locate(graph, name)?).skip(at).take(length))
                }
                None => chars.extend(exported.iter().skip(at).take(length)),
            }
            if chars.len() != before + length || chars.len() > graph.char_count() as usize {
                return Err(unknown());
            }
        }
        let mut in_order = then.all_chars(root).flatten();
        let fits = chars.iter().all(|char| in_order.any(|it| it == *char));
        if fits { Ok(chars) } else { Err(unknown()) }
    }
}

pub(super) fn locate_stretch(
    graph: &Graph,
    [first, last]: &[String; 2],
) -> Result<[Op; 2], Problem> {
    Ok([locate(graph, first)?, locate(graph, last)?])
}

fn locate(graph: &Graph, name: &str) -> Result<Op, Problem> {
    lookup::name(name).ok().and_then(|name| graph.locate(&name)).ok_or_else(unknown)
}

pub(super) fn unknown() -> Problem {
    let cause =
        "nothing was saved, since the folder is of a version that this computer does not hold";
    let hint = "sync with whoever exported it, and try again; or rename a file, and it comes in as a new document; \
                or delete the folder's .tideline-version, and `import --replace` will give the documents its texts";
    Kind::Conflict.because(cause, hint)
}
