//! Attaching every file in a folder, and saying what was left out.

use std::{
    fs::File,
    io::{self, Cursor, Read},
    path::{Path, PathBuf},
};

use axum::body::Body;
use indicatif::{ProgressBar, ProgressStyle};
use tideline_api::{AttachedMany, Heading, Kind, LeftOut, Problem, count, file_name_as_text};
use tideline_core::limits::ATTACHMENT_BYTES;
use tokio::io::AsyncReadExt;
use tokio_util::io::ReaderStream;
use walkdir::{DirEntry, WalkDir};

use super::READ_BYTES;
use crate::{
    client::within,
    commands::{Context, Outcome},
    files::file_problem,
};

/// Files are read into memory and sent together, up to this much. A longer one is sent as it is read.
const BATCH_BYTES: u64 = 16 << 20;
const BATCH_FILES: usize = 512;
/// What systems leave in a folder, besides names that begin with a dot.
const LITTER: [&str; 6] =
    ["thumbs.db", "desktop.ini", "__macosx", "icon\r", "$recycle.bin", "system volume information"];

/// What a folder has.
#[derive(Default)]
struct Survey {
    /// Each file's path, with its name as an exhibit and its size.
    files: Vec<(PathBuf, Heading)>,
    /// What is left out on purpose.
    passed_over: Vec<LeftOut>,
    unreadable: Vec<LeftOut>,
}

impl Survey {
    fn of(folder: &Path, prefix: &str, takes_hidden: bool) -> Self {
        let name_of = |path: &Path| {
            let parts = path.strip_prefix(folder).unwrap_or(path).iter().map(file_name_as_text);
            prefix.to_owned()
                + &Vec::from_iter(parts).join("/").replace(char::is_control, "\u{fffd}")
        };
        let (mut survey, mut walk) =
            (Self::default(), WalkDir::new(folder).min_depth(1).sort_by_file_name().into_iter());
        while let Some(entry) = walk.next() {
            match entry.and_then(|it| Ok((it.metadata()?, it))) {
                Err(error) => {
                    let name = name_of(error.path().unwrap_or(folder));
                    survey.unreadable.push(unreadable(
                        name,
                        &error.into_io_error().unwrap_or(io::ErrorKind::Other.into()),
                    ));
                }
                Ok((metadata, entry)) => match obstacle(&entry, takes_hidden) {
                    Some(why) => {
                        survey
                            .passed_over
                            .push(LeftOut { name: name_of(entry.path()), why: why.into() });
                        if metadata.is_dir() {
                            walk.skip_current_dir();
                        }
                    }
                    None if metadata.is_dir() => {}
                    None => {
                        let heading =
                            Heading { name: name_of(entry.path()), bytes: metadata.len() };
                        survey.files.push((entry.into_path(), heading));
                    }
                },
            }
        }
        survey
    }
}

/// Why something is left out on purpose, if it is.
fn obstacle(entry: &DirEntry, takes_hidden: bool) -> Option<&'static str> {
    let (name, kind) = (entry.file_name().to_string_lossy().to_lowercase(), entry.file_type());
    let is_hidden = name.starts_with('.') || name.starts_with("~$") || LITTER.contains(&&*name);
    let is_empty = || entry.path().read_dir().is_ok_and(|mut it| it.next().is_none());
    Some(match () {
        _ if kind.is_symlink() => {
            "it is a link, which may lead to something that you did not mean to share"
        }
        _ if kind.is_dir() && tideline_store::is_home(entry.path()) => HOME,
        _ if is_hidden && !takes_hidden => "it is hidden, or a system's own; --hidden takes it",
        _ if kind.is_dir() => is_empty().then_some("it is an empty folder")?,
        _ if !kind.is_file() => "it is a pipe, a socket or a device",
        _ => return None,
    })
}

const HOME: &str = "it is a home of Tideline's, which holds a secret key";

fn unreadable(name: String, error: &io::Error) -> LeftOut {
    LeftOut { name, why: format!("it cannot be read: {error}") }
}

fn line(heading: &Heading) -> Vec<u8> {
    (serde_json::json!(heading).to_string() + "\n").into()
}

/// Adds a short file to a batch, as it is now.
fn append(batch: &mut Vec<u8>, path: &Path, name: &str) -> io::Result<()> {
    let mut bytes = Vec::new();
    File::open(path)?.take(2 * BATCH_BYTES).read_to_end(&mut bytes)?;
    if bytes.len() as u64 == 2 * BATCH_BYTES {
        return Err(io::Error::other("it is still being written"));
    }
    batch.extend(line(&Heading { name: name.into(), bytes: bytes.len() as u64 }));
    batch.extend_from_slice(&bytes);
    Ok(())
}

/// A long file with its heading, which moves the `bar` as it is read.
async fn streamed(path: &Path, name: &str, bar: &ProgressBar) -> io::Result<Body> {
    let file = tokio::fs::File::open(path).await?;
    let heading = Heading { name: name.into(), bytes: file.metadata().await?.len() };
    if heading.bytes > ATTACHMENT_BYTES {
        return Err(io::Error::other(format!("it is larger than {} GiB", ATTACHMENT_BYTES >> 30)));
    }
    let bar = bar.clone();
    let file = tokio_util::io::InspectReader::new(file.take(heading.bytes), move |it| {
        bar.inc(it.len() as u64)
    });
    let all = AsyncReadExt::chain(Cursor::new(line(&heading)), file);
    Ok(Body::from_stream(ReaderStream::with_capacity(all, READ_BYTES)))
}

/// A bar for so many bytes, which is drawn if standard error is a terminal.
pub(super) fn bar_of(label: &'static str, bytes: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {bytes}/{total_bytes}, {eta} left");
    ProgressBar::new(bytes)
        .with_message(label)
        .with_style(style.unwrap_or(ProgressStyle::default_bar()))
}

pub(super) fn describe_left_out(left_out: &[LeftOut]) -> impl Iterator<Item = String> {
    left_out.iter().map(|LeftOut { name, why }| format!("Left out {name:?}: {why}."))
}

impl Context {
    pub async fn attach_folder(
        &mut self,
        dossier: &str,
        folder: &Path,
        name: Option<String>,
        takes_hidden: bool,
    ) -> Outcome {
        folder.read_dir().map_err(|error| file_problem(folder, &error))?;
        if tideline_store::is_home(folder) {
            let cause = format!("{} is a folder that must not be shared: {HOME}", folder.display());
            return Err(Kind::Invalid.because(cause, "attach another"));
        }
        let prefix = name.map(|it| format!("{}/", it.trim_end_matches('/'))).unwrap_or_default();
        let Survey { files, passed_over, unreadable } = Survey::of(folder, &prefix, takes_hidden);
        let bar = bar_of("Attaching", files.iter().map(|it| it.1.bytes).sum());
        let mut all = AttachedMany { left_out: unreadable, ..AttachedMany::default() };
        let sent = self.send_files(dossier, &files, &bar, &mut all).await;
        bar.finish_and_clear();
        sent.map_err(|Problem { kind, cause, hint }| match all.attached {
            0 => Problem { kind, cause, hint },
            done => kind.because(
                format!("{cause}, after {} had been attached", count(done as usize, "file")),
                format!("{hint}. The same command goes on from there, and attaches nothing twice"),
            ),
        })?;
        let failures = all.left_out.len();
        all.left_out.extend(passed_over);
        self.console.report(&all, |AttachedMany { attached, unchanged, left_out, caveat }| {
            let mut lines = Vec::from_iter(describe_left_out(left_out));
            lines.push(format!("Saved {}.", count(*attached as usize, "file")));
            if *unchanged > 0 {
                lines.push(format!(
                    "{} had been attached before.",
                    count(*unchanged as usize, "file")
                ));
            }
            lines.into_iter().chain(caveat.clone()).collect()
        })?;
        self.follow_up_attaching(dossier).await?;
        match failures {
            0 => Ok(()),
            _ => Err(Kind::Failed.because(
                format!("{} could not be attached", count(failures, "file")),
                "the rest are saved, and the same command attaches nothing twice",
            )),
        }
    }

    async fn send_files(
        &self,
        dossier: &str,
        files: &[(PathBuf, Heading)],
        bar: &ProgressBar,
        all: &mut AttachedMany,
    ) -> Outcome {
        let (route, mut batch, mut batched) = (within(dossier, "attach-many"), Vec::new(), 0);
        for (path, Heading { name, bytes }) in files {
            if *bytes > BATCH_BYTES {
                match streamed(path, name, bar).await {
                    Ok(body) => match self.client.post_bytes(&route, body).await {
                        // The file has shrunk, or its disk has failed.
                        Err(Problem { kind: Kind::Invalid, cause, .. }) => {
                            all.left_out.push(LeftOut { name: name.clone(), why: cause });
                        }
                        outcome => all.add(outcome?),
                    },
                    Err(error) => all.left_out.push(unreadable(name.clone(), &error)),
                }
                continue;
            }
            all.left_out.extend(
                append(&mut batch, path, name).err().map(|it| unreadable(name.clone(), &it)),
            );
            batched += 1;
            bar.inc(*bytes);
            if batch.len() as u64 >= BATCH_BYTES || batched == BATCH_FILES {
                all.add(self.client.post_bytes(&route, std::mem::take(&mut batch)).await?);
                batched = 0;
            }
        }
        // This is sent even if it is empty, so that someone who may not attach is told so.
        all.add(self.client.post_bytes(&route, batch).await?);
        Ok(())
    }
}
