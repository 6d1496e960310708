//! The words of a web page, or of an e-mail that is written as one. It is only parsed: nothing in it is run
//! or fetched.

use html5gum::{DefaultEmitter, StartTag, Token, Tokenizer};

use crate::{
    Reading, limits,
    quoting::{BREAK, Hidden, Script, paragraphs_of, quoted, tracked},
    style_sheet::{Style, StyleSheet},
};

const BLOCKS: &str = "p div li tr h1 h2 h3 h4 h5 h6 hr title blockquote dd dt pre section article \
                      aside nav main header footer address caption figcaption summary center";
const SPACED: &str = "br td th option button";
const VOID: &str = "area base br col embed hr img input link meta param source track wbr";
const FIRST_TAGS: &str = "html head body meta title div p table h1";
/// Word moves text up or down by its offset from the top. Less than this does not read as raised.
const SHIFT_POINTS: f32 = 2.0;

/// What an element passes on to those inside it.
#[derive(Clone, Default)]
struct Element {
    tag: String,
    is_struck: bool,
    is_inserted: bool,
    script: Option<Script>,
    is_hidden: bool,
    is_guide: bool,
    /// The condition on it, if it is a style sheet.
    media: String,
}

#[derive(Default)]
struct Page {
    sheet: StyleSheet,
    open: Vec<Element>,
    words: String,
    hidden: Hidden,
    /// The guides to pronunciation that stand above letters.
    guides: String,
    has_words: bool,
}

/// Whether a text begins as a page does. A saved one may have comments or a declaration first.
pub fn is_page(text: &str) -> bool {
    let mut rest = text.trim_start();
    while let Some(after) = [("<!--", "-->"), ("<?xml", ">")]
        .into_iter()
        .find_map(|(start, end)| rest.strip_prefix(start)?.split_once(end))
    {
        rest = after.1.trim_start();
    }
    let start = rest[..rest.floor_char_boundary(20)].to_lowercase();
    let tag = start.strip_prefix('<').and_then(|it| it.split_once([' ', '\t', '\r', '\n', '>']));
    start.starts_with("<!doctype html") || tag.is_some_and(|(tag, _)| is_among(tag, FIRST_TAGS))
}

pub fn read(html: &str) -> Reading {
    let (mut page, mut emitter) = (Page::default(), DefaultEmitter::default());
    emitter.naively_switch_states(true);
    for token in Tokenizer::new_with_emitter(html, emitter).flatten() {
        match token {
            Token::StartTag(tag) => page.start(&tag),
            Token::EndTag(tag) => page.end(&String::from_utf8_lossy(&tag.name)),
            Token::String(text) => page.text(&String::from_utf8_lossy(&text)),
            _ => {}
        }
    }
    let mut reading = Reading::of(paragraphs_of(&[page.words, page.guides].join(BREAK)));
    reading.parts.extend(page.hidden.paragraphs());
    reading.note_gap(page.sheet.has_unread_rule.then_some("has styles that may strike out words"));
    reading
}

impl Page {
    fn start(&mut self, start: &StartTag<()>) {
        let tag = String::from_utf8_lossy(&start.name).into_owned();
        let attribute = |name: &str| {
            start.attributes.get(name.as_bytes()).map(|it| String::from_utf8_lossy(it).into_owned())
        };
        self.close_implied(&tag);
        let [classes, id, own, media] =
            ["class", "id", "style", "media"].map(|it| attribute(it).unwrap_or_default());
        let style = self.sheet.style_of(&tag, &classes, &id, &own);
        let outer = self.open.last().cloned().unwrap_or_default();
        // A style can take back the line of its own element, but a deletion stays one however it is drawn.
        let is_struck = match style.get("text-decoration") {
            "" => is_among(&tag, "s strike"),
            lines => lines.contains("line-through"),
        };
        self.open.push(Element {
            is_struck: outer.is_struck || is_struck || tag == "del",
            is_inserted: outer.is_inserted || tag == "ins",
            script: script_of(&tag, &style).or(outer.script),
            is_hidden: outer.is_hidden
                || attribute("hidden").is_some()
                || style.get("display") == "none"
                || style.get("mso-hide") == "all",
            is_guide: outer.is_guide || is_among(&tag, "rt rp"),
            media,
            tag: tag.clone(),
        });
        self.mark(&tag);
        if is_among(&tag, VOID) || self.open.len() > limits::DEEPEST_ELEMENT {
            self.open.pop();
        }
    }

    /// Some elements end where the next begins.
    fn close_implied(&mut self, tag: &str) {
        let ended = match tag {
            "li" => "li p",
            "dd" | "dt" => "dd dt p",
            "tr" => "tr td th p",
            "td" | "th" => "td th p",
            "rt" | "rp" => "rt rp",
            "option" => "option",
            "body" => "head",
            _ if is_among(tag, BLOCKS) || is_among(tag, "table ul ol") => "p",
            _ => "",
        };
        while self.open.pop_if(|it| is_among(&it.tag, ended)).is_some() {}
    }

    fn end(&mut self, tag: &str) {
        self.mark(tag);
        if let Some(depth) = self.open.iter().rposition(|it| it.tag == tag) {
            self.open.truncate(depth);
        }
    }

    fn mark(&mut self, tag: &str) {
        if is_among(tag, BLOCKS) {
            self.write(BREAK.into());
        } else if is_among(tag, SPACED) {
            self.write(" ".into());
        }
    }

    fn text(&mut self, text: &str) {
        let element = self.open.last().cloned().unwrap_or_default();
        match &*element.tag {
            "style" => self.sheet.add(text, self.has_words, &element.media),
            "script" => {}
            _ if element.is_guide => self.guides += text,
            tag => {
                self.has_words |= tag != "title" && !text.trim().is_empty();
                let words = quoted(text, element.script, element.is_struck);
                self.write(tracked(words, element.is_inserted));
            }
        }
    }

    fn write(&mut self, words: String) {
        self.words += &self.hidden.sift(words, self.open.last().is_some_and(|it| it.is_hidden));
    }
}

fn script_of(tag: &str, style: &Style) -> Option<Script> {
    let is_moved = tag == "span" && style.get("position") == "relative";
    let down = style.get("top").strip_suffix("pt").and_then(|it| it.parse().ok());
    match (style.get("vertical-align"), tag, down.filter(|_| is_moved).unwrap_or(0.0)) {
        ("super", ..) => Some(Script::Raised),
        ("sub", ..) | (_, "sub", _) => Some(Script::Lowered),
        (_, "sup", _) => Some(Script::Raised),
        (.., down) if down <= -SHIFT_POINTS => Some(Script::Raised),
        (.., down) => (down >= SHIFT_POINTS).then_some(Script::Lowered),
    }
}

fn is_among(tag: &str, tags: &str) -> bool {
    tags.split_ascii_whitespace().any(|it| it == tag)
}
