//! The words of a Word file. Unlike an import, this takes in headers, comments and what tracked changes
//! have deleted.

use std::collections::BTreeSet;

use super::{
    Gap, HAS_OBJECTS,
    package::{Package, resolve},
    symbols::in_font,
    word_styles::{Look, Styles},
    xml::Element,
};
use crate::{
    Reading,
    quoting::{BREAK, Hidden, STROKE, quoted, tracked},
};

/// What has words that are not read.
const EMBEDDED: [&str; 6] =
    ["a:blip", "v:imagedata", "w:object", "w:altChunk", "c:chart", "dgm:relIds"];
const DELETED: [&str; 2] = ["w:del", "w:moveFrom"];
const INSERTED: [&str; 2] = ["w:ins", "w:moveTo"];

/// What is read after the paragraph that it is in.
#[derive(Default)]
struct Apart {
    boxes: Vec<String>,
    hidden: Hidden,
}

#[derive(Clone, Copy)]
struct Context<'a> {
    styles: &'a Styles<'a>,
    /// The tracked changes that this reading leaves out.
    without: [&'static str; 2],
    paragraph: Option<&'a Element>,
    look: Look<'a>,
    is_deleted: bool,
    is_inserted: bool,
    /// Whether it is in a hidden row, or is the prompt of a field that is not filled in.
    is_apart: bool,
}

pub fn read(mut package: Package, path: &str, main: Element) -> Result<Reading, Gap> {
    let (relationships, folder) =
        (package.relationships(path)?, path.rsplit_once('/').map_or("", |it| it.0));
    let related = |role: &str| {
        let listed = relationships.iter().find(|it| it.role == role);
        listed.map_or_else(|| resolve(folder, &format!("{role}.xml")), |it| it.path.clone())
    };
    let margins = main.find(&["w:headerReference", "w:footerReference"]).into_iter();
    let margins = margins
        .filter_map(|it| relationships.iter().find(|to| it.attribute("r:id") == Some(&to.id)));
    let margins = BTreeSet::from_iter(margins.map(|it| it.path.clone()));
    let mut roots = vec![main];
    for path in ["footnotes", "endnotes", "comments"].map(related).into_iter().chain(margins) {
        roots.push(package.root(&path)?);
    }
    let styles = package.root(&related("styles"))?;
    let styles = &Styles::of(&styles);
    let read = |without, element| {
        let (look, [is_deleted, is_inserted, is_apart]) = (Look::default(), [false; 3]);
        Context { styles, without, paragraph: None, look, is_deleted, is_inserted, is_apart }
            .passages_of(element)
    };
    let paragraphs = Vec::from_iter(roots.iter().flat_map(|it| it.find(&["w:p"])));
    let mut texts = Vec::from_iter(roots.iter().map(|it| read(DELETED, it)));
    // The guides to pronunciation stand above a paragraph's letters.
    texts.extend(
        paragraphs
            .iter()
            .map(|it| it.find(&["w:rt"]).into_iter().map(|it| read(DELETED, it)).collect()),
    );
    let cut =
        paragraphs.iter().filter(|it| it.find(&DELETED).iter().any(|it| !it.children.is_empty()));
    texts.extend(cut.map(|it| struck_words_of(&read(INSERTED, it))));
    let parts = texts.iter().flat_map(|it| it.split(BREAK)).filter(|it| !it.trim().is_empty());
    let mut reading = Reading::of(parts.map(String::from).collect());
    reading.note_gap(roots.iter().any(|it| !it.find(&EMBEDDED).is_empty()).then_some(HAS_OBJECTS));
    Ok(reading)
}

/// Each stretch of words with struck letters, by itself. Without their insertions, the others may say the opposite.
fn struck_words_of(text: &str) -> String {
    let words = Vec::from_iter(text.split_whitespace());
    Vec::from_iter(words.split(|it| !it.contains(STROKE)).map(|it| it.join(" "))).join(BREAK)
}

impl<'a> Context<'a> {
    /// An element's words, and then those that are tied to it and are no part of its sentences.
    fn passages_of(self, element: &'a Element) -> String {
        let paragraph = Some(element).filter(|it| it.name == "w:p").or(self.paragraph);
        let (inner, mut apart) = (Self { paragraph, ..self }, Apart::default());
        let own =
            String::from_iter(element.children.iter().map(|it| inner.words_of(it, &mut apart)));
        Vec::from_iter([own].into_iter().chain(apart.boxes).chain(apart.hidden.paragraphs()))
            .join(BREAK)
    }

    fn words_of(self, element: &'a Element, apart: &mut Apart) -> String {
        let text = match &*element.name {
            "w:t" | "w:delText" => in_font(&element.text, self.look.font),
            "m:t" | "a:t" => return tracked(element.text.clone(), self.is_inserted),
            "w:sym" => {
                let code =
                    element.attribute("w:char").and_then(|it| u32::from_str_radix(it, 16).ok());
                let char = code.and_then(char::from_u32).unwrap_or('\u{f000}');
                in_font(&char.to_string(), element.attribute("w:font").unwrap_or_default())
            }
            "w:ffData" => choice_of(element).unwrap_or_default().into(),
            "w:tab" | "w:ptab" | "w:br" | "w:cr" => " ".into(),
            "w:noBreakHyphen" => "-".into(),
            "w:p" => return self.passages_of(element) + BREAK,
            // A text box, a paragraph of a shape, and lettering such as a watermark.
            "w:txbxContent" | "a:p" | "v:textpath" => {
                let lettering = element.attribute("string").map(String::from);
                apart.boxes.push(lettering.unwrap_or_else(|| self.passages_of(element)));
                return String::new();
            }
            name if name == "w:rt" || self.without.contains(&name) => return String::new(),
            _ => {
                let inner = self.within(element);
                return element.children.iter().map(|it| inner.words_of(it, apart)).collect();
            }
        };
        let words = quoted(&text, self.look.script, self.is_deleted || self.look.is_struck);
        apart.hidden.sift(tracked(words, self.is_inserted), self.is_apart || self.look.is_hidden)
    }

    fn within(self, element: &'a Element) -> Self {
        if element.name == "w:r" {
            return Self { look: self.styles.look(element, self.paragraph), ..self };
        }
        let is =
            |properties, flag| element.child(properties).and_then(|it| it.flag(flag)) == Some(true);
        Self {
            is_apart: self.is_apart || is("w:trPr", "w:hidden") || is("w:sdtPr", "w:showingPlcHdr"),
            is_deleted: self.is_deleted || DELETED.contains(&&*element.name),
            is_inserted: self.is_inserted || INSERTED.contains(&&*element.name),
            ..self
        }
    }
}

/// What a form's box or list shows.
fn choice_of(form: &Element) -> Option<&str> {
    if let Some(tick) = form.child("w:checkBox") {
        return Some(if tick.flag("w:checked").or(tick.flag("w:default")) == Some(true) {
            "☒"
        } else {
            "☐"
        });
    }
    let list = form.child("w:ddList")?;
    let chosen = list
        .value(&["w:result"])
        .or(list.value(&["w:default"]))
        .map_or(Some(0), |it| it.parse().ok())?;
    list.find(&["w:listEntry"]).get(chosen)?.value(&[])
}
