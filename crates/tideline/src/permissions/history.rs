//! The permission operations as a small graph, with the changes of people's names among them.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};
use tideline_core::{
    self as core, Action, Dossier, NameChange, Op, Reason, View,
    rule::{Authority, Entry},
};
use utoipa::{IntoParams, ToSchema};

use super::{
    charters::{deciders, motion_in_words},
    order,
};
use crate::{
    Ground, Person, Problem, Role, Service, Viewed, editor::claimed_times::ClaimedTimes, excerpt,
    history::why,
};

/// An attacker can sign any number, and explaining them all takes more than linear time.
const LISTED: usize = 1000;
/// How many revocations of one person, and endorsements of one, are examined to explain one deed.
const EXAMINED: usize = 8;
/// How many of one person's seats are examined for the role that a revocation's author knew them to have.
const SEATS_EXAMINED: usize = 32;

/// How far back a list of permission operations goes.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Latest {
    /// Only the last so many permission operations, and as many changes of name. By default, 1,000.
    pub limit: Option<usize>,
}

/// A permission operation, or a change of someone's name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Deed {
    /// Its id.
    pub id: String,
    /// What kind of thing it is.
    pub kind: DeedKind,
    /// Who signed it.
    pub author: Person,
    /// What they did, in words that follow their name.
    pub summary: String,
    /// Whom it, or the motion that it endorses, is about.
    pub who: Option<Person>,
    /// The role that it, or that motion, grants.
    pub role: Option<Role>,
    /// If it, or that motion, is the revocation with which a role is lowered, the new role.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub demotes_to: Option<Role>,
    /// The charter that it is, or endorses.
    pub charter: Option<CharterMention>,
    /// The name that it gives.
    pub name: Option<String>,
    /// The name that it replaces.
    pub former_name: Option<String>,
    /// The ids of the permission operations that it follows directly. A change of name has none.
    pub follows: Vec<String>,
    /// Whether it stands. A charter or an endorsement is never excluded.
    pub stands: bool,
    /// Whether the trustees have carried it.
    pub is_carried: bool,
    /// If it is a revocation that fell with its author's seat, on whose authority that was closed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overruled_by: Option<Overruling>,
    /// Why it stands, or does not.
    pub grounds: Vec<Ground>,
    /// The time claimed for it, in Unix seconds. It is for display only.
    pub claimed_at_s: Option<u32>,
    /// Whether this is the first that is listed, and there are earlier ones for a higher limit to find.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub follows_unlisted: bool,
}

/// Whose authority made a revocation fall.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Overruling {
    /// That of a quorum.
    Trustees,
    /// That of this admin, who is senior to its author.
    Senior(Person),
}

impl Overruling {
    fn of(view: &View, revocation: Entry) -> Option<Self> {
        let (graph, ledger, roster) = (view.graph(), view.ledger(), view.roster());
        if !ledger.is_revocation(revocation) || roster.stands(revocation) {
            return None;
        }
        let Reason::NotKept { revocation: blow } = view.reason(graph.op_of(revocation)) else {
            return None;
        };
        let blow = graph.entry_of(blow)?;
        let latest = ledger.revocations_of(ledger.get(blow).who()?).iter().rev().take(EXAMINED);
        let blows = latest.copied().chain([blow]);
        let felling = blows.filter(|&it| !ledger.keep_reaches(it, revocation));
        let (authority, blow) = felling.filter_map(|it| Some((roster.authority(it)?, it))).min()?;
        let Authority::Seat { rank, grant } = authority else { return Some(Self::Trustees) };
        let endorsers = ledger.endorsements_of(blow).iter().take(EXAMINED).copied();
        let mut backers = [blow].into_iter().chain(endorsers).map(|it| ledger.get(it).author);
        let senior =
            backers.find(|&who| ledger.seat(who, grant).is_some_and(|it| it.rank == rank))?;
        Some(Self::Senior(Person::of(view, senior)))
    }
}

/// The kinds of [`Deed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum DeedKind {
    /// It made the dossier.
    Create,
    /// It gave someone a role.
    Grant,
    /// It removed someone, or ended their role so as to give them a lower one.
    Revoke,
    /// It proposed trustees.
    Charter,
    /// It endorsed a motion.
    Endorse,
    /// It named someone.
    Name,
}

/// A charter, in brief.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CharterMention {
    /// What has become of it.
    pub fate: CharterFate,
    /// Whether this is a voter's second endorsement, which says only that they saw it adopted.
    pub is_acknowledgement: bool,
}

/// What has become of a charter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CharterFate {
    /// It is the last on the line.
    InForce,
    /// It is on the line, and has a successor.
    Succeeded,
    /// It awaits votes.
    Proposed,
    /// It is not on the line, and no honest trustee will now vote for it.
    Void,
}

impl fmt::Display for CharterFate {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Self::InForce => "in force",
            Self::Succeeded => "no longer in force",
            Self::Proposed => "awaits votes",
            Self::Void => "has no effect",
        })
    }
}

/// The permission operations and the changes of name, ancestors first.
pub async fn permissions(
    service: &Service,
    dossier: &str,
    Latest { limit }: Latest,
) -> Result<Viewed<Vec<Deed>>, Problem> {
    let limit = limit.unwrap_or(LISTED);
    let list = move |dossier: &Dossier| {
        let (view, times) = (dossier.now(), ClaimedTimes::in_graph(dossier.graph()));
        let entries = order::entries(&view, &times);
        let names = order::names(&view, &entries);
        let has_more = entries.len().max(names.len()) > limit;
        let mut proposed = BTreeSet::from_iter(view.proposals().into_iter().map(|it| it.op));
        proposed.extend(view.disputes().into_iter().flat_map(|it| it.motions));
        let acts = entries.into_iter().enumerate().rev().take(limit);
        let acts = acts.map(|(place, it)| ((place, 0), describe(&view, &times, it, &proposed)));
        let names = names.into_iter().rev().take(limit).rev();
        let names = names.map(|(place, change)| (place, describe_name(&view, &times, change)));
        let mut deeds = Vec::from_iter(acts.chain(names));
        deeds.sort_by_key(|&(place, _)| place);
        let mut deeds = Vec::from_iter(deeds.into_iter().map(|(_, deed)| deed));
        if let Some(first) = deeds.first_mut() {
            first.follows_unlisted = has_more;
        }
        Ok(deeds)
    };
    service.view(dossier, list).await
}

fn describe(view: &View, times: &ClaimedTimes, entry: Entry, proposed: &BTreeSet<Op>) -> Deed {
    let (ledger, op) = (view.ledger(), view.graph().op_of(entry));
    let permission = ledger.get(entry);
    let motion = ledger.motion(entry).unwrap_or(entry);
    let subject = ledger.get(motion);
    Deed {
        id: ledger.id(entry).to_string(),
        kind: match permission.action {
            Action::Create(_) => DeedKind::Create,
            Action::Grant { .. } => DeedKind::Grant,
            Action::Revoke { .. } => DeedKind::Revoke,
            Action::Charter(_) => DeedKind::Charter,
            Action::Endorse { .. } => DeedKind::Endorse,
        },
        author: Person::of(view, permission.author),
        summary: summary(view, times, entry),
        demotes_to: demotion(view, times, motion).map(|[_, role]| role.into()),
        charter: mention(view, entry, proposed),
        who: subject.who().map(|who| Person::of(view, who)),
        role: if let Action::Grant { role, .. } = subject.action {
            Some(role.into())
        } else {
            None
        },
        name: None,
        former_name: None,
        follows: permission.links().map(ToString::to_string).collect(),
        stands: !view.is_excluded(op),
        is_carried: view.roster().is_carried(entry),
        overruled_by: Overruling::of(view, entry),
        grounds: why::grounds(view, op),
        claimed_at_s: times.of(op),
        follows_unlisted: false,
    }
}

/// The roles from and to which a revocation lowers its subject. A demotion is signed together with its
/// grant, so a grant that claims another time has let back in someone who really was removed.
fn demotion(view: &View, times: &ClaimedTimes, entry: Entry) -> Option<[core::Role; 2]> {
    let (ledger, graph) = (view.ledger(), view.graph());
    let who = ledger.get(entry).who().filter(|_| ledger.is_revocation(entry))?;
    let signed = ledger.authored_by(ledger.get(entry).author);
    let next = *signed.get(signed.partition_point(|&it| it <= entry))?;
    let seats = ledger.seats_of(who);
    let given =
        seats.get(seats.partition_point(|it| it.grant < next)).filter(|it| it.grant == next)?;
    let earlier = seats[..seats.partition_point(|it| it.grant < entry)].iter().rev();
    let known = earlier.take(SEATS_EXAMINED).filter(|it| ledger.in_past(it.grant, entry));
    let latest = ledger.heads(known.map(|it| it.grant));
    let former =
        latest.into_iter().filter_map(|it| ledger.seat(who, it)).max_by_key(|it| it.role)?;
    let is_one_act = times.of(graph.op_of(entry)) == times.of(graph.op_of(next));
    (is_one_act && former.role > given.role).then_some([former.role, given.role])
}

/// What a permission operation does, in words that follow its author's name.
pub(crate) fn summary(view: &View, times: &ClaimedTimes, entry: Entry) -> String {
    let motion = view.ledger().motion(entry).unwrap_or(entry);
    if let Some(([from, to], who)) =
        demotion(view, times, motion).zip(view.ledger().get(motion).who())
    {
        let verb = if motion == entry { "changed" } else { "endorsed changing" };
        return format!("{verb} the role of {} from {from} to {to}", Person::of(view, who));
    }
    match view.ledger().get(entry).action {
        Action::Create(_) => {
            format!("made the dossier, and gave the last word to {}", deciders(view, entry))
        }
        Action::Grant { who, role, .. } => format!("made {} {role}", Person::of(view, who)),
        Action::Revoke { who, .. } => format!("removed {}", Person::of(view, who)),
        Action::Charter(_) => {
            format!("proposed to give the last word to {}", deciders(view, entry))
        }
        Action::Endorse { .. } => {
            let verb =
                if is_acknowledgement(view, entry) { "saw the adoption of" } else { "endorsed" };
            format!("{verb} {}", motion_in_words(view, motion))
        }
    }
}

fn mention(view: &View, entry: Entry, proposed: &BTreeSet<Op>) -> Option<CharterMention> {
    let (ledger, roster) = (view.ledger(), view.roster());
    let charter = ledger.motion(entry).unwrap_or(entry);
    let fate = if roster.charter() == Some(charter) {
        CharterFate::InForce
    } else if roster.line().binary_search(&charter).is_ok() {
        CharterFate::Succeeded
    } else if proposed.contains(&view.graph().op_of(charter)) {
        CharterFate::Proposed
    } else {
        ledger.is_charter(charter).then_some(CharterFate::Void)?
    };
    Some(CharterMention { fate, is_acknowledgement: is_acknowledgement(view, entry) })
}

/// Whether this endorses a charter on the line for which its author had voted before.
fn is_acknowledgement(view: &View, entry: Entry) -> bool {
    let ledger = view.ledger();
    let (author, Some(charter)) = (ledger.get(entry).author, ledger.motion(entry)) else {
        return false;
    };
    let is_own_earlier = |&it: &Entry| {
        ledger.get(it).author == author
            && ledger.motion(it) == Some(charter)
            && ledger.in_past(it, entry)
    };
    // An attacker can make either list long, so the shorter is read.
    let lists = [ledger.endorsements_of(charter), ledger.authored_by(author)];
    view.roster().line().binary_search(&charter).is_ok()
        && lists
            .into_iter()
            .min_by_key(|it| it.len())
            .is_some_and(|it| it.iter().any(is_own_earlier))
}

fn describe_name(
    view: &View,
    times: &ClaimedTimes,
    NameChange { op, who, name, former }: NameChange,
) -> Deed {
    let graph = view.graph();
    let shown = |name| Person::new(who, name, None).name;
    let quoted = |name| excerpt(shown(Some(name)).unwrap_or_default().chars());
    let replaced = former.map(|former| format!(", in place of {}", quoted(former)));
    Deed {
        id: graph.id(op).to_string(),
        kind: DeedKind::Name,
        author: Person::of(view, graph.author(op)),
        who: Some(Person::of(view, who)),
        summary: format!("named {who:.8} {}{}", quoted(name), replaced.unwrap_or_default()),
        role: None,
        demotes_to: None,
        charter: None,
        name: shown(Some(name)),
        former_name: shown(former),
        follows: Vec::new(),
        stands: view.takes_effect(op),
        is_carried: false,
        overruled_by: None,
        grounds: why::grounds(view, op),
        claimed_at_s: times.of(op),
        follows_unlisted: false,
    }
}
