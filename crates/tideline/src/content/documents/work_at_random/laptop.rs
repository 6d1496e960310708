//! One person's replica, which is changed by the same plans as the program signs.

use tideline_core::{
    Attribute, Author, Char, Dossier, Founding, Op, Pack, Refusal, Revision, Role, Signer, Span,
    Spans, Survey, graph::Cut,
};

use super::super::{Edit, folder_plan::FolderPlan, round_trips::RoundTrips};
use crate::{
    content::{
        Basis, Choose, Collision, FolderFile, FolderImport, FolderVersion, LaterEdits, Scope,
        surveys::Surveys,
    },
    editor::versions,
};

/// A folder with the one document, as it was exported.
#[derive(Clone)]
pub struct Export {
    version: FolderVersion,
    pub text: String,
}

#[derive(Clone)]
pub struct Laptop {
    dossier: Dossier,
    signer: Signer,
}

impl Laptop {
    /// An admin and two editors, who hold one document with this text.
    pub fn team(salt: [u8; 32], text: String) -> [Self; 3] {
        let signers = [1, 2, 3].map(|seed| Signer::from_seed([seed; 32]));
        let (signer, key) = (signers[0].clone(), signers[0].key());
        let dossier = Dossier::create(Founding::sole(key, salt), &signer, 0).unwrap();
        let mut admin = Self { dossier, signer };
        for editor in &signers[1..] {
            let grant = admin.dossier.now().plan_grant(key, editor.key(), Role::Editor).unwrap();
            admin.sign(|author| author.act(&grant));
        }
        admin.sign(|author| author.revise(&[Revision::Make { name: "lease".into(), text }]));
        signers.map(|signer| Self { dossier: admin.dossier.clone(), signer })
    }

    /// The same, where each line is a numbered clause.
    pub fn team_with_numbers(salt: [u8; 32], text: String) -> [Self; 3] {
        let [mut admin, others @ ..] = Self::team(salt, text);
        admin.number_lines();
        let [ben, cy] = others.map(|it| Self { dossier: admin.dossier.clone(), ..it });
        [admin, ben, cy]
    }

    fn sign<T>(&mut self, write: impl FnOnce(&mut Author) -> Result<T, Refusal>) -> T {
        let mut author = self.dossier.author(&self.signer, 0);
        let result = write(&mut author).unwrap();
        author.seal().unwrap().commit();
        result
    }

    fn root(&self) -> Char {
        self.dossier.now().documents()[0].root
    }

    pub fn text(&self) -> String {
        self.dossier.now().text(self.root())
    }

    fn number_lines(&mut self) {
        let (root, text) = (self.root(), self.text());
        let heads = (1..).zip(text.chars()).filter(|it| it.1 == '\n').map(|it| it.0);
        let span = |slot| Span { attribute: Attribute::PARAGRAPH, slots: slot..slot + 1, value: 0 };
        let spans = [0].into_iter().chain(heads).map(span).collect();
        let spans = Spans { spans, values: vec!["number 0".into()] };
        self.sign(|author| author.format(root, &[], &spans));
    }

    /// Replaces some bytes of the text.
    pub fn edit(&mut self, at: usize, delete: usize, insert: &str) {
        let text = self.text();
        let [at, delete] = [0..at, at..at + delete].map(|it| text[it].chars().count() as u32);
        let insert = insert.into();
        let edit = Edit { document: "lease".into(), at, from: None, delete, insert };
        let plan = edit.plan(&self.dossier, Some(self.root())).unwrap().unwrap();
        self.sign(|author| author.revise(&[plan]));
    }

    /// Imports a file that began as the present text.
    pub fn import(&mut self, text: String) {
        assert!(self.import_into(&self.export(), text));
    }

    pub fn export(&self) -> Export {
        Export { version: FolderVersion::of(&self.dossier.now()), text: self.text() }
    }

    /// Imports a changed export, unless that is refused. Its user means every change.
    pub fn import_into(&mut self, export: &Export, text: String) -> bool {
        let file = FolderFile {
            name: "lease".into(),
            text,
            basis: Some(Basis::exported(&self.document())),
            hash_before: None,
            later_edits: Some(LaterEdits::Undo),
            was_missing: false,
        };
        let request = FolderImport { version: export.version.clone(), files: vec![file] };
        let plan =
            FolderPlan::of(&self.dossier, self.signer.key(), &RoundTrips::default(), request);
        plan.map(|mut plan| self.sign(|author| plan.sign(author))).is_ok()
    }

    fn document(&self) -> String {
        self.dossier.now().documents()[0].id.to_string()
    }

    pub fn operations(&self) -> u32 {
        self.dossier.graph().end().0
    }

    /// Makes the document read as it did when this laptop held so many operations.
    pub fn restore_version(&mut self, operations: u32) {
        let document = self.document();
        versions::restore_now(&mut self.dossier, &self.signer, document, operations);
    }

    pub fn hear(&mut self, other: &Self) {
        let graph = other.dossier.graph();
        for pack in graph.packs(&mut Cut::default(), &graph.whole()).unwrap() {
            self.dossier.stage(&Pack::decode(&pack).unwrap().verify().unwrap()).unwrap().commit();
        }
    }

    pub fn remove(&mut self, other: &Self) {
        let removal = self.dossier.now().plan_removal(self.signer.key(), other.signer.key(), None);
        self.sign(|author| author.act(&removal.unwrap()));
    }

    pub fn restore(&mut self, people: &[Self]) {
        let passages = people.iter().flat_map(|it| self.dossier.excluded_passages(it.signer.key()));
        let passages = Vec::from_iter(passages);
        if !passages.is_empty() {
            let plan = self.dossier.plan_restoration(&passages);
            self.sign(|author| author.restore(&plan));
            if plan.postponed() > 0 {
                self.restore(people);
            }
        }
    }

    /// Whether a survey that was last made on `earlier` finds, once updated, what a fresh one does.
    pub fn updates_survey_of(&self, earlier: &Self) -> bool {
        let mut survey = Survey::of(&earlier.dossier);
        survey.update(&self.dossier);
        survey.places().eq(Survey::of(&self.dossier).places())
    }

    /// Gives a style to the line that begins at a position.
    pub fn style_line(&mut self, slot: u32, style: &str) {
        let spans = vec![Span { attribute: Attribute::PARAGRAPH, slots: slot..slot + 1, value: 0 }];
        let (root, spans) = (self.root(), Spans { spans, values: vec![style.into()] });
        self.sign(|author| author.format(root, &[], &spans));
    }

    pub fn cards(&self) -> Vec<Collision> {
        Scope::default().list(&self.dossier, &Surveys::default()).listed
    }

    pub fn choose(&mut self, card: &Collision, wording: Option<usize>) -> Op {
        let choice = Choose { collision: card.id.clone(), document: None, wording, text: None };
        let settling = choice.settling(&self.dossier, &Surveys::default()).unwrap();
        self.sign(|author| settling.sign(author))
    }

    pub fn unchoose(&mut self, choice: Op) -> bool {
        let reversal = self.dossier.plan_reversal(self.signer.key(), choice);
        reversal.map(|it| self.sign(|author| author.reverse(&it))).is_some()
    }
}
