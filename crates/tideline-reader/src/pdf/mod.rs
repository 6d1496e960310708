//! The words of a PDF, page by page. No picture is decoded.

mod annotations;
mod lines;
mod painting;

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use hayro_interpret::{
    Context, InterpreterCache, InterpreterSettings, InterpreterWarning, RenderContent,
    hayro_syntax::{
        Pdf,
        object::{Dict, dict::keys},
        page::Page,
    },
    interpret_page,
    kurbo::{Affine, Rect},
};

use self::painting::Painting;
use crate::{BYTE_ORDER_MARK, DAMAGED, Reading, limits};

/// Pictures that fill this share of a page are more than a logo or a signature.
const SCANNED_SHARE: f64 = 0.1;

/// Where a PDF begins in a file, if it is one. Web portals send some with a line end first.
pub fn start_of(file: &[u8]) -> Option<usize> {
    let rest = file.strip_prefix(BYTE_ORDER_MARK).unwrap_or(file);
    let blank =
        rest.iter().take(1024).take_while(|it| it.is_ascii_whitespace() || **it == 0).count();
    rest[blank..].starts_with(b"%PDF-").then_some(file.len() - rest.len() + blank)
}

pub fn read(file: Vec<u8>) -> Reading {
    let Ok(pdf) = Pdf::new(file) else { return Reading::unread(DAMAGED) };
    let lacks_font = Arc::new(AtomicBool::new(false));
    let told = lacks_font.clone();
    let settings = InterpreterSettings {
        render_content: RenderContent::PAGE,
        warning_sink: Arc::new(move |warning| {
            told.fetch_or(
                matches!(warning, InterpreterWarning::UnsupportedFont),
                Ordering::Relaxed,
            );
        }),
        ..InterpreterSettings::default()
    };
    let (cache, mut parts, mut text_bytes) = (InterpreterCache::new(), Vec::new(), 0);
    let (mut is_damaged, mut has_scan, mut has_files) =
        (pdf.pages().is_empty(), false, has_files(&pdf));
    for page in pdf.pages().iter() {
        let mut painting = Painting::default();
        let paint = AssertUnwindSafe(|| {
            let area = Rect::new(0.0, 0.0, 1.0, 1.0);
            let mut context =
                Context::new(Affine::IDENTITY, area, &cache, pdf.xref(), settings.clone());
            interpret_page(page, &mut context, &mut painting);
        });
        is_damaged |= catch_unwind(paint).is_err() || has_lost_contents(page);
        let (width, height) = page.base_dimensions();
        has_scan |= !painting.is_recognised
            && painting.pictured_area >= SCANNED_SHARE * f64::from(width * height);
        has_files |= annotations::has_pinned_file(page);
        let words =
            [lines::words_of(painting.glyphs)].into_iter().chain(annotations::words_on(page));
        parts.push(Vec::from_iter(words).join("\n"));
        text_bytes += parts.last().map_or(0, String::len);
        if text_bytes > limits::TEXT_BYTES {
            break;
        }
    }
    let any_page = |is: fn(&str) -> bool| parts.iter().any(|it| is(it));
    let gaps = [
        (is_damaged, DAMAGED),
        (
            lacks_font.load(Ordering::Relaxed) || any_page(has_untold_letters),
            "has letters that cannot be told from its fonts",
        ),
        // A page with no text may be a scan among pages that were typed.
        (any_page(|it| it.trim().is_empty()), "has pages without text, as a scan does"),
        (has_files, "has other files or an XFA form in it"),
        (
            any_page(|it| it.contains(is_reordered)),
            "is in a script whose letters a PDF may keep out of order",
        ),
        (has_scan, "has large pictures, which may be scans"),
    ];
    let gap = gaps.into_iter().find(|it| it.0).map(|it| it.1.into());
    Reading { gap, ..Reading::of(parts) }
}

fn has_lost_contents(page: &Page) -> bool {
    page.raw().contains_key(keys::CONTENTS) && page.page_stream().is_none()
}

/// Whether it holds other files, as a portfolio does, or an XFA form.
fn has_files(pdf: &Pdf) -> bool {
    let catalogue = pdf.xref().get::<Dict>(pdf.xref().root_id()).unwrap_or_default();
    let has = |outer: &str, inner: &str| {
        catalogue.get::<Dict>(outer).is_some_and(|it| it.contains_key(inner))
    };
    has("Names", "EmbeddedFiles") || has("AcroForm", "XFA")
}

/// Whether it has letters whose font does not say which they are. One alone may be a bullet.
fn has_untold_letters(text: &str) -> bool {
    let is_private = |it| matches!(it, '\u{e000}'..='\u{f8ff}' | '\u{f0000}'..);
    let is_lost = |it| matches!(it, '\0' | char::REPLACEMENT_CHARACTER);
    let is_odd = |it: char| is_lost(it) || is_private(it) || it.is_control() && !it.is_whitespace();
    text.chars().zip(text.chars().skip(1)).any(|(one, next)| {
        is_odd(next) && (is_odd(one) || one.is_alphabetic()) || is_lost(one) && next.is_alphabetic()
    })
}

/// Arabic and the scripts of South Asia, whose joined letters and vowels a PDF keeps in the order of painting.
fn is_reordered(char: char) -> bool {
    matches!(char, '\u{620}'..='\u{64a}' | '\u{900}'..='\u{dff}' | '\u{1000}'..='\u{109f}' | '\u{1780}'..='\u{17ff}' | '\u{fb50}'..='\u{fdff}' | '\u{fe70}'..='\u{fefc}')
}

/// A string that is meant for people.
fn text_of(bytes: &[u8]) -> String {
    // It begins with a byte order mark, or is in an encoding that differs from this only in rare signs.
    encoding_rs::WINDOWS_1252.decode(bytes).0.into_owned()
}
