//! The rows of an Excel file. A figure is given as its cell shows it, and as it is stored if that differs.

use std::io::Cursor;

use calamine::{Data, Reader, SheetType, Style, Xls, Xlsb, Xlsx};

use super::{Gap, HAS_OBJECTS, package::Package, slides};
use crate::{DAMAGED, Reading, quoting::quoted};

pub const CELL_BREAK: &str = " | ";
/// Excel keeps so many digits of a figure.
const DIGITS: usize = 15;
/// The formats whose look depends on the reader's country.
const LOCAL_DATES: [u32; 2] = [14, 22];

type File<'a> = Cursor<&'a [u8]>;
/// The number of each cell's row, and its words.
type Cells = Vec<(u32, String)>;

pub fn read_zipped(file: &[u8], mut package: Package, main: &str) -> Result<Reading, Gap> {
    let mut reading = match main.ends_with(".bin") {
        true => read(Xlsb::new(Cursor::new(file)).map_err(|_| DAMAGED)?, plain_cells),
        false => read(Xlsx::new(Cursor::new(file)).map_err(|_| DAMAGED)?, styled_cells),
    };
    for path in package.names.clone() {
        let name = path.to_lowercase();
        let is_in = |folders: &[&str]| folders.iter().any(|it| name.starts_with(it));
        reading
            .note_gap(is_in(&["xl/media/", "xl/embeddings/", "xl/charts/"]).then_some(HAS_OBJECTS));
        if name.ends_with(".xml") && is_in(&["xl/comments", "xl/drawings/"]) {
            let root = package.root(&path)?;
            for note in root.find(&["comment"]) {
                let words = note.find(&["t"]).into_iter().map(|it| &*it.text).collect();
                reading.push(
                    words,
                    format!("a note on {}", note.attribute("ref").unwrap_or("a cell")),
                );
            }
            reading.parts.extend(slides::paragraphs_in(&root));
        }
    }
    Ok(reading)
}

pub fn read_binary(file: &[u8]) -> Result<Reading, Gap> {
    Ok(read(Xls::new(Cursor::new(file)).map_err(|_| DAMAGED)?, plain_cells))
}

fn read<'a, R: Reader<File<'a>>>(
    mut workbook: R,
    cells_of: fn(&mut R, &str) -> Option<Cells>,
) -> Reading {
    let mut reading = Reading::default();
    let sheets = workbook.sheets_metadata().iter().filter(|it| it.typ == SheetType::WorkSheet);
    for name in Vec::from_iter(sheets.map(|it| it.name.clone())) {
        let cells = cells_of(&mut workbook, &name);
        reading.note_gap(cells.is_none().then_some("has a sheet that could not be read"));
        reading.parts.push(name.clone());
        for row in cells.unwrap_or_default().chunk_by(|one, next| one.0 == next.0) {
            let words = Vec::from_iter(row.iter().map(|it| &*it.1)).join(CELL_BREAK);
            reading.push(words, format!("{name}, row {}", u64::from(row[0].0) + 1));
        }
    }
    reading
}

/// Only in the usual format can cells be read one by one, and with their styles.
fn styled_cells(workbook: &mut Xlsx<File>, sheet: &str) -> Option<Cells> {
    let (mut reader, mut cells) = (workbook.worksheet_cells_reader(sheet).ok()?, Cells::new());
    while let Some((cell, style)) = reader.next_cell_with_style_id().ok()? {
        let value = Data::from(cell.get_value().clone());
        if value != Data::Empty {
            cells.push((cell.get_position().0, words_of(&value, reader.styles().get(style))));
        }
    }
    Some(cells)
}

fn plain_cells<'a>(workbook: &mut impl Reader<File<'a>>, sheet: &str) -> Option<Cells> {
    let range = workbook.worksheet_range(sheet).ok()?;
    let top = range.start().unwrap_or_default().0;
    Some(range.used_cells().map(|(row, _, it)| (top + row as u32, words_of(it, None))).collect())
}

fn words_of(cell: &Data, style: Option<&Style>) -> String {
    let (stored, figure) = match cell {
        Data::Int(it) => (it.to_string(), Some(*it as f64)),
        // A sum such as 0.1 + 0.2 is stored with an error that nobody sees.
        Data::Float(it) => {
            (format!("{it:.*e}", DIGITS - 1).parse().unwrap_or(*it).to_string(), Some(*it))
        }
        Data::DateTime(it) if it.is_datetime() && it.as_f64() >= 1.0 => {
            let (year, month, day, hour, minute, ..) = it.to_ymd_hms_milli();
            let time = if (hour, minute) == (0, 0) {
                String::new()
            } else {
                format!(" {hour:02}:{minute:02}")
            };
            let is_from_1900 = calamine::ExcelDateTime::new(
                it.as_f64(),
                calamine::ExcelDateTimeType::DateTime,
                false,
            )
            .to_ymd_hms_milli()
                == it.to_ymd_hms_milli();
            (format!("{year}-{month:02}-{day:02}{time}"), is_from_1900.then(|| it.as_f64()))
        }
        Data::DateTime(it) => {
            let minutes = (it.as_f64() * 24.0 * 60.0).round() as i64;
            (format!("{}:{:02}", minutes / 60, (minutes % 60).abs()), None)
        }
        other => (other.to_string(), None),
    };
    let format = style.and_then(|it| it.number_format.as_ref()).filter(|it| {
        !it.format_code.eq_ignore_ascii_case("general")
            && !it.format_id.is_some_and(|id| LOCAL_DATES.contains(&id))
    });
    let shown = figure
        .zip(format)
        .and_then(|(figure, it)| ssfmt::format_default(figure, &it.format_code).ok());
    let words = match shown.as_deref().map(str::trim) {
        Some(shown) if shown.contains(&stored) => shown.into(),
        Some(shown) => format!("{shown} [{stored}]"),
        None => stored,
    };
    quoted(&words, None, style.and_then(|it| it.font.as_ref()).is_some_and(|it| it.strikethrough))
}
