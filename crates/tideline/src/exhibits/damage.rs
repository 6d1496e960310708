//! Exhibits that the disk has damaged. Each is reported until it is mended or destroyed.

use tideline_core::{Attachment, Dossier, Exhibit, Key, OpId};
use tideline_node::{Error, Peer, blob_id};
use tideline_store::blobs::Condition;

use super::excluded;
use crate::{
    Alert, Concern, Kind, Person, Problem, Service,
    content::{dismissed::Dismissed, stranded::Stranded},
    list,
};

const HINT: &str = "the rest is kept; fetch it again while a colleague who has it is online, or \
                    read a backup with `tideline bundle read`";

/// An exhibit's file, which must be kept sound.
pub(crate) struct Wanted {
    pub attachment: Attachment,
    pub name: String,
}

impl From<Exhibit> for Wanted {
    fn from(Exhibit { attachment, name, .. }: Exhibit) -> Self {
        Self { attachment, name }
    }
}

/// The error for exhibits with these names, which are damaged.
pub(super) fn unmended(names: &[String]) -> Problem {
    Kind::Failed.because(describe(names), HINT)
}

/// The alert about the exhibits that are known to be damaged here. It reads none of them.
pub(crate) fn alert(dossier: &Dossier, peer: &Peer, me: Key) -> Option<Alert> {
    let all = peer.stock(dossier.id()).has_damage.then(|| wanted(dossier, peer, None))?;
    let names = names_of_damaged(all, dossier, peer);
    (!names.is_empty()).then(|| {
        Alert::new(
            Concern::DamagedExhibit,
            Person::of(&dossier.now(), me),
            format!("On this laptop, {}.", describe(&names)),
            format!("Nothing else is lost: {HINT}."),
        )
    })
}

/// The exhibits whose files must be kept sound: those that count, and those that wait to be restored.
fn wanted(dossier: &Dossier, peer: &Peer, stranded: Option<&Stranded>) -> Vec<Wanted> {
    let listed = dossier.now().exhibits().into_iter().map(Wanted::from);
    listed.chain(waiting(dossier, peer, stranded)).collect()
}

/// Those that are excluded, and those among the `stranded` work.
fn waiting(dossier: &Dossier, peer: &Peer, stranded: Option<&Stranded>) -> Vec<Wanted> {
    let dismissed = Dismissed::load(&peer.home().dossier_records(&dossier.id().0));
    let all = excluded::select(dossier, None, &[]).into_iter();
    let excluded = all.filter(|it| excluded::is_waiting(it, &dismissed)).map(Wanted::from);
    let stranded = stranded.into_iter().flat_map(|it| it.waiting_files(dossier, &dismissed));
    excluded.chain(stranded.map(|(attachment, name)| Wanted { attachment, name })).collect()
}

fn names_of_damaged(exhibits: Vec<Wanted>, dossier: &Dossier, peer: &Peer) -> Vec<String> {
    damaged_among(exhibits, dossier, peer).into_iter().map(|it| it.name).collect()
}

fn damaged_among(exhibits: Vec<Wanted>, dossier: &Dossier, peer: &Peer) -> Vec<Wanted> {
    let blobs = peer.home().blobs(&dossier.id().0);
    let is_damaged = |it: &Wanted| blobs.condition(blob_id(&it.attachment)) == Condition::Damaged;
    exhibits.into_iter().filter(is_damaged).collect()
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
    async fn has_damaged_files(&self, dossier: OpId) -> Result<bool, Problem> {
        let peer = self.peer.clone();
        self.aside(move || peer.stock(dossier).has_damage).await
    }

    /// The names of the excluded or stranded exhibits that wait to be restored, and are known to be damaged here.
    pub(super) async fn damaged_excluded(&self, dossier: OpId) -> Result<Vec<String>, Problem> {
        if !self.has_damaged_files(dossier).await? {
            return Ok(Vec::new());
        }
        let (copy, peer) = (self.whole_copy(&dossier.to_string()).await?, self.peer.clone());
        let stranded = Stranded::read(self, &dossier.to_string()).await?;
        self.aside(move || names_of_damaged(waiting(&copy, &peer, Some(&stranded)), &copy, &peer))
            .await
    }

    /// The exhibits that must be kept sound, and are known to be damaged here.
    pub(crate) async fn damaged_exhibits(&self, dossier: OpId) -> Result<Vec<Wanted>, Problem> {
        if !self.has_damaged_files(dossier).await? {
            return Ok(Vec::new());
        }
        let (copy, peer) = (self.whole_copy(&dossier.to_string()).await?, self.peer.clone());
        let stranded = Stranded::read(self, &dossier.to_string()).await?;
        self.aside(move || damaged_among(wanted(&copy, &peer, Some(&stranded)), &copy, &peer)).await
    }

    /// Reads every exhibit of `copy` that is here, and fails if any is damaged.
    pub(crate) async fn require_sound_exhibits(&self, copy: Dossier) -> Result<(), Problem> {
        let (id, peer) = (copy.id(), self.peer.clone());
        let stranded = Stranded::read(self, &id.to_string()).await?;
        let exhibits = self.aside(move || wanted(&copy, &peer, Some(&stranded))).await?;
        let mut damaged = Vec::new();
        for exhibit in exhibits {
            read_through(&self.peer, id, &exhibit.attachment).await?;
            // A file that the disk once failed to read counts as whole again, if all of its content is
            // sound. One that there is no room to mend is reported as it is.
            if self.is_damaged(id, exhibit.attachment).await?
                && let Ok(Some(intake)) = self.peer.begin_intake(id, &exhibit.attachment).await
            {
                intake.finish().await?;
            }
            if self.is_damaged(id, exhibit.attachment).await? {
                damaged.push(exhibit.name);
            }
        }
        if damaged.is_empty() { Ok(()) } else { Err(unmended(&damaged)) }
    }

    pub(super) async fn is_damaged(&self, dossier: OpId, file: Attachment) -> Result<bool, Error> {
        let found = self.peer.availability(dossier, vec![file]).await?;
        Ok(found.iter().any(|it| it.condition == Condition::Damaged))
    }
}
