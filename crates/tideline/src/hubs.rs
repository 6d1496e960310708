//! The hubs through which a dossier's members reach each other.

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Role, Setting, View};
use tideline_node::{HUBS, Hub};
use utoipa::ToSchema;

use crate::{Kind, Problem, Service, Viewed, service::Desk};

/// The hubs that a dossier's admins have listed, or those of the pool.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Hubs {
    /// Their addresses. Whoever has one can use that hub.
    pub hubs: Vec<String>,
}

/// Changes the list of a dossier's hubs, or the pool.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeHubs {
    /// Each is what `tideline hub` printed, or the URL of an iroh relay.
    #[serde(default)]
    pub add: Vec<String>,
    /// Each is a listed address, or just its `IP:PORT`.
    #[serde(default)]
    pub remove: Vec<String>,
}

/// The hubs of a dossier.
pub async fn hubs(service: &Service, dossier: &str) -> Result<Viewed<Hubs>, Problem> {
    service.view(dossier, |dossier: &Dossier| Ok(Hubs { hubs: listed(&dossier.now()) })).await
}

/// Adds and removes hubs, and answers with the new list.
pub async fn change_hubs(
    service: &Service,
    dossier: &str,
    change: ChangeHubs,
) -> Result<Hubs, Problem> {
    let carry_out = move |desk: &mut Desk| {
        desk.require(Role::Admin)?;
        let view = desk.dossier().now();
        let before = listed(&view);
        let after = change.applied_to(&before)?;
        let dropped = before.iter().filter(|hub| !after.contains(hub)).map(|hub| (hub, false));
        let added = after.iter().filter(|hub| !before.contains(hub)).map(|hub| (hub, true));
        let set =
            |(hub, is_listed): (&String, bool)| view.set(Setting::Hub(hub.clone(), is_listed));
        let edits = Vec::from_iter(dropped.chain(added).map(set));
        if !edits.is_empty() {
            desk.sign(|author| edits.iter().try_for_each(|edit| author.edit(edit).map(drop)))?;
        }
        Ok(Hubs { hubs: listed(&desk.dossier().now()) })
    };
    service.with_complete(dossier, carry_out).await
}

impl ChangeHubs {
    /// The list as it would be after this change.
    pub(crate) fn applied_to(&self, listed: &[String]) -> Result<Vec<String>, Problem> {
        self.applied_within(listed, ("a dossier", HUBS), "`tideline hubs DOSSIER`")
    }

    /// The same, for what has room for so many hubs, and is listed by this command.
    pub(crate) fn applied_within(
        &self,
        listed: &[String],
        (owner, most): (&str, usize),
        command: &str,
    ) -> Result<Vec<String>, Problem> {
        let mut hubs = listed.to_vec();
        for typed in &self.remove {
            match listed.iter().filter(|hub| is_meant_by(hub, typed)).count() {
                0 => {
                    let hint = format!("{command} lists those that are");
                    return Err(Kind::NotFound.because(format!("{typed:?} is not listed"), hint));
                }
                1 => hubs.retain(|hub| !is_meant_by(hub, typed)),
                // A hub that has lost its disk comes back in the same place under a new address.
                _ => {
                    let cause = format!("more than one listed hub is at {typed}");
                    let hint = format!("give the whole address, as {command} prints it");
                    return Err(Kind::Conflict.because(cause, hint));
                }
            }
        }
        for typed in &self.add {
            let hub = parse_hub(typed)?.to_string();
            if !hubs.contains(&hub) {
                hubs.push(hub);
            }
        }
        if hubs.len() > most && !self.add.is_empty() {
            let cause = format!("{owner} can have at most {most} hubs");
            return Err(Kind::Conflict.because(cause, "remove one first"));
        }
        Ok(hubs)
    }
}

/// Reads a hub's address as a person gave it, perhaps from a mail that has broken and quoted it.
pub fn parse_hub(typed: &str) -> Result<Hub, Problem> {
    let hint = "copy the whole of what `tideline hub` printed, which begins with hub3";
    let is_its_own = |char: &char| char.is_ascii_alphanumeric() || "@.:,[]".contains(*char);
    let unbroken = String::from_iter(typed.chars().filter(is_its_own)).to_ascii_lowercase();
    let hub = unbroken.starts_with("hub3").then(|| unbroken.trim_end_matches(['.', ',']));
    hub.unwrap_or(typed).parse().map_err(|error| Kind::Invalid.because(error, hint))
}

/// What a listed address may be called in a sentence, without its password.
pub(crate) fn place_of(address: &str) -> String {
    address
        .parse::<Hub>()
        .map_or_else(|_| "an address that cannot be used".into(), |hub| hub.place())
}

/// Whether a listed address says more than where its hub is.
pub(crate) fn has_password(address: &str) -> bool {
    place_of(address) != address
}

fn is_meant_by(listed: &str, typed: &str) -> bool {
    let canonical = parse_hub(typed).map(|hub| hub.to_string());
    listed == typed
        || canonical.is_ok_and(|hub| hub == listed)
        || place_of(listed).split(',').any(|place| place == typed)
}

fn listed(view: &View) -> Vec<String> {
    let mut hubs = Vec::from_iter(view.hubs().map(String::from));
    hubs.sort();
    hubs
}
