//! Making a new computer hers, with a phrase and the address of one peer.

use serde::Deserialize;
use utoipa::ToSchema;

use super::Homecoming;
use crate::{Problem, Service, backup::Recovery, sealing::check_passphrase};

/// Makes a peer that has no dossiers into the one whose phrase this is.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Recover {
    /// The words of a recovery phrase, or of a device phrase.
    pub phrase: String,
    /// With a device phrase, which device this is to be. By default it is the second, if that is unused.
    #[serde(default)]
    pub device: Option<u8>,
    /// The passphrase of this home from now on.
    pub passphrase: String,
    /// Whom to ask for this person's dossiers, as for `join-all`.
    pub peer: String,
}

/// Checks a phrase and an address, and hands them to whoever [awaits that](crate::backup::await_recovery).
pub async fn recover(
    service: &Service,
    Recover { phrase, device, passphrase, peer }: Recover,
) -> Result<(), Problem> {
    service.require_no_dossiers()?;
    check_passphrase(&passphrase)?;
    let homecoming = Box::pin(Homecoming::prepare(&phrase, device, &peer)).await?;
    service.ask_for_recovery(Recovery::of_key(homecoming, Some(passphrase)))
}
