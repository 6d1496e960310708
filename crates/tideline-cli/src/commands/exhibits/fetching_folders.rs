//! Writing a folder of exhibits to the disk. No file is replaced, and one that is there already is passed over.

use std::{collections::HashMap, fs::File, io::Read, path::Path};

use indicatif::{BinaryBytes, ProgressBar};
use serde::Serialize;
use tideline_api::{Exhibit, Exhibits, FetchedMany, Kind, LeftOut, Problem, Selection, count};

use super::{
    attaching_folders::{bar_of, describe_left_out},
    paths::Paths,
};
use crate::{
    client::{Client, next_chunk, within},
    commands::Context,
    files::{Draft, Finished, file_problem, make_folder},
};

/// So many files wait for the disk together. Each is open until then.
const FILES_AT_ONCE: usize = 128;

#[derive(Default, Serialize)]
struct Written {
    /// How many exhibits the folder now has, verified.
    fetched: usize,
    bytes: u64,
    /// The path of each that could not have its own name.
    renamed: Vec<[String; 2]>,
    left_out: Vec<LeftOut>,
}

impl Context {
    /// Says whether any exhibit is in a folder of that name.
    pub(super) async fn fetch_folder(
        &mut self,
        dossier: &str,
        name: &str,
        target: &Path,
    ) -> Result<bool, Problem> {
        let prefix = if name == "/" { "" } else { name };
        let Exhibits { mut exhibits, .. } = self.client.get(&within(dossier, "exhibits")).await?;
        exhibits.retain(|it| !it.deleted && it.name.starts_with(prefix) && it.name != prefix);
        if exhibits.is_empty() {
            return Ok(false);
        }
        make_folder(target)?;
        let (route, selection) =
            (within(dossier, "fetch-exhibits"), Selection::Folder(prefix.into()));
        let bar = bar_of("Fetching", 0);
        let fetch = async |client: &Client| {
            tokio::select! {
                fetched = client.post(&route, &selection) => fetched,
                never = Self::draw_fetch(client, dossier, ("folder", prefix), &bar), if !bar.is_hidden() => match never {},
            }
        };
        let fetched: Result<FetchedMany, Problem> = self.request_online(fetch).await;
        bar.finish_and_clear();
        let mut unfetched =
            HashMap::<_, _>::from_iter(fetched?.left_out.into_iter().map(|it| (it.name, it.why)));

        let bar = bar_of("Writing", exhibits.iter().map(|it| it.bytes).sum());
        let (mut paths, mut written, mut drafts) =
            (Paths::default(), Written::default(), Vec::new());
        for exhibit in exhibits {
            let own_name = &exhibit.name[prefix.len()..];
            let path = paths.take(own_name);
            let outcome = match unfetched.remove(&exhibit.name) {
                Some(why) => Err(why),
                None => {
                    match self.write_exhibit(dossier, &exhibit, &target.join(&path), &bar).await {
                        Err(problem) if problem.kind == Kind::DiskFull => return Err(problem),
                        outcome => outcome.map_err(|it| it.cause),
                    }
                }
            };
            match outcome {
                Ok(draft) => drafts.extend(draft),
                Err(why) => {
                    written.left_out.push(LeftOut { name: exhibit.name, why });
                    continue;
                }
            }
            if drafts.len() == FILES_AT_ONCE {
                Finished::publish_all(Draft::finish_all(std::mem::take(&mut drafts))?)?;
            }
            (written.fetched, written.bytes) = (written.fetched + 1, written.bytes + exhibit.bytes);
            if !path.iter().eq(own_name.split('/')) {
                written.renamed.push([exhibit.name, path.display().to_string()]);
            }
        }
        Finished::publish_all(Draft::finish_all(drafts)?)?;
        bar.finish_and_clear();
        self.console.report(&written, |Written { fetched, bytes, renamed, left_out }| {
            let renamed = renamed.iter().map(|[name, path]| format!("Wrote {name:?} as {path:?}."));
            let (files, size) = (count(*fetched, "file"), BinaryBytes(*bytes));
            let done = format!("Verified {files} of {size} in all, in {}.", target.display());
            renamed.chain(describe_left_out(left_out)).chain([done]).collect()
        })?;
        match written.left_out.len() {
            0 => Ok(true),
            left_out => Err(Kind::Failed.because(
                format!("{} could not be written", count(left_out, "exhibit")),
                "the same command adds what is missing",
            )),
        }
    }

    /// Gives no draft if the file is there already.
    async fn write_exhibit(
        &self,
        dossier: &str,
        exhibit: &Exhibit,
        path: &Path,
        bar: &ProgressBar,
    ) -> Result<Option<Draft>, Problem> {
        let route = within(dossier, &format!("exhibits/{}/content", exhibit.id));
        let mut content = self.client.stream(&route).await?;
        if path.symlink_metadata().is_ok_and(|it| it.is_file() && it.len() == exhibit.bytes) {
            let mut file = File::open(path).map_err(|error| file_problem(path, &error))?;
            while let Some(part) = next_chunk(&mut content).await? {
                let mut there = vec![0; part.len()];
                if file.read_exact(&mut there).is_err() || there != part {
                    return Err(file_problem(path, &std::io::ErrorKind::AlreadyExists.into()));
                }
                bar.inc(part.len() as u64);
            }
            return Ok(None);
        }
        path.parent().map(make_folder).transpose()?;
        let mut draft = Draft::among_many(path)?;
        while let Some(part) = next_chunk(&mut content).await? {
            draft.write(&part)?;
            bar.inc(part.len() as u64);
        }
        Ok(Some(draft))
    }
}
