//! Exhibits that the disk has damaged. Each is reported until it is mended or destroyed.

use tideline_core::{Attachment, Exhibit, Key, OpId, View};
use tideline_node::{Error, Peer, blob_id};
use tideline_store::blobs::Condition;

use crate::{Alert, Concern, Kind, Person, Problem, Service, list};

const HINT: &str = "the rest is kept; fetch it again while a colleague who has it is online, or \
                    read a backup with `tideline bundle read`";

/// The error for exhibits with these names, which are damaged.
pub(super) fn unmended(names: &[String]) -> Problem {
    Kind::Failed.because(describe(names), HINT)
}

/// The alert about the exhibits that are known to be damaged here. It reads none of them.
pub(crate) fn alert(view: &View, dossier: OpId, peer: &Peer, me: Key) -> Option<Alert> {
    let blobs = Some(peer.home().blobs(&dossier.0)).filter(|blobs| blobs.has_damage())?;
    let is_damaged = |it: &Exhibit| blobs.condition(blob_id(&it.attachment)) == Condition::Damaged;
    let names = Vec::from_iter(view.exhibits().into_iter().filter(is_damaged).map(|it| it.name));
    (!names.is_empty()).then(|| Alert {
        concern: Concern::DamagedExhibit,
        person: Person::of(view, me),
        message: format!("On this laptop, {}.", describe(&names)),
        hint: format!("Nothing else is lost: {HINT}."),
        remedy: None,
        step: None,
    })
}

fn describe(names: &[String]) -> String {
    let quoted = Vec::from_iter(names.iter().map(|name| format!("{name:?}")));
    let noun = if names.len() == 1 { "exhibit" } else { "exhibits" };
    format!("the disk has damaged part of the {noun} {}", list(&quoted, "and"))
}

/// Reads whatever is here of a file, so that any damage to it becomes known.
pub(super) async fn read_through(
    peer: &Peer,
    dossier: OpId,
    attachment: &Attachment,
) -> Result<(), Error> {
    if let Some(segments) = peer.read_segments(dossier, attachment).await? {
        for segment in 0..blob_id(attachment).segments() {
            segments.get(segment).await?;
        }
    }
    Ok(())
}

impl Service {
    /// Reads every exhibit that is here, and fails if any is damaged.
    pub(crate) async fn require_sound_exhibits(&self, dossier: &str) -> Result<(), Problem> {
        let copy = self.copy(dossier).await?;
        let (id, exhibits) = self.aside(move || (copy.id(), copy.now().exhibits())).await?;
        let mut damaged = Vec::new();
        for exhibit in exhibits {
            read_through(&self.peer, id, &exhibit.attachment).await?;
            // A file that the disk once failed to read counts as whole again, if all of its content is
            // sound. One that there is no room to mend is reported as it is.
            if self.is_damaged(id, &exhibit).await?
                && let Ok(Some(intake)) = self.peer.begin_intake(id, &exhibit.attachment).await
            {
                intake.finish().await?;
            }
            if self.is_damaged(id, &exhibit).await? {
                damaged.push(exhibit.name);
            }
        }
        if damaged.is_empty() { Ok(()) } else { Err(unmended(&damaged)) }
    }

    pub(super) async fn is_damaged(&self, dossier: OpId, exhibit: &Exhibit) -> Result<bool, Error> {
        let found = self.peer.availability(dossier, vec![exhibit.attachment]).await?;
        Ok(found.iter().any(|it| it.condition == Condition::Damaged))
    }
}
