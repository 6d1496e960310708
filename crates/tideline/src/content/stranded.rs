//! Work that is intact on a damaged disk and cannot be applied, because it follows work that is lost.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Attachment, Char, Dossier, Key, OpId, Pack, Role, Setting, Spans, StrandedCorrection,
    StrandedText,
};
use tideline_store::LockedHome;
use utoipa::ToSchema;

use super::{
    dismissed::Dismissed,
    recovery::{self, stem},
    stranded_backup,
    stranded_changes::{Change, Deed, Judge, text_between},
};
use crate::{Person, Problem, Service, exhibits::spare_keys, lookup, service::Desk};

/// Something that one person did after an edit which the disk has lost.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StrandedPassage {
    /// The name of its document, if that is known.
    pub document: Option<String>,
    /// What they did with the text.
    pub kind: StrandedKind,
    /// The text, the name of an exhibit, or what was set.
    pub text: String,
    /// How the text was formatted, such as "added bold".
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub how: Option<String>,
    /// Why restoring does not give all of this format or setting again, if it does not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withheld: Option<String>,
    /// The exhibit. It holds a key, and so is not sent.
    #[serde(skip)]
    pub(super) attachment: Option<Attachment>,
    /// The formatting of the text.
    #[serde(skip)]
    pub(super) spans: Spans,
    /// The format or setting, if what it was given to is here.
    #[serde(skip)]
    pub(super) change: Option<Change>,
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
    /// It says what else was set, such as a person's name or a hub.
    Set,
}

/// The stranded blocks of one copy.
pub(crate) struct Stranded {
    /// Each with the colleague whose backup brought it, if one did. It says nothing of anyone else's work.
    packs: Vec<(Option<Key>, Pack)>,
    /// The files whose own attaching was lost before a backup, each with its name, after whoever attached it.
    carried_files: Vec<(Key, (Attachment, String))>,
    owner: Key,
    home: LockedHome,
}

impl Stranded {
    pub async fn read(service: &Service, dossier: &str) -> Result<Self, Problem> {
        let (home, owner) = (service.peer.home().clone(), service.peer.key());
        let read = |desk: &mut Desk| Ok((desk.open.stranded_packs(), desk.open.records()));
        let (on_disk, records) = service.with(dossier, read).await?;
        let (mut packs, mut carried_files) = (Vec::new(), Vec::new());
        for (by, bytes) in stranded_backup::with_carried(on_disk, &records, owner)? {
            match spare_keys::carried(&bytes) {
                Some(file) => carried_files.push((by.unwrap_or(owner), file)),
                None => packs.extend(Pack::decode(&bytes).map(|pack| (by, pack))),
            }
        }
        Ok(Self { packs, carried_files, owner, home })
    }

    /// Whether no block is stranded, and no backup has brought a file.
    pub fn is_empty(&self) -> bool {
        self.packs.is_empty() && self.carried_files.is_empty()
    }

    /// What `author` did in the packs that have yet to arrive by another way.
    fn texts(&self, dossier: &Dossier, author: Key) -> Vec<StrandedText> {
        let graph = dossier.graph();
        let packs = self.packs.iter().filter(|(by, pack)| {
            by.is_none_or(|by| by == author)
                && pack.signed_in(graph).count() < pack.signed().count()
        });
        graph.stranded_text(packs.map(|it| &it.1), author, self.owner)
    }

    /// The files that anyone's stranded work names, and those whose own attaching was lost.
    pub fn files(&self, dossier: &Dossier) -> Vec<Attachment> {
        self.attachings(dossier).filter_map(|it| it.attachment).collect()
    }

    /// Those of them that are not `dismissed`, with their names.
    pub fn waiting_files(
        &self,
        dossier: &Dossier,
        dismissed: &Dismissed,
    ) -> Vec<(Attachment, String)> {
        let waiting = self.attachings(dossier).filter(|it| !dismissed.contains_stranded(it));
        waiting.filter_map(|it| Some((it.attachment?, it.text))).collect()
    }

    fn attachings(&self, dossier: &Dossier) -> impl Iterator<Item = StrandedPassage> {
        let all = self.authors().into_iter().flat_map(|it| self.passages_of(dossier, it));
        all.flatten().filter(|it| it.attachment.is_some())
    }

    /// The files of `author` that backups have brought, and that no edit names.
    fn carried_files_of(&self, dossier: &Dossier, author: Key) -> Vec<(Attachment, String)> {
        let own = self.carried_files.iter().filter(|it| it.0 == author).map(|it| it.1.clone());
        own.filter(|(file, _)| dossier.attachments().all(|it| it.id() != file.id())).collect()
    }

    /// Whoever may have stranded work, and the copy's owner.
    pub fn authors(&self) -> BTreeSet<Key> {
        let signers = self
            .packs
            .iter()
            .flat_map(|(by, pack)| pack.signers().filter(|&who| by.is_none_or(|by| by == who)));
        signers.chain(self.carried_files.iter().map(|it| it.0)).chain([self.owner]).collect()
    }

    /// A sentence that names the colleagues who have stranded work too, if any have.
    pub fn of_others(&self, dossier: &Dossier) -> Option<String> {
        let (view, mut signers) = (dossier.now(), self.authors());
        let has_none = |who| {
            self.texts(dossier, who).is_empty() && self.carried_files_of(dossier, who).is_empty()
        };
        signers.retain(|&who| who != self.owner && !has_none(who));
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
        self.passages_of(
            dossier,
            by.map_or(Ok(self.owner), |by| lookup::person(&dossier.now(), by))?,
        )
    }

    pub(super) fn passages_of(
        &self,
        dossier: &Dossier,
        author: Key,
    ) -> Result<Vec<StrandedPassage>, Problem> {
        let view = dossier.now();
        let judge = Judge { view: &view, dossier, author, signer: self.owner };
        let mut plan_format = dossier.plan_formats_again();
        let name_at = |char: Char| view.document_name(dossier.root_of(char)).to_owned();
        let (mut all, mut files) = (Vec::new(), BTreeSet::new());
        // Nothing that is stranded has been judged, so someone who is removed must not delete by it.
        let may_delete = |hint: [u8; 4]| {
            let mut people = view.ledger().named().filter(|it| it.0.starts_with(&hint));
            author.0.starts_with(&hint) || people.any(|it| view.require(it, Role::Editor).is_ok())
        };
        for (index, stranded) in self.texts(dossier, author).into_iter().enumerate() {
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
                StrandedText::Formatting { from, to, format, outlook } => {
                    judge.format([from, to], format, |it| plan_format(it, &outlook))
                }
                StrandedText::Remark(text) => Some(StrandedKind::Commented.passage(None, text)),
                StrandedText::Setting {
                    setting: Setting::Exhibit { attachment, name, is_deleted },
                    ..
                } if view.exhibit(attachment.id()).is_none() => {
                    files.insert(attachment.id());
                    (!is_deleted).then(|| StrandedPassage::of_exhibit((*attachment, name)))
                }
                StrandedText::Setting { setting, outlook } => judge.setting(setting, &outlook),
            };
            all.extend(passage);
        }
        let mut lost = self.carried_files_of(dossier, author);
        if author == self.owner {
            lost.extend(spare_keys::unlisted(&self.home, dossier)?);
        }
        lost.retain(|it| files.insert(it.0.id()));
        all.extend(lost.into_iter().map(StrandedPassage::of_exhibit));
        // The user may have undone a change that was made again, and it now covers the place of its original.
        let made = recovery::copies(&self.home.dossier_records(&dossier.id().0));
        all.retain(|it| it.change.as_ref().is_none_or(|it| !made.contains(&it.record)));
        Ok(all)
    }
}

impl StrandedKind {
    pub(super) fn passage(self, document: Option<String>, text: String) -> StrandedPassage {
        StrandedPassage {
            document,
            kind: self,
            text,
            attachment: None,
            spans: Spans::default(),
            change: None,
            how: None,
            withheld: None,
            made: None,
        }
    }
}

impl StrandedPassage {
    /// Itself unless it is empty, and then the `corrections` that were made at its place.
    fn with(self, corrections: Vec<StrandedCorrection>) -> Vec<Self> {
        let (document, made) = (self.document.clone(), self.made);
        let quote = |correction| {
            let (kind, words, how) = match correction {
                StrandedCorrection::Deleted(words) => (StrandedKind::Deleted, words, None),
                StrandedCorrection::Struck(words) => (StrandedKind::Struck, words, None),
                StrandedCorrection::Unstruck(words) => (StrandedKind::Unstruck, words, None),
                StrandedCorrection::Renamed(name) => (StrandedKind::Renamed, name, None),
                StrandedCorrection::Formatted(words, attribute, value) => (
                    StrandedKind::Formatted,
                    words,
                    Some(super::excluded::describe(attribute, &value)),
                ),
            };
            let withheld =
                matches!(kind, StrandedKind::Renamed | StrandedKind::Formatted).then(|| {
                    "it comes back with the colleague's stranded text that it was given to".into()
                });
            Self { made, how, withheld, ..kind.passage(document.clone(), words) }
        };
        let written = (!self.text.is_empty()).then_some(self);
        written.into_iter().chain(corrections.into_iter().map(quote)).collect()
    }

    /// Whether it is text that restoring puts into a document of its own.
    pub(super) fn is_text(&self) -> bool {
        use StrandedKind::{Attached, Formatted, Renamed, Set};
        !matches!(self.kind, Attached | Formatted | Renamed | Set)
    }

    /// Its change, if restoring makes any of that again.
    pub(super) fn change_to_make(&self) -> Option<&Change> {
        self.change.as_ref().filter(|it| !matches!(it.deed, Deed::Nothing))
    }

    fn of_exhibit((file, name): (Attachment, String)) -> Self {
        Self { attachment: Some(file), ..StrandedKind::Attached.passage(None, name) }
    }
}
