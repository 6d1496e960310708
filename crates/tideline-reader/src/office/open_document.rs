//! The words of a text, a spreadsheet or a presentation of LibreOffice. Its cells hold what they show.

use std::collections::{HashMap, HashSet};

use super::{Gap, HAS_OBJECTS, package::Package, spreadsheet::CELL_BREAK, xml::Element};
use crate::{
    Reading,
    quoting::{BREAK, Hidden, Script, paragraphs_of, quoted, tracked},
};

/// What is tied to a paragraph, and is no part of its sentences.
const APART: [&str; 4] = ["text:note-body", "office:annotation", "draw:frame", "text:ruby-text"];
/// Styles can be based on each other in a ring.
const LONGEST_CHAIN: usize = 64;

#[derive(Clone, Copy, Default)]
struct Look {
    is_struck: bool,
    is_hidden: bool,
    script: Option<Script>,
}

#[derive(Default)]
struct Document<'a> {
    styles: HashMap<&'a str, &'a Element>,
    /// The ids of the tracked insertions, and of those that have begun and not ended.
    insertions: HashSet<&'a str>,
    open_insertions: HashSet<&'a str>,
    apart: Vec<String>,
    hidden: Hidden,
}

pub fn read(mut package: Package) -> Result<Reading, Gap> {
    let roots = [package.root("content.xml")?, package.root("styles.xml")?];
    let styles = roots.iter().flat_map(|it| it.find(&["style:style"]));
    let styles = styles.filter_map(|it| Some((it.attribute("style:name")?, it))).collect();
    let changes = roots.iter().flat_map(|it| it.find(&["text:changed-region"]));
    let insertions = changes.filter(|it| it.child("text:insertion").is_some());
    let insertions =
        insertions.filter_map(|it| it.attribute("text:id").or(it.attribute("xml:id"))).collect();
    let (mut document, mut reading) =
        (Document { styles, insertions, ..Document::default() }, Reading::default());
    let sheets = roots[0].find(&["office:spreadsheet"]);
    for sheet in sheets.iter().flat_map(|it| it.find(&["table:table"])) {
        document.add_sheet(sheet, &mut reading);
    }
    let bodies = roots[0].find(&["office:text", "office:presentation", "office:drawing"]);
    let margins =
        roots[1].find(&["office:master-styles"]).into_iter().filter(|_| sheets.is_empty());
    for body in bodies.into_iter().chain(margins) {
        reading.parts.extend(paragraphs_of(&document.words_of(body, Look::default())));
    }
    reading.parts.extend(paragraphs_of(&document.apart.join(BREAK)));
    reading.parts.extend(document.hidden.paragraphs());
    let objects = roots[0].find(&["draw:image", "draw:object", "draw:object-ole"]);
    reading.note_gap((!objects.is_empty()).then_some(HAS_OBJECTS));
    Ok(reading)
}

impl Document<'_> {
    fn add_sheet(&mut self, sheet: &Element, reading: &mut Reading) {
        let (name, mut number) = (sheet.attribute("table:name").unwrap_or_default(), 1_u64);
        reading.parts.push(name.into());
        for row in sheet.find(&["table:table-row"]) {
            let cells = row
                .children
                .iter()
                .map(|it| self.words_of(it, Look::default()).trim().replace(BREAK, " "));
            let cells = Vec::from_iter(cells.filter(|it| !it.is_empty()));
            if !cells.is_empty() {
                reading.push(cells.join(CELL_BREAK), format!("{name}, row {number}"));
            }
            let repeats =
                row.attribute("table:number-rows-repeated").and_then(|it| it.parse().ok());
            number = number.saturating_add(repeats.unwrap_or(1));
        }
    }

    fn words_of(&mut self, element: &Element, outer: Look) -> String {
        let (name, look) = (&*element.name, self.look_of(element, outer));
        if let Some(&id) =
            element.attribute("text:change-id").and_then(|it| self.insertions.get(it))
        {
            _ = match name {
                "text:change-start" => self.open_insertions.insert(id),
                _ => self.open_insertions.remove(id),
            };
        }
        let own = match name {
            "text:s" | "text:tab" | "text:line-break" => " ",
            "office:change-info" | "dc:creator" | "dc:date" | "meta:creator-initials" => {
                return String::new();
            }
            _ => &element.text,
        };
        let own =
            tracked(quoted(own, look.script, look.is_struck), !self.open_insertions.is_empty());
        let mut words = self.hidden.sift(own, look.is_hidden);
        element.children.iter().for_each(|it| words += &self.words_of(it, look));
        if APART.contains(&name) {
            self.apart.push(std::mem::take(&mut words));
        }
        if matches!(name, "text:p" | "text:h") { words + BREAK } else { words }
    }

    fn look_of(&self, element: &Element, outer: Look) -> Look {
        let style = |name: Option<&str>| self.styles.get(name?).copied();
        let own =
            style(element.attribute("text:style-name").or(element.attribute("table:style-name")));
        let property = |name| {
            let chain =
                std::iter::successors(own, |it| style(it.attribute("style:parent-style-name")));
            chain
                .take(LONGEST_CHAIN)
                .find_map(|it| it.child("style:text-properties")?.attribute(name))
        };
        let position = property("style:text-position").map(|it| match it.as_bytes() {
            [b'0', ..] => None,
            [b'-', ..] | [b's', b'u', b'b', ..] => Some(Script::Lowered),
            _ => Some(Script::Raised),
        });
        let is_struck = property("style:text-line-through-style").map(|it| it != "none");
        Look {
            is_struck: is_struck.unwrap_or(outer.is_struck) || element.name == "text:deletion",
            is_hidden: outer.is_hidden || property("text:display") == Some("none"),
            script: if element.name == "text:note-citation" {
                Some(Script::Raised)
            } else {
                position.unwrap_or(outer.script)
            },
        }
    }
}
