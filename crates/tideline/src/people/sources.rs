//! The peers from which this person's dossiers come, and what they offer.
//!
//! A first copy has no quota, so it could fill the disk, or take another dossier's name. So what a colleague
//! shares later is only an offer, of which the home keeps nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tideline_core::{Key, OpId, appearance};
use tideline_node::PeerTicket;
use tokio::time::timeout;
use utoipa::ToSchema;

use super::{
    enquiries::{Listed, Question, Shared},
    fetching::JoinedAll,
    lock,
};
use crate::{Kind, Person, Problem, Service, kept::Text, lookup};

/// How many sources are remembered. The one that was given longest ago makes room.
const SOURCES: usize = 16;
/// How long `tideline offers` waits for each.
const PATIENCE: Duration = Duration::from_secs(4);

/// What the home remembers.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sources {
    pub(super) peers: Vec<Remembered>,
    declined: BTreeSet<Text<OpId>>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Remembered {
    pub ticket: Text<PeerTicket>,
    /// What the dossiers that came from it call it.
    pub name: Option<String>,
    /// Whether the user has asked for all that it shares, and it has yet to say what that is.
    pub is_all_wanted: bool,
    /// The dossiers that the user has asked for, and that have yet to come.
    pub wanted: BTreeSet<Text<OpId>>,
}

/// What a source last said, and what came of it.
#[derive(Default)]
pub(super) struct Heard {
    pub dossiers: Vec<Listed>,
    pub trouble: Option<String>,
    /// Held while dossiers are fetched from it.
    pub turn: std::sync::Arc<tokio::sync::Mutex<()>>,
}

impl Sources {
    pub(super) fn find(&self, key: Key) -> Option<&Remembered> {
        self.peers.iter().find(|it| it.ticket.0.key() == key)
    }

    pub(super) fn find_mut(&mut self, key: Key) -> Option<&mut Remembered> {
        self.peers.iter_mut().find(|it| it.ticket.0.key() == key)
    }

    /// Remembers a source, or its newer ticket.
    pub(super) fn remember(&mut self, ticket: PeerTicket) -> &mut Remembered {
        let known = self.peers.extract_if(.., |it| it.ticket.0.key() == ticket.key()).next();
        let (name, wanted) = known.map(|it| (it.name, it.wanted)).unwrap_or_default();
        self.peers.truncate(SOURCES - 1);
        self.peers
            .insert(0, Remembered { ticket: Text(ticket), name, is_all_wanted: false, wanted });
        &mut self.peers[0]
    }
}

/// The dossiers that colleagues have shared with this person, and that are not here.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Offers {
    /// Those that she has neither accepted nor declined.
    pub offers: Vec<DossierOffer>,
    /// Whom this peer asks.
    pub sources: Vec<Source>,
}

/// A dossier that is not here, as a colleague describes it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DossierOffer {
    /// Its id.
    pub dossier: String,
    /// Its name.
    pub name: Option<String>,
    /// How many operations it is said to have.
    pub operations: u32,
    /// Who offers it.
    pub from: Person,
    /// Whether a dossier here has the same name.
    pub has_namesake: bool,
}

/// A peer that is asked for this person's dossiers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Source {
    /// Whose it is.
    pub person: Person,
    /// Whether dossiers that she has asked for have yet to come from it.
    pub is_awaited: bool,
    /// Why they have not, if that is known.
    pub trouble: Option<String>,
}

/// What this person says to some offers.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct OfferAnswer {
    /// The dossiers to fetch, each by its id, the start of that, or its name.
    pub accept: Vec<String>,
    /// Those that are not to be offered again.
    pub decline: Vec<String>,
    /// The keys of the sources that are to be asked no more.
    pub forget: Vec<String>,
}

/// The offers that have been heard so far.
pub async fn offers(service: &Service) -> Result<Offers, Problem> {
    let sources = service.affairs.sources.get();
    if sources.peers.is_empty() {
        return Ok(Offers::default());
    }
    let titles = Vec::from_iter(service.summaries().await?.into_iter().filter_map(|it| it.name));
    let person = |it: &Remembered| Person::new(it.ticket.0.key(), it.name.as_deref(), None);
    let describe = |(source, listed): (&Remembered, Listed)| DossierOffer {
        dossier: listed.ticket.0.dossier.to_string(),
        has_namesake: (listed.name.iter())
            .any(|name| titles.iter().any(|it| appearance::is_same_name(it, name))),
        name: listed.name,
        operations: listed.operations,
        from: person(source),
    };
    let offers = service.open_offers(&sources).into_iter().map(describe).collect();
    let heard = lock(&service.affairs.heard);
    let source = |it: &Remembered| Source {
        person: person(it),
        is_awaited: it.is_all_wanted || !it.wanted.is_empty(),
        trouble: heard.get(&it.ticket.0.key()).and_then(|heard| heard.trouble.clone()),
    };
    Ok(Offers { offers, sources: sources.peers.iter().map(source).collect() })
}

/// The offers, once every source has been asked afresh.
pub async fn ask_sources(service: &Service) -> Result<Offers, Problem> {
    let sources = service.affairs.sources.get();
    let tickets = Vec::from_iter(sources.peers.iter().map(|it| &it.ticket.0));
    service.reach_for_peers(&tickets).await?;
    let ask = async |ticket: &PeerTicket| {
        let question = Question::Shared { known: None };
        let answer = timeout(PATIENCE, service.ask::<Shared>(ticket, &question)).await;
        service.note_answer(ticket.key(), answer.ok().and_then(Result::ok).as_ref());
    };
    join_all(tickets.into_iter().map(ask)).await;
    offers(service).await
}

/// Declines some offers, forgets some sources, and then fetches the dossiers that are accepted.
pub async fn answer_offers(service: &Service, answer: OfferAnswer) -> Result<JoinedAll, Problem> {
    let sources = service.affairs.sources.get();
    let open = service.open_offers(&sources);
    let find = |typed: &String| {
        let named = open.iter().map(|(_, it)| (it.ticket.0.dossier, it.name.as_deref()));
        lookup::dossier(typed, named).map_err(|problem| match problem.kind {
            Kind::NotFound => Kind::NotFound.because(
                format!("no dossier that is on offer matches {typed:?}"),
                "`tideline offers` lists those that are",
            ),
            _ => problem,
        })
    };
    let find_all = |typed: &[String]| typed.iter().map(find).collect::<Result<Vec<_>, _>>();
    let (accepted, declined) = (find_all(&answer.accept)?, find_all(&answer.decline)?);
    let forgotten =
        answer.forget.iter().map(|it| lookup::key(it)).collect::<Result<Vec<_>, _>>()?;
    let revise = move |sources: &mut Sources| {
        sources.declined.extend(declined.into_iter().map(Text));
        sources.peers.retain(|it| !forgotten.contains(&it.ticket.0.key()));
    };
    service.affairs.sources.revise(revise).await?;

    let mut by_source = BTreeMap::<Key, (&Remembered, Vec<Listed>)>::new();
    for (source, listed) in open.into_iter().filter(|it| accepted.contains(&it.1.ticket.0.dossier))
    {
        by_source.entry(source.ticket.0.key()).or_insert((source, Vec::new())).1.push(listed);
    }
    let mut outcome = JoinedAll::default();
    for (source, dossiers) in by_source.into_values() {
        outcome.add(service.fetch_all(&source.ticket.0, dossiers, &[]).await?);
    }
    Ok(outcome)
}

impl Service {
    /// Each dossier that is on offer, once.
    fn open_offers<'a>(&self, sources: &'a Sources) -> Vec<(&'a Remembered, Listed)> {
        let (heard, mut seen) = (lock(&self.affairs.heard), sources.declined.clone());
        let mut open = Vec::new();
        for source in sources.peers.iter().filter(|it| !it.is_all_wanted) {
            let listed = heard.get(&source.ticket.0.key()).into_iter().flat_map(|it| &it.dossiers);
            for listed in listed {
                let id = listed.ticket.0.dossier;
                let is_settled = self.peer.is_member_of(id) || source.wanted.contains(&Text(id));
                if !is_settled && seen.insert(Text(id)) {
                    open.push((source, listed.clone()));
                }
            }
        }
        open
    }

    /// Notes what a source has said, or that it has not answered.
    pub(super) fn note_answer(&self, source: Key, answer: Option<&Shared>) {
        let mut heard = lock(&self.affairs.heard);
        let heard = heard.entry(source).or_default();
        heard.trouble =
            answer.is_none().then(|| "they have not answered, or share nothing with you".into());
        if let Some(dossiers) = answer.and_then(|it| it.dossiers.as_ref()) {
            heard.dossiers.clone_from(dossiers);
        }
    }
}
