//! Words that two people formatted differently at once, or that one formatted while another wrote or moved them.
//! They are listed and settled along with the collisions.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Attribute, Char, Document, Dossier, Op, Rewrite, RivalFormats, Styling};

use super::struck::Quoted;
use super::{
    collisions::{Choose, Collision, Wording},
    misplaced::Misplacement,
};
use crate::{Kind, Person, Problem};

/// So many characters of the words in dispute are quoted.
const QUOTED_CHARS: usize = 1000;

/// One stretch of a document whose formatting is in dispute.
pub(crate) struct FormatDispute<'a> {
    dossier: &'a Dossier,
    document: Document,
    rivals: RivalFormats<'a>,
    /// The position of its first word, or of its first paragraph.
    at: u32,
}

impl<'a> FormatDispute<'a> {
    /// Those in all the documents that are listed, or in the one with this id.
    pub fn all(dossier: &'a Dossier, id: Option<&str>) -> Vec<Self> {
        let documents = dossier.now().documents().into_iter();
        let wanted = documents.filter(|it| id.is_none_or(|id| it.id.to_string() == id));
        let mut left_behind = BTreeMap::<Char, Vec<_>>::new();
        for (root, rivals) in dossier.formats_left_behind() {
            left_behind.entry(root).or_default().push(rivals);
        }
        let disputes = wanted.flat_map(|document| {
            let moved = left_behind.remove(&document.root).into_iter().flatten();
            let mut all =
                Vec::from_iter(dossier.rival_formats(document.root).into_iter().chain(moved));
            // Words can be in dispute for two reasons, but an id must name only one dispute.
            let mut places = BTreeSet::new();
            all.retain(|it| places.insert((it.attribute, it.slots.start, it.slots.end)));
            let all = all.into_iter();
            all.filter_map(move |rivals| Self::of(dossier, document.clone(), rivals))
        });
        disputes.collect()
    }

    /// Those that an earlier state of the dossier does not have.
    pub fn since(dossier: &'a Dossier, earlier: &Dossier) -> Vec<Self> {
        let known =
            BTreeSet::from_iter(FormatDispute::all(earlier, None).iter().map(|it| it.key()));
        let mut all = Self::all(dossier, None);
        all.retain(|it| !known.contains(&it.key()));
        all
    }

    /// There is none where neither value would show: a paragraph's style is read only from the slot
    /// before it, and some attributes have no meaning yet.
    fn of(dossier: &'a Dossier, document: Document, rivals: RivalFormats<'a>) -> Option<Self> {
        let (start, end) = (rivals.slots.start.saturating_sub(1), rivals.slots.end - 1);
        let at = match rivals.attribute {
            Attribute::PARAGRAPH if rivals.slots.start == 0 => 0,
            Attribute::PARAGRAPH => {
                let text = dossier.text_at(document.root, start..end);
                start + 1 + text.chars().position(|it| it == '\n')? as u32
            }
            attribute if attribute <= Attribute::NOTE && start < end => start,
            _ => return None,
        };
        Some(Self { dossier, document, rivals, at })
    }

    /// Its document, and a position in its first sentence.
    pub fn place(&self) -> (Op, u32) {
        (self.document.op, self.at.min(self.dossier.length(self.document.root).saturating_sub(1)))
    }

    pub fn describe(&self) -> Collision {
        let (view, text) = (self.dossier.now(), self.text());
        let (root, end) = (self.document.root, self.at + text.chars().count() as u32);
        let struck =
            Quoted::at(self.dossier, root, self.at..end, self.dossier.striking(root)).struck();
        // If the striking is what is in dispute, each wording says in words what it does.
        let is_of_striking = self.rivals.attribute == Attribute::STRIKE;
        let wording = |(value, authors): &(&str, Vec<_>)| Wording {
            elsewhere: Vec::new(),
            struck: if is_of_striking { Vec::new() } else { struck.clone() },
            authors: authors.iter().map(|&key| Person::of(&view, key)).collect(),
            text: format!("{text} [{}]", in_words(self.rivals.attribute, value)),
        };
        Collision {
            id: self.id(),
            document: self.document.id.to_string(),
            document_name: self.document.name.clone(),
            at: self.at,
            follows_exclusion: false,
            follows_move: false,
            left_behind: Vec::new(),
            elsewhere: Vec::new(),
            misplacement: Some(Misplacement::RivalFormats),
            wordings: self.rivals.values.iter().map(wording).collect(),
            struck,
            text,
        }
    }

    /// The format that a choice asks for, if it is a choice for one of these.
    pub(super) fn plan(all: &[Self], choice: &Choose) -> Option<Result<Rewrite, Problem>> {
        let mut meant = all.iter().filter(|it| it.id().starts_with(&choice.collision));
        let dispute = meant.next().filter(|_| meant.next().is_none())?;
        let spans = dispute.rivals.choice(choice.wording.unwrap_or(0));
        let unoffered =
            || Kind::Invalid.because("that is not on offer here", "format the words instead");
        let spans = spans.filter(|_| choice.text.is_none()).ok_or_else(unoffered);
        let plan = |it| {
            Ok(dispute.dossier.plan_rewrite(dispute.document.root, &[], &it, Styling::Exact)?)
        };
        Some(spans.and_then(plan))
    }

    fn key(&self) -> (Attribute, Option<Char>) {
        (self.rivals.attribute, self.dossier.char_at(self.document.root, self.at))
    }

    /// It changes if the words or the values do, so nobody chooses unseen.
    fn id(&self) -> String {
        let RivalFormats { attribute, slots, values } = &self.rivals;
        let values = Vec::from_iter(values.iter().map(|it| it.0));
        let place = (self.document.id.to_string(), attribute.number(), slots);
        let identity = serde_json::json!([place, self.text(), values]).to_string();
        blake3::hash(identity.as_bytes()).to_string()
    }

    /// The start of the words, or of the first paragraph.
    fn text(&self) -> String {
        let (root, is_style) = (self.document.root, self.rivals.attribute == Attribute::PARAGRAPH);
        let end = if is_style { self.dossier.length(root) } else { self.rivals.slots.end - 1 };
        let text = self.dossier.text_at(root, self.at..end.min(self.at + QUOTED_CHARS as u32));
        text.chars().take_while(|&it| !is_style || it != '\n').collect()
    }
}

fn in_words(attribute: Attribute, value: &str) -> String {
    let (name, is_valued) = match attribute {
        Attribute::PARAGRAPH if value.is_empty() => return "a plain paragraph".into(),
        Attribute::PARAGRAPH => ("styled as", true),
        Attribute::LINK if value.is_empty() => ("linked", false),
        Attribute::LINK => ("linked to", true),
        Attribute::NOTE => ("footnote", true),
        Attribute::BOLD => ("bold", false),
        Attribute::ITALIC => ("italic", false),
        Attribute::UNDERLINE => ("underlined", false),
        Attribute::STRIKE => ("struck through", false),
        _ => ("code", false),
    };
    match value {
        "" => format!("not {name}"),
        _ if is_valued => format!("{name} {value}"),
        _ => name.into(),
    }
}
