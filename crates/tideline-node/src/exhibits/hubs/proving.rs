//! No file is called left on a hub's bare word. The hub must hash what it has under a key that is drawn for the occasion.

use std::{collections::HashSet, ops::Range};

use rand::{Rng, seq::IndexedRandom};
use tideline_mailbox::{
    limits::PROVEN_SEGMENTS,
    locker::{DrawerKey, DrawerNumber, Reply, Request, Tag, Upload},
};
use tideline_store::blobs::Blob;

use super::{
    session::LockerError,
    tending::{Call, File},
};
use crate::{exhibits::blob::on_disk, limits, unix_seconds};

/// A file in one of the user's own drawers.
type Placed = (DrawerNumber, File);

impl File {
    /// One of its segments as a hub has it, unless this disk has damaged that.
    pub(super) fn seal(
        &self,
        blob: &Blob,
        key: &DrawerKey,
        segment: u32,
    ) -> Result<Option<Vec<u8>>, tideline_store::Error> {
        match blob.prove(segment) {
            Err(tideline_store::Error::BlobDamaged) => Ok(None),
            proven => {
                Ok(Some(key.seal(self.tag, segment, segment + 1 == self.blob.segments(), &proven?)))
            }
        }
    }
}

impl Call<'_> {
    pub(super) async fn passes_spot_checks(
        &mut self,
        files: &[Placed],
    ) -> Result<bool, LockerError> {
        let spot = |&placed: &Placed| {
            let segment = rand::rng().random_range(0..placed.1.blob.segments());
            (placed, segment..segment + 1)
        };
        let runs =
            Vec::from_iter(files.choose_multiple(&mut rand::rng(), limits::SPOT_CHECKS).map(spot));
        Ok(!self.compare(runs).await?.contains(&Some(false)))
    }

    /// Records as left the files of which the hub proves every byte. It withdraws those that fail, and says if there were none.
    pub(super) async fn prove(&mut self, files: Vec<Placed>) -> Result<bool, LockerError> {
        let runs_of = |&placed: &Placed| {
            let end = placed.1.blob.segments();
            (0..end)
                .step_by(PROVEN_SEGMENTS as usize)
                .map(move |start| (placed, start..end.min(start + PROVEN_SEGMENTS)))
        };
        let (mut runs, mut unproved, mut failed) = (
            Vec::from_iter(files.iter().flat_map(runs_of)).into_iter().peekable(),
            HashSet::<Tag>::new(),
            Vec::new(),
        );
        while runs.peek().is_some() {
            let (mut some, mut segments) = (Vec::new(), 0);
            while let Some(run) = runs.next_if(|_| segments < limits::PROVED_TOGETHER) {
                segments += run.1.end - run.1.start;
                some.push(run);
            }
            for (((drawer, file), _), verdict) in
                some.clone().into_iter().zip(self.compare(some).await?)
            {
                if verdict != Some(true) && unproved.insert(file.tag) && verdict.is_some() {
                    failed.push(Upload { drawer, tag: file.tag });
                }
            }
        }
        let (are_sound, blobs) = (failed.is_empty(), self.peer.blobs(self.dossier));
        self.withdraw(failed).await?;
        let proved =
            Vec::from_iter(files.iter().map(|it| it.1).filter(|it| !unproved.contains(&it.tag)));
        // One that has been destroyed meanwhile must not pass for one that was freed.
        let note = move |it: File| blobs.contains(it.blob).then(|| (it.tag.0, unix_seconds()));
        self.revise(move |saved| saved.left.extend(proved.into_iter().filter_map(note))).await?;
        Ok(are_sound)
    }

    /// Whether the hub has each run as it should be, if this laptop's own copy can tell.
    async fn compare(
        &mut self,
        runs: Vec<(Placed, Range<u32>)>,
    ) -> Result<Vec<Option<bool>>, LockerError> {
        let challenge = rand::random();
        for ((drawer, file), segments) in runs.clone() {
            self.session
                .send(&Request::Prove((Upload { drawer, tag: file.tag }, segments), challenge))
                .await?;
        }
        let (blobs, keys) = (self.peer.blobs(self.dossier), self.keys.clone());
        let hash = move |((drawer, file), segments): (Placed, Range<u32>)| {
            let (blob, mut hasher) =
                (blobs.open(file.blob).ok()??, blake3::Hasher::new_keyed(&challenge));
            for segment in segments {
                hasher.update(&file.seal(&blob, keys.get(&drawer)?, segment).ok()??);
            }
            Some(<[u8; 32]>::from(hasher.finalize()))
        };
        let mut verdicts = Vec::new();
        for due in on_disk(move || Ok(Vec::from_iter(runs.into_iter().map(hash)))).await? {
            let Reply::Proof(given) = self.session.receive().await? else {
                return Err(LockerError::Unsound);
            };
            verdicts.push(due.map(|it| it == given));
        }
        Ok(verdicts)
    }
}
