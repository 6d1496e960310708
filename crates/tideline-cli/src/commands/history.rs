//! Commands about the operations themselves: listing, explaining and carrying them.

use std::{fs, io::Write, os::unix::fs::OpenOptionsExt, path::Path};

use indicatif::HumanBytes;
use serde_json::json;
use tideline_api::{BundleRead, Explanation, bundle, count};

use super::{Context, Outcome};
use crate::client::{next_chunk, segment, within};
use crate::files::file_problem;

impl Context {
    pub async fn log(&self, dossier: &str) -> Outcome {
        let mut lines = self.client.stream(&within(dossier, "log")).await?;
        while let Some(chunk) = next_chunk(&mut lines).await? {
            self.console.write_text(&chunk)?;
        }
        Ok(())
    }

    pub async fn why(&self, dossier: &str, op: &str) -> Outcome {
        let path = within(dossier, &format!("operations/{}", segment(op)));
        self.console.report(&self.client.get(&path).await?, |explanation| {
            let Explanation { op, author, summary, excluded, grounds, .. } = explanation;
            let verdict = if *excluded { "It is excluded." } else { "It is not excluded." };
            let mut lines = vec![format!("In {op:.12}, {author} {summary}."), verdict.into()];
            lines.extend(grounds.iter().map(|ground| match &ground.op {
                Some(op) => format!("  {} See {op:.12}.", ground.sentence),
                None => format!("  {}", ground.sentence),
            }));
            lines
        })
    }

    pub async fn write_bundle(&self, dossier: &str, file: &Path) -> Outcome {
        let path = within(dossier, "bundle");
        let bundle = self.client.with_progress("Packing", self.client.get_bytes(&path)).await?;
        write_new(file, &bundle).map_err(|error| file_problem(file, &error))?;
        let extent = bundle::Bundle::decode(&bundle)?.extent;
        self.console.report(&json!({ "bytes": bundle.len(), "extent": extent }), |_| {
            vec![
                format!("Wrote {} to {}.", HumanBytes(bundle.len() as u64), file.display()),
                format!("It holds {}.", extent.contents()),
                "Excluded text is included, and nothing is encrypted.".into(),
            ]
        })
    }

    pub async fn read_bundle(&self, file: &Path) -> Outcome {
        let bytes = fs::read(file).map_err(|error| file_problem(file, &error))?;
        let path = within(&bundle::Bundle::decode(&bytes)?.dossier.to_string(), "bundle");
        let request = self.client.post_bytes(&path, bytes);
        let read = self.client.with_progress("Checking", request).await?;
        self.console.report(&read, |BundleRead { dossier, added, held, complete }| {
            let mut lines =
                vec![format!("Saved {} of {dossier:.12}.", count(*added, "new operation"))];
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

/// The stick may be pulled out the moment that the command ends.
fn write_new(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
    let written = file.write_all(bytes).and_then(|()| file.sync_all());
    written.inspect_err(|_| _ = fs::remove_file(path))
}
