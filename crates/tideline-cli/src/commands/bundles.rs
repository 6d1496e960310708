//! Bundles as files: the history, and then the exhibits, which are streamed.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    path::Path,
};

use axum::body::Body;
use indicatif::HumanBytes;
use serde_json::json;
use tempfile::NamedTempFile;
use tideline_api::{
    BundleRead, Exhibits, ExhibitsRead, Problem, Summary,
    bundle::{Bundle, HEAD_BYTES},
    check_bundled_exhibits, count, list,
};
use tokio::io::BufReader;
use tokio_util::io::ReaderStream;

use super::{Context, Outcome, exhibits::READ_BYTES};
use crate::{
    client::{next_chunk, within},
    files::file_problem,
};

impl Context {
    pub async fn write_bundle(&self, dossier: &str, path: &Path, no_exhibits: bool) -> Outcome {
        let unusable = |error| file_problem(path, &error);
        if path.symlink_metadata().is_ok() {
            return Err(unusable(io::ErrorKind::AlreadyExists.into()));
        }
        let route = within(dossier, "bundle");
        let history = self.client.with_progress("Packing", self.client.get_bytes(&route)).await?;
        let Bundle { dossier, extent, .. } = Bundle::decode(&history)?;
        let dossier = dossier.to_string();
        let Exhibits { exhibits, .. } = self.client.get(&within(&dossier, "exhibits")).await?;
        let all: Vec<Summary> = self.client.get("/api/dossiers").await?;
        let moved_to = all.into_iter().find(|it| it.id == dossier).and_then(|it| it.moved_to);

        // The file gets its name only once it is whole, so that nobody takes a part for a backup.
        let folder = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref());
        let mut draft = NamedTempFile::new_in(folder).map_err(unusable)?;
        draft.write_all(&history).map_err(unusable)?;
        if !no_exhibits {
            let mut segments = self.client.stream(&within(&dossier, "bundled-exhibits")).await?;
            while let Some(part) = next_chunk(&mut segments).await? {
                draft.write_all(&part).map_err(unusable)?;
            }
        }
        let mut file = publish(draft, folder, path).map_err(unusable)?;

        let bytes = file.stream_position().map_err(unusable)?;
        file.seek(SeekFrom::Start(history.len() as u64)).map_err(unusable)?;
        let listed = exhibits.into_iter().map(|it| (it.name, it.blob));
        let carried = Carried::find(file, listed).await?;
        let reply = json!({ "bytes": bytes, "extent": extent, "exhibits": carried.whole, "left_out": carried.left_out, "moved_to": moved_to });
        if let Some(new) = moved_to {
            self.console.warn(&format!(
                "this dossier has moved to {new:.12}, and no work that is done there is in this \
                 bundle; run `tideline follow`, and write a bundle of the new dossier"
            ));
        }
        self.console.report(&reply, |_| {
            let mut lines = vec![
                format!("Wrote {} to {}.", HumanBytes(bytes), path.display()),
                format!("It holds {}.", extent.contents()),
            ];
            lines.extend(carried.describe());
            if !no_exhibits && !carried.left_out.is_empty() {
                let hint = "  This laptop lacks them, or part of them. Fetch them, or run `tideline \
                            exhibits` with --keep-all true, and then write another bundle.";
                lines.push(hint.into());
            }
            lines.push("Excluded text is included, and nothing is encrypted.".into());
            lines
        })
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
                lines.push("Your copy is not complete yet, so you cannot edit it.".into());
            }
            lines
        })
    }
}

/// Gives a draft its name durably, since the stick may be pulled out the moment that the command ends.
fn publish(draft: NamedTempFile, folder: &Path, path: &Path) -> io::Result<File> {
    draft.as_file().sync_all()?;
    // The file systems of some sticks can neither rename exclusively nor sync a folder.
    let file = match draft.persist_noclobber(path) {
        Err(refusal) if path.symlink_metadata().is_err() => refusal.file.persist(path)?,
        named => named?,
    };
    _ = File::open(folder).and_then(|folder| folder.sync_all());
    Ok(file)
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
        Ok(Self { whole: whole.len(), left_out: left_out.into_iter().map(|it| it.0).collect() })
    }

    pub fn describe(&self) -> impl Iterator<Item = String> {
        let names = Vec::from_iter(self.left_out.iter().map(|name| format!("{name:?}")));
        let whole = format!("It carries {} whole.", count(self.whole, "exhibit"));
        let left_out =
            format!("! It leaves out {}: {}.", count(names.len(), "exhibit"), list(&names, "and"));
        (self.whole > 0).then_some(whole).into_iter().chain((!names.is_empty()).then_some(left_out))
    }
}
