//! From what a person typed to what they meant: a whole id, a name, or a unique start of an id.

use std::ops::Range;

use tideline_core::{
    Char, Document, Key, Op, OpId, Permissions, Role, View, appearance,
    codec::Reader,
    graph::{Graph, Name},
    limits, rule,
};

use crate::{Kind, Person, Problem, Standing, card_text::CardText};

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
    Ok(keys(view, typed)?[0])
}

/// The keys that are meant, with the highest first. A name or a card means all of a person's, and a key means that one.
pub(crate) fn keys(view: &View, typed: &str) -> Result<Vec<Key>, Problem> {
    if is_whole_key(typed) {
        return Ok(vec![key(typed)?]);
    } else if let Some(card) = CardText::find(typed).transpose()? {
        let hers = card.keys().iter().flat_map(|&key| view.keys_of(key));
        return Ok(Some(by_rank(view, hers))
            .filter(|it| !it.is_empty())
            .unwrap_or(vec![card.keys()[0]]));
    }
    // Keys are printed in one case, so `Dee` and `Ada` are names.
    let is_mixed_case = typed.contains(char::is_uppercase) && typed.contains(char::is_lowercase);
    let prefix = Prefix::read(if is_mixed_case { "" } else { typed });
    let everyone = view.permissions().roster.people().map(|(who, _)| who);
    let mut matches = Vec::from_iter(everyone.filter(|who| prefix.starts(&who.0)));
    let mut named =
        Vec::from_iter(view.people_named_like(typed).filter(|who| !prefix.starts(&who.0)));
    if let Some(first) =
        named.first().filter(|&&first| named.iter().all(|&it| view.are_one_person(first, it)))
    {
        let hers = by_rank(view, view.keys_of(*first));
        named = Vec::from_iter(hers.into_iter().find(|it| named.contains(it)));
    }
    matches.append(&mut named);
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
    Ok(if prefix.starts(&who.0) { vec![who] } else { by_rank(view, view.keys_of(who)) })
}

/// Those of one person's `keys` that the dossier has named, each once: a trustee's, or one that could contest its
/// removal, and then by role.
pub(crate) fn by_rank(view: &View, keys: impl IntoIterator<Item = Key>) -> Vec<Key> {
    let Permissions { ledger, roster, .. } = view.permissions();
    let mut known = Vec::new();
    for key in keys.into_iter().filter(|&key| ledger.names(key)) {
        known.extend((!known.contains(&key)).then_some(key));
    }
    known.sort_by_key(|&key| {
        let is_contestable =
            roster.standing(key) == Some(rule::Standing::Removed(rule::Removal::Contestable));
        std::cmp::Reverse((
            roster.trustees().contains(&key),
            roster.role(key) == Some(Role::Admin),
            is_contestable,
            roster.role(key),
        ))
    });
    known
}

/// Whether this says who is meant beyond doubt, as a name or the start of a key cannot.
pub(crate) fn is_whole_key(typed: &str) -> bool {
    typed.parse::<Key>().is_ok()
}

/// Finds an operation.
pub(crate) fn operation(graph: &Graph, typed: &str) -> Result<Op, Problem> {
    Ok(operations(graph, &[typed])?[0])
}

/// Finds operations, all in one pass.
pub(crate) fn operations(graph: &Graph, typed: &[impl AsRef<str>]) -> Result<Vec<Op>, Problem> {
    let typed = Vec::from_iter(typed.iter().map(AsRef::as_ref));
    let prefixes = Vec::from_iter(typed.iter().map(|it| Prefix::read(it)));
    let (mut is_wanted, mut matches) = (vec![false; 1 << 16], vec![Vec::new(); typed.len()]);
    prefixes.iter().for_each(|it| is_wanted[it.first_two_bytes()].fill(true));
    let mut ids = graph.ids_beginning(|start| is_wanted[usize::from(u16::from_be_bytes(start))]);
    let is_open = |(prefix, found): (&Prefix, &Vec<Op>)| found.len() < prefix.most_matches();
    while prefixes.iter().zip(&matches).any(is_open)
        && let Some((op, id)) = ids.next()
    {
        for (prefix, found) in prefixes.iter().zip(&mut matches) {
            found.extend((prefix.starts(&id.0) && is_open((prefix, found))).then_some(op));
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

/// The root of the document that has this name or id.
pub(crate) fn named_document(view: &View, name_or_id: &str) -> Result<Char, Problem> {
    let by_id = name_or_id.parse().ok().and_then(|id| view.document_with_id(id));
    Ok(by_id.map_or_else(|| document(view, name_or_id), Ok)?.root)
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

    /// The values that the first two bytes of an id with these digits can have.
    fn first_two_bytes(&self) -> Range<usize> {
        let given = &self.0[..self.0.len().min(4)];
        let first = given.iter().fold(0, |number, &digit| number << 4 | usize::from(digit));
        let shift = 4 * (4 - given.len());
        first << shift..(first + usize::from(!given.is_empty())) << shift
    }

    /// How many ids with these digits are worth finding.
    fn most_matches(&self) -> usize {
        match self.0.len() {
            0 => 0,
            64.. => 1,
            _ => CANDIDATES_LISTED + 1,
        }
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
