//! Suggestions that one person accepted while another rejected them, listed and settled along with the collisions.

use std::{collections::BTreeSet, ops::Range};

use tideline_core::{Answering, Document, Dossier, Op, OppositeAnswers};

use super::{
    collisions::{Choose, Collision, Wording},
    misplaced::Misplacement,
    struck::Quoted,
};
use crate::{Kind, Person, Problem};

/// One suggestion that has answers of both kinds.
pub(crate) struct AnswerDispute<'a> {
    dossier: &'a Dossier,
    document: Document,
    answers: OppositeAnswers<'a>,
}

impl<'a> AnswerDispute<'a> {
    /// Those in all the documents that are listed, or in the one with this id.
    pub fn all(dossier: &'a Dossier, id: Option<&str>) -> Vec<Self> {
        let all = dossier.opposite_answers();
        let mut documents = if all.is_empty() { Vec::new() } else { dossier.now().documents() };
        documents.retain(|it| id.is_none_or(|id| it.id.to_string() == id));
        let placed = all.into_iter().filter_map(|answers| {
            let document = documents.iter().find(|it| it.root == answers.root)?.clone();
            Some(Self { dossier, document, answers })
        });
        placed.collect()
    }

    /// Its document, and a position in its first sentence.
    pub fn place(&self) -> (Op, u32) {
        (self.document.op, self.around().start)
    }

    pub fn describe(&self) -> Collision {
        let Self { dossier, document, answers } = self;
        let (view, striking) = (dossier.now(), dossier.striking(document.root));
        let quote = |positions| Quoted::at(dossier, document.root, positions, striking.as_ref());
        let wording = |ops: &[Op], quoted: Quoted| {
            let keys = BTreeSet::from_iter(ops.iter().map(|&it| dossier.graph().author(it)));
            let authors = keys.into_iter().map(|key| Person::of(&view, key)).collect();
            Wording { authors, struck: quoted.struck(), text: quoted.text, elsewhere: Vec::new() }
        };
        let around = self.around();
        let mut wordings = vec![wording(&answers.acceptances, quote(around.clone()))];
        wordings.extend(dossier.text_before_acceptance(answers).map(|former| {
            let is_of_formats = answers.suggested.was == answers.suggested.text;
            let quoted = match is_of_formats {
                true => quote(around.clone()).and(Quoted::plain(" [formatted as it was]".into())),
                false => quote(around.start..answers.positions.start)
                    .and(Quoted::plain(former))
                    .and(quote(answers.positions.end..around.end)),
            };
            wording(&answers.rejections, quoted)
        }));
        let present = quote(around.clone());
        Collision {
            id: self.id(),
            document: document.id.to_string(),
            document_name: document.name.clone(),
            at: around.start,
            struck: present.struck(),
            text: present.text,
            follows_exclusion: false,
            follows_move: false,
            left_behind: Vec::new(),
            elsewhere: Vec::new(),
            misplacement: Some(Misplacement::OppositeAnswers),
            wordings,
        }
    }

    /// The answer that a choice asks for, if it is a choice for one of these.
    pub(super) fn plan(all: &[Self], choice: &Choose) -> Option<Result<Answering, Problem>> {
        let mut meant = all.iter().filter(|it| it.id().starts_with(&choice.collision));
        let Self { dossier, answers, .. } = meant.next().filter(|_| meant.next().is_none())?;
        let plan = match (choice.wording, &choice.text) {
            (None | Some(0), None) => Some(dossier.plan_upholding(answers)),
            (Some(1), None) => dossier.plan_overturning(answers),
            _ => None,
        };
        let hint = "keep it as it reads, and then edit the text";
        Some(plan.ok_or_else(|| Kind::Invalid.because("that is not on offer here", hint)))
    }

    /// The sentences that the change is in.
    fn around(&self) -> Range<u32> {
        let positions = &self.answers.positions;
        let sentences = self.dossier.sentences_around(self.document.root, positions.clone());
        sentences.start.min(positions.start)..sentences.end.max(positions.end)
    }

    /// It changes if the words or the answers do, so nobody chooses unseen.
    fn id(&self) -> String {
        let answers = self.answers.acceptances.iter().chain(&self.answers.rejections);
        let ids = Vec::from_iter(answers.map(|&it| self.dossier.graph().id(it).to_string()));
        let text = self.dossier.text_at(self.document.root, self.around());
        blake3::hash(serde_json::json!([ids, text]).to_string().as_bytes()).to_string()
    }
}
