//! Changing the list of exhibits, and which of them this laptop holds.

use serde::{Deserialize, Serialize};
use tideline_core::Dossier;
use utoipa::ToSchema;

use super::{
    attaching::sign_edits,
    lookup::{Meant, find, require_free},
};
use crate::{Kind, Problem, Service, Signed, taken_names::TakenNames};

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
    /// Deletes this laptop's copy. A connected member must prove that they hold all of it, even if
    /// the exhibit is deleted, since a deletion can be undone or excluded.
    Free(String),
    /// Deletes this laptop's copy even if there is no other, in which case it is gone for ever.
    Destroy(String),
    /// Says whether this peer fetches every exhibit by itself.
    KeepAll(bool),
}

/// Makes a change.
pub async fn change_exhibit(
    service: &Service,
    dossier: &str,
    change: ExhibitChange,
) -> Result<Option<Signed>, Problem> {
    let (typed, name, is_deleted) = match change {
        ExhibitChange::Rename { exhibit, name } => (exhibit, Some(name), None),
        ExhibitChange::Delete(exhibit) => (exhibit, None, Some(true)),
        ExhibitChange::Undelete(exhibit) => (exhibit, None, Some(false)),
        ExhibitChange::Free(exhibit) => {
            service.free(dossier, exhibit).await?;
            return service.forget_absent_exhibits().await.map(|()| None);
        }
        ExhibitChange::Destroy(exhibit) => {
            let (id, exhibit) = service.find_exhibit(dossier, exhibit, Meant::Unknown).await?;
            service.peer.destroy_attachment(id, &exhibit.attachment).await?;
            // A full disk must not make this fail. The file then goes from the hubs at the next sync.
            _ = service.peer.withdraw_attachment(id, &exhibit.attachment).await;
            return service.forget_absent_exhibits().await.map(|()| None);
        }
        ExhibitChange::KeepAll(keeps) => {
            service.peer.set_keeps_exhibits(service.find(dossier).await?, keeps).await?;
            return Ok(None);
        }
    };
    let plan = move |dossier: &Dossier| {
        let meant = if is_deleted == Some(false) { Meant::Deleted } else { Meant::Listed };
        let (view, old) = (dossier.now(), find(dossier, &typed, meant)?);
        let name = match name {
            Some(name) => require_free(dossier, &name).map(|()| name)?,
            None if meant == Meant::Deleted && old.is_deleted => {
                TakenNames::of_exhibits(&view).take(&old.name)
            }
            // The number of a namesake is not signed, since that would beat a colleague's renaming.
            None => view.exhibit(old.id).map_or(old.name, |it| it.name),
        };
        Ok(view.plan_exhibit(old.attachment, &name, is_deleted.unwrap_or(old.is_deleted)))
    };
    let signed = service.plan_and_sign(dossier, plan, sign_edits).await?;
    if is_deleted.is_some() {
        _ = service.peer.leave_exhibits_soon(service.find(dossier).await?).await;
    }
    Ok(Some(signed))
}

impl Service {
    async fn free(&self, dossier: &str, typed: String) -> Result<(), Problem> {
        let (id, exhibit) = self.find_exhibit(dossier, typed, Meant::Listed).await?;
        if self.peer.keeps_exhibits(id) && !exhibit.is_deleted {
            return Err(Kind::Conflict.because(
                "this laptop keeps all of this dossier's exhibits, so it would fetch that one again",
                "turn that off first: under Exhibits, or with `tideline exhibits DOSSIER --keep-all false`",
            ));
        }
        if self.peer.free_attachment(id, &exhibit.attachment).await? {
            return Ok(());
        }
        Err(Kind::Conflict.because(
            "no connected colleague has proved that they hold all of that file, so this may be its \
             only copy",
            "have one of them fetch it first; or, to lose it for ever, run `tideline exhibits` with \
             --destroy-for-ever",
        ))
    }
}
