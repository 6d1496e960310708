//! What was filled in on a form, or written on a page afterwards. A PDF keeps that apart from its text.

use hayro_interpret::hayro_syntax::{
    object::{Array, Dict, Name, Object},
    page::Page,
};

use super::text_of;

/// Fields can be each other's parents in a ring.
const DEEPEST_FIELD: usize = 32;

fn annotations<'a>(page: &Page<'a>) -> impl Iterator<Item = Dict<'a>> {
    let listed = page.raw().get::<Array>("Annots");
    listed.map(|it| Vec::from_iter(it.filter_iter::<Dict>())).unwrap_or_default().into_iter()
}

pub fn has_pinned_file(page: &Page) -> bool {
    annotations(page).any(|it| it.contains_key("FS"))
}

pub fn words_on(page: &Page) -> Vec<String> {
    let mut words = Vec::new();
    // A pop-up repeats the note that it belongs to.
    let is_popup = |it: &Dict| it.get::<Name>("Subtype").is_some_and(|it| it.as_str() == "Popup");
    for annotation in annotations(page).filter(|it| !is_popup(it)) {
        let inherited = |key: &str| {
            let line =
                std::iter::successors(Some(annotation.clone()), |it| it.get::<Dict>("Parent"));
            line.take(DEEPEST_FIELD).find_map(|it| it.get::<Object>(key))
        };
        // A list's option may have a code, and the words that are shown for it.
        let options = inherited("Opt").and_then(Object::into_array);
        let options = options.iter().flat_map(|it| it.filter_iter::<Object>()).map(strings_in);
        let options = Vec::from_iter(options);
        for value in inherited("V").into_iter().flat_map(strings_in) {
            let option = options.iter().find(|it| it.first() == Some(&value));
            words.push(option.and_then(|it| it.last().cloned()).unwrap_or(value));
        }
        words.extend(annotation.get::<Object>("Contents").into_iter().flat_map(strings_in));
    }
    words.retain(|it| !it.is_empty());
    words
}

fn strings_in(object: Object) -> Vec<String> {
    let one = |object: Object| Some(text_of(object.into_string()?.as_bytes()));
    match object {
        Object::Array(array) => array.filter_iter::<Object>().filter_map(one).collect(),
        other => Vec::from_iter(one(other)),
    }
}
