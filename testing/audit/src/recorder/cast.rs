//! The people of a run and their dossier, set up with the command line.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tideline_model::scenario::Role;

use super::program;
use crate::record::{DOCUMENT, Key};

/// The founding admins, who are also the trustees, come first in the cast.
pub const FOUNDERS: usize = 3;

/// Who someone is in the story.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// Is removed and invited back, again and again.
    Colleague,
    /// An editor who is removed once, for good, and goes on asking for the text.
    Outcast,
    /// Knows the dossier's id, was never invited, and asks all the same.
    Stranger,
    /// An admin who is removed for good before the faults begin, and goes on asking throughout them.
    Leaver,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Person {
    pub key: Key,
    pub address: SocketAddr,
    pub part: Part,
}

/// Everyone who runs a real peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cast {
    pub(super) dossier: String,
    pub(super) people: Vec<Person>,
    /// The key that writes the [ballast](super::ballast), and runs no peer.
    pub(super) clerk: Key,
}

impl Cast {
    /// Makes a home in `directory` for each address. The first holds the dossier and the others
    /// only their keys. The last two are the outcast's and the stranger's.
    pub fn prepare(directory: &Path, addresses: &[SocketAddr], hubs: &[&str]) -> Result<Self> {
        Self::prepare_with_leaver(directory, addresses, None, hubs)
    }

    /// The same, with one more home after those if there is an address for a `leaver`.
    pub(super) fn prepare_with_leaver(
        directory: &Path,
        addresses: &[SocketAddr],
        leaver: Option<SocketAddr>,
        hubs: &[&str],
    ) -> Result<Self> {
        ensure!((FOUNDERS + 3..=20).contains(&addresses.len()), "a run takes 6 to 20 peers");
        let mut people = Vec::new();
        for (index, &address) in addresses.iter().chain(&leaver).enumerate() {
            let part = match addresses.len() - index {
                0 => Part::Leaver,
                1 => Part::Stranger,
                2 => Part::Outcast,
                _ => Part::Colleague,
            };
            let key = tideline(&Self::home(directory, index), &["id"], "key")?;
            people.push(Person { key, address, part });
        }
        let founder = Self::home(directory, 0);
        let trustees = people[..FOUNDERS].iter().flat_map(|person| ["--trustee", &person.key]);
        let hubs = hubs.iter().flat_map(|hub| ["--hub", hub]);
        let new: Vec<_> = ["new", "audit"].into_iter().chain(trustees).chain(hubs).collect();
        let dossier = tideline(&founder, &new, "dossier")?;
        for person in people[FOUNDERS..].iter().filter(|person| person.part != Part::Stranger) {
            tideline(&founder, &["grant", &dossier, &person.key, "--role", "editor"], "op")?;
        }
        super::views::furnish(&founder, &dossier)?;
        tideline(&founder, &["edit", &dossier, DOCUMENT, "--at", "0", "--insert", ""], "op")?;
        let clerk = tideline(&directory.join("clerk"), &["id"], "key")?;
        let cast = Self { dossier, people, clerk };
        fs::write(directory.join("cast.json"), serde_json::to_vec(&cast)?)?;
        Ok(cast)
    }

    pub(super) fn load(directory: &Path) -> Result<Self> {
        Ok(serde_json::from_slice(&fs::read(directory.join("cast.json"))?)?)
    }

    pub(super) fn home(directory: &Path, index: usize) -> PathBuf {
        directory.join(format!("home-{index}"))
    }

    /// The role to which someone is invited back. One appointed admin joins the founders' duels.
    pub(super) fn role(index: usize) -> Role {
        if index <= FOUNDERS { Role::Admin } else { Role::Editor }
    }
}

/// Runs a command on a home, and returns its answer.
pub fn command(home: &Path, arguments: &[&str]) -> Result<Value> {
    let mut command = Command::new(program("tideline")?);
    let output = command.arg("--home").arg(home).arg("--json").args(arguments).output()?;
    ensure!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Runs a command on a home, and returns one field of its answer.
pub fn tideline(home: &Path, arguments: &[&str], field: &str) -> Result<String> {
    let answer = command(home, arguments)?;
    Ok(answer[field].as_str().with_context(|| format!("no {field} in {answer}"))?.to_owned())
}
