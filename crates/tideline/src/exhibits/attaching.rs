//! Attaching a file.

use std::io;

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use serde::{Deserialize, Serialize};
use tideline_core::{Attachment, Dossier, Edit, OpId, Role};
use tokio_util::io::{StreamReader, SyncIoBridge};
use utoipa::{IntoParams, ToSchema};

use super::{lookup::require_free, spare_keys};
use crate::{Kind, Problem, Service, Signed, service::Desk};

/// The name of a file that is being attached.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Naming {
    /// What to call the exhibit. No other may have that name.
    pub name: String,
}

/// A file that is durable here, and listed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Attached {
    /// The edit that lists it.
    #[serde(flatten)]
    pub signed: Signed,
    /// The id of the exhibit.
    pub exhibit: String,
}

/// Attaches a file as an exhibit.
pub async fn attach(
    service: &Service,
    dossier: &str,
    Naming { name }: Naming,
    mut parts: impl Stream<Item = io::Result<Bytes>> + Send + Unpin + 'static,
) -> Result<Attached, Problem> {
    let id = match service.check_attaching(dossier, name.clone()).await {
        Ok(id) => id,
        Err(refusal) => {
            let mut file = SyncIoBridge::new(StreamReader::new(parts));
            let mut mended = Ok(None);
            if refusal.kind == Kind::Conflict {
                (mended, file) = service.mend_exhibit(dossier, name, file).await?;
            }
            // A client that is still sending would see a broken connection, and not the reason.
            parts = file.into_inner().into_inner();
            while let Some(Ok(_)) = parts.next().await {}
            return mended?.ok_or(refusal);
        }
    };
    let file = SyncIoBridge::new(StreamReader::new(parts));
    let attachment = service.peer.store_attachment(id, file).await?;
    // The bytes are durable first, so that no crash can leave a name without them.
    let signed = service.list_attachment(id, attachment, name.clone()).await;
    match &signed {
        Ok(_) => service.note_attached(id, vec![(attachment, name)]).await,
        Err(problem) if may_be_saved(problem) => {}
        Err(_) => _ = service.peer.destroy_attachment(id, &attachment).await,
    }
    Ok(Attached { signed: signed?, exhibit: attachment.id().to_string() })
}

impl Service {
    /// Follows up some files that are saved and listed. A disk that has filled since must not make that fail.
    pub(super) async fn note_attached(&self, dossier: OpId, files: Vec<(Attachment, String)>) {
        let records = self.peer.home().dossier_records(&dossier.0);
        _ = self.aside(move || spare_keys::keep(&records, files)).await;
        _ = self.peer.leave_exhibits_soon(dossier).await;
    }

    /// Fails if a file would be refused once it had been read.
    async fn check_attaching(&self, dossier: &str, name: String) -> Result<OpId, Problem> {
        let copy = |desk: &mut Desk| desk.require(Role::Editor).map(|()| desk.dossier().clone());
        let copy = self.with_complete(dossier, copy).await?;
        self.aside(move || require_free(&copy, &name).map(|()| copy.id())).await?
    }

    async fn list_attachment(
        &self,
        dossier: OpId,
        attachment: Attachment,
        name: String,
    ) -> Result<Signed, Problem> {
        let plan = move |dossier: &Dossier| {
            require_free(dossier, &name)?;
            Ok(dossier.now().plan_exhibit(attachment, &name, false))
        };
        self.plan_and_sign(&dossier.to_string(), plan, sign_edits).await
    }
}

/// Whether the edits that failed so may be in the log all the same, and so need their files.
pub(super) fn may_be_saved(problem: &Problem) -> bool {
    problem.kind == Kind::Failed
}

/// Signs what [`plan_exhibit`](tideline_core::View::plan_exhibit) gave, which is at least one edit.
pub(super) fn sign_edits(desk: &mut Desk, edits: Vec<Edit>) -> Result<Signed, Problem> {
    let ops: Vec<_> = desk.sign(|author| edits.iter().map(|edit| author.edit(edit)).collect())?;
    Ok(desk.signed(ops[0]))
}
