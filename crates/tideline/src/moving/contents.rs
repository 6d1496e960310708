//! What is copied to a new dossier: its name, hubs and exhibits, and the documents, comments and suggestions as they read now.
//!
//! A signature is good for one dossier only, so all of it becomes the work of whoever moves it. Each
//! remark therefore begins with the name of the person who made it, and each sentence that nobody
//! wrote is marked again, lest it pass for the mover's own.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use tideline_core::{
    Anchor, Author, Char, Digest, Dossier, Edit, Exhibit, Op, Refusal, Remark, Setting, Spans,
    Suggested, Thread, View, limits,
};

use crate::{
    Person, content::misplaced::Layout, content::opposite_answers::AnswerDispute,
    content::repeats::Repeat, content::rival_formats::FormatDispute, content::surveys::Place,
};

/// What follows the name of a document that is copied for the second time.
const MISSED: &str = " (missed the move)";

/// The content of a dossier, apart from the dossier.
pub(super) struct Contents {
    settings: Vec<Setting>,
    documents: BTreeMap<Op, Document>,
}

struct Document {
    name: String,
    text: String,
    spans: Spans,
    comments: Vec<Comment>,
    /// Each suggestion that waits, after its positions and whether it is outdated.
    suggestions: Vec<(Range<u32>, bool, Suggested)>,
    /// The position of each collision.
    collisions: Vec<u32>,
}

struct Comment {
    /// The positions commented on. There are none if all of that text has gone since.
    positions: Range<u32>,
    /// Each with the time that it claims.
    remarks: Vec<(String, Option<u32>)>,
    is_resolved: bool,
}

impl Contents {
    pub fn of(dossier: &Dossier, collisions: &[Place]) -> Self {
        let view = dossier.now();
        let copy = |it: tideline_core::Document| {
            let (text, spans) = (view.text(it.root), view.spans(it.root));
            let name = fitting(it.name, view.document_name(it.root));
            (
                it.op,
                Document {
                    text,
                    spans,
                    name,
                    comments: Vec::new(),
                    suggestions: Vec::new(),
                    collisions: Vec::new(),
                },
            )
        };
        let mut documents = BTreeMap::from_iter(view.documents().into_iter().map(copy));
        for thread in view.threads() {
            if let Some(document) = documents.get_mut(&thread.document) {
                document.comments.push(Comment::of(dossier, &view, &thread));
            }
        }
        for it in dossier.suggestions() {
            let Some(document) = documents.get_mut(&view.graph().origin(it.root).0) else {
                continue;
            };
            let mut suggested = it.suggested.clone();
            if suggested.claimed_author.is_empty() {
                suggested.claimed_author = name_of(&view, view.graph().author(it.op));
            }
            // On no text at all, an outdated one stays outdated.
            let end = if it.is_outdated { it.positions.start } else { it.positions.end };
            document.suggestions.push((it.positions.start..end, it.is_outdated, suggested));
        }
        let sentences = collisions.iter().map(|it| (it.document.op, dossier.position_of(it.first)));
        // The new dossier cannot tie what moved lines left behind to them, so it is marked where it stands.
        let remains = collisions.iter().flat_map(|it| &it.lines).flat_map(|it| {
            it.remains()
                .chunk_by(|&one, &next| dossier.position_of(one) + 1 == dossier.position_of(next))
        });
        let remains = remains.map(|it| it[it.len() - 1]);
        let remains = remains
            .map(|it| (dossier.graph().origin(dossier.root_of(it)).0, dossier.position_of(it)));
        let misplaced =
            Layout::all(dossier, None).flat_map(|it| Vec::from_iter(it.faults_of_history()));
        let formats = FormatDispute::all(dossier, None).into_iter().map(|it| it.place());
        let answers = AnswerDispute::all(dossier, None).into_iter().map(|it| it.place());
        let repeats = Repeat::all(dossier, None, &[]).into_iter().filter_map(|it| it.place());
        for (document, at) in
            sentences.chain(remains).chain(misplaced).chain(formats).chain(repeats).chain(answers)
        {
            if let Some(document) = documents.get_mut(&document) {
                document.collisions.push(at);
            }
        }
        let mut settings = Vec::from_iter(view.title().map(|title| Setting::Title(title.into())));
        settings.extend(view.hubs().map(|address| Setting::Hub(address.into(), true)));
        settings.extend(view.exhibits().into_iter().map(|exhibit| {
            let signed = view.exhibit(exhibit.id).map(|it| it.name).unwrap_or_default();
            Exhibit { name: fitting(exhibit.name.clone(), &signed), ..exhibit }.into_setting()
        }));
        Self { settings, documents }
    }

    pub fn collisions(&self) -> usize {
        self.documents.values().map(|it| it.collisions.len()).sum()
    }

    pub fn documents(&self) -> usize {
        self.documents.len()
    }

    pub fn comments(&self) -> usize {
        self.documents.values().map(|document| document.comments.len()).sum()
    }

    /// Those of these contents, as they are `now`, that were not so `then` and that the `new` dossier
    /// lacks. Each document is renamed, to stand beside its first copy.
    pub fn missed(
        mut self,
        then: &View,
        now: &View,
        new: &View,
        listed: &BTreeSet<Digest>,
    ) -> Self {
        self.settings.retain(|setting| {
            matches!(setting, Setting::Exhibit { attachment, .. } if !listed.contains(&attachment.id()))
        });
        let (said_then, said_now, mut said_here) =
            (discussions(then), discussions(now), discussions(new));
        let mut here = BTreeMap::<_, Vec<Spans>>::new();
        for it in new.documents() {
            let said = said_here.remove(&it.op).unwrap_or_default();
            let copies =
                here.entry((new.document_name(it.root).to_owned(), new.text(it.root), said));
            copies.or_default().push(new.spans(it.root));
        }
        self.documents.retain(|op, document| {
            let root = now.graph().chars_of(*op).start;
            let reading = |view: &View| {
                (view.document_name(root).to_owned(), view.text(root), view.spans(root))
            };
            let was_copied = then.lists(*op)
                && reading(then) == reading(now)
                && said_then.get(op) == said_now.get(op);
            let room = document.name.floor_char_boundary(limits::NAME_BYTES - MISSED.len());
            document.name.replace_range(room.., MISSED);
            let mut said = Vec::from_iter(document.comments.iter().map(|it| {
                (Vec::from_iter(it.remarks.iter().map(|it| it.0.clone())), it.is_resolved)
            }));
            said.retain(|(remarks, _)| !remarks.is_empty());
            said.extend(document.suggestions.iter().map(|it| as_discussed(&it.2)));
            said.sort();
            let copies = here.get(&(document.name.clone(), document.text.clone(), said));
            !was_copied && !copies.is_some_and(|it| it.contains(&document.spans))
        });
        self
    }

    /// The names of its documents and exhibits.
    pub fn names(&self) -> Vec<String> {
        let exhibits = self.settings.iter().filter_map(|setting| match setting {
            Setting::Exhibit { name, .. } => Some(name.clone()),
            _ => None,
        });
        self.documents.values().map(|it| it.name.clone()).chain(exhibits).collect()
    }

    /// Signs all of it in a dossier that has none of it yet.
    pub fn write(self, author: &mut Author) -> Result<(), Refusal> {
        for setting in self.settings {
            author.edit(&Edit::Set { setting, replaces: None })?;
        }
        self.documents.values().try_for_each(|document| document.write(author))
    }
}

impl Document {
    fn write(&self, author: &mut Author) -> Result<(), Refusal> {
        let root = author.new_document(&self.name)?;
        // Characters are numbered in order of arrival, so the text's come straight after the root.
        let text = root + 1..root + 1 + self.text.chars().count() as Char;
        if !text.is_empty() {
            author.insert(Anchor::after(root), &self.text)?;
        }
        author.format_new(root, text.len() as u32, &self.spans)?;
        for at in self.collisions.iter().map(|it| text.start + it).filter(|it| text.contains(it)) {
            // With no side a mark would be only a doubt, and the sides here are in the old dossier.
            let sides = vec![author.graph().origin(at).0];
            author.edit(&Edit::Mark { at, sides })?;
        }
        for (Range { start, end }, is_outdated, suggested) in self.suggestions.iter().cloned() {
            let (first, last) = match (is_outdated, start < end) {
                (true, _) => hidden_char(author, root, &text, start).map(|char| (char, char))?,
                (false, true) => (text.start + start, text.start + end - 1),
                (false, false) => (root + start, (text.start + start).min(text.end - 1)),
            };
            author.suggest(Suggested { first, last, replaces: None, ..suggested })?;
        }
        self.comments.iter().try_for_each(|comment| comment.write(author, root, &text))
    }
}

impl Comment {
    fn of(dossier: &Dossier, view: &View, thread: &Thread) -> Self {
        let end = dossier.position_of(thread.last) + u32::from(view.shows(thread.last));
        let attributed = |remark: &Remark| {
            let name = name_of(view, remark.author);
            match remark.claimed_author {
                Some(claimed) => format!("{name} brought this in as {claimed}'s: {}", remark.text),
                None => format!("{name} wrote: {}", remark.text),
            }
        };
        let dated = |remark: &Remark| {
            let claimed_at_s = view.graph().time_of_remark(remark.op);
            within_the_limit(attributed(remark)).into_iter().map(move |text| (text, claimed_at_s))
        };
        Self {
            positions: dossier.position_of(thread.first)..end,
            remarks: thread.remarks.iter().flat_map(dated).collect(),
            is_resolved: thread.resolved,
        }
    }

    fn write(&self, author: &mut Author, root: Char, text: &Range<Char>) -> Result<(), Refusal> {
        let Some((&(ref opening, claimed_at_s), replies)) = self.remarks.split_first() else {
            return Ok(());
        };
        let (first, last) = match self.positions.clone() {
            Range { start, end } if start < end => (text.start + start, text.start + end - 1),
            gone => hidden_char(author, root, text, gone.start).map(|char| (char, char))?,
        };
        let comment =
            author.edit(&Edit::Comment { first, last, text: opening.clone(), claimed_at_s })?;
        let reply = |to, (text, claimed_at_s)| author.edit(&Edit::Reply { to, text, claimed_at_s });
        replies.iter().cloned().try_fold(comment, reply)?;
        if self.is_resolved {
            author
                .edit(&Edit::Set { setting: Setting::Resolved(comment, true), replaces: None })?;
        }
        Ok(())
    }
}

fn name_of(view: &View, who: tideline_core::Key) -> String {
    let Person { key, name, .. } = Person::of(view, who);
    name.unwrap_or_else(|| format!("{key:.8}"))
}

/// A suggestion, as one more entry of a [`Discussion`].
fn as_discussed(suggested: &Suggested) -> (Vec<String>, bool) {
    (vec![suggested.was.clone(), suggested.text.clone()], false)
}

/// The remarks of each comment on a document and whether it is resolved, in an order that any copy shares.
type Discussion = Vec<(Vec<String>, bool)>;

/// The discussion of each document that has comments.
fn discussions(view: &View) -> BTreeMap<Op, Discussion> {
    let mut all = BTreeMap::<Op, Discussion>::new();
    for Thread { document, remarks, resolved, .. } in view.threads() {
        let remarks = remarks.iter().map(|it| it.text.into()).collect();
        all.entry(document).or_default().push((remarks, resolved));
    }
    for (root, suggested) in view.waiting_suggestions() {
        all.entry(view.graph().origin(root).0).or_default().push(as_discussed(suggested));
    }
    all.values_mut().for_each(|discussion| discussion.sort());
    all
}

/// A name as it is shown, unless the number of a namesake has made it too long to be signed.
fn fitting(shown: String, signed: &str) -> String {
    if shown.len() <= limits::NAME_BYTES { shown } else { signed.into() }
}

/// Inserts a character at a position and deletes it, for a comment whose text has gone to hang on.
fn hidden_char(
    author: &mut Author,
    root: Char,
    text: &Range<Char>,
    position: u32,
) -> Result<Char, Refusal> {
    let next = Some(text.start + position).filter(|next| text.contains(next));
    let anchor = next.map_or(Anchor::after(root + text.len() as Char), Anchor::before);
    let insertion = author.insert(anchor, " ")?;
    let chars = author.graph().chars_of(insertion);
    author.edit(&Edit::Delete { ranges: vec![chars.clone()] })?;
    Ok(chars.start)
}

/// Splits a remark that its author's name has made too long.
fn within_the_limit(mut remark: String) -> Vec<String> {
    let rest = remark.split_off(remark.floor_char_boundary(limits::COMMENT_BYTES));
    [remark, rest].into_iter().filter(|part| !part.is_empty()).collect()
}
