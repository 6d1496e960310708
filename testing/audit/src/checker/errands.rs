//! Evidence files, folders and gaps at a hub. Each is judged by the texts that the errands recorded.

use std::collections::HashMap;

use super::{Verdict, evidence::Evidence};
use crate::record::{BRIEF, Entry, Errand, Event, Proof};

fn errands(entries: &[Entry]) -> impl Iterator<Item = (&Entry, &Errand)> {
    entries.iter().filter_map(|entry| match &entry.event {
        Event::Errand(errand) => Some((entry, errand)),
        _ => None,
    })
}

/// Every member can make the file of a named version. It reads as its namer saw it, and holds nothing else.
pub fn proof(evidence: &Evidence, entries: &[Entry]) -> Verdict {
    let (mut verdict, mut named) = (Verdict::default(), HashMap::new());
    let mut was_made_by_another = false;
    for (entry, errand) in errands(entries) {
        match errand {
            Errand::Named { version, texts } => _ = named.insert(version, (&entry.peer, texts)),
            Errand::Proved { version, proof } => {
                let Some(&(namer, shown)) = named.get(version) else { continue };
                was_made_by_another |= *namer != entry.peer;
                let is_exact = |Proof { versions, texts }: &Proof| {
                    texts == shown && versions.iter().any(|it| it.id == *version && it.others == 0)
                };
                verdict.require(proof.as_ref().is_ok_and(is_exact), || {
                    format!("{} gave {proof:?} for {shown:?}", evidence.who(entry))
                });
            }
            _ => {}
        }
    }
    verdict.needs("a file that someone made of a colleague's version", was_made_by_another);
    verdict
}

/// An import drops and adds just the lines that were dropped and added in its file since it was last
/// exported or imported. No two lines are alike, and nobody changes a line that another has changed unseen.
pub fn folders(evidence: &Evidence, entries: &[Entry]) -> Verdict {
    let mut verdict = Verdict::default();
    let (mut basis, mut had_crossed, mut was_repeated) = ("", false, false);
    for (entry, errand) in errands(entries) {
        match errand {
            Errand::Exported(files) => basis = &files[BRIEF],
            Errand::Imported { file, changed, before, after } => {
                let is_changed = file != basis;
                let names = Vec::from_iter(is_changed.then(|| BRIEF.to_owned()));
                let is_right = *changed == Ok(names) && is_merged(basis, file, before, after);
                verdict.require(is_right, || {
                    format!("{} had {basis:?}, and then {errand:?}", evidence.who(entry))
                });
                had_crossed |= is_changed && before != basis;
                was_repeated |= !is_changed;
                basis = file;
            }
            _ => {}
        }
    }
    verdict.needs("an import of a document that a colleague had changed", had_crossed);
    verdict.needs("a second import of one folder", was_repeated);
    verdict
}

/// Whether `after` has the lines of `before` that the file has not dropped, and those of the file that are new
/// or still in `before`, each in its order, and no others.
fn is_merged(basis: &str, file: &str, before: &str, after: &str) -> bool {
    let has = |text: &str, line: &str| text.split('\n').any(|it| it == line);
    let theirs = Vec::from_iter(before.split('\n').filter(|it| has(file, it) || !has(basis, it)));
    let own = Vec::from_iter(file.split('\n').filter(|it| has(before, it) || !has(basis, it)));
    let keeps = |lines: &[&str]| {
        after.split('\n').filter(|it| lines.contains(it)).eq(lines.iter().copied())
    };
    keeps(&theirs)
        && keeps(&own)
        && after.split('\n').all(|it| theirs.contains(&it) || own.contains(&it))
}

/// A laptop says that it has collected everything at its hubs only if it has what was left for it there.
pub fn gaps(evidence: &Evidence, entries: &[Entry]) -> Verdict {
    let (mut verdict, mut left, mut was_missed) = (Verdict::default(), Vec::new(), false);
    for (entry, errand) in errands(entries) {
        match errand {
            Errand::Left(line) => left.push(line),
            Errand::Visited { hubs, text } => {
                let lacks = left.iter().any(|&line| !text.contains(line));
                was_missed |= lacks && hubs.iter().all(|it| it.connected && it.has_been_visited());
                verdict.require(!lacks || !hubs.iter().all(|it| it.is_collected), || {
                    format!(
                        "{} says that it has collected all, and shows {text:?}",
                        evidence.who(entry)
                    )
                });
            }
            _ => {}
        }
    }
    verdict.needs("a visit after a parcel had expired", was_missed);
    verdict
}
