//! Lines and documents that were added twice by laptops which were apart, listed and settled along with the collisions.
//!
//! Every wording removes the second copy, so people who choose differently at once cannot remove both.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use tideline_core::{
    Attribute, Change, Char, Document, Dossier, Edit, Op, RepeatedDocument, RepeatedText, Rewrite,
    Setting, Spans, Styling,
};

use super::{
    collisions::{Choose, Collision, Wording},
    diff,
    misplaced::Misplacement,
    struck::Quoted,
    surveys::Place,
};
use crate::{Kind, Problem};

/// Some lines or a document, and the copy of them.
pub(crate) struct Repeat<'a> {
    dossier: &'a Dossier,
    /// The same document twice, unless it is a whole document that is repeated.
    documents: [Document; 2],
    text: RepeatedText,
}

/// What settles a [`Repeat`].
pub(super) struct Pruning {
    pub rewrite: Rewrite,
    /// Deletes or renames the second of two documents.
    pub filing: Option<Edit>,
}

impl<'a> Repeat<'a> {
    /// Those in all the listed documents, or in the one with this id. If either copy has orphans, or a collision
    /// at one of these `places`, it waits until that is settled, which often removes a copy.
    pub fn all(dossier: &'a Dossier, id: Option<&str>, places: &[Place]) -> Vec<Self> {
        let is_wanted = |it: &Document| id.is_none_or(|id| it.id.to_string() == id);
        let mut marked = BTreeMap::<Char, Vec<Range<u32>>>::new();
        for Place { document, first, lines } in places {
            let at = dossier.position_of(*first);
            let own = (document.root, lines.as_ref().map_or(at..at, |it| it.positions.clone()));
            for (root, positions) in lines.iter().flat_map(|it| it.elsewhere.clone()).chain([own]) {
                marked.entry(root).or_default().push(positions);
            }
        }
        let mut all = Vec::new();
        let moved = dossier.lines_moved_twice();
        for document in dossier.now().documents().into_iter().filter(is_wanted) {
            let (root, mut texts) = (document.root, dossier.repeated_text(document.root));
            let added = BTreeSet::from_iter(texts.iter().flat_map(|it| it.copies[1].clone()));
            let own =
                moved.iter().filter(|it| it.0 == root && !added.contains(&it.1.copies[1].start));
            texts.extend(own.map(|it| it.1.clone()));
            if texts.is_empty() {
                continue;
            }
            let mut marked = marked.remove(&root).unwrap_or_default();
            marked.extend(dossier.orphans(root).into_iter().map(|it| it.positions));
            marked.sort_unstable_by_key(|it| it.start);
            let mut reach = 0;
            marked
                .iter_mut()
                .for_each(|it| (reach, it.end) = (reach.max(it.end), reach.max(it.end)));
            for text in texts {
                let is_marked = |copy: &Range<u32>| {
                    let Range { start, end } = match copy.clone() {
                        lines if text.has_head && !text.original.is_empty() => lines,
                        words => dossier.sentences_around(root, words),
                    };
                    let earlier = &marked[..marked.partition_point(|it| it.start < end)];
                    earlier.last().is_some_and(|it| start <= it.end)
                };
                if !text.copies.iter().any(is_marked) {
                    all.push(Self {
                        dossier,
                        documents: [document.clone(), document.clone()],
                        text,
                    });
                }
            }
        }
        let documents = dossier.repeated_documents().into_iter();
        for RepeatedDocument { copies: documents, original } in
            documents.filter(|it| is_wanted(&it.copies[1]))
        {
            let copies = documents.each_ref().map(|it| 0..dossier.length(it.root));
            let text = RepeatedText { copies, original, has_head: false };
            all.push(Self { dossier, documents, text });
        }
        all
    }

    /// The document of the second copy, and the last position in that.
    pub fn place(&self) -> Option<(Op, u32)> {
        Some((self.documents[1].op, self.text.copies[1].clone().next_back()?))
    }

    pub fn describe(&self) -> Collision {
        let [first, _] = &self.text.copies;
        let striking = self.documents.each_ref().map(|it| self.dossier.striking(it.root));
        let quote = |nth: usize, positions| {
            Quoted::at(self.dossier, self.documents[nth].root, positions, striking[nth].as_ref())
        };
        let between = match self.is_document() {
            true => Quoted::default(),
            false => quote(0, first.end..self.surplus().start),
        };
        let (marked, copies) =
            (quote(1, self.marked()), [0, 1].map(|nth| quote(nth, self.text.copies[nth].clone())));
        let wording = |text: String| {
            let quoted = Quoted::made_from(text, &copies).and(between.clone());
            Wording {
                elsewhere: Vec::new(),
                struck: quoted.struck(),
                authors: Vec::new(),
                text: quoted.text,
            }
        };
        Collision {
            id: self.id(),
            document: self.documents[1].id.to_string(),
            document_name: self.documents[1].name.clone(),
            at: self.marked().start,
            struck: marked.struck(),
            text: marked.text,
            follows_exclusion: false,
            follows_move: false,
            left_behind: Vec::new(),
            elsewhere: Vec::new(),
            misplacement: Some(match self.is_document() {
                true => Misplacement::RepeatedDocument,
                false => Misplacement::RepeatedText,
            }),
            wordings: self.readings().into_iter().map(wording).collect(),
        }
    }

    /// What a choice asks for, if it is a choice for one of these.
    pub(super) fn plan(all: &[Self], choice: &Choose) -> Option<Result<Pruning, Problem>> {
        let mut meant = all.iter().filter(|it| it.id().starts_with(&choice.collision));
        let repeat = meant.next().filter(|_| meant.next().is_none())?;
        let reading = choice.wording.map(|index| repeat.readings().into_iter().nth(index));
        Some(match (reading, &choice.text) {
            (None, None) => repeat.keep_both(),
            (Some(Some(reading)), None) => repeat.keep_one(&reading),
            _ => Err(Kind::Invalid.because("that is not on offer here", "edit the text instead")),
        })
    }

    fn keep_one(&self, reading: &str) -> Result<Pruning, Problem> {
        let mut changes = diff::changes_between(&self.copy(0), reading);
        changes.iter_mut().for_each(|it| it.at += self.text.copies[0].start);
        if !self.is_document() {
            let Range { start: at, end } = self.surplus();
            changes.push(Change { at, delete: end - at, insert: String::new() });
        }
        self.pruning(
            &changes,
            &self.formats_of_second(reading),
            Setting::DocumentDeleted(self.documents[1].op, true),
        )
    }

    /// The formats of the second copy's words, in the slots that those words have once the first has this `reading`.
    fn formats_of_second(&self, reading: &str) -> Spans {
        let ([first, second], mut formats) = (&self.text.copies, Spans::default());
        let end = Change { at: second.len() as u32, delete: 0, insert: String::new() };
        let (mut kept, mut from, mut to) = (Vec::new(), second.start + 1, first.start + 1);
        for Change { at, delete, insert } in
            diff::changes_between(&self.copy(1), reading).into_iter().chain([end])
        {
            let slots = from..second.start + 1 + at;
            kept.push((slots.clone(), to));
            (from, to) = (slots.end + delete, to + (slots.len() + insert.chars().count()) as u32);
        }
        let spans = self.dossier.now().spans(self.documents[1].root);
        for (attribute, slots, value) in
            spans.iter().filter(|it| ![Attribute::PARAGRAPH, Attribute::NOTE].contains(&it.0))
        {
            let later = &kept[kept.partition_point(|it| it.0.end <= slots.start)..];
            for (old, new) in
                later.iter().take_while(|it| it.0.start < slots.end).filter(|it| !it.0.is_empty())
            {
                let moved = |slot: u32| new + slot.clamp(old.start, old.end) - old.start;
                formats.set(attribute, moved(slots.start)..moved(slots.end), value);
            }
        }
        formats
    }

    /// A second document is given the name under which it is listed, so that it is no longer a namesake.
    fn keep_both(&self) -> Result<Pruning, Problem> {
        let (mut record, second) = (Spans::default(), &self.documents[1]);
        if !self.is_document() {
            let Range { start, end } = self.text.copies[1];
            record.set(Attribute::GONE, start + 1..end + 1, RepeatedText::WANTED);
        }
        self.pruning(&[], &record, Setting::DocumentName(second.op, second.name.clone()))
    }

    fn pruning(
        &self,
        changes: &[Change],
        record: &Spans,
        filing: Setting,
    ) -> Result<Pruning, Problem> {
        let root = self.documents[0].root;
        Ok(Pruning {
            rewrite: self.dossier.plan_rewrite(root, changes, record, Styling::ByLine)?,
            filing: self.is_document().then(|| self.dossier.now().set(filing)),
        })
    }

    /// How the one copy that is kept could read. One that nobody has changed is not offered beside one that has been.
    fn readings(&self) -> Vec<String> {
        let mut readings = vec![self.copy(0), self.copy(1)];
        readings.dedup();
        if readings.len() > 1 {
            readings.retain(|it| *it != self.text.original);
        }
        readings
    }

    fn is_document(&self) -> bool {
        self.documents[0].op != self.documents[1].op
    }

    fn copy(&self, index: usize) -> String {
        self.dossier.text_at(self.documents[index].root, self.text.copies[index].clone())
    }

    fn marked(&self) -> Range<u32> {
        self.text.copies[0].start..self.text.copies[1].end
    }

    /// The second copy of some lines, with the newline before it.
    fn surplus(&self) -> Range<u32> {
        let [first, second] = &self.text.copies;
        let has_head = self.text.has_head
            && first.end < second.start
            && self.dossier.text_at(self.documents[1].root, second.start - 1..second.start) == "\n";
        second.start - u32::from(has_head)..second.end
    }

    /// It changes if either copy does, so nobody chooses unseen. Settling another leaves it as it is.
    fn id(&self) -> String {
        let (graph, second) = (self.dossier.graph(), &self.documents[1]);
        let first =
            self.dossier.char_at(second.root, self.text.copies[1].start).unwrap_or(second.root);
        let (insertion, chars) = graph.origin(first);
        let place = (graph.id(insertion).to_string(), first - chars.start);
        let identity = serde_json::json!([place, self.copy(0), self.copy(1)]).to_string();
        blake3::hash(identity.as_bytes()).to_string()
    }
}
