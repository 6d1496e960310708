//! From what a person typed to what they meant: a whole id, a name, or a unique start of an id.

use tideline_core::{
    Document, Key, Op, OpId, View, appearance,
    codec::Reader,
    graph::{Graph, Name},
    limits,
};

use crate::{Kind, Person, Problem, Standing};

/// A dossier's name that is shorter than this is often the start of another dossier's id by chance.
const DELIBERATE_PREFIX_DIGITS: usize = 4;
/// How many candidates an error lists.
const CANDIDATES_LISTED: usize = 5;

/// Finds a dossier among these ids and titles.
pub(crate) fn dossier<'a>(
    typed: &str,
    dossiers: impl Iterator<Item = (OpId, Option<&'a str>)>,
) -> Result<OpId, Problem> {
    let prefix = Prefix::read(typed);
    let has_prefix = |(id, _): &(OpId, _)| prefix.starts(&id.0);
    let has_name = |(_, title): &(_, Option<&str>)| {
        title.is_some_and(|it| appearance::is_same_name(it, typed))
    };
    let mut matches = Vec::from_iter(dossiers.filter(|it| has_prefix(it) || has_name(it)));
    if typed.parse::<OpId>().is_ok() {
        matches.retain(has_prefix);
    } else if typed.len() < DELIBERATE_PREFIX_DIGITS && matches.iter().any(has_name) {
        matches.retain(has_name);
    }
    let describe =
        |(id, title): &(OpId, Option<&str>)| format!("{id:.12} {:?}", title.unwrap_or_default());
    let hint = "`tideline list` shows the dossiers in this home";
    sole(typed, matches, "dossier", describe, hint).map(|(id, _)| id)
}

/// Finds someone. A whole key is taken as it is, even if the dossier has never known it.
///
/// Anything else must fit exactly one person. Whoever's key starts with it is a candidate, and so is
/// whoever's name so much as looks like it.
pub(crate) fn person(view: &View, typed: &str) -> Result<Key, Problem> {
    if is_whole_key(typed) {
        return key(typed);
    }
    // Keys are printed in one case, so `Dee` and `Ada` are names.
    let is_mixed_case = typed.contains(char::is_uppercase) && typed.contains(char::is_lowercase);
    let prefix = Prefix::read(if is_mixed_case { "" } else { typed });
    let everyone = view.permissions().roster.people().map(|(who, _)| who);
    let mut matches = Vec::from_iter(everyone.filter(|who| prefix.starts(&who.0)));
    matches.extend(view.people_named_like(typed).filter(|who| !prefix.starts(&who.0)));
    let describe = |&who: &Key| {
        let name = Person::of(view, who).name.map_or("no name".into(), |name| format!("“{name}”"));
        let standing = view.roster().standing(who).map(|it| format!(", {}", Standing::from(it)));
        format!("{who} ({name}{})", standing.unwrap_or_default())
    };
    let hint = "`tideline members` lists the dossier's people; for anyone new, \
        give all 64 digits that their `tideline id` prints";
    let who = sole(typed, matches, "person", describe, hint)?;
    if !prefix.starts(&who.0)
        && !view.person_name(who).is_some_and(|it| appearance::is_same_name(it, typed))
    {
        let hint = format!("the nearest is {}", describe(&who));
        return Err(Kind::NotFound.because(format!("no person here matches {typed:?}"), hint));
    }
    Ok(who)
}

/// Whether this says who is meant beyond doubt, as a name or the start of a key cannot.
pub(crate) fn is_whole_key(typed: &str) -> bool {
    typed.parse::<Key>().is_ok()
}

/// Finds an operation.
pub(crate) fn operation(graph: &Graph, typed: &str) -> Result<Op, Problem> {
    Ok(operations(graph, &[typed])?[0])
}

/// Finds operations. Looking for a keystroke, or for the start of any id, hashes the whole history, so
/// all are looked for at once.
pub(crate) fn operations(graph: &Graph, typed: &[impl AsRef<str>]) -> Result<Vec<Op>, Problem> {
    let typed = Vec::from_iter(typed.iter().map(AsRef::as_ref));
    let checkpoint =
        |typed: &&str| Vec::from_iter(typed.parse().ok().and_then(|id| graph.find_checkpoint(id)));
    let mut matches = Vec::from_iter(typed.iter().map(checkpoint));
    let sought = typed.iter().zip(&mut matches).filter(|(_, found)| found.is_empty());
    let mut sought = Vec::from_iter(sought.map(|(typed, found)| (Prefix::read(typed), found)));
    let scanned = if sought.is_empty() { Op(0) } else { graph.end() };
    for (id, index) in graph.ids_of(Op(0)..scanned).zip(0..) {
        for (prefix, found) in &mut sought {
            if prefix.starts(&id.0) && found.len() <= CANDIDATES_LISTED {
                found.push(Op(index));
            }
        }
    }
    let describe = |&op: &Op| format!("{:.16}", graph.id(op));
    let hint = "`tideline log` lists the dossier's operations";
    let chosen = typed
        .iter()
        .zip(matches)
        .map(|(typed, found)| sole(typed, found, "operation", describe, hint));
    chosen.collect()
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

/// Checks a name that is about to be given to a person.
pub(crate) fn new_person_name(name: &str) -> Result<(), Problem> {
    new_name(name)?;
    let Some(hidden) = name.chars().find(|&char| appearance::is_hidden(char)) else {
        return Ok(());
    };
    let cause = format!("that name has a hidden character, U+{:04X}", u32::from(hidden));
    Err(Kind::Invalid.because(cause, "type the name instead of pasting it"))
}

/// The one match, or an error that says that there is none, or lists them.
fn sole<T>(
    typed: &str,
    mut matches: Vec<T>,
    what: &str,
    describe: impl Fn(&T) -> String,
    hint: &str,
) -> Result<T, Problem> {
    if matches.len() > 1 {
        let mut candidates = Vec::from_iter(matches.iter().take(CANDIDATES_LISTED).map(describe));
        candidates.extend((matches.len() > CANDIDATES_LISTED).then(|| "or another".into()));
        let cause = format!("{typed:?} could be more than one {what}");
        return Err(Kind::Invalid.because(cause, format!("say which: {}", candidates.join("; "))));
    }
    let unknown = || Kind::NotFound.because(format!("no {what} here matches {typed:?}"), hint);
    matches.pop().ok_or_else(unknown)
}

/// The hexadecimal digits that were typed. There are none if anything else was typed with them.
struct Prefix(Vec<u8>);

impl Prefix {
    fn read(typed: &str) -> Self {
        let digits = typed.chars().map(|digit| digit.to_digit(16).map(|digit| digit as u8));
        Self(digits.collect::<Option<_>>().unwrap_or_default())
    }

    fn starts(&self, id: &[u8; 32]) -> bool {
        let own = id.iter().flat_map(|byte| [byte >> 4, byte & 0xf]);
        !self.0.is_empty() && own.take(self.0.len()).eq(self.0.iter().copied())
    }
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
        assert_eq!(find("abab", "abab"), Err(Kind::Invalid));
        assert_eq!(find(&FIRST.to_string(), &FIRST.to_string()), Ok(FIRST));
    }
}
