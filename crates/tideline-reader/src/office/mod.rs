//! The files of Office and of LibreOffice, and other archives.

mod binary_word;
mod open_document;
mod outlook;
mod package;
mod slides;
mod spreadsheet;
mod symbols;
mod word;
mod word_styles;
mod xml;

use std::io::{Cursor, Read};

use cfb::CompoundFile;

use self::package::Package;
use crate::{Context, DAMAGED, Reading, limits};

/// Why a file cannot be read.
type Gap = &'static str;

const HAS_OBJECTS: &str = "has pictures, charts or other files in it";

pub fn read_zipped(file: &[u8], context: Context) -> Result<Reading, Gap> {
    let mut package = Package::open(file)?;
    let listed = package.relationships("")?.into_iter().find(|it| it.role == "officeDocument");
    let usual = ["word/document.xml", "xl/workbook.xml", "xl/workbook.bin"].map(String::from);
    let mut paths = listed.map(|it| it.path).into_iter().chain(usual);
    let Some(main) = paths.find(|it| package.index_of(it).is_some()) else {
        return match package.index_of("content.xml").and(package.index_of("mimetype")) {
            Some(_) => open_document::read(package),
            None => Ok(read_archive(package, context)),
        };
    };
    if main.to_lowercase().starts_with("xl/") {
        return spreadsheet::read_zipped(file, package, &main);
    }
    match package.root(&main)? {
        root if root.name == "w:document" => word::read(package, &main, root),
        root if root.name == "p:presentation" => slides::read(package, &main, &root),
        _ => Err("is a file of Office of a kind that is not read"),
    }
}

fn read_archive(mut package: Package, context: Context) -> Reading {
    let (mut reading, names) = (Reading::default(), package.names.clone());
    let is_file = |name: &str| !name.ends_with('/') && !name.starts_with("__MACOSX/");
    let mut files = names.iter().enumerate().filter(|(_, name)| is_file(name));
    for (index, name) in files.by_ref().take(limits::INNER_FILES) {
        match package.unpack(index) {
            Ok(file) => context.add_inner(&mut reading, "a file", name, file),
            Err(gap) => reading.note_gap(Some(format!("has a file that {gap}"))),
        }
    }
    reading.note_gap(files.next().map(|_| format!("has more than {} files", limits::INNER_FILES)));
    reading
}

/// A file of Office 97 to 2003 or of Outlook, which is a small file system.
struct Compound<'a>(CompoundFile<Cursor<&'a [u8]>>);

impl Compound<'_> {
    fn stream(&mut self, path: &str) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        self.0.open_stream(path).ok()?.take(limits::UNPACKED_BYTES).read_to_end(&mut bytes).ok()?;
        Some(bytes)
    }
}

pub fn read_compound(file: &[u8], context: Context) -> Result<Reading, Gap> {
    let mut compound = Compound(CompoundFile::open(Cursor::new(file)).map_err(|_| DAMAGED)?);
    let has = |name| compound.0.exists(name);
    if has("/Workbook") || has("/Book") {
        spreadsheet::read_binary(file)
    } else if has("/WordDocument") {
        binary_word::read(&mut compound)
    } else if has("/__properties_version1.0") {
        Ok(outlook::read(&mut compound, "", context))
    } else {
        Err("is in a format of Office that is not read, such as .ppt, or is locked")
    }
}
