//! `tideline verify`: checking a file or a dossier, and saying what that does and does not prove.

use std::{fs, path::Path};

use tideline_api::{
    Contribution, HeldVersion, Kind, LackedRevocation, Omissions, Problem, Status, Verified,
    bundle::Extent, count,
};

use super::{
    Context, Outcome,
    bundles::{self, Carried},
};
use crate::{arguments::Verify, client::within, console::table};

/// What is said of a bundle under `--json`.
#[derive(serde::Serialize)]
struct VerifiedFile<'a> {
    #[serde(flatten)]
    verified: &'a Verified,
    /// The names of the exhibits that it lists and does not carry whole.
    left_out: &'a [String],
}

impl Context {
    pub async fn verify(&mut self, request: Verify) -> Outcome {
        let Verify { subject, file, dossier, allow_part } = request;
        match (file, subject) {
            (Some(file), _) => self.verify_file(&file, allow_part).await,
            (None, Some(word)) if self.means_file(&word).await? => {
                self.verify_file(Path::new(&word), allow_part).await
            }
            (None, word) => self.verify_dossier(&word.or(dossier).unwrap_or_default()).await,
        }
    }

    /// Other people name dossiers, and could name one after a file that is to be checked.
    async fn means_file(&self, word: &str) -> Result<bool, Problem> {
        if !fs::metadata(word).is_ok_and(|it| !it.is_dir()) {
            return Ok(false);
        }
        match self.client.get::<Status>(&within(word, "status?digest=false")).await {
            Err(problem) if problem.kind == Kind::NotFound => Ok(true),
            Err(problem) if problem.kind != Kind::Invalid => Err(problem),
            _ => {
                let cause =
                    format!("{word:?} is both a file and a dossier, so nothing was checked");
                Err(Kind::Invalid.because(cause, "say which, with --file or --dossier"))
            }
        }
    }

    async fn verify_file(&mut self, file: &Path, allow_part: bool) -> Outcome {
        let (history, rest) = self.read_input(file, || bundles::open(file)).await?;
        let request = self.client.post_bytes("/api/verify", history);
        let verified: Verified = self.client.with_progress("Verifying", request).await?;
        let listed = verified.exhibits.iter().map(|it| (it.name.clone(), it.blob.clone()));
        let carried = Carried::find(rest, listed).await?;
        let subject = format!("the file {}", file.display());
        let reply = VerifiedFile { verified: &verified, left_out: &carried.left_out };
        self.console.report(&reply, |_| verdict(&subject, &verified, Some(&carried)))?;
        let Some(remedy) = verified.extent.remedy().filter(|_| !allow_part) else { return Ok(()) };
        let contents = verified.extent.contents();
        Err(Kind::Conflict.because(
            format!("{subject} is sound, but is no whole backup: it holds {contents}"),
            format!(
                "keep your earlier backups, {remedy}, and write another; if a part is all that you \
                 expect, add --allow-part"
            ),
        ))
    }

    async fn verify_dossier(&self, dossier: &str) -> Outcome {
        let path = within(dossier, "verify");
        let verified = self.client.with_progress("Verifying", self.client.post(&path, &())).await?;
        self.console.report(&verified, |it| verdict("your own copy", it, None))
    }
}

fn verdict(subject: &str, verified: &Verified, carried: Option<&Carried>) -> Vec<String> {
    let Verified { dossier, digest, operations, excluded, authors, extent, .. } = verified;
    let row = |Contribution { person, standing, operations }: &Contribution| {
        let standing = standing.map_or("never a member".into(), |standing| standing.to_string());
        // The name comes last, where it cannot pass for the other columns.
        let name = person.name.as_ref().map(|name| format!("{name:?}")).unwrap_or_default();
        [person.key.clone(), standing, count(*operations, "operation"), name]
    };
    let mut lines = vec![
        format!("Every hash and signature is good in {subject}, of dossier {dossier}."),
        format!("{}, {excluded} excluded; digest {digest}", count(*operations, "operation")),
    ];
    lines.extend(table(authors.iter().map(row).collect()));
    lines.push(String::new());
    lines.extend(verified.mended.iter().map(|symptom| {
        format!("! Its file was damaged ({symptom}), and has been written again. Check the disk.")
    }));
    lines.extend(verified.versions.iter().map(|HeldVersion { name, author, others, .. }| {
        let version = format!("the version {name:?}, which {author} named");
        match others {
            0 => format!("It is exactly {version}."),
            _ => format!("It holds {version}, and {} besides.", count(*others, "operation")),
        }
    }));
    if *extent != Extent::Whole {
        lines.push(format!("It holds {}.", extent.contents()));
    }
    lines.extend(carried.iter().flat_map(|it| it.describe()));
    lines.extend(verified.omissions.iter().flat_map(differences));
    lines.push("This does not prove".into());
    lines.extend(verified.unproven.iter().map(|claim| format!("  - {claim}")));
    lines
}

fn differences(omissions: &Omissions) -> Vec<String> {
    let row = |LackedRevocation { op, author, who, stands }: &LackedRevocation| {
        let effect = if *stands { "stands" } else { "does not stand" };
        format!("  {op:.12}  {effect}: {author} removed {who}")
    };
    let mut lines = vec![match omissions.lacked_revocations {
        0 => "It has every revocation that your own copy has.".into(),
        lacked => format!(
            "! It lacks {} that your own copy has, so work that counts in it may be excluded:",
            count(lacked, "revocation")
        ),
    }];
    lines.extend(omissions.revocations.iter().map(row));
    let unlisted = omissions.lacked_revocations - omissions.revocations.len();
    lines.extend((unlisted > 0).then(|| format!("  and {unlisted} more")));
    if omissions.lacked_others > 0 {
        let others = count(omissions.lacked_others, "other permission operation");
        lines.push(format!("! It lacks {others} that your own copy has."));
    }
    lines
}
