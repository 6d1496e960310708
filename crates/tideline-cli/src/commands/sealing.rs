//! `tideline seal` and `tideline recover`.

use std::{path::Path, time::Duration};

use serde_json::json;
use tideline_api::{Kind, RecoveryPhrase, Seal, check_passphrase, keychain};
use tideline_core::Signer;
use tideline_store::Home;

use super::{Context, Outcome};
use crate::{console::Console, passphrase};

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
        let recovery =
            self.client.post("/api/seal", &Seal { passphrase, keychain, current }).await?;
        self.console.report(&recovery, |RecoveryPhrase { phrase }| {
            let words = Vec::from_iter(phrase.split(' '));
            let rows = words.chunks(6).map(|row| format!("    {}", row.join(" ")));
            let before = ["This home is sealed. Write down its recovery phrase:", ""];
            let after = [
                "",
                "With it, `tideline recover` opens this home if you forget the passphrase, and",
                "brings your key back on a new laptop. So can anyone else: keep it apart from this one.",
                "",
                "Earlier backups of this home hold the same key, as it was protected then, and that opens",
                "later work too. Destroy them, or if one has got out, have an admin replace your key.",
            ];
            before.map(String::from).into_iter().chain(rows).chain(after.map(String::from)).collect()
        })
    }
}

pub fn recover(
    home: &Home,
    phrase_file: Option<&Path>,
    passphrase: Option<&str>,
    console: Console,
) -> Outcome {
    let phrase = match phrase_file {
        Some(file) => passphrase::read(file)?,
        None if console.is_attended() => passphrase::ask("The 24 words of your recovery phrase")?,
        None => {
            let hint = "put it in a file, and give that with --phrase-file";
            return Err(Kind::Invalid.because("no recovery phrase was given", hint));
        }
    };
    let seed = RecoveryPhrase { phrase }.seed()?;
    passphrase.map(check_passphrase).transpose()?;
    let replaced = home.lock(Duration::ZERO)?.recover(seed, passphrase)?;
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
        lines.push("For each dossier, `tideline join` a ticket from any colleague.".into());
        lines.push(
            "Whoever has your old laptop may still act as you. Unless you know that nobody can, \
             make a new key in another home, and have an admin of each dossier run `tideline \
             replace-key`."
                .into(),
        );
    }
    if passphrase.is_none() {
        lines.push("This home has no passphrase now. `tideline seal` gives it one.".into());
    }
    console.report(&json!({ "key": key, "replaced_key_in": replaced }), |_| lines)
}
