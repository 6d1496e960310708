//! From what a person typed to what they meant: a whole id, a name, or a unique start of an id.

use std::fmt::Display;

use tideline_core::{
    Document, Key, Op, OpId, View,
    codec::Reader,
    graph::{Graph, Name},
    limits,
};

use crate::{Kind, Problem};

/// From this length on, a name that is also the start of another id is no accident.
const DELIBERATE_PREFIX_DIGITS: usize = 8;

/// Something that can be asked for.
struct Candidate<'a, T> {
    value: T,
    id: [u8; 32],
    name: Option<&'a str>,
}

/// Finds a dossier among these ids and titles.
pub(crate) fn dossier<'a>(
    typed: &str,
    dossiers: impl Iterator<Item = (OpId, Option<&'a str>)>,
) -> Result<OpId, Problem> {
    let candidates = dossiers.map(|(value, name)| Candidate { value, id: value.0, name });
    pick(typed, candidates, "dossier", "`tideline list` shows the dossiers in this home")
}

/// Finds someone. A whole key is taken as it is, even if the dossier has never known it.
pub(crate) fn person(view: &View, typed: &str) -> Result<Key, Problem> {
    if typed.parse::<Key>().is_ok() {
        return key(typed);
    }
    let people = view.roster().people();
    let candidates =
        people.map(|(value, _)| Candidate { value, id: value.0, name: view.person_name(value) });
    let hint = "`tideline members` lists the dossier's people; for anyone new, \
        give all 64 digits that their `tideline id` prints";
    pick(typed, candidates, "person", hint)
}

/// Finds an operation.
pub(crate) fn operation(graph: &Graph, typed: &str) -> Result<Op, Problem> {
    let ids = graph.ids().zip(0..);
    let candidates = ids.map(|(id, index)| Candidate { value: Op(index), id: id.0, name: None });
    pick(typed, candidates, "operation", "`tideline log` lists the dossier's operations")
}

/// Finds a document by its exact name.
pub(crate) fn document(view: &View, name: &str) -> Result<Document, Problem> {
    view.document(name).ok_or_else(|| {
        let hint = "`tideline list DOSSIER` shows its documents";
        Kind::NotFound.because(format!("no document is called {name:?}"), hint)
    })
}

/// Reads what [`spell`](crate::spell) wrote.
pub(crate) fn name(typed: &str) -> Result<Name, Problem> {
    Name::decode(&mut Reader::new(&hex::decode(typed).unwrap_or_default())).map_err(|_| {
        let hint = "use the `name` that signing it returned";
        Kind::Invalid.because(format!("{typed:?} is not the name of an operation"), hint)
    })
}

/// Reads a whole key.
pub(crate) fn key(typed: &str) -> Result<Key, Problem> {
    typed.parse().ok().filter(Key::is_sound).ok_or_else(|| {
        let hint = "a key is the 64 hexadecimal digits that `tideline id` prints";
        Kind::Invalid.because(format!("{typed:?} is not a key"), hint)
    })
}

/// Checks a name that is about to be given to a dossier, document or person.
pub(crate) fn new_name(name: &str) -> Result<(), Problem> {
    if name.trim().is_empty() || name.len() > limits::NAME_BYTES || name.contains(char::is_control)
    {
        let hint = format!("a name is one line of 1 to {} bytes", limits::NAME_BYTES);
        return Err(Kind::Invalid.because("that cannot be a name", hint));
    }
    Ok(())
}

fn pick<'a, T>(
    typed: &str,
    candidates: impl Iterator<Item = Candidate<'a, T>>,
    what: &str,
    hint: impl Display,
) -> Result<T, Problem> {
    let digits = typed.chars().map(|digit| digit.to_digit(16).map(|digit| digit as u8));
    let digits = digits.collect::<Option<Vec<u8>>>().unwrap_or_default();
    let has_prefix = |it: &Candidate<T>| !digits.is_empty() && starts_with(&it.id, &digits);
    let has_name = |it: &Candidate<T>| it.name == Some(typed);
    let mut matches = Vec::from_iter(candidates.filter(|it| has_prefix(it) || has_name(it)));
    if digits.len() == 64 && matches.iter().any(has_prefix) {
        matches.retain(has_prefix);
    } else if digits.len() < DELIBERATE_PREFIX_DIGITS && matches.iter().any(has_name) {
        matches.retain(has_name);
    }
    if matches.len() > 1 {
        let ids = Vec::from_iter(matches.iter().take(5).map(|it| hex::encode(&it.id[..6])));
        let cause = format!("{typed:?} could be more than one {what}");
        return Err(Kind::Invalid.because(cause, format!("say which: {}", ids.join(", "))));
    }
    let unknown = || Kind::NotFound.because(format!("no {what} here matches {typed:?}"), hint);
    matches.pop().map(|it| it.value).ok_or_else(unknown)
}

fn starts_with(id: &[u8; 32], digits: &[u8]) -> bool {
    let own = id.iter().flat_map(|byte| [byte >> 4, byte & 0xf]);
    own.take(digits.len()).eq(digits.iter().copied())
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: OpId = OpId([0xab; 32]);
    const SECOND: OpId = OpId([0xac; 32]);

    fn find(typed: &str, second_name: &str) -> Result<OpId, Kind> {
        let dossiers = [(FIRST, None), (SECOND, Some(second_name))];
        dossier(typed, dossiers.into_iter()).map_err(|problem| problem.kind)
    }

    #[test]
    fn a_prefix_must_be_unique_and_not_empty() {
        assert_eq!(find("ABa", "harbour"), Ok(FIRST));
        assert_eq!(find("a", "harbour"), Err(Kind::Invalid));
        assert_eq!(find("", "harbour"), Err(Kind::NotFound));
    }

    #[test]
    fn a_short_name_wins_over_a_prefix_that_it_happens_to_be() {
        assert_eq!(find("ab", "ab"), Ok(SECOND));
    }

    #[test]
    fn a_name_cannot_pose_as_another_id() {
        assert_eq!(find("abababab", "abababab"), Err(Kind::Invalid));
        assert_eq!(find(&FIRST.to_string(), &FIRST.to_string()), Ok(FIRST));
    }
}
