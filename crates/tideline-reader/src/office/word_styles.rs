//! What a Word file's styles make of a run. A style can strike a word out, hide it or raise it.

use std::collections::HashMap;

use super::xml::Element;
use crate::quoting::Script;

/// Styles can be based on each other in a ring.
const LONGEST_CHAIN: usize = 64;
/// Text that is moved this many half-points from the line reads as raised or lowered.
const SHIFT_HALF_POINTS: f32 = 4.0;

#[derive(Clone, Copy, Default)]
pub struct Look<'a> {
    pub is_struck: bool,
    pub is_hidden: bool,
    pub script: Option<Script>,
    pub font: &'a str,
}

pub struct Styles<'a> {
    by_id: HashMap<&'a str, &'a Element>,
    /// The id of the style of a paragraph that names none.
    usual: Option<&'a str>,
    /// The properties of a run that no style speaks of.
    defaults: Vec<&'a Element>,
}

impl<'a> Styles<'a> {
    pub fn of(root: &'a Element) -> Self {
        let all = root.find(&["w:style"]);
        let is_usual = |it: &&&Element| {
            it.attribute("w:type") == Some("paragraph")
                && matches!(it.attribute("w:default"), Some("1" | "true"))
        };
        Self {
            by_id: all.iter().filter_map(|&it| Some((it.attribute("w:styleId")?, it))).collect(),
            usual: all.iter().find(is_usual).and_then(|it| it.attribute("w:styleId")),
            defaults: root
                .find(&["w:rPrDefault"])
                .iter()
                .filter_map(|it| it.child("w:rPr"))
                .collect(),
        }
    }

    /// The run properties of a style and of those that it is based on, the nearest first.
    fn chain(&self, id: Option<&str>) -> Vec<&'a Element> {
        let style = |id: Option<&str>| self.by_id.get(id?).copied();
        let chain = std::iter::successors(style(id), |it| style(it.value(&["w:basedOn"])));
        chain.take(LONGEST_CHAIN).filter_map(|it| it.child("w:rPr")).collect()
    }

    pub fn look(&self, run: &'a Element, paragraph: Option<&Element>) -> Look<'a> {
        let own = run.child("w:rPr");
        let outer = paragraph.and_then(|it| it.value(&["w:pPr", "w:pStyle"])).or(self.usual);
        let layers = [self.chain(run.value(&["w:rPr", "w:rStyle"])), self.chain(outer)];
        let all = || own.iter().chain(layers.iter().flatten()).chain(&self.defaults).copied();
        let value = |name| all().find_map(|it| it.value(&[name]));
        // The styles of the run and of the paragraph each switch these over, so two cancel out.
        let toggled = |name| {
            let nearest = |layer: &Vec<&Element>| layer.iter().find_map(|it| it.flag(name));
            let flags = Vec::from_iter(layers.iter().filter_map(nearest));
            let times = flags.iter().filter(|&&it| it).count();
            own.and_then(|it| it.flag(name)).unwrap_or(match nearest(&self.defaults) {
                Some(true) => times > 0 || flags.is_empty(),
                _ => times % 2 == 1,
            })
        };
        let half_points = |it: &str| match it.strip_suffix("pt") {
            Some(points) => points.parse().ok().map(|it: f32| it * 2.0),
            None => it.parse().ok(),
        };
        let script = match (
            value("w:vertAlign"),
            value("w:position").and_then(half_points).unwrap_or(0.0),
        ) {
            (Some("superscript"), _) => Some(Script::Raised),
            (Some("subscript"), _) => Some(Script::Lowered),
            (_, shift) if shift >= SHIFT_HALF_POINTS => Some(Script::Raised),
            (_, shift) => (shift <= -SHIFT_HALF_POINTS).then_some(Script::Lowered),
        };
        let mut fonts = all().filter_map(|it| it.child("w:rFonts"));
        Look {
            is_struck: toggled("w:strike")
                || all().find_map(|it| it.flag("w:dstrike")) == Some(true),
            is_hidden: toggled("w:vanish"),
            script,
            font: fonts
                .find_map(|it| it.attribute("w:ascii").or(it.attribute("w:asciiTheme")))
                .unwrap_or_default(),
        }
    }
}
