//! `tideline backup`: the backup that runs by itself.

use std::{path, time::Duration};

use indicatif::HumanDuration;
use tideline_api::{
    Kind,
    backup::{BackUpTo, Backup},
    count,
};

use super::{Context, Outcome};
use crate::{arguments::BackupStep, files::file_problem};

impl Context {
    /// Fails if the last attempt did, so that a script can watch it.
    pub async fn backup(&self, step: Option<BackupStep>) -> Outcome {
        let is_due = matches!(step, Some(BackupStep::To { .. } | BackupStep::Now));
        let mut backup: Backup = match step {
            Some(BackupStep::To { folder }) => {
                let folder = path::absolute(&folder).map_err(|it| file_problem(&folder, &it))?;
                self.client.post("/api/backup", &BackUpTo { folder: Some(folder) }).await?
            }
            Some(BackupStep::Off) => {
                self.client.post("/api/backup", &BackUpTo { folder: None }).await?
            }
            Some(BackupStep::Now) | None => self.client.get("/api/backup").await?,
        };
        if is_due {
            let work = if backup.files_to_restore > 0 { "Restoring" } else { "Backing up" };
            backup =
                self.client.with_progress(work, self.client.post("/api/backup/now", &())).await?;
        }
        self.console.report(&backup, describe)?;
        match backup.failure {
            Some(cause) => Err(Kind::Failed.because(
                format!("the last backup failed: {cause}"),
                "put that right, and run `tideline backup now`",
            )),
            None => Ok(()),
        }
    }
}

fn describe(backup: &Backup) -> Vec<String> {
    let Some(folder) = &backup.folder else {
        return vec!["This home has no backup. `tideline backup to FOLDER` begins one.".into()];
    };
    let mut lines =
        vec![format!("While your peer runs, it backs up to {} every hour.", folder.display())];
    lines.push(match backup.age_s {
        Some(age_s) => {
            format!("That was last complete {} ago.", HumanDuration(Duration::from_secs(age_s)))
        }
        None => "That has never been complete.".into(),
    });
    if backup.files_to_restore > 0 {
        lines.push(format!(
            "Still to be restored from it: {}.",
            count(backup.files_to_restore, "file")
        ));
    }
    if backup.files_unrestored > 0 {
        let files = count(backup.files_unrestored, "file");
        lines.push(format!(
            "Missing, damaged or under another phrase, and so not restored: {files}."
        ));
    }
    lines.extend(backup.missing.iter().map(|it| format!("The backup was missing {it}.")));
    lines
}
