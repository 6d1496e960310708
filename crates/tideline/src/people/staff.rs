//! A bureau's list of staff, as a spreadsheet saves it: a name, a card and a team in each row.

use std::collections::{BTreeMap, BTreeSet};

use csv::{ReaderBuilder, StringRecord, Trim};
use tideline_core::Key;
use unicode_normalization::UnicodeNormalization;

use crate::{Kind, Problem, list, lookup, permissions::admission::Entrant};

/// What Excel puts between cells, by the country and the kind of file.
const SEPARATORS: [u8; 3] = [b',', b';', b'\t'];
/// How many bad rows an error names.
const ROWS_NAMED: usize = 10;

/// One row.
pub(super) struct Row {
    /// As the spreadsheet numbers it.
    pub number: usize,
    pub entrant: Entrant,
    pub team: String,
}

struct Columns {
    name: usize,
    card: usize,
    team: Option<usize>,
}

impl Columns {
    fn of(headings: &StringRecord) -> Option<Result<Self, Problem>> {
        let all = |wanted: &str| {
            Vec::from_iter(
                (0..headings.len()).filter(|&it| headings[it].eq_ignore_ascii_case(wanted)),
            )
        };
        let [name, card, team] = ["name", "card", "team"].map(all);
        let columns =
            Self { name: *name.first()?, card: *card.first()?, team: team.first().copied() };
        Some(match [name, card, team].iter().all(|it| it.len() < 2) {
            true => Ok(columns),
            false => Err(Kind::Invalid
                .because("two columns of the list have the same heading", "rename one")),
        })
    }
}

/// Every row. It fails if any is bad, and names those.
pub(super) fn read(text: &str) -> Result<Vec<Row>, Problem> {
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
    let table = SEPARATORS.into_iter().find_map(|separator| {
        let mut records = records(&text, separator).into_iter();
        let (columns, headings) = records.find_map(|(_, it)| Some((Columns::of(&it)?, it)))?;
        Some((columns, headings, records))
    });
    let (columns, headings, records) = table.ok_or_else(|| {
        let hint = "save it as CSV, with a row of headings: name, card, team";
        Kind::Invalid.because("the list has no columns called “name” and “card”", hint)
    })?;
    let (columns, mut rows, mut faults) = (columns?, Vec::<Row>::new(), Vec::new());
    let mut owners = BTreeMap::<Key, usize>::new();
    for (number, record) in
        records.filter(|(_, it)| it.iter().any(|it| !it.is_empty()) && *it != headings)
    {
        let row = read_row(number, &record, &columns, headings.len()).and_then(|row| {
            let earlier = row.entrant.keys.iter().find_map(|key| Some(&rows[*owners.get(key)?]));
            match earlier.filter(|it| it.entrant != row.entrant) {
                Some(other) => {
                    Err(format!("it has a key of row {}, under another name or card", other.number))
                }
                None => Ok(row),
            }
        });
        match row {
            Ok(row) => {
                owners.extend(row.entrant.keys.iter().map(|&key| (key, rows.len())));
                rows.push(row);
            }
            Err(cause) => faults.push(format!("row {number}: {cause}")),
        }
    }
    refuse(faults).map(|()| rows)
}

/// Fails if there are any `faults` in the rows.
pub(super) fn refuse(mut faults: Vec<String>) -> Result<(), Problem> {
    let unnamed = faults.len().saturating_sub(ROWS_NAMED);
    faults.truncate(ROWS_NAMED);
    faults.extend((unnamed > 0).then(|| format!("and {unnamed} more")));
    match faults.is_empty() {
        true => Ok(()),
        false => Err(Kind::Invalid.because(
            format!("nothing was done, since the list has a fault in {}", faults.join("; ")),
            "put that right, and give the list again",
        )),
    }
}

/// Each record, with the number of its row. A cell may have several lines, and an empty line is a row.
fn records(text: &str, separator: u8) -> Vec<(usize, StringRecord)> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).flexible(true).trim(Trim::All);
    let (mut records, mut number) = (Vec::new(), 0);
    for record in builder.from_reader(text.as_bytes()).into_records().flatten() {
        let start = record.position().map_or(0, |it| it.byte() as usize);
        number += 1 + text.bytes().skip(start).take_while(|&it| it == b'\n').count();
        records.push((number, record));
    }
    records
}

fn read_row(
    number: usize,
    record: &StringRecord,
    columns: &Columns,
    width: usize,
) -> Result<Row, String> {
    let cell = |column: usize| {
        Vec::from_iter(record.get(column).unwrap_or_default().split_whitespace()).join(" ")
    };
    if record.iter().skip(width).any(|it| !it.is_empty()) {
        return Err("it has more cells than there are headings".into());
    }
    let (name, card) = (cell(columns.name), cell(columns.card));
    if name.is_empty() || card.is_empty() {
        return Err(format!("it has no {}", if name.is_empty() { "name" } else { "card" }));
    }
    lookup::new_person_name(&name).map_err(|it| it.cause)?;
    let entrant = Entrant::read(&card, Some(name.clone())).map_err(|_| {
        format!("what {name} has for a card is cut short, mistyped, or no card or key")
    })?;
    Ok(Row { number, entrant, team: columns.team.map(cell).unwrap_or_default() })
}

/// The rows of one team, with each person once. Without a team they are all taken.
pub(super) fn of_team(mut rows: Vec<Row>, team: Option<&str>) -> Result<Vec<Row>, Problem> {
    let mut teams = Vec::from_iter(rows.iter().map(|it| format!("“{}”", it.team)));
    teams.sort();
    teams.dedup();
    let folded = |text: &str| String::from_iter(text.trim().nfkc()).to_lowercase();
    let letters = |text: &str| folded(text).replace(|it: char| !it.is_alphanumeric(), "");
    let is_in = |row: &Row| team.is_none_or(|it| folded(it) == folded(&row.team));
    let is_near = |row: &&Row| !is_in(row) && team.map(letters) == Some(letters(&row.team));
    let doubt = |row: &Row| {
        format!(
            "row {}: its team “{}” differs only by a mark from the one asked for",
            row.number, row.team
        )
    };
    refuse(rows.iter().filter(is_near).map(doubt).collect())?;
    let mut seen = BTreeSet::new();
    rows.retain(|row| is_in(row) && seen.insert(row.entrant.keys[0]));
    match team.filter(|_| rows.is_empty() && !teams.is_empty()) {
        Some(team) => Err(Kind::NotFound.because(
            format!("nobody on the list is in the team {team:?}"),
            format!("it has {}", list(&teams, "and")),
        )),
        None if rows.is_empty() => {
            Err(Kind::Invalid.because("the list has nobody on it", "add a row for each person"))
        }
        None => Ok(rows),
    }
}

#[cfg(test)]
mod tests {
    use tideline_core::Signer;

    use super::*;

    fn key(byte: u8) -> Key {
        Signer::from_seed([byte; 32]).key()
    }

    fn names(text: &str) -> Result<Vec<(usize, String)>, String> {
        let rows =
            read(text).and_then(|rows| of_team(rows, Some("courts"))).map_err(|it| it.cause)?;
        Ok(rows.into_iter().map(|it| (it.number, it.entrant.name.unwrap_or_default())).collect())
    }

    #[test]
    fn a_list_reads_alike_however_a_spreadsheet_saved_it() {
        let [one, two, three] = [1, 2, 3].map(key);
        let plain = format!(
            "name,card,team\n\"Roe, Zoë\",{one},courts\nAl,{two},city\nBo,{three},courts\n"
        );
        assert_eq!(names(&plain), Ok(vec![(2, "Roe, Zoë".into()), (4, "Bo".into())]));
        let excel = format!(
            "\u{feff}Staff, 2027;;;\r\n\r\nTEAM;Notes;Name ;Card\r\nCourts ;\"two\nlines\";Roe,\u{a0}Zoë;{one}\r\n;;;\r\n\r\n\
             courts;;Bo;{three};;\r\ncourts;;Bo;{three}\r\n;;;\r\n"
        );
        assert_eq!(names(&excel), Ok(vec![(4, "Roe, Zoë".into()), (7, "Bo".into())]));
        assert!(names(&plain.replace("city", "courts.")).unwrap_err().contains("row 3: its team"));
    }

    #[test]
    fn each_bad_row_is_named_even_in_another_team() {
        let [one, two] = [1, 2].map(key);
        let text = format!(
            "name,card,team\nAl,{one},courts\n\nBo,1.2E+63,city\nRoe, Cy,{two},x\nDi,{one},x\n,{two},x"
        );
        let cause = names(&text).unwrap_err();
        for fault in [
            "row 4: what Bo",
            "row 5: it has more",
            "row 6: it has a key of row 2",
            "row 7: it has no name",
        ] {
            assert!(cause.contains(fault), "{cause}");
        }
    }
}
