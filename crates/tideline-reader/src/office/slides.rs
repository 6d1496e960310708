//! The words of a PowerPoint file: its slides, and the notes and comments on each.

use super::{Gap, HAS_OBJECTS, package::Package, xml::Element};
use crate::{
    Reading,
    quoting::{Script, quoted},
};

const OBJECTS: [&str; 4] = ["a:blip", "c:chart", "dgm:relIds", "p:oleObj"];

pub fn read(mut package: Package, path: &str, root: &Element) -> Result<Reading, Gap> {
    let (relationships, mut reading) = (package.relationships(path)?, Reading::default());
    for (number, listed) in (1..).zip(root.find(&["p:sldId"])) {
        let slide = relationships.iter().find(|it| Some(&*it.id) == listed.attribute("r:id"));
        let Some(slide) = slide else { continue };
        let mut beside = package.relationships(&slide.path)?;
        beside.retain(|it| ["notesSlide", "comments"].contains(&&*it.role));
        for path in [&slide.path].into_iter().chain(beside.iter().map(|it| &it.path)) {
            let root = package.root(path)?;
            reading.note_gap((!root.find(&OBJECTS).is_empty()).then_some(HAS_OBJECTS));
            let comments = root.find(&["p:text"]).into_iter().map(Element::all_text);
            for words in paragraphs_in(&root).into_iter().chain(comments) {
                reading.push(words, format!("slide {number}"));
            }
        }
    }
    Ok(reading)
}

/// The paragraphs of the shapes in a part.
pub fn paragraphs_in(root: &Element) -> Vec<String> {
    let run = |run: &Element| {
        let property = |name| run.child("a:rPr").and_then(|it| it.attribute(name));
        let script = property("baseline").filter(|it| !it.starts_with('0'));
        let script =
            script.map(|it| if it.starts_with('-') { Script::Lowered } else { Script::Raised });
        let text = run.child("a:t").map_or(" ", |it| &it.text);
        quoted(text, script, property("strike").is_some_and(|it| it != "noStrike"))
    };
    let words =
        |it: &Element| String::from_iter(it.find(&["a:r", "a:fld", "a:br"]).into_iter().map(run));
    root.find(&["a:p"]).into_iter().map(words).filter(|it| !it.trim().is_empty()).collect()
}
