//! Putting a home under a passphrase, and what is left for its owner to do.

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Key};
use tideline_store::{Home, as_seen, record};
use utoipa::ToSchema;

pub use crate::recovery_phrase::RecoveryPhrase;
use crate::{
    Alert, Concern, Kind, Person, Problem, Service, guessing::chosen_characters, keychain,
};

/// Anything shorter could be guessed by someone who has seized the disk.
const SHORTEST_PASSPHRASE: usize = 12;
/// So could a longer one that is padded out with a pattern.
const FEWEST_CHOSEN: usize = 9;

/// Seals a home, or changes its passphrase.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    /// The passphrase from now on, unless `keychain` is set.
    pub passphrase: Option<String>,
    /// Whether the system's keychain is to unlock it instead.
    #[serde(default)]
    pub keychain: bool,
    /// The passphrase until now, which is required if there is one.
    pub current: Option<String>,
}

/// What the user says about the last sealing.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Assurance {
    /// The recovery phrase is written down.
    PhraseIsWritten,
    /// Nobody else has a backup from before it.
    NoBackupGotOut,
}

/// Fails unless a passphrase is fit to be set. One that is already set is never held to this.
pub fn check_passphrase(passphrase: &str) -> Result<(), Problem> {
    let seen = as_seen(passphrase);
    let lines = passphrase.split(['\n', '\r']).filter(|line| !as_seen(line).is_empty());
    if lines.count() > 1 || seen.contains(char::is_control) {
        let cause = "the passphrase has more than one line, or a character that cannot be typed";
        return Err(Kind::Invalid.because(cause, "give only its words, on one line, in UTF-8"));
    }
    let cause = match seen.chars().count() {
        0 => "the passphrase is empty".into(),
        1..SHORTEST_PASSPHRASE => {
            format!(
                "the passphrase has under {SHORTEST_PASSPHRASE} characters, so it could be guessed"
            )
        }
        _ if chosen_characters(&seen) < FEWEST_CHOSEN => {
            "the passphrase is mostly repeats or well-known runs of keys, so it could be guessed"
                .into()
        }
        _ => return Ok(()),
    };
    Err(Kind::Invalid.because(cause, "choose one of four or five unrelated words"))
}

/// Puts this home under a passphrase or the keychain, and answers with the phrase that recovers it.
pub async fn seal(
    service: &Service,
    Seal { passphrase, keychain, current }: Seal,
) -> Result<RecoveryPhrase, Problem> {
    if passphrase.is_some() == keychain {
        let hint = "choose one of them";
        return Err(Kind::Invalid.because("it takes a passphrase or the keychain", hint));
    }
    passphrase.as_deref().map(check_passphrase).transpose()?;
    let home = Home::clone(service.peer.home());
    let seal = move || {
        // Otherwise anyone who found the editor open could walk away with the key.
        if home.is_sealed()? && !keychain::unlock(&home).unwrap_or(false) {
            home.unlock(&current.unwrap_or_default())?;
        }
        let (records, has_phrase) = (home.records(), home.has_lasting_phrase()?);
        // These come first, so that no crash leaves a home sealed and its owner unwarned.
        if !has_phrase {
            records.put(record::PHRASE_UNWRITTEN, &[])?;
        }
        if !home.dossiers()?.is_empty() {
            records.put(record::EARLIER_BACKUPS, &[])?;
        }
        let rescue = match passphrase {
            Some(passphrase) => {
                let rescue = home.seal(&passphrase)?;
                keychain::forget(&home)?;
                rescue
            }
            None => keychain::seal(&home)?,
        };
        RecoveryPhrase::of(&home.seed()?, &rescue, !records.contains(record::PHRASE_UNWRITTEN)?)
    };
    service.aside(seal).await?
}

/// Ends the warning that an assurance answers.
pub async fn assure(service: &Service, assurance: Assurance) -> Result<(), Problem> {
    let (records, warning) = (
        service.peer.home().records(),
        match assurance {
            Assurance::PhraseIsWritten => record::PHRASE_UNWRITTEN,
            Assurance::NoBackupGotOut => record::EARLIER_BACKUPS,
        },
    );
    Ok(service.aside(move || records.remove(warning)).await??)
}

/// The alert that earlier backups hold the key, to which colleagues go on sending all new work.
pub(crate) fn alert(dossier: &Dossier, home: &Home, me: Key) -> Option<Alert> {
    let view = dossier.now();
    let is_due = home.records().contains(record::EARLIER_BACKUPS).ok()? && home.is_sealed().ok()?;
    (is_due && view.roster().role(me).is_some()).then(|| Alert::new(
Concern::EarlierBackups,
Person::of(&view, me),
"Backups of this computer from before it was last sealed hold your key. Whoever can \
                  open one can still fetch new work as you."
            .into(),
format!(
            "If one may have got out, make a key in a new home, and have an admin run `tideline \
             replace-key {:.12} {me} NEW-KEY`. If none has, `tideline seal --dismiss` ends this alert.",
            dossier.id()
        ),
))
}
