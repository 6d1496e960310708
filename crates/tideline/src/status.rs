//! What is saved, which peers hold it, and why anything is held or stuck.

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Key, View};
use tideline_node::{Access, Decline, Deposit, Lacks, Obstacle, Outcome, Peer, Progress, Report};
use tideline_store::Records;
use utoipa::{IntoParams, ToSchema};

use crate::{
    Alert, Damage, HubStatus, Isolation, Moved, Person, Problem, Role, Service, Standing,
    Unfinished, caveats,
    content::{count_waiting, cut_short, dismissed::Dismissed, surveys::Surveys},
    exhibits,
    other_programs::OtherProgram,
    permissions::{alerts::Alerts, dead_ends, quotas, voice::Voice, waivers},
    reachability::Reachability,
    service::Desk,
    vouching::Listening,
};

/// How one dossier stands on this peer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// Of every document's bytes and the permission state, unless it was not asked for.
    pub digest: Option<String>,
    /// How many operations are saved.
    pub operations: u32,
    /// How many of those are excluded.
    pub excluded: usize,
    /// How many of the excluded are set aside on the disk, and cost nothing else until they are read.
    pub set_aside: usize,
    /// How many more are held, and not applied, for want of an ancestor.
    pub held: usize,
    /// What in the text is waiting for a person. It is given only on request.
    pub review: Option<Review>,
    /// The large changes of which only a part is here.
    pub unfinished: Vec<Unfinished>,
    /// The dossier's id.
    pub dossier: String,
    /// Its name.
    pub name: Option<String>,
    /// Where its work has moved to, if an admin has moved it.
    pub moved: Option<Moved>,
    /// Where this person stands in it.
    pub standing: Option<Standing>,
    /// Whether that is a removal which is `final`, and yet lapses if a senior removes its author unawares.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lapse: bool,
    /// Their role in the text here, which outlasts a removal that is only announced.
    pub role: Option<Role>,
    /// Whether the first copy is complete. Until it is, nothing can be signed.
    pub complete: bool,
    /// Whether it is instead just what an outsider has read from part of a history, such as evidence.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub extract: bool,
    /// What its file has lost, until that is back or the loss is accepted.
    pub damage: Option<Damage>,
    /// What this copy holds back or waits for, because it lost a removal or was restored.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub caveats: Vec<String>,
    /// Whom a restored copy waits for before it sends anything, while it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listening: Option<Listening>,
    /// The work that a complete copy knows of and waits for, in a sentence. Its bundles do not pass for whole meanwhile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited: Option<String>,
    /// That it has synced with nobody for a day or more, if it has colleagues and nobody is connected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stale: Option<String>,
    /// Whether the last write found the disk full.
    pub disk_full: bool,
    /// Whether this peer is listening for others.
    pub online: bool,
    /// The peers with which it is being synced.
    pub peers: Vec<Partner>,
    /// Whether some of them are sent nothing until a hub has said who has been removed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_hubs: bool,
    /// Why there are none, and what to do about it.
    pub isolation: Option<Isolation>,
    /// The members whose Tideline is too old or too new for this one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_programs: Vec<OtherProgram>,
    /// The hubs that its admins have listed.
    pub hubs: Vec<HubStatus>,
    /// Why colleagues may have done more than this copy knows of, unless all that could say has been asked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
    /// What needs attention.
    pub alerts: Vec<Alert>,
    /// Whether some kind of alert fills its share of that list. Any more appear as those are settled.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_have_more_alerts: bool,
}

/// What in the text is waiting for a person.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Review {
    /// How many collisions nobody has settled. In a large dossier that is known only once they have
    /// been listed, since a status never searches the whole history.
    pub collisions: Option<usize>,
    /// How many excluded passages are neither restored nor dismissed.
    pub excluded_passages: usize,
}

/// A peer with which a dossier is being synced.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Partner {
    /// Whose it is.
    pub person: Person,
    /// How that is going.
    pub state: SyncState,
    /// Whether its packets pass through a hub, for want of a direct path.
    pub relayed: bool,
    /// How many of the operations here it is not known to hold.
    pub lacks: usize,
    /// How many new operations it has sent.
    pub received: u64,
    /// How many it has sent that were not new.
    pub duplicates: u64,
    /// About how many more it has.
    pub expected: u64,
    /// How many requests it has taken.
    pub rounds: u32,
    /// Why operations that are needed are being turned away, in either direction.
    pub stuck: Option<String>,
}

/// How syncing with one peer is going.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SyncState {
    /// Both show the same.
    InSync,
    /// Operations are still to come or go.
    Syncing,
    /// Its person is no member, and is sent nothing new.
    Removed,
    /// It does not take this person for a member, and sends nothing new.
    Unwelcome,
}

/// The digest reads all of the text, which a caller in a hurry can forgo.
#[derive(Clone, Copy, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Detail {
    /// `false` leaves out the digest.
    pub digest: Option<bool>,
}

impl Detail {
    pub(crate) fn wants_digest(self) -> bool {
        self.digest != Some(false)
    }
}

/// A review reads all the excluded work, which is too slow for a caller who polls.
#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Reviewing {
    /// `true` asks for the review.
    pub review: Option<bool>,
}

/// The alerts about moves read the earlier dossiers, which a hostile admin can make slow to load.
#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Reach {
    /// `false` leaves out those alerts.
    pub moves: Option<bool>,
}

/// How a dossier stands.
pub async fn status(
    service: &Service,
    dossier: &str,
    detail: Detail,
    reviewing: Reviewing,
    reach: Reach,
) -> Result<Status, Problem> {
    let (me, online) = (service.peer.key(), service.activity.is_online());
    let records = service.records(dossier).await?;
    let peer = service.peer.clone();
    let observe = move |desk: &mut Desk| {
        let (report, deposits) = (desk.open.report(), desk.open.deposits());
        let (lacks, awaits_hubs) = (Box::new(desk.open.lacks()), desk.open.awaits_hubs());
        let unsynced_s = desk.open.unsynced_s();
        Ok((
            desk.dossier().clone(),
            Circumstances {
                me,
                online,
                awaits_hubs,
                unsynced_s,
                report,
                lacks,
                deposits,
                records,
                peer,
            },
        ))
    };
    let (copy, circumstances) = service.with(dossier, observe).await?;
    let (surveys, struck) = (service.surveys.clone(), service.struck_keys());
    let (id, mut moves) = (copy.id(), None);
    if reach.moves != Some(false) {
        moves = Some(service.move_alerts(&id.to_string()).await?);
    }
    let waiting = match reviewing.review {
        Some(true) => Some(count_waiting(service, &id.to_string()).await?.value.passages),
        _ => None,
    };
    let losses = service.affairs.losses();
    let describe = move || {
        let mut status = survey(&copy, &surveys, circumstances, detail, waiting);
        status.caveats.extend(losses);
        status.alerts.extend(moves.iter().flat_map(|it| it.list(&copy)));
        status.alerts.extend(crate::permissions::struck_keys::alerts(&copy, me, &struck));
        Voice { view: &copy.now(), me }.deal(&mut status.alerts);
        status.may_have_more_alerts = crate::permissions::alerts::fills_a_share(&status.alerts);
        status
    };
    service.queues.of(id).run(describe).await
}

/// What a status says beyond the dossier itself.
struct Circumstances {
    me: Key,
    online: bool,
    awaits_hubs: bool,
    unsynced_s: u32,
    report: Report,
    lacks: Box<dyn FnOnce(&Dossier) -> Lacks + Send>,
    deposits: Vec<Deposit>,
    records: Records,
    peer: Peer,
}

fn survey(
    dossier: &Dossier,
    surveys: &Surveys,
    circumstances: Circumstances,
    detail: Detail,
    waiting: Option<usize>,
) -> Status {
    let Circumstances {
        me,
        online,
        awaits_hubs,
        unsynced_s,
        report,
        lacks,
        deposits,
        records,
        peer,
    } = circumstances;
    let view = dossier.now();
    let describe = Alerts { view: &view, me };
    let mut alerts = describe.of_permissions();
    dead_ends::name_drops(&mut alerts, dossier, peer.signer());
    alerts.extend(describe.of_notices());
    alerts.extend(describe.of_showings(&report));
    alerts.extend(describe.of_own_bars(dossier.id()));
    alerts.extend(waivers::alerts(dossier, me, || Dismissed::load(&records)));
    alerts.extend(cut_short::alerts(dossier, me, &records));
    alerts.extend(quotas::alerts(dossier, me, &report));
    alerts.extend(exhibits::damage::alert(dossier, &peer, me));
    alerts.extend(crate::sealing::alert(dossier, peer.home(), me));
    let network = Reachability { peer: &peer, view: &view, deposits: &deposits, is_online: online };
    let operations = view.graph().end().0 + report.set_aside as u32;
    let mut status = Status {
        digest: detail.wants_digest().then(|| view.digest().to_string()),
        operations,
        excluded: view.excluded_count() + report.set_aside,
        set_aside: report.set_aside,
        held: report.held,
        review: waiting.map(|excluded_passages| Review {
            collisions: surveys.count_at_hand(dossier),
            excluded_passages,
        }),
        unfinished: Unfinished::all(&view),
        dossier: dossier.id().to_string(),
        name: view.title().map(String::from),
        moved: Moved::of(dossier, &peer),
        standing: describe.shown_standing(),
        may_lapse: crate::permissions::finality::may_lapse(&view)(me),
        role: view.roster().role(me).map(Role::from),
        complete: report.complete,
        extract: report.is_evidence,
        caveats: caveats::of_copy(&view, me, &report),
        listening: Listening::of(&view, &report).filter(|_| report.complete),
        awaited: caveats::of_lacks(&view, &lacks(dossier)).filter(|_| report.complete),
        damage: report.damage.map(|damage| Damage::describe(dossier, &damage)),
        disk_full: report.disk_full,
        online,
        peers: report.peers.iter().map(|progress| partner(&view, &peer, progress)).collect(),
        awaits_hubs,
        isolation: report.peers.is_empty().then(|| network.isolation()),
        other_programs: OtherProgram::all(&view, &peer),
        hubs: network.hubs(),
        stale: None,
        doubt: None,
        alerts,
        may_have_more_alerts: false,
    };
    status.caveats.extend(crate::unheard::hub_losses(&view, &status.peers, &deposits));
    status.stale = crate::unheard::staleness(&view, me, &status, unsynced_s);
    Status { doubt: crate::unheard::doubt(&view, me, &status, &deposits), ..status }
}

pub(crate) fn partner(view: &View, peer: &Peer, progress: &Progress) -> Partner {
    let &Progress { lacks, received, duplicates, expected, rounds, .. } = progress;
    let state = if progress.access != Access::Member {
        SyncState::Removed
    } else if progress.is_welcome == Some(false) {
        SyncState::Unwelcome
    } else if progress.is_in_sync {
        SyncState::InSync
    } else {
        SyncState::Syncing
    };
    let in_words = |why| match why {
        Decline::Quota { author, .. } => {
            format!("the work of {} has used its daily quota", Person::of(view, author))
        }
        other => other.to_string(),
    };
    let stuck = match progress.outcome {
        Outcome::Blocked(Obstacle::DeclinedByThem(why)) => {
            Some(format!("they turn work away: {}", in_words(why)))
        }
        Outcome::Blocked(Obstacle::DeclinedByUs(why)) => {
            Some(format!("you turn work away: {}", in_words(why)))
        }
        _ => None,
    };
    let person = Person::of(view, progress.peer);
    let relayed = peer.is_relayed(progress.peer);
    Partner { person, state, relayed, lacks, received, duplicates, expected, rounds, stuck }
}
