//! Attaching files, listing them, and getting them back.

mod attaching_folders;
mod fetching_folders;
mod leaving;
mod paths;

use std::{convert::Infallible, io::Read as _, path::Path, time::Duration};

use axum::body::Body;
use indicatif::{BinaryBytes, ProgressBar};
use serde_json::Value;
use tideline_api::{
    Attached, Branch, Exhibit, ExhibitChange, Exhibits, Fetched, HubCopy, Problem, list,
};
use tideline_core::limits::ATTACHMENT_BYTES;
use tokio_util::io::ReaderStream;

use self::attaching_folders::bar_of;
use super::{Context, Outcome, text::LOOKALIKE};
use crate::{
    arguments,
    client::{Client, next_chunk, segment, within},
    console::table,
    files::{Draft, file_problem},
    piped::Piped,
};

/// How much of a file is read at a time.
pub const READ_BYTES: usize = 256 << 10;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(300);

impl Context {
    pub async fn attach(&mut self, dossier: &str, path: &Path, name: Option<String>) -> Outcome {
        let unusable = |error| file_problem(path, &error);
        let metadata = std::fs::metadata(path).map_err(unusable)?;
        if metadata.len() > ATTACHMENT_BYTES {
            return Err(
                tideline_store::Error::FileTooLarge { limit_bytes: ATTACHMENT_BYTES }.into()
            );
        }
        let name =
            name.unwrap_or_else(|| path.file_name().unwrap_or_default().display().to_string());
        let route = within(dossier, &format!("attach?name={}", segment(&name)));
        let body = if metadata.is_file() {
            let file = tokio::fs::File::open(path).await.map_err(unusable)?;
            Body::from_stream(ReaderStream::with_capacity(file, READ_BYTES))
        } else {
            let folder = self.home.folder().clone();
            let drain = || {
                // One byte too many is enough for the peer to refuse it.
                let pipe = std::fs::File::open(path).map_err(unusable)?.take(ATTACHMENT_BYTES + 1);
                folder.for_changing().and_then(|it| Piped::drain(pipe, &it)).map_err(unusable)
            };
            self.read_input(path, drain).await?.into_body()
        };
        let attached: Attached =
            self.client.with_progress("Attaching", self.client.post_bytes(&route, body)).await?;
        self.console.report(&attached, |attached| {
            let saved = format!("Saved {name:?}.");
            [saved].into_iter().chain(attached.signed.caveat.clone()).collect()
        })?;
        self.follow_up_attaching(dossier).await
    }

    pub async fn fetch(&mut self, dossier: &str, name: &str, path: &Path) -> Outcome {
        if name.ends_with('/') && self.fetch_folder(dossier, name, path).await? {
            return Ok(());
        }
        // This is only a trial, so that a bad path is reported before a long download.
        Draft::of_new(path)?;
        let route =
            |exhibit, verb| within(dossier, &format!("exhibits/{}/{verb}", segment(exhibit)));
        let (fetching, bar) = (route(name, "fetch"), bar_of("Fetching", 0));
        let fetch = async |client: &Client| {
            tokio::select! {
                fetched = client.post(&fetching, &()) => fetched,
                never = Self::draw_fetch(client, dossier, ("exhibit", name), &bar), if !bar.is_hidden() => match never {},
            }
        };
        let fetched: Result<Fetched, Problem> = self.request_online(fetch).await;
        bar.finish_and_clear();
        let fetched = fetched?;

        let mut draft = Draft::of_new(path)?;
        let mut content = self.client.stream(&route(&fetched.exhibit, "content")).await?;
        while let Some(part) = next_chunk(&mut content).await? {
            draft.write(&part)?;
        }
        draft.finish()?.publish()?;
        self.console.report(&fetched, |Fetched { bytes, .. }| {
            vec![format!("Verified {} and wrote it to {}.", BinaryBytes(*bytes), path.display())]
        })
    }

    /// Shows how much has come of the exhibits that one parameter of the tree selects.
    async fn draw_fetch(
        client: &Client,
        dossier: &str,
        (parameter, value): (&str, &str),
        bar: &ProgressBar,
    ) -> Infallible {
        let route = within(dossier, &format!("exhibit-tree?{parameter}={}", segment(value)));
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            if let Ok(Branch { total, exhibits, .. }) = client.get(&route).await {
                let coming =
                    exhibits.iter().filter(|it| !it.here).filter_map(|it| it.fetched_bytes);
                bar.update(|state| state.set_len(total.bytes));
                bar.set_position(total.bytes_here + coming.sum::<u64>());
            }
        }
    }

    pub async fn exhibits(&self, request: arguments::Exhibits) -> Outcome {
        let arguments::Exhibits {
            dossier,
            keep_all,
            rename,
            delete,
            undelete,
            free,
            destroy_for_ever,
        } = request;
        let rename = <[String; 2]>::try_from(rename).ok();
        let change = (rename.map(|[exhibit, name]| ExhibitChange::Rename { exhibit, name }))
            .or(keep_all.map(ExhibitChange::KeepAll))
            .or(delete.map(ExhibitChange::Delete))
            .or(undelete.map(ExhibitChange::Undelete))
            .or(free.map(ExhibitChange::Free))
            .or(destroy_for_ever.map(ExhibitChange::Destroy));
        if let Some(change) = change {
            self.client.post::<Value>(&within(&dossier, "exhibits"), &change).await?;
        }
        let listed = self.client.get(&within(&dossier, "exhibits?ask=true")).await?;
        self.console.report(&listed, |Exhibits { exhibits, keeps_all, .. }| {
            let mut lines = table(exhibits.iter().map(row).collect());
            lines.extend(exhibits.is_empty().then(|| "It has no exhibits.".into()));
            lines.extend(keeps_all.then(|| "A running peer fetches all of them by itself.".into()));
            lines
        })
    }
}

fn row(exhibit: &Exhibit) -> [String; 4] {
    let Exhibit { name, bytes, attached_by, deleted, damaged, here, holders, at_risk, .. } =
        exhibit;
    let places = here.then(|| "you".into()).into_iter().chain(holders.iter().map(|it| it.plain()));
    let places = Vec::<String>::from_iter(places);
    let whereabouts = match (places.is_empty(), at_risk) {
        (true, _) => "nobody has said that they hold it".into(),
        (false, true) => format!("held only by {}, as far as is known", list(&places, "and")),
        (false, false) => format!("held by {}, when last asked", list(&places, "and")),
    };
    let state = if *deleted { "deleted; " } else { "" };
    let damage = if *damaged { "damaged on this laptop; " } else { "" };
    let caution = if exhibit.has_lookalike { format!("{LOOKALIKE}; ") } else { String::new() };
    let at_hub = match exhibit.at_hub {
        Some(HubCopy::Left) => "left at a hub; ",
        Some(HubCopy::Offered) => "a hub says that it has it; ",
        Some(HubCopy::Unconfirmed) => "had reached a hub, which has not confirmed that lately; ",
        Some(HubCopy::Due) => "has yet to reach a hub; ",
        None => "",
    };
    let origin = format!("from {}", attached_by.plain());
    [
        name.clone(),
        BinaryBytes(*bytes).to_string(),
        origin,
        format!("{caution}{state}{damage}{at_hub}{whereabouts}"),
    ]
}
