//! Finding an exhibit by what a person typed.

use tideline_core::{Dossier, Exhibit, OpId};

use crate::{Kind, Problem, Service, lookup};

/// The exhibit with this id, or else with this name. One on the list comes before one that is deleted.
pub(super) fn find(dossier: &Dossier, typed: &str) -> Result<Exhibit, Problem> {
    let view = dossier.now();
    let by_id = typed.parse().ok().and_then(|id| view.exhibit(id));
    by_id.or_else(|| view.exhibits().into_iter().find(|it| it.name == typed)).ok_or_else(|| {
        let hint = "`tideline exhibits DOSSIER` lists them";
        Kind::NotFound.because(format!("no exhibit is called {typed:?}"), hint)
    })
}

/// Fails unless an exhibit can be given this name.
pub(super) fn require_free(dossier: &Dossier, name: &str) -> Result<(), Problem> {
    lookup::new_name(name)?;
    if dossier.now().exhibits().iter().any(|it| it.name == name && !it.is_deleted) {
        let cause = format!("there is already an exhibit called {name:?}");
        return Err(Kind::Conflict.because(cause, "choose another name"));
    }
    Ok(())
}

impl Service {
    /// The id of a dossier, and one of its exhibits.
    pub(super) async fn find_exhibit(
        &self,
        dossier: &str,
        typed: String,
    ) -> Result<(OpId, Exhibit), Problem> {
        let copy = self.copy(dossier).await?;
        self.aside(move || Ok((copy.id(), find(&copy, &typed)?))).await?
    }
}
