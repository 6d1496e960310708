//! The XML of one part of a zipped file, as a tree whose names have their usual prefixes.

use std::collections::HashMap;

use quick_xml::{
    Reader,
    escape::unescape,
    events::{BytesStart, Event},
};

use super::Gap;
use crate::{DAMAGED, limits};

/// By how a namespace's address ends, in the strict and the transitional formats.
const PREFIXES: [(&str, &str); 12] = [
    ("/wordprocessingml/2006/main", "w"),
    ("/wordprocessingml/main", "w"),
    ("/officeDocument/2006/relationships", "r"),
    ("/officeDocument/relationships", "r"),
    ("/officeDocument/2006/math", "m"),
    ("/officeDocument/math", "m"),
    ("/drawingml/2006/main", "a"),
    ("/drawingml/main", "a"),
    ("/presentationml/2006/main", "p"),
    ("/presentationml/main", "p"),
    ("/markup-compatibility/2006", "mc"),
    (":vml", "v"),
];

/// An element, or if it has no name, the text between two.
#[derive(Default)]
pub struct Element {
    pub name: String,
    pub text: String,
    pub children: Vec<Self>,
    attributes: Vec<(String, String)>,
}

impl Element {
    pub fn attribute(&self, name: &str) -> Option<&str> {
        self.attributes.iter().find(|it| it.0 == name).map(|it| &*it.1)
    }

    pub fn child(&self, name: &str) -> Option<&Self> {
        self.children.iter().find(|it| it.name == name)
    }

    /// The `w:val` of the element at the end of a path of children.
    pub fn value(&self, path: &[&str]) -> Option<&str> {
        path.iter().try_fold(self, |outer, name| outer.child(name))?.attribute("w:val")
    }

    /// Whether a child switches something on or off, if it is there.
    pub fn flag(&self, name: &str) -> Option<bool> {
        Some(!matches!(self.child(name)?.attribute("w:val"), Some("0" | "false" | "off" | "none")))
    }

    /// The outermost elements inside it that have one of some names.
    pub fn find(&self, names: &[&str]) -> Vec<&Self> {
        let within = self.children.iter();
        within
            .flat_map(|it| if names.contains(&&*it.name) { vec![it] } else { it.find(names) })
            .collect()
    }

    /// All the text inside it.
    pub fn all_text(&self) -> String {
        [self.text.clone()].into_iter().chain(self.children.iter().map(Self::all_text)).collect()
    }

    /// The root of a part. This fails if the text stops short, since a part of it must not pass for the whole.
    pub fn parse(bytes: &[u8]) -> Result<Self, Gap> {
        let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
        let (mut reader, mut open) = (Reader::from_str(&text), vec![Self::default()]);
        let (mut prefixes, mut elements) = (HashMap::new(), 0);
        reader.config_mut().expand_empty_elements = true;
        loop {
            match reader.read_event().map_err(|_| DAMAGED)? {
                Event::Start(start) => {
                    elements += 1;
                    if open.len() > limits::DEEPEST_ELEMENT || elements > limits::ELEMENTS {
                        return Err(limits::TOO_LARGE);
                    }
                    open.push(Self::of(&start, &mut prefixes));
                }
                Event::End(_) => {
                    let element = open.pop().ok_or(DAMAGED)?;
                    open.last_mut().ok_or(DAMAGED)?.children.extend(element.without_alternatives());
                }
                Event::Text(text) => Self::add_text(&mut open, &text),
                Event::CData(text) => Self::add_text(&mut open, &text),
                Event::GeneralRef(name) => Self::add_text(
                    &mut open,
                    &unescape(&format!("&{};", &*name)).unwrap_or_default(),
                ),
                Event::Eof => break,
                _ => {}
            }
        }
        let outside = open.pop().filter(|_| open.is_empty() && !is_malformed).ok_or(DAMAGED)?;
        outside.children.into_iter().find(|it| !it.name.is_empty()).ok_or(DAMAGED)
    }

    fn of(start: &BytesStart, prefixes: &mut HashMap<String, &'static str>) -> Self {
        let written = start.attributes().flatten().map(|it| {
            (String::from(it.key.as_ref()), unescape(&it.value).unwrap_or_default().into_owned())
        });
        let mut attributes = Vec::from_iter(written);
        for (key, address) in &attributes {
            if let Some(prefix) = key.strip_prefix("xmlns").map(|it| it.trim_start_matches(':')) {
                let usual = PREFIXES.iter().find(|it| address.ends_with(it.0));
                prefixes.extend(usual.map(|it| (prefix.into(), it.1)));
            }
        }
        let usual = |name: &str| {
            let (prefix, local) = name.split_once(':').unwrap_or(("", name));
            prefixes.get(prefix).map_or_else(|| name.into(), |usual| format!("{usual}:{local}"))
        };
        attributes.iter_mut().filter(|it| it.0.contains(':')).for_each(|it| it.0 = usual(&it.0));
        Self { name: usual(start.name().as_ref()), attributes, ..Self::default() }
    }

    fn add_text(open: &mut [Self], text: &str) {
        let Some(parent) = open.last_mut() else { return };
        match parent.children.last_mut() {
            None => parent.text += text,
            Some(last) if last.name.is_empty() => last.text += text,
            Some(_) => parent.children.push(Self { text: text.into(), ..Self::default() }),
        }
    }

    /// Word writes some things twice. The version for older readers is plainer, but may lack the words.
    fn without_alternatives(self) -> Vec<Self> {
        if self.name != "mc:AlternateContent" {
            return vec![self];
        }
        let words = |name| {
            self.child(name)
                .map(|it| String::from_iter(it.find(&["w:t"]).iter().map(|it| &*it.text)))
        };
        let shown = words("mc:Choice").filter(|it| !it.is_empty());
        let is_older_as_good = self.child("mc:Fallback").is_some_and(|it| !it.children.is_empty())
            && (shown.is_none() || shown == words("mc:Fallback"));
        let chosen = if is_older_as_good { "mc:Fallback" } else { "mc:Choice" };
        self.children.into_iter().find(|it| it.name == chosen).map_or(Vec::new(), |it| it.children)
    }
}
