//! A folder of files that [remembers its version](super::basis). What its user changes there is signed as
//! work done apart: it claims to have seen nothing that came since, so collisions are marked as usual.

use std::{cell::OnceCell, collections::HashSet, ops::Range};

use serde::{Deserialize, Serialize};
use tideline_core::{
    Author, Char, Deleters, Dossier, Key, Op, Refusal, Revision, View,
    graph::{Cut, Effect},
};
use utoipa::ToSchema;

use super::{
    Claims, DocumentText, Imported, all_texts,
    basis::{Basis, FolderVersion},
    merge::Merge,
    new_document,
};
use crate::{Kind, Problem, Service, Viewed, service::Desk};

/// What is needed to read or write a folder's record of a dossier.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FolderOwner {
    /// The dossier's id.
    pub dossier: String,
    /// The id of the dossier that it was moved from.
    pub moved_from: Option<String>,
    /// The same on every member's computer, and never put in a folder. A record's hashes are keyed with it,
    /// so an outsider who is handed the folder cannot test guesses at what was deleted there.
    pub secret: String,
}

/// Every document as at one instant, and what a folder of them is to remember.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Exported {
    /// Their dossier.
    pub owner: FolderOwner,
    /// The version that the texts are of.
    pub version: FolderVersion,
    /// The documents.
    pub documents: Vec<DocumentText>,
}

/// Brings in the changes to some files of an exported folder, all or none.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FolderImport {
    /// What the export gave, or else the last import.
    pub version: FolderVersion,
    /// The files that may have changed.
    pub files: Vec<FolderFile>,
}

/// One file of an exported folder.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FolderFile {
    /// The name that it gives a new document.
    pub name: String,
    /// What it holds now.
    pub text: String,
    /// What it held before, unless it is new.
    pub basis: Option<Basis>,
}

/// What an import did, and what the folder is to remember from now on.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FolderImported {
    /// What was saved.
    pub imported: Imported,
    /// Whatever its user would not expect about where that went.
    pub notes: Vec<String>,
    /// The folder's version.
    pub version: FolderVersion,
    /// The basis of each file, in the order of the request.
    pub bases: Vec<Basis>,
}

impl FolderOwner {
    fn of(dossier: &Dossier) -> Result<Self, Problem> {
        let founding = dossier.graph().ledger().founding();
        let founding = founding.ok_or_else(|| {
            Kind::Conflict.because("none of the dossier has arrived yet", "sync, and try again")
        })?;
        let secret = blake3::derive_key("tideline exported folder", &founding.salt);
        Ok(Self {
            dossier: dossier.id().to_string(),
            moved_from: dossier.now().moved_from().map(|it| it.to_string()),
            secret: blake3::Hash::from(secret).to_string(),
        })
    }
}

/// What is needed to read a folder's record of this dossier.
pub async fn folder_owner(
    service: &Service,
    dossier: &str,
) -> Result<Viewed<FolderOwner>, Problem> {
    service.view(dossier, |dossier: &Dossier| FolderOwner::of(dossier)).await
}

/// Every document with its text, and the version that they are of.
pub async fn export_folder(service: &Service, dossier: &str) -> Result<Viewed<Exported>, Problem> {
    let read = |dossier: &Dossier| {
        let (version, documents) = (FolderVersion::of(&dossier.now()), all_texts(dossier));
        Ok(Exported { owner: FolderOwner::of(dossier)?, version, documents })
    };
    service.view(dossier, read).await
}

/// Merges in what has been changed in an exported folder.
pub async fn import_folder(
    service: &Service,
    dossier: &str,
    request: FolderImport,
) -> Result<FolderImported, Problem> {
    let sign = |desk: &mut Desk, plan: FolderPlan| {
        let first = desk.dossier().graph().end();
        desk.sign(|author| plan.sign(author))?;
        Ok((plan, desk.dossier().clone(), first, desk.caveat()))
    };
    let me = service.peer.key();
    let plan = move |dossier: &Dossier| FolderPlan::of(dossier, me, request);
    let (plan, copy, first, caveat) = service.plan_and_sign(dossier, plan, sign).await?;
    let queue = service.queues.of(copy.id());
    queue.run(move || plan.outcome(&copy, first..copy.graph().end(), caveat)).await
}

struct FolderPlan {
    me: Key,
    /// It is worked out only if it is needed, since that reads every edit.
    deleters: OnceCell<Deleters>,
    version: FolderVersion,
    operations: Cut,
    /// The stretches of later edits that the files have taken in.
    taken_in: Vec<[Op; 2]>,
    edits: Vec<Revision>,
    /// For each file, its document's root and the characters that it keeps, unless it makes a document.
    kept: Vec<Option<(Char, Vec<Char>)>>,
    changed: Vec<String>,
    notes: Vec<String>,
}

impl FolderPlan {
    fn of(
        dossier: &Dossier,
        me: Key,
        FolderImport { version, files }: FolderImport,
    ) -> Result<Self, Problem> {
        let (operations, taken_in) =
            (version.operations(dossier.graph())?, version.imported(dossier.graph())?);
        let (then, mut claims) = (dossier.at(operations.clone()), Claims::default());
        let (deleters, edits, kept, changed, notes) = Default::default();
        let mut plan =
            Self { me, deleters, version, operations, taken_in, edits, kept, changed, notes };
        let now = dossier.now();
        if plan.taken_in.iter().any(|&[_, last]| !now.counts(last)) {
            plan.notes.push(
                "an earlier import of this folder has been excluded, and importing does not bring that back; \
                 `tideline excluded` shows it"
                    .into(),
            );
        }
        for file in files {
            plan.add(dossier, &then, file, &mut claims)?;
        }
        Ok(plan)
    }

    fn add(
        &mut self,
        dossier: &Dossier,
        then: &View,
        file: FolderFile,
        claims: &mut Claims,
    ) -> Result<(), Problem> {
        let (now, FolderFile { name, text, basis }) = (dossier.now(), file);
        let (document, basis) = match (basis, now.document(&name)) {
            (Some(basis), _) => {
                let document = basis.document(&now, then)?;
                let chars = basis.chars(then, document.root)?;
                (document, chars)
            }
            (None, Some(twin)) if now.text(twin.root) == text => (twin, Vec::new()),
            (None, namesake) => {
                claims.add(&name, None)?;
                self.notes.extend(namesake.map(|_| {
                    format!("another document has been called {name:?} since the export, so there are now two")
                }));
                self.edits.push(new_document(name.clone(), text)?);
                self.kept.push(None);
                self.changed.push(name);
                return Ok(());
            }
        };
        let root = document.root;
        claims.add(&name, Some(root))?;
        let Merge { rewrite, held, adopted } =
            Merge::plan(dossier, root, &basis, text, |char| self.may_be_imported(&now, char))?;
        self.taken_in.extend(insertions_of(dossier, &adopted));
        self.kept.push(Some((root, held)));
        let Some(rewrite) = rewrite else { return Ok(()) };
        if !now.counts(document.op) && then.counts(document.op) {
            self.notes.push(format!(
                "the making of {:?} has been excluded since the export, so your changes are without the text \
                 around them; `tideline excluded` shows that",
                document.name
            ));
        } else if !now.lists(document.op) {
            self.notes.push(format!(
                "{:?} has been deleted since the export; your changes are in it, and the editor can bring it back",
                document.name
            ));
        }
        self.edits.push(Revision::Rewrite(rewrite));
        self.changed.push(document.name);
        Ok(())
    }

    /// Whether a hidden character is the user's own, is unknown to the folder, and was deleted by others.
    fn may_be_imported(&self, now: &View, char: Char) -> bool {
        let graph = now.graph();
        let op = graph.origin(char).0;
        graph.author(op) == self.me
            && !self.operations.contains(graph, op)
            && !self.taken_in.iter().any(|&[first, last]| (first..=last).contains(&op))
            && now.counts(op)
            && self.deleters.get_or_init(|| now.deleters()).of(char).all(|it| it != self.me)
    }

    fn sign(&self, author: &mut Author) -> Result<(), Refusal> {
        author.recorder().planned_on(&self.operations);
        author.recorder().planned_with(self.taken_in.clone());
        author.revise(&self.edits)
    }

    /// What is to be said and remembered once it has been `signed`.
    fn outcome(
        mut self,
        dossier: &Dossier,
        signed: Range<Op>,
        caveat: Option<String>,
    ) -> FolderImported {
        let (graph, now, then) = (dossier.graph(), dossier.now(), dossier.at(self.operations));
        let mut made = Vec::new();
        for piece in graph.pieces(signed.clone()) {
            if matches!(piece.effect(), Effect::NewDocument { .. }) {
                made.push((graph.chars_of(piece.first()).start, Vec::new()));
            }
        }
        let (files, mut made) = (self.kept.len(), made.into_iter());
        let bases = self.kept.into_iter().filter_map(|it| it.or_else(|| made.next())).map(
            |(root, kept)| {
                let kept = HashSet::<Char>::from_iter(kept);
                let chars = then.all_chars(root).flatten().filter(|it| {
                    kept.contains(it) || signed.contains(&graph.origin(*it).0) && now.shows(*it)
                });
                Basis::of(&then, root, &Vec::from_iter(chars))
            },
        );
        self.taken_in
            .extend((signed.start < signed.end).then(|| [signed.start, Op(signed.end.0 - 1)]));
        FolderImported {
            bases: bases.collect(),
            imported: Imported {
                unchanged: files - self.changed.len(),
                changed: self.changed,
                caveat,
            },
            notes: self.notes,
            version: self.version.with_imported(graph, &self.taken_in),
        }
    }
}

/// The stretches of edits that inserted these characters.
fn insertions_of(dossier: &Dossier, chars: &[Char]) -> Vec<[Op; 2]> {
    let graph = dossier.graph();
    let mut ops = Vec::from_iter(chars.iter().map(|&char| graph.origin(char).0));
    ops.sort_unstable();
    ops.dedup();
    let follows = |&one: &Op, &next: &Op| {
        let (branch, seq) = graph.position(one);
        graph.position(next) == (branch, seq + 1)
    };
    ops.chunk_by(follows).map(|run| [run[0], run[run.len() - 1]]).collect()
}
