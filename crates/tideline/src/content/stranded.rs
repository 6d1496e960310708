//! Work that is intact on a damaged disk and cannot be applied, because it follows work that is lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tideline_core::{
    Attachment, Attribute, Char, Dossier, Edit, Format, Growth, Key, OpId, Pack, Role, Setting,
    Side, Spans, StrandedCorrection, StrandedText,
};
use tideline_store::LockedHome;
use utoipa::ToSchema;

use super::recovery::stem;
use crate::{Person, Problem, Service, exhibits::spare_keys, lookup, service::Desk};

/// Something that one person did after an edit which the disk has lost.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StrandedPassage {
    /// The name of its document, if that is known.
    pub document: Option<String>,
    /// What they did with the text.
    pub kind: StrandedKind,
    /// The text, or the name of an exhibit.
    pub text: String,
    /// The exhibit. It holds a key, and so is not sent.
    #[serde(skip)]
    pub(super) attachment: Option<Attachment>,
    /// The formatting of the text.
    #[serde(skip)]
    pub(super) spans: Spans,
    /// What was done to a document that is still here, with its root. That can be done again in place.
    #[serde(skip)]
    pub(super) change: Option<(Char, Change)>,
    /// Whether that would overwrite a format or name which its author is not known to have seen.
    #[serde(skip)]
    pub(super) is_overtaken: bool,
    /// Its document, if the making of that is stranded too.
    #[serde(skip)]
    pub(super) made: Option<Made>,
}

/// A document that was made in stranded blocks. Several can have one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Made {
    dossier: OpId,
    index: usize,
    pub is_deleted: bool,
}

/// A change that leaves a document's words as they are.
#[derive(Clone, Debug)]
pub(super) enum Change {
    Format(Format),
    Name(String),
}

/// What was done with some stranded text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StrandedKind {
    /// It was written.
    Wrote,
    /// It was deleted, and so still shows.
    Deleted,
    /// It was struck out, and so still shows as it was.
    Struck,
    /// Its striking was undone, and so it still shows as struck.
    Unstruck,
    /// It was said in a comment.
    Commented,
    /// It names a file that was attached.
    Attached,
    /// It was formatted, and still shows as it was.
    Formatted,
    /// It is a new name for the document.
    Renamed,
}

/// The stranded blocks of one copy.
pub(crate) struct Stranded {
    packs: Vec<Pack>,
    owner: Key,
    home: LockedHome,
}

impl Stranded {
    pub async fn read(service: &Service, dossier: &str) -> Result<Self, Problem> {
        let home = service.peer.home().clone();
        let read = |desk: &mut Desk| {
            Ok(Self { packs: desk.open.stranded_packs(), owner: desk.me(), home })
        };
        service.with(dossier, read).await
    }

    /// Whoever may have stranded work, and the copy's owner.
    pub fn authors(&self) -> BTreeSet<Key> {
        self.packs.iter().flat_map(Pack::signers).chain([self.owner]).collect()
    }

    /// A sentence that names the colleagues who have stranded work too, if any have.
    pub fn of_others(&self, dossier: &Dossier) -> Option<String> {
        let (view, mut signers) = (dossier.now(), self.authors());
        signers.remove(&self.owner);
        let describe = |who| format!("{} (--by {who})", Person::of(&view, who).plain());
        let people = Vec::from_iter(signers.into_iter().map(describe));
        (!people.is_empty()).then(|| {
            format!(
                "The damage has also stranded work of {}. They can usually send it again. If not, add \
                 that option to `tideline excluded` or `tideline restore`.",
                crate::list(&people, "and")
            )
        })
    }

    /// The passages of `by`, or else of the copy's owner. Other people can usually send theirs again.
    pub fn passages(
        &self,
        dossier: &Dossier,
        by: Option<&str>,
    ) -> Result<Vec<StrandedPassage>, Problem> {
        let view = dossier.now();
        let author = by.map_or(Ok(self.owner), |by| lookup::person(&view, by))?;
        let name_at = |char: Char| view.document_name(dossier.root_of(char)).to_owned();
        let (mut all, mut files) = (Vec::new(), BTreeSet::new());
        // Nothing that is stranded has been judged, so someone who is removed must not delete by it.
        let may_delete = |hint: [u8; 4]| {
            let mut people = view.ledger().named().filter(|it| it.0.starts_with(&hint));
            author.0.starts_with(&hint) || people.any(|it| view.require(it, Role::Editor).is_ok())
        };
        let texts = dossier.graph().stranded_text(&self.packs, author);
        for (index, stranded) in texts.into_iter().enumerate() {
            let passage = match stranded {
                StrandedText::Document { name, text, spans, corrections, deleted_by } => {
                    let is_deleted = deleted_by.is_some_and(may_delete);
                    let name = if is_deleted { format!("{} (deleted)", stem(&name)) } else { name };
                    let made = Some(Made { dossier: dossier.id(), index, is_deleted });
                    let written = StrandedKind::Wrote.passage(Some(name), text);
                    all.extend(StrandedPassage { spans, made, ..written }.with(corrections));
                    continue;
                }
                StrandedText::Written { beside, text, spans, corrections } => {
                    let written = StrandedKind::Wrote.passage(beside.map(name_at), text);
                    all.extend(StrandedPassage { spans, ..written }.with(corrections));
                    continue;
                }
                StrandedText::Deleted(chars) => {
                    let document = Some(name_at(chars.start));
                    Some(StrandedKind::Deleted.passage(document, dossier.graph().spell([chars])))
                }
                StrandedText::Striking { from, to, is_struck } => {
                    let kind =
                        if is_struck { StrandedKind::Struck } else { StrandedKind::Unstruck };
                    text_between(dossier, from, to)
                        .map(|it| kind.passage(Some(name_at(from.0)), it))
                }
                StrandedText::Formatting { from, to, format } => placed(dossier, from, to, format)
                    .map(|format| StrandedPassage {
                        change: Some((dossier.root_of(from.0), Change::Format(format))),
                        ..StrandedKind::Formatted.passage(
                            Some(name_at(from.0)),
                            text_between(dossier, from, to).unwrap_or_default(),
                        )
                    }),
                StrandedText::Renaming { root, name } => (dossier.root_of(root) == root
                    && name_at(root) != name)
                    .then(|| StrandedPassage {
                        change: Some((root, Change::Name(name.clone()))),
                        ..StrandedKind::Renamed.passage(Some(name_at(root)), name)
                    }),
                StrandedText::Remark(text) => Some(StrandedKind::Commented.passage(None, text)),
                StrandedText::Exhibit { attachment, name, is_deleted } => {
                    files.insert(attachment.id());
                    let is_wanted = !is_deleted && view.exhibit(attachment.id()).is_none();
                    is_wanted.then(|| StrandedPassage::of_exhibit((*attachment, name)))
                }
            };
            all.extend(passage);
        }
        if author == self.owner {
            let lost = spare_keys::unlisted(&self.home, dossier)?.into_iter();
            all.extend(
                lost.filter(|it| !files.contains(&it.0.id())).map(StrandedPassage::of_exhibit),
            );
        }
        self.mark_overtaken(dossier, author, &mut all);
        Ok(all)
    }

    fn mark_overtaken(&self, dossier: &Dossier, author: Key, passages: &mut [StrandedPassage]) {
        if passages.iter().all(|it| it.change.is_none()) {
            return;
        }
        let (view, graph) = (dossier.now(), dossier.graph());
        let (is_earlier, mut under) =
            (graph.precedes_stranded(&self.packs, author), BTreeMap::new());
        for passage in passages {
            let Some((root, change)) = &passage.change else { continue };
            passage.is_overtaken = match change {
                Change::Format(format) => {
                    let under = under.entry(*root).or_insert_with(|| view.formats_under(*root));
                    !under(format).into_iter().all(&is_earlier)
                }
                Change::Name(name) => {
                    let edit = view.set(Setting::DocumentName(graph.origin(*root).0, name.clone()));
                    matches!(edit, Edit::Set { replaces: Some(op), .. } if !is_earlier(op))
                }
            };
        }
    }
}

/// `format` with only links that the graph holds, if it covers anything between these places.
fn placed(
    dossier: &Dossier,
    from: (Char, Side),
    to: (Char, Side),
    format: Format,
) -> Option<Format> {
    let (root, is_held) = (dossier.root_of(from.0), |char| char < dossier.graph().char_count());
    let growth = match format.growth {
        Growth::Until(next) if !is_held(next) => Growth::None,
        growth => growth,
    };
    // A line's style is on the character before it, which for the first line does not show.
    if format.attribute == Attribute::PARAGRAPH && format.first == format.last {
        return is_held(format.first).then_some(Format { growth, ..format });
    }
    let positions = positions_between(dossier, from, to)?;
    let held =
        |char, position| if is_held(char) { Some(char) } else { dossier.char_at(root, position) };
    let (first, last) =
        (held(format.first, positions.start)?, held(format.last, positions.end - 1)?);
    let growth = if last == format.last || growth == Growth::Heads { growth } else { Growth::None };
    Some(Format { first, last, growth, ..format })
}

/// What shows between two places, each at one side of a character, if anything does.
fn text_between(dossier: &Dossier, from: (Char, Side), to: (Char, Side)) -> Option<String> {
    positions_between(dossier, from, to).map(|it| dossier.text_at(dossier.root_of(from.0), it))
}

fn positions_between(
    dossier: &Dossier,
    from: (Char, Side),
    to: (Char, Side),
) -> Option<Range<u32>> {
    let (view, root) = (dossier.now(), dossier.root_of(from.0));
    let [start, end] = [from, to].map(|(char, side)| {
        dossier.position_of(char) + u32::from(side == Side::After && view.shows(char))
    });
    (start < end && root == dossier.root_of(to.0)).then_some(start..end)
}

impl StrandedKind {
    fn passage(self, document: Option<String>, text: String) -> StrandedPassage {
        StrandedPassage {
            document,
            kind: self,
            text,
            attachment: None,
            spans: Spans::default(),
            change: None,
            is_overtaken: false,
            made: None,
        }
    }
}

impl StrandedPassage {
    /// Itself unless it is empty, and then the `corrections` that were made at its place.
    fn with(self, corrections: Vec<StrandedCorrection>) -> Vec<Self> {
        let (document, made) = (self.document.clone(), self.made);
        let quote = |correction| {
            let (kind, words) = match correction {
                StrandedCorrection::Deleted(words) => (StrandedKind::Deleted, words),
                StrandedCorrection::Struck(words) => (StrandedKind::Struck, words),
                StrandedCorrection::Unstruck(words) => (StrandedKind::Unstruck, words),
            };
            Self { made, ..kind.passage(document.clone(), words) }
        };
        let written = (!self.text.is_empty()).then_some(self);
        written.into_iter().chain(corrections.into_iter().map(quote)).collect()
    }

    fn of_exhibit((file, name): (Attachment, String)) -> Self {
        Self { attachment: Some(file), ..StrandedKind::Attached.passage(None, name) }
    }
}
