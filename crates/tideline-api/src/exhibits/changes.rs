//! Changing the list of exhibits, and which of them this laptop holds.

use axum::{
    Json,
    extract::{Path, State},
};
use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Exhibit};
use utoipa::ToSchema;

use super::{
    attaching::sign_setting,
    lookup::{find, require_free},
};
use crate::{Answer, Kind, Problem, Service, Signed};

/// A change to one exhibit, or to all.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ExhibitChange {
    /// Gives it another name.
    Rename {
        /// Which.
        exhibit: String,
        /// Its new name.
        name: String,
    },
    /// Takes it off everyone's list. Whoever has its bytes keeps them.
    Delete(String),
    /// Puts a deleted one back.
    Undelete(String),
    /// Deletes this laptop's copy. Unless the exhibit is deleted, a connected member must hold it.
    Free(String),
    /// Says whether this peer fetches every exhibit by itself.
    KeepAll(bool),
}

/// Makes a change. One that concerns only this laptop signs nothing.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/exhibits",
    request_body = ExhibitChange, responses((status = OK, body = Option<Signed>)))]
pub(super) async fn change_exhibit(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(change): Json<ExhibitChange>,
) -> Answer<Option<Signed>> {
    let (typed, name, is_deleted) = match change {
        ExhibitChange::Rename { exhibit, name } => (exhibit, Some(name), None),
        ExhibitChange::Delete(exhibit) => (exhibit, None, Some(true)),
        ExhibitChange::Undelete(exhibit) => (exhibit, None, Some(false)),
        ExhibitChange::Free(exhibit) => {
            return service.free(&dossier, exhibit).await.map(|()| Json(None));
        }
        ExhibitChange::KeepAll(keeps) => {
            service.peer.set_keeps_exhibits(service.find(&dossier).await?, keeps).await?;
            return Ok(Json(None));
        }
    };
    let plan = move |dossier: &Dossier| {
        let old = find(dossier, &typed)?;
        name.as_ref().map_or(Ok(()), |name| require_free(dossier, name))?;
        let is_deleted = is_deleted.unwrap_or(old.is_deleted);
        Ok(Exhibit { name: name.unwrap_or(old.name), is_deleted, ..old }.into_setting())
    };
    Ok(Json(Some(service.plan_and_sign(&dossier, plan, sign_setting).await?)))
}

impl Service {
    async fn free(&self, dossier: &str, typed: String) -> Result<(), Problem> {
        let copy = self.copy(dossier).await?;
        let look_up = move || {
            let attachment = find(&copy, &typed)?.attachment;
            // Any editor can name a colleague's bytes again under a wrong key, and delete that.
            let needs_it = |it: &Exhibit| !it.is_deleted && it.attachment.hash == attachment.hash;
            Ok::<_, Problem>((copy.id(), attachment, copy.now().exhibits().iter().any(needs_it)))
        };
        let (id, attachment, is_needed) = self.aside(look_up).await??;
        if !is_needed {
            self.peer.remove_attachment(id, &attachment).await?;
        } else if !self.peer.free_attachment(id, &attachment).await? {
            return Err(Kind::Conflict.because(
                "no connected colleague has that file, so this may be its only copy",
                "have one of them fetch it first, or delete the exhibit",
            ));
        }
        Ok(())
    }
}
