//! Finding an exhibit by what a person typed.

use std::collections::BTreeSet;

use tideline_core::{Dossier, Exhibit, OpId};

use super::excluded;
use crate::{Kind, Person, Problem, Service, lookup};

/// `tideline excluded` shows so much of an edit's id.
const HANDLE_DIGITS: usize = 12;
/// A refusal offers so many namesakes.
const HANDLES_LISTED: usize = 10;

/// Which exhibit is meant by a name that several have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Meant {
    Listed,
    Deleted,
    /// None can be presumed, since a wrong guess could not be undone.
    Unknown,
}

/// The exhibit with this id, or else with this name.
pub(super) fn find(dossier: &Dossier, typed: &str, meant: Meant) -> Result<Exhibit, Problem> {
    let view = dossier.now();
    if let Some(exhibit) = typed.parse().ok().and_then(|id| view.exhibit(id)) {
        return Ok(exhibit);
    }
    let mut named = view.exhibits_called(typed);
    if named.iter().any(|it| it.name == typed) {
        named.retain(|it| it.name == typed);
    }
    if meant == Meant::Unknown && !named.is_empty() {
        // Whoever gave a name need not know that it has been numbered or changed, and numbers can change too.
        let given = named.iter().filter_map(|it| view.exhibit(it.id));
        let rivals = given.flat_map(|it| view.exhibits_ever_called(&it.name));
        let ids = BTreeSet::from_iter(rivals.chain(named.iter().cloned()).map(|it| it.id));
        if ids.len() > named.len() {
            named = view.exhibits();
            named.retain(|it| ids.contains(&it.id));
        }
    }
    let is_meant = |it: &Exhibit| it.is_deleted == (meant == Meant::Deleted);
    if meant != Meant::Unknown && named.iter().any(is_meant) {
        named.retain(is_meant);
    }
    let handles = named.iter().map(|it| match it.is_deleted {
        true => format!("{}, which is deleted", it.id),
        false => {
            let by = Person::of(&view, dossier.graph().author(it.attached));
            format!("{}, which is on the list as {:?}, from {by}", it.id, it.name)
        }
    });
    let mut handles = Vec::from_iter(handles);
    if named.is_empty() || meant == Meant::Unknown {
        let excluded = excluded::select(dossier, None, &[]).into_iter();
        let ops = excluded.filter(|it| it.name == typed).map(|it| dossier.graph().id(it.attached));
        handles.extend(ops.map(|op| format!("{op:.HANDLE_DIGITS$}, which is excluded")));
    }
    if handles.len() > HANDLES_LISTED {
        handles.splice(HANDLES_LISTED.., ["or another".into()]);
    }
    let (cause, hint) = match (named.pop(), &handles[..]) {
        (Some(exhibit), [_]) => return Ok(exhibit),
        (Some(_), _) => {
            let cause = format!("{typed:?} could be more than one exhibit");
            return Err(Kind::Invalid.because(cause, format!("say which: {}", handles.join("; "))));
        }
        (None, []) => ("is called", "`tideline exhibits DOSSIER` lists them".into()),
        (None, _) => {
            ("that counts is called", format!("restore or fetch {}", handles.join("; or ")))
        }
    };
    Err(Kind::NotFound.because(format!("no exhibit {cause} {typed:?}"), hint))
}

/// The excluded exhibit that the edit with this id names. Only that finds one, so that nobody is given
/// a removed person's file in the belief that it counts.
fn find_excluded(dossier: &Dossier, typed: &str) -> Option<Exhibit> {
    let is_named = |it: &Exhibit| dossier.graph().id(it.attached).to_string().starts_with(typed);
    (typed.len() >= HANDLE_DIGITS).then(|| dossier.excluded_exhibits())?.into_iter().find(is_named)
}

/// Fails unless an exhibit can be given this name.
pub(super) fn require_free(dossier: &Dossier, name: &str) -> Result<(), Problem> {
    lookup::new_name(name)?;
    if dossier.now().exhibits_called(name).iter().any(|it| !it.is_deleted) {
        let cause = format!("there is already an exhibit called {name:?}");
        return Err(Kind::Conflict.because(cause, "choose another name"));
    }
    Ok(())
}

impl Service {
    /// The id of a dossier, and one of its exhibits, which may be excluded.
    pub(crate) async fn find_exhibit(
        &self,
        dossier: &str,
        typed: String,
        meant: Meant,
    ) -> Result<(OpId, Exhibit), Problem> {
        let look_in = async |copy: Dossier| {
            let typed = typed.clone();
            let seek = move || match find(&copy, &typed, meant) {
                Err(problem) => Ok((copy.id(), find_excluded(&copy, &typed).ok_or(problem)?)),
                Ok(exhibit) => Ok((copy.id(), exhibit)),
            };
            self.aside(seek).await?
        };
        // What is set aside is slow to read, and matters only if the exhibit or a rival may be there.
        match look_in(self.copy(dossier).await?).await {
            Ok((id, exhibit)) if meant != Meant::Unknown || exhibit.name != typed => {
                Ok((id, exhibit))
            }
            _ => look_in(self.whole_copy(dossier).await?).await,
        }
    }
}
