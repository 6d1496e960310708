//! `tideline seal` and `tideline recover`.

use std::{path::Path, time::Duration};

use serde_json::json;
use tideline_api::{
    Assurance, Identity, Kind, Problem, RecoveryPhrase, Seal, backup::Recovery, check_passphrase,
    keychain,
};
use tideline_core::Signer;
use tideline_store::{Home, record};

use super::{Context, Outcome};
use crate::{console::Console, passphrase};

const UNSEALED: &str = "This home has no passphrase now. `tideline seal` gives it one.";
const KEEP_EARLIER: &str = "Keep the earlier words too: backups from before now need that phrase.";

impl Context {
    pub async fn seal(&mut self, new_passphrase_file: Option<&Path>, keychain: bool) -> Outcome {
        let can_ask = self.console.is_attended() && !keychain::is_in_use(&self.home)?;
        let current = match &self.passphrase {
            None if self.home.is_sealed()? && can_ask => {
                Some(self.wait_if(true, || passphrase::ask("The present passphrase")).await?)
            }
            given => given.clone(),
        };
        let passphrase = match (new_passphrase_file, &self.passphrase) {
            _ if keychain => None,
            (Some(file), _) => Some(self.read_input(file, || passphrase::read(file)).await?),
            (None, Some(given)) => Some(given.clone()),
            (None, None) => {
                let console = self.console;
                Some(
                    self.wait_if(console.is_attended(), || passphrase::ask_for_new(console))
                        .await?,
                )
            }
        };
        let recovery: RecoveryPhrase =
            self.client.post("/api/seal", &Seal { passphrase, keychain, current }).await?;
        self.console.report(&recovery, |recovery| {
            let backups = [
                "",
                "What you save from now on is closed to earlier backups of this home. But they hold your key, to",
                "which colleagues send new work. If one has got out, have an admin run `tideline replace-key`.",
            ];
            [lines_of(recovery), backups.map(String::from).into()].concat()
        })?;
        // If this fails, the editor only asks for a phrase that has been printed.
        _ = self.assure(Assurance::PhraseIsWritten).await;
        Ok(())
    }

    pub async fn dismiss_earlier_backups(&self) -> Outcome {
        let identity = self.assure(Assurance::NoBackupGotOut).await?;
        self.console
            .report(&identity, |_| vec!["The alert about earlier backups has ended.".into()])
    }

    async fn assure(&self, assurance: Assurance) -> Result<Identity, Problem> {
        self.client.post("/api/seal/assure", &assurance).await
    }
}

fn lines_of(RecoveryPhrase { phrase, has_earlier }: &RecoveryPhrase) -> Vec<String> {
    let before = match has_earlier {
        true => {
            "This home is sealed. The 36 words that it printed before still open it, and so do these:"
        }
        false => "This home is sealed. Write down its recovery phrase, which is shown only now:",
    };
    let words = Vec::from_iter(phrase.split(' '));
    let rows = words.chunks(6).map(|row| format!("    {}", row.join(" ")));
    let after = [
        "",
        "With it, `tideline recover` opens this home if you forget the passphrase, and",
        "brings your key back on a new laptop. So can anyone else: keep it apart from this one.",
    ];
    let earlier = has_earlier.then_some(KEEP_EARLIER);
    let after = after.into_iter().chain(earlier).map(String::from);
    [before, ""].map(String::from).into_iter().chain(rows).chain(after).collect()
}

pub fn read_phrase(file: Option<&Path>, console: Console) -> Result<String, Problem> {
    match file {
        Some(file) => passphrase::read(file),
        None if console.is_attended() => passphrase::ask("The words of your recovery phrase"),
        None => {
            let hint = "put it in a file, and give that with --phrase-file";
            Err(Kind::Invalid.because("no recovery phrase was given", hint))
        }
    }
}

/// Brings the key back, and leaves the backup in `folder` for the home's peer to take in.
pub fn recover_backup(
    home: &Home,
    folder: &Path,
    phrase: &str,
    passphrase: Option<&str>,
    console: Console,
) -> Outcome {
    let recovery = Recovery::prepare(folder, phrase, passphrase.map(String::from))?;
    let replaced = recovery.carry_out(&home.lock(Duration::ZERO)?)?;
    let aside = replaced.map(|it| format!("This home's earlier key is kept in {}.", it.display()));
    let unsealed = passphrase.is_none().then(|| UNSEALED.into());
    let back = "Your key is back. If someone may have your old laptop, have an admin run `tideline replace-key`.";
    console.say([back.to_owned()].into_iter().chain(aside).chain(unsealed))
}

pub fn recover(home: &Home, phrase: &str, passphrase: Option<&str>, console: Console) -> Outcome {
    let (seed, given) = RecoveryPhrase::read(phrase)?;
    passphrase.map(check_passphrase).transpose()?;
    // A new passphrase draws a disk key, which a phrase with no rescue words could not open.
    let drawn = (given.is_none() && passphrase.is_some()).then(rand::random);
    let locked = home.lock(Duration::ZERO)?;
    let replaced = locked.recover(seed, given.or(drawn).as_ref(), passphrase)?;
    // One slip in sixteen passes the checksum of the last twelve words, so the home must not depend on those.
    let fresh = match (drawn, passphrase) {
        (None, Some(passphrase)) => Some(locked.seal(passphrase)?),
        _ => drawn,
    };
    let fresh = fresh.map(|it| RecoveryPhrase::of(&seed, &it, false)).transpose()?;
    // Its owner has just read it from somewhere.
    _ = home.records().remove(record::PHRASE_UNWRITTEN);
    keychain::forget(home)?;

    let key = Signer::from_seed(seed).key().to_string();
    let mut lines = vec![format!("Your key is back: {key}")];
    if let Some(aside) = &replaced {
        lines.push(format!(
            "It replaces this home's earlier key, which had no dossiers and is kept in {}. If you \
             have sent that key to an admin, send this one instead.",
            aside.display()
        ));
    }
    if home.dossiers()?.is_empty() {
        lines.push("`tideline join --all` with a colleague's address fetches every dossier that you share.".into());
        lines.push(
            "Whoever has your old laptop may still act as you. Unless you know that nobody can, \
             make a new key in another home, and have an admin of each dossier run `tideline \
             replace-key`."
                .into(),
        );
    }
    if passphrase.is_none() {
        lines.push(UNSEALED.into());
    }
    let mut answer = json!({ "key": key, "replaced_key_in": replaced });
    if let Some(fresh) = fresh {
        lines.extend(lines_of(&fresh));
        lines.extend(given.map(|_| KEEP_EARLIER.into()));
        answer["phrase"] = fresh.phrase.into();
    }
    console.report(&answer, |_| lines)
}
