//! This peer's person, and their dossiers.

use std::fmt;

use serde::{Deserialize, Serialize};
use tideline_core::{Founding, Key, OpId, Setting};
use tideline_node::Unreadable;
use tideline_store::record;
use utoipa::ToSchema;

use crate::{
    ChangeHubs, Kind, Problem, Role, Service, card_text::CardText, fingerprint::fingerprint,
    lookup, permissions::admission::Entrant, service::random_bytes,
};

/// Whose peer this is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Identity {
    /// Their key.
    pub key: String,
    /// Their key as words, which an admin can check with them before giving them a role.
    pub fingerprint: String,
    /// Their address: what a colleague gives `join-all`, to fetch the dossiers that the two share.
    #[serde(default)]
    pub peer: String,
    /// The name that they go by in dossiers that they make. Elsewhere, an admin names them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Whether this home is under a passphrase or the system's keychain.
    pub is_sealed: bool,
    /// Whether that is the keychain.
    pub uses_keychain: bool,
    /// Whether it is sealed, and this person has not said that its recovery phrase is written down.
    #[serde(default)]
    pub is_phrase_unwritten: bool,
}

/// The name that this person goes by in dossiers that they make.
#[derive(Deserialize, ToSchema)]
pub struct OwnName {
    /// That name.
    pub name: String,
}

/// A dossier at a glance.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Summary {
    /// Its id.
    pub id: String,
    /// Its name.
    pub name: Option<String>,
    /// The id of the dossier that an admin says it has moved to.
    pub moved_to: Option<String>,
    /// This person's role, if they are a member.
    pub role: Option<Role>,
    /// How many operations are here.
    pub operations: u32,
    /// How many people this peer treats as members.
    #[serde(default)]
    pub members: u32,
    /// Whether the first copy is complete.
    pub complete: bool,
    /// Whether it is instead just what an outsider has read from part of a history, such as evidence.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub extract: bool,
    /// Whether its file has lost something.
    pub damaged: bool,
    /// Why it cannot be opened, if it cannot. Only its id and its last name are then known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unreadable: Option<String>,
}

impl Summary {
    /// That of a dossier which has yet to be loaded, or whose load has ended in a `failure`.
    pub(crate) fn unknown(id: OpId, name: Option<String>, failure: Option<Problem>) -> Self {
        Self {
            id: id.to_string(),
            name,
            moved_to: None,
            role: None,
            operations: 0,
            members: 0,
            complete: false,
            extract: false,
            damaged: failure.is_some(),
            unreadable: failure.map(|it| it.cause),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?} ({:.12})", self.name.as_deref().unwrap_or_default(), self.id)
    }
}

/// Makes a dossier, whose first admin is this person.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewDossier {
    /// Its name.
    pub name: String,
    /// The keys of further founding admins, from senior to junior.
    #[serde(default)]
    pub admins: Vec<String>,
    /// The keys of the trustees, who are thereby admins too. By default, this person alone.
    #[serde(default)]
    pub trustees: Vec<String>,
    /// How many trustees carry a motion. By default, a majority.
    pub quorum: Option<u32>,
    /// The addresses of the hubs to list. By default, two of the pool.
    #[serde(default)]
    pub hubs: Vec<String>,
}

/// A dossier that is now here.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Created {
    /// Its id.
    pub dossier: String,
}

/// This peer's key, and its person's name.
pub async fn identity(service: &Service) -> Result<Identity, Problem> {
    let (key, name) = (service.peer.key(), service.own_name());
    let is_sealed = service.peer.home().is_sealed()?;
    let uses_keychain = is_sealed && crate::keychain::is_in_use(service.peer.home())?;
    let (key, fingerprint) = (key.to_string(), fingerprint(key));
    let is_phrase_unwritten =
        is_sealed && service.peer.home().records().contains(record::PHRASE_UNWRITTEN)?;
    let peer = service.peer.own_ticket().to_string();
    Ok(Identity { key, fingerprint, peer, name, is_sealed, uses_keychain, is_phrase_unwritten })
}

/// Sets the name that this person goes by in dossiers that they make.
pub async fn rename_self(
    service: &Service,
    OwnName { name }: OwnName,
) -> Result<Identity, Problem> {
    lookup::new_person_name(&name)?;
    let records = service.peer.home().records();
    let save = move || records.put(record::NAME, name.as_bytes());
    tokio::task::spawn_blocking(save).await.map_err(Problem::unexpected)??;
    identity(service).await
}

/// The dossiers, by name.
pub async fn list(service: &Service) -> Result<Vec<Summary>, Problem> {
    service.summaries().await
}

/// Makes a dossier.
pub async fn create(service: &Service, request: NewDossier) -> Result<Created, Problem> {
    lookup::new_name(&request.name)?;
    let me = service.peer.key();
    let founding = request.founding(service).await?;
    let add = match request.hubs.is_empty() {
        true => crate::pool::place(crate::pool::pool(service).await?.hubs, me, &request.name),
        false => request.hubs.clone(),
    };
    let hubs = ChangeHubs { add, remove: Vec::new() }.applied_to(&[])?;
    let mut settings = vec![Setting::Title(request.name.clone())];
    settings.extend(service.own_name().map(|name| Setting::PersonName(me, name)));
    settings.extend(hubs.into_iter().map(|hub| Setting::Hub(hub, true)));
    let dossier = service.peer.create(founding, settings).await?.to_string();
    let cards =
        request.admins.iter().chain(&request.trustees).filter_map(|it| CardText::find(it)?.ok());
    service.admit_founders(&dossier, service.own_card().into_iter().chain(cards).collect()).await?;
    Ok(Created { dossier })
}

/// Says that the user is looking at a dossier, which is then kept open and synced first.
pub async fn focus(service: &Service, dossier: &str) -> Result<(), Problem> {
    service.peer.focus(service.find(dossier).await?)?;
    service.with(dossier, |_| Ok(())).await
}

impl Service {
    /// The dossiers, by name.
    pub(crate) async fn summaries(&self) -> Result<Vec<Summary>, Problem> {
        let describe = |summary| self.describe_summary(summary);
        let describe_unreadable =
            |Unreadable { id, title, error }| Summary::unknown(id, title, Some(error.into()));
        let (readable, unreadable) = self.peer.glance().await;
        let mut summaries = Vec::from_iter(readable.into_iter().map(describe));
        summaries.extend(unreadable.into_iter().map(describe_unreadable));
        summaries.sort_by_cached_key(|it| it.name.as_deref().map(natural_order));
        Ok(summaries)
    }

    pub(crate) fn describe_summary(&self, summary: tideline_node::Summary) -> Summary {
        Summary {
            id: summary.id.to_string(),
            extract: self.peer.is_evidence(&summary),
            name: summary.title,
            moved_to: summary.moved_to.map(|id| id.to_string()),
            role: summary.role.map(Role::from),
            operations: summary.operations,
            members: summary.members.len() as u32,
            complete: summary.complete,
            damaged: summary.damaged,
            unreadable: None,
        }
    }

    /// A name that the disk cannot read is only forgotten. Commands find a peer by asking who it is.
    pub(crate) fn own_name(&self) -> Option<String> {
        String::from_utf8(self.peer.home().records().get(record::NAME).ok()??).ok()
    }
}

/// A key that puts "Matter 2" before "matter 10": each run of digits by its length, and then by itself.
pub(crate) fn natural_order(name: &str) -> Vec<(usize, String)> {
    let chars = Vec::from_iter(name.to_lowercase().chars());
    let part = |run: &[char]| match run[0].is_ascii_digit() {
        true => {
            let digits = String::from_iter(run.iter().skip_while(|&&it| it == '0'));
            (digits.len(), digits)
        }
        false => (usize::MAX, String::from_iter(run)),
    };
    chars.chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit()).map(part).collect()
}

impl NewDossier {
    async fn founding(&self, service: &Service) -> Result<Founding, Problem> {
        let typed = self.admins.iter().chain(&self.trustees);
        let mut cards = typed.filter_map(|it| CardText::find(it)).collect::<Result<Vec<_>, _>>()?;
        cards.extend(service.own_card());
        service.peer.glance().await;
        let (me, unfit) =
            (service.peer.key(), service.unfit_keys(cards.iter().map(|it| it.keys())));
        let add = |mut keys: Vec<Key>, typed: &String| {
            // One key of each person is a founder: this one, or her first that is not lost.
            let given = Entrant::read(typed, None)?.keys;
            let hers = cards
                .iter()
                .map(|it| it.keys())
                .find(|it| it.contains(&given[0]))
                .unwrap_or(&given);
            let usable = hers
                .iter()
                .find(|&it| *it == me)
                .or(hers.iter().find(|it| hers.len() == 1 || !unfit.contains(it)));
            let key = *usable.ok_or_else(|| {
                Kind::Conflict.because(
                    "each key on that card has been reported lost",
                    "ask them for a new one",
                )
            })?;
            if !keys.contains(&key) {
                keys.push(key);
            }
            Ok::<_, Problem>(keys)
        };
        let admins = self.admins.iter().chain(&self.trustees).try_fold(vec![me], add)?;
        let by_default = Vec::from_iter(self.trustees.is_empty().then_some(me));
        let trustees = self.trustees.iter().try_fold(by_default, add)?;
        let quorum = self.quorum.unwrap_or(trustees.len() as u32 / 2 + 1);
        let salt = Founding::dated_salt(random_bytes()?, tideline_node::unix_millis());
        Ok(Founding { salt, admins, trustees, quorum })
    }
}
