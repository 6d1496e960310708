//! As much of a web page's styles as can strike, hide, raise or lower its words.

use std::collections::HashMap;

const TELLING: [&str; 6] =
    ["display", "mso-hide", "text-decoration", "vertical-align", "position", "top"];
const ID_WEIGHT: u32 = 100;
const CLASS_WEIGHT: u32 = 10;

#[derive(Clone)]
struct Declaration {
    value: String,
    /// Of those for one property, the one whose weight is highest prevails, and then the latest.
    rank: (u32, u32),
}

/// The declaration that prevails for each of the properties that are [`TELLING`].
#[derive(Clone, Default)]
pub struct Style([Option<Declaration>; TELLING.len()]);

#[derive(Default)]
pub struct StyleSheet {
    /// Whether a rule that strikes some words could not be followed.
    pub has_unread_rule: bool,
    /// By selector: a tag, a class or an id, or a tag with one of those. No other is ever looked up.
    rules: HashMap<String, Style>,
    count: u32,
}

impl Style {
    pub fn get(&self, property: &str) -> &str {
        let found = TELLING.iter().zip(&self.0).find(|(name, _)| **name == property);
        found.and_then(|(_, it)| it.as_ref()).map_or("", |it| &it.value)
    }

    fn merge(&mut self, other: &Self) {
        for (own, other) in self.0.iter_mut().zip(&other.0) {
            if other.as_ref().map(|it| it.rank) > own.as_ref().map(|it| it.rank) {
                own.clone_from(other);
            }
        }
    }
}

impl StyleSheet {
    /// A sheet is late if it comes after words that it may apply to. `media` is the condition on all of it.
    pub fn add(&mut self, source: &str, is_late: bool, media: &str) {
        let mut css = without_comments(&source.to_lowercase());
        if !["", "all", "screen"].contains(&&*media.trim().to_lowercase()) {
            css = format!("@media {media}{{{css}}}");
        }
        let (mut depth, mut selectors) = (0, "");
        for piece in css.split_inclusive(['{', '}']) {
            let (text, opens) = (piece.trim_end_matches(['{', '}']), piece.ends_with('{'));
            if opens && depth == 0 {
                // A statement such as `@import` may come before the selectors.
                selectors = text.rsplit(';').next().unwrap_or_default().trim();
            }
            // A rule inside another is not followed, and one for print says nothing of the screen.
            let is_for_print = selectors.split_whitespace().eq(["@media", "print"]);
            self.has_unread_rule |= depth > 1 && !is_for_print && strikes(text);
            if !opens && depth == 1 {
                self.add_rule(selectors, text, is_late);
            }
            depth = if opens { depth + 1 } else { usize::saturating_sub(depth, 1) };
        }
    }

    /// An element's style, from the sheet and from its own attribute.
    pub fn style_of(&mut self, tag: &str, classes: &str, id: &str, own: &str) -> Style {
        let mut style = self.parse(&own.to_lowercase(), 2 * ID_WEIGHT);
        let names = classes.split_whitespace().map(|it| format!(".{it}")).chain([format!("#{id}")]);
        let selectors = names.flat_map(|it| [format!("{tag}{it}"), it]).chain([tag.into()]);
        for rule in selectors.filter_map(|it| self.rules.get(&it.to_lowercase())) {
            style.merge(rule);
        }
        style
    }

    fn add_rule(&mut self, selectors: &str, body: &str, is_late: bool) {
        for selector in selectors.split(',').map(str::trim) {
            let is_plain =
                |it: &str| it.chars().all(|it| it.is_alphanumeric() || "_-".contains(it));
            let is_simple = selector.splitn(2, ['.', '#']).all(is_plain);
            self.has_unread_rule |=
                (is_late || !is_simple) && !selector.starts_with('@') && strikes(body);
            if is_simple {
                let weight = ID_WEIGHT * u32::from(selector.contains('#'))
                    + CLASS_WEIGHT * u32::from(selector.contains('.'))
                    + u32::from(selector.starts_with(char::is_alphanumeric));
                let style = self.parse(body, weight);
                self.rules.entry(selector.into()).or_default().merge(&style);
            }
        }
    }

    fn parse(&mut self, body: &str, weight: u32) -> Style {
        let mut style = Style::default();
        for (property, value) in body.split(';').filter_map(|it| it.split_once(':')) {
            let property = property.trim().trim_end_matches("-line");
            let Some(nth) = TELLING.iter().position(|&it| it == property) else { continue };
            let (value, weight) = match value.split_once('!') {
                Some((value, _)) => (value, weight + 3 * ID_WEIGHT),
                None => (value, weight),
            };
            self.count += 1;
            let mut one = Style::default();
            one.0[nth] =
                Some(Declaration { value: value.trim().into(), rank: (weight, self.count) });
            style.merge(&one);
        }
        style
    }
}

fn strikes(body: &str) -> bool {
    body.contains("line-through")
}

fn without_comments(css: &str) -> String {
    let (mut kept, mut rest) = (String::new(), css);
    while let Some((before, comment)) = rest.split_once("/*") {
        kept += before;
        rest = comment.split_once("*/").map_or("", |it| it.1);
    }
    (kept + rest).replace("<!--", "").replace("-->", "")
}
