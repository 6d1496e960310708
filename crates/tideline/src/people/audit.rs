//! Who has a seat where, by this peer's own copies and the rolls that it holds. It asks nobody.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_core::{Key, appearance};
use tideline_node::unix_seconds;
use utoipa::{IntoParams, ToSchema};

use super::rolls::alias;
use crate::{Problem, Role, Service, Standing, kept::Text};

/// Whose seats to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AuditFilter {
    /// A name, or a whole key. By default, everyone's.
    pub who: Option<String>,
}

/// The seats that are open.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Audit {
    /// By dossier, and then by key.
    pub seats: Vec<AuditedSeat>,
}

/// One key's role in one dossier.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditedSeat {
    /// The dossier's id if it is here, and otherwise a hash of that.
    pub dossier: String,
    /// Its name, likewise.
    pub title: Option<String>,
    /// Whose key it is, by the list of staff or else by that dossier.
    pub name: Option<String>,
    /// The key.
    pub key: String,
    /// Its role.
    pub role: Role,
    /// Whether it is on this office's list of staff.
    pub in_staff: bool,
    /// Whether it is struck.
    pub is_struck: bool,
    /// The steward whose roll says so, or this peer.
    pub by: String,
    /// How long ago that was.
    pub age_s: u32,
}

/// The seats that this peer knows of.
pub async fn audit(service: &Service, AuditFilter { who }: AuditFilter) -> Result<Audit, Problem> {
    let (office, struck, me) =
        (service.affairs.office.get(), service.struck_keys(), service.peer.key());
    let seat = |dossier: &str, key: Key, role, by: Key| AuditedSeat {
        dossier: dossier.into(),
        title: None,
        name: office.staff.get(&Text(key)).cloned(),
        key: key.to_string(),
        role,
        in_staff: office.employs(key),
        is_struck: struck.contains(&key),
        by: by.to_string(),
        age_s: 0,
    };
    let (mut seats, held) = (Vec::new(), service.rolls_held().await?);
    let mut rolls =
        Vec::from_iter(held.iter().flat_map(|(&by, all)| all.iter().map(move |it| (by, it))));
    // The last roll of a steward who is removed comes late, from a copy that stops there.
    rolls.sort_by_key(|&(by, (_, roll))| {
        let is_member = matches!(roll.seats.get(&Text(by)), Some(Standing::Member(_)));
        (!struck.contains(&by), is_member, roll.received_at_s)
    });
    let mut latest = BTreeMap::from_iter(
        rolls.into_iter().map(|(by, (alias, roll))| (alias.clone(), (by, roll))),
    );
    // The copy of someone who is removed stops there.
    for summary in
        service.peer.glance().await.0.into_iter().filter(|it| it.complete && it.role.is_some())
    {
        let id = summary.id.to_string();
        let copy = service.copy(&id).await?;
        let view = copy.now();
        latest.remove(&alias(summary.id));
        for (key, role) in view.permissions().roster.members() {
            let seat = seat(&id, key, role.into(), me);
            let name = seat.name.or_else(|| view.person_name(key).map(String::from));
            seats.push(AuditedSeat { name, title: summary.title.clone(), ..seat });
        }
    }
    for (alias, (by, roll)) in latest {
        let age_s = unix_seconds().saturating_sub(roll.received_at_s);
        for (key, standing) in &roll.seats {
            if let &Standing::Member(role) = standing {
                seats.push(AuditedSeat { age_s, ..seat(&alias, key.0, role, by) });
            }
        }
    }
    if let Some(who) = who {
        let is_named = |it: &AuditedSeat| {
            it.name.as_ref().is_some_and(|name| appearance::is_same_name(name, &who))
        };
        seats.retain(|it| it.key.eq_ignore_ascii_case(&who) || is_named(it));
    }
    Ok(Audit { seats })
}

impl Audit {
    /// As a spreadsheet opens it. No name becomes a formula, and no key a number.
    pub fn to_csv(&self) -> Result<Vec<u8>, Problem> {
        let mut sheet = csv::Writer::from_writer("\u{feff}".as_bytes().to_vec());
        let headings =
            ["dossier", "title", "name", "key", "role", "in_staff", "is_struck", "by", "age_s"];
        sheet.write_record(headings).map_err(Problem::unexpected)?;
        for AuditedSeat { dossier, title, name, key, role, in_staff, is_struck, by, age_s } in
            &self.seats
        {
            let [title, name] = [title, name].map(|it| as_text(it.as_deref().unwrap_or_default()));
            let facts = [role.to_string(), in_staff.to_string(), is_struck.to_string()];
            let row = [as_text(dossier), title, name, key.clone()].into_iter().chain(facts);
            sheet
                .write_record(row.chain([by.clone(), age_s.to_string()]))
                .map_err(Problem::unexpected)?;
        }
        sheet.into_inner().map_err(Problem::unexpected)
    }
}

/// Puts an apostrophe before whatever a spreadsheet would work out. One that splits cells at semicolons would
/// find the start of a cell after each of those too.
fn as_text(cell: &str) -> String {
    let guard = |part: &str| {
        let start = part.trim_start_matches(|it: char| it.is_whitespace() || it == '"');
        let is_formula = start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        format!("{}{part}", if is_formula { "'" } else { "" })
    };
    cell.split_inclusive([';', '\t', '\n', '\r']).map(guard).collect()
}

#[cfg(test)]
mod tests {
    use super::as_text;

    #[test]
    fn no_part_of_a_name_becomes_a_formula() {
        let cells = ["=1+1", " @SUM(A1)", "Al;-2", "Jo-Ann"].map(as_text);
        assert_eq!(cells, ["'=1+1", "' @SUM(A1)", "Al;'-2", "Jo-Ann"]);
    }
}
