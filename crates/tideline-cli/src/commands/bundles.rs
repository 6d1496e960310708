//! Bundles as files: the history, and then the exhibits, which are streamed.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    path::Path,
};

use axum::body::Body;
use indicatif::HumanBytes;
use serde_json::json;
use tideline_api::{
    BundleRead, Exhibit, Exhibits, ExhibitsRead, Kind, PassageCount, Problem, Status, Summary,
    bundle::{Bundle, HEAD_BYTES},
    check_bundled_exhibits, count, list,
};
use tokio::io::BufReader;
use tokio_util::io::ReaderStream;

use super::{Context, Outcome, exhibits::READ_BYTES};
use crate::{
    arguments::WriteBundle,
    client::{next_chunk, within},
    files::{Draft, file_problem},
};

impl Context {
    pub async fn write_bundle(&self, request: WriteBundle) -> Outcome {
        let WriteBundle { dossier, file: path, no_exhibits, allow_missing_exhibits } = request;
        // This is only a trial, so that a bad path is reported before a long wait.
        Draft::of_new(&path)?;
        let route = within(&dossier, "bundle");
        let history = self.client.with_progress("Packing", self.client.get_bytes(&route)).await?;
        let Bundle { dossier, extent, stranded, .. } = Bundle::decode(&history)?;
        let dossier = dossier.to_string();
        let Exhibits { exhibits, .. } = self.client.get(&within(&dossier, "exhibits")).await?;
        let PassageCount { passages: left_behind } =
            self.client.get(&within(&dossier, "excluded/before-move")).await?;
        let all: Vec<Summary> = self.client.get("/api/dossiers").await?;
        let moved_to = all.iter().find(|it| it.id == dossier).and_then(|it| it.moved_to.clone());
        let Status { stale, .. } =
            self.client.get(&within(&dossier, "status?digest=false&moves=false")).await?;

        let (draft, bytes) = self.draft_bundle(&dossier, &history, &path, no_exhibits).await?;
        let mut file = draft.reopen()?;
        file.seek(SeekFrom::Start(history.len() as u64)).map_err(|it| file_problem(&path, &it))?;
        let listed = exhibits.iter().map(|it| (it.name.clone(), it.blob.clone()));
        let mut carried = Carried::find(file, listed).await?;
        // Reading the files has shown which are damaged.
        let Exhibits { damaged_excluded, .. } =
            self.client.get(&within(&dossier, "exhibits")).await?;
        carried.left_out.extend(damaged_excluded.iter().cloned());
        draft.finish()?.publish()?;
        let earlier = match left_behind {
            0 => Vec::new(),
            _ => self.write_earlier_bundles(&dossier, &all, &path, no_exhibits).await?,
        };

        let reply = json!({ "bytes": bytes, "earlier": earlier, "extent": extent, "exhibits": carried.whole, "left_out": carried.left_out, "moved_to": moved_to, "stale": stale });
        if let Some(stale) = &stale {
            self.console.warn(&format!("{stale} Run `tideline sync`, and write another bundle."));
        }
        if let Some(new) = moved_to {
            self.console.warn(&format!(
                "this dossier has moved to {new:.12}, and no work that is done there is in this \
                 bundle; run `tideline follow`, and write a bundle of the new dossier"
            ));
        }
        if left_behind > 0 {
            self.console.warn(&format!(
                "only a bundle of the earlier dossier can carry the {} that damage stranded before the move, \
                 so keep {} with this one, and read all of them to restore it",
                count(left_behind, "passage"),
                list(&earlier, "and"),
            ));
        }
        self.console.report(&reply, |_| {
            let as_of = if stale.is_some() { ", as of when this copy last synced" } else { "" };
            let mut lines = vec![
                format!("Wrote {} to {}.", HumanBytes(bytes), path.display()),
                format!("It holds {}{as_of}.", extent.contents()),
            ];
            lines.extend(carried.describe());
            if !stranded.is_empty() {
                lines.push(
                    "It carries the work that damage has stranded, for `tideline restore`.".into(),
                );
            }
            lines.push("Excluded text is included, and nothing is encrypted.".into());
            lines
        })?;
        // The file is kept all the same. Otherwise one exhibit that nobody holds would end every backup.
        let is_lacking = |it: &Exhibit| !it.deleted && !carried.blobs.contains(&it.blob);
        let lacking = exhibits.iter().filter(|it| is_lacking(it)).count() + damaged_excluded.len();
        if lacking == 0 || no_exhibits || allow_missing_exhibits {
            return Ok(());
        }
        let (path, lacking) = (path.display(), count(lacking, "exhibit"));
        let cause =
            format!("{path} was written, but is no whole backup: this laptop lacks {lacking}");
        let hint = "fetch what it lacks, or run `tideline exhibits` with --keep-all true, and write \
                    another; if nobody has it, take it off the list with --delete; if it is not \
                    wanted, add --allow-missing-exhibits";
        Err(Kind::Conflict.because(cause, hint))
    }

    /// Begins the file for a `history`, and says how long it is with the exhibits.
    async fn draft_bundle(
        &self,
        dossier: &str,
        history: &[u8],
        path: &Path,
        no_exhibits: bool,
    ) -> Result<(Draft, u64), Problem> {
        let (mut draft, mut bytes) = (Draft::of_new(path)?, history.len() as u64);
        draft.write(history)?;
        if !no_exhibits {
            let mut segments = self.client.stream(&within(dossier, "bundled-exhibits")).await?;
            while let Some(part) = next_chunk(&mut segments).await? {
                draft.write(&part)?;
                bytes += part.len() as u64;
            }
        }
        Ok((draft, bytes))
    }

    /// Writes bundles beside `path` of the dossiers from which one was moved, as far back as any has stranded work.
    async fn write_earlier_bundles(
        &self,
        dossier: &str,
        all: &[Summary],
        path: &Path,
        no_exhibits: bool,
    ) -> Result<Vec<String>, Problem> {
        let (mut later, mut written) = (dossier, Vec::new());
        while written.len() < all.len()
            && let Some(old) = all.iter().find(|it| it.moved_to.as_deref() == Some(later))
        {
            let free = (1..).map(|nth| path.with_added_extension(format!("before-move-{nth}")));
            let path = free.take(1000).find(|it| !it.exists()).unwrap_or_else(|| path.into());
            let history = self.client.get_bytes(&within(&old.id, "bundle")).await?;
            self.draft_bundle(&old.id, &history, &path, no_exhibits)
                .await?
                .0
                .finish()?
                .publish()?;
            written.push(path.display().to_string());
            let PassageCount { passages } =
                self.client.get(&within(&old.id, "excluded/before-move")).await?;
            if passages == 0 {
                return Ok(written);
            }
            later = &old.id;
        }
        let cause = format!(
            "{} was written, but lacks work that damage stranded before the move",
            path.display()
        );
        Err(Kind::Conflict.because(cause, "run `tideline restore --all`, and write another"))
    }

    pub async fn read_bundle(&mut self, path: &Path) -> Outcome {
        let (history, rest) = self.read_input(path, || open(path)).await?;
        let dossier = Bundle::decode(&history)?.dossier.to_string();
        let route = within(&dossier, "bundle");
        let request = self.client.post_bytes(&route, history);
        let read = self.client.with_progress("Checking", request).await?;
        let mut restored = 0;
        if let Some(rest) = Some(rest).filter(has_more) {
            let segments = ReaderStream::with_capacity(tokio::fs::File::from(rest), READ_BYTES);
            let route = within(&dossier, "bundled-exhibits");
            ExhibitsRead { restored } =
                self.client.post_bytes(&route, Body::from_stream(segments)).await?;
        }
        self.console.report(&read, |BundleRead { dossier, added, held, complete }| {
            let mut lines =
                vec![format!("Saved {} of {dossier:.12}.", count(*added, "new operation"))];
            if restored > 0 {
                lines.push(format!("Saved {} too.", count(restored, "exhibit")));
            }
            if *held > 0 {
                lines.push(format!("{held} more wait for their ancestors, and are not saved."));
            }
            if !complete {
                lines.push("Your copy is not complete yet, so you cannot edit it. `tideline list` and `tideline cat` read it.".into());
            }
            lines
        })
    }
}

/// Reads a bundle's history, and leaves the file where its exhibits begin.
pub fn open(path: &Path) -> Result<(Vec<u8>, File), Problem> {
    let read = || -> io::Result<_> {
        let (file, mut history) = (File::open(path)?, Vec::new());
        (&file).take(HEAD_BYTES as u64).read_to_end(&mut history)?;
        let end = Bundle::end_of_history(&history).unwrap_or(u64::MAX);
        (&file).take(end - history.len() as u64).read_to_end(&mut history)?;
        Ok((history, file))
    };
    read().map_err(|error| file_problem(path, &error))
}

/// Whether anything may be left to read. Of a pipe, that cannot be known.
fn has_more(mut file: &File) -> bool {
    let position = file.stream_position().ok().zip(file.metadata().ok());
    position.is_none_or(|(position, metadata)| position < metadata.len())
}

/// Which of a dossier's exhibits a bundle carries.
pub struct Carried {
    /// How many it holds whole.
    pub whole: usize,
    /// The names of the others.
    pub left_out: Vec<String>,
    /// The blobs that it holds whole.
    blobs: BTreeSet<String>,
}

impl Carried {
    /// Checks the rest of a bundle, and looks there for exhibits with these names and blobs.
    pub async fn find(
        rest: File,
        listed: impl Iterator<Item = (String, String)>,
    ) -> Result<Self, Problem> {
        let rest = BufReader::with_capacity(READ_BYTES, tokio::fs::File::from(rest));
        let blobs: BTreeSet<String> = check_bundled_exhibits(rest).await?;
        let (whole, left_out): (Vec<_>, Vec<_>) = listed.partition(|(_, it)| blobs.contains(it));
        Ok(Self {
            whole: whole.len(),
            left_out: left_out.into_iter().map(|it| it.0).collect(),
            blobs,
        })
    }

    pub fn describe(&self) -> impl Iterator<Item = String> {
        let names = Vec::from_iter(self.left_out.iter().map(|name| format!("{name:?}")));
        let whole = format!("It carries {} whole.", count(self.whole, "exhibit"));
        let left_out =
            format!("! It leaves out {}: {}.", count(names.len(), "exhibit"), list(&names, "and"));
        (self.whole > 0).then_some(whole).into_iter().chain((!names.is_empty()).then_some(left_out))
    }
}
