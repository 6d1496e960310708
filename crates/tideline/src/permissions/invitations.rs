//! Inviting by a link, and approving whoever asks to join with it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tideline_core::{self as core, Dossier, Inheritance, Key, OpId, Setting, rule::Standing};
use tideline_node::{Checked, HUBS, Hub, Invitation, LinkState};
use utoipa::ToSchema;

use super::{
    acts::{Acted, Agreement},
    intention::{Grant, Intention},
    readmission::Readmission,
    risks::Risks,
};
use crate::{Kind, Problem, Role, Service, fingerprint::fingerprint, list, lookup, service::Desk};

const USUAL_LIFETIME_S: u32 = 7 * 24 * 60 * 60;

/// Makes a link with which one person can ask to join.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Invite {
    /// The role that they will have.
    pub role: Role,
    /// What they will be called.
    pub name: String,
    /// For how many seconds it can be used and approved. By default, a week.
    pub lifetime_s: Option<u32>,
}

/// An invitation that is durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Invited {
    /// What to send.
    pub link: String,
}

/// Those who are waiting to be approved.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct JoinRequests {
    /// In the order of their invitations.
    pub requests: Vec<JoinRequest>,
    /// The names on the invitations with which nobody has asked yet.
    pub unanswered: Vec<String>,
    /// Why there may be more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub caveat: Option<String>,
}

/// Someone who has an invitation's link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JoinRequest {
    /// Their key.
    pub key: String,
    /// Its fingerprint, which the person who was invited should read out.
    pub words: String,
    /// The name on the invitation, which is no evidence of who this is.
    pub name: String,
    /// The role on it.
    pub role: Role,
    /// Why to take particular care, if there is a reason.
    pub caution: Option<String>,
}

/// Grants what an invitation offered.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Approve {
    /// The whole key of someone who has asked.
    pub key: String,
    /// Their request as it was shown. Nothing is signed unless it is still just so. It may be left out
    /// if the key waits with only one link.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shown: Option<JoinRequest>,
    /// Whether this was asked before and broken off. If the grant was signed then, the hubs are only told.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_repeat: Option<bool>,
}

/// An approval that is durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Approved {
    /// The grant.
    #[serde(flatten)]
    pub acted: Acted,
    /// What must still happen before the newcomer can join, if a hub could not be told.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub caveat: Option<String>,
}

/// Makes an invitation.
pub async fn invite(
    service: &Service,
    dossier: &str,
    Invite { role, name, lifetime_s }: Invite,
) -> Result<Invited, Problem> {
    lookup::new_person_name(&name)?;
    service.with(dossier, |desk| desk.require(core::Role::Admin)).await?;
    let lifetime = Duration::from_secs(lifetime_s.unwrap_or(USUAL_LIFETIME_S).into());
    let link =
        service.peer.invite(service.find(dossier).await?, role.into(), name, lifetime).await?;
    Ok(Invited { link: link.to_string() })
}

/// Who has asked to join, here or at a hub, with an invitation that was made on this computer.
pub async fn requests(service: &Service, dossier: &str) -> Result<JoinRequests, Problem> {
    let id = service.find(dossier).await?;
    let Checked { has_failed, unheard } = service.check_invitations(id).await?;
    let (copy, invitations) = (service.copy(dossier).await?, service.peer.invitations(id).await?);
    let standing = |key| copy.permissions().roster.standing(key);
    let (waiting, inheritance) = (waiting(&invitations, standing), service.inheritance(id).await?);
    let struck = service.struck_keys();
    let describe = |(it, key)| JoinRequest::of(it, key, &copy, inheritance.as_ref(), &struck);
    let unanswered = invitations.iter().filter(|it| it.askers().next().is_none() && it.is_open());
    // A link that junk has crowded may have no request on which to say so.
    let hidden = unanswered.clone().filter(|it| it.is_crowded()).map(|Invitation { name, .. }| {
        format!("The link for {name} is so crowded that a request may be left out, so make a new one.")
    });
    let silence = |hub: &Hub| {
        format!("The hub at {} did not answer in time, and more may wait there.", hub.place())
    };
    let unreached = match has_failed {
        true => vec!["No hub could be reached, and more may wait there.".into()],
        false => unheard.iter().map(silence).collect(),
    };
    let outdated = service.outdated_links(&copy, &invitations).await?;
    Ok(JoinRequests {
        requests: waiting.map(describe).collect(),
        unanswered: unanswered.map(|invitation| invitation.name.clone()).collect(),
        caveat: hidden.chain(unreached).chain(outdated).reduce(|all, one| format!("{all} {one}")),
    })
}

/// Grants an invitation's role to someone who has asked with it, and leaves them a copy at the
/// hubs.
pub async fn approve(
    service: &Service,
    dossier: &str,
    Approve { key, shown, is_repeat }: Approve,
) -> Result<Approved, Problem> {
    let (id, who) = (service.find(dossier).await?, lookup::key(&key)?);
    let has_hubs = service.reach_for_hubs(id).await?;
    if has_hubs {
        // The user's own removal may be waiting there. If no hub answers, the caveat below says so.
        _ = service.peer.visit_hubs(id).await;
    }
    service.check_invitations(id).await?;
    let acted = match service.earlier_approval(dossier, who).await? {
        Some(acted) if is_repeat == Some(true) => acted,
        _ => sign_approval(service, dossier, who, shown).await?,
    };

    // The copy goes first, so that it is there when the newcomer hears.
    let began = Instant::now();
    let is_told = !has_hubs
        || (service.peer.visit_hubs(id).await.is_ok()
            && !service.check_invitations(id).await?.has_failed);
    let caveat = "No hub could be told. They can join once Tideline has run here while online.";
    let caveat = match is_told {
        true => service.lack_of_copy_at_hubs(id, who, began).await?,
        false => Some(caveat.into()),
    };
    Ok(Approved { acted, caveat })
}

/// Uses up the invitation with which `who` is waiting, and grants what it offered.
async fn sign_approval(
    service: &Service,
    dossier: &str,
    who: Key,
    shown: Option<JoinRequest>,
) -> Result<Acted, Problem> {
    let id = service.find(dossier).await?;
    let (copy, invitations) = (service.copy(dossier).await?, service.peer.invitations(id).await?);
    copy.now().require(service.peer.key(), core::Role::Admin)?;
    let not_waiting = || {
        let cause = "that key is not waiting with an invitation that is still good";
        Kind::NotFound.because(cause, "`tideline requests` lists those that are")
    };
    let standing = |key| copy.permissions().roster.standing(key);
    let theirs = waiting(&invitations, standing).filter(|&(_, key)| key == who);
    let theirs = Vec::from_iter(theirs.map(|(invitation, _)| invitation));
    let (inheritance, struck) = (service.inheritance(id).await?, service.struck_keys());
    let invitation = match (theirs.as_slice(), shown) {
        ([], _) => return Err(not_waiting()),
        ([only], None) => {
            let is_expected = copy.now().person_name(who) == Some(&only.name);
            let readmission =
                Readmission::of(&copy, inheritance.as_ref(), &struck, who, Some(&only.name));
            if let Some(it) = readmission.filter(|it| it.must_be_named() || !is_expected) {
                let cause = format!("nothing was signed. {}", it.caution().trim_end_matches('.'));
                let hint = "to let it back in, run `tideline approve` without --json, or give the \
                            request as `shown`";
                return Err(Kind::Conflict.because(cause, hint));
            }
            only
        }
        (_, None) => {
            let cause = "that key has asked with several links, which may offer different roles";
            let hint = "run `tideline approve` at a terminal, without --yes, to choose among them";
            return Err(Kind::Conflict.because(cause, hint));
        }
        (all, Some(shown)) => all
            .iter()
            .find(|it| JoinRequest::of(it, who, &copy, inheritance.as_ref(), &struck) == shown)
            .ok_or_else(|| {
                let cause = "that request is no longer as you were shown it";
                Kind::Conflict.because(cause, "nothing was signed; ask again to see anew")
            })?,
    };
    if !service.peer.use_invitation(invitation, who).await? {
        return Err(not_waiting());
    }
    let on_link = invitation.hubs.clone();
    service.with(dossier, move |desk| record_hubs_on_link(desk, who, &on_link)).await?;
    let grant = Grant::new(who.to_string(), invitation.role.into(), Some(invitation.name.clone()));
    let risks = Risks { readmit: who.to_string(), ..Risks::default() };
    service.act(dossier, Intention::Grant(grant), Agreement::default(), risks).await
}

/// Tells every member where a link differs from the list of hubs. They would otherwise take the grant
/// that follows to show that its holder knows the list as it is now.
fn record_hubs_on_link(desk: &mut Desk, who: Key, on_link: &[Hub]) -> Result<(), Problem> {
    let view = desk.dossier().now();
    let listed = Vec::from_iter(view.hubs().filter_map(|it| Some((it, it.parse::<Hub>().ok()?))));
    let added = listed.iter().filter(|(_, hub)| !on_link.contains(hub)).take(HUBS);
    let dropped = on_link.iter().filter(|&hub| listed.iter().all(|(_, it)| it != hub));
    let records = (added.map(|&(address, _)| Setting::HubOnLink(who, address.into(), false)))
        .chain(dropped.map(|hub| Setting::HubOnLink(who, hub.to_string(), true)));
    let edits = Vec::from_iter(records.map(|setting| view.set(setting)));
    if !edits.is_empty() {
        desk.sign(|author| edits.iter().try_for_each(|edit| author.edit(edit).map(drop)))?;
    }
    Ok(())
}

impl JoinRequest {
    fn of(
        invitation: &Invitation,
        key: Key,
        dossier: &Dossier,
        inheritance: Option<&Inheritance>,
        struck: &BTreeSet<Key>,
    ) -> Self {
        let readmission =
            Readmission::of(dossier, inheritance, struck, key, Some(&invitation.name));
        let crowding = match invitation.requests.len() {
            _ if invitation.is_crowded() => Some(
                "So many keys have asked with this link that the right one may be left out. It has \
                 been stolen, so make a new one.",
            ),
            2.. => {
                Some("Several keys have asked with this link, so it has been passed on or stolen.")
            }
            _ => None,
        };
        Self {
            key: key.to_string(),
            words: fingerprint(key),
            name: invitation.name.clone(),
            role: invitation.role.into(),
            caution: readmission.map(|it| it.caution()).or(crowding.map(String::from)),
        }
    }
}

/// The requests that could be approved. One whose invitation was used up for it is still waiting if
/// a crash came before the grant.
fn waiting(
    invitations: &[Invitation],
    standing: impl Fn(Key) -> Option<Standing>,
) -> impl Iterator<Item = (&Invitation, Key)> {
    let requests = invitations.iter().flat_map(|it| it.askers().map(move |key| (it, key)));
    requests.filter(move |&(invitation, key)| match invitation.state {
        LinkState::Open => !matches!(standing(key), Some(Standing::Member(_))),
        LinkState::Used(approved) => approved == key && standing(key).is_none(),
        LinkState::Withdrawn | LinkState::Void => false,
    })
}

impl Service {
    async fn inheritance(&self, dossier: OpId) -> Result<Option<Inheritance>, Problem> {
        Ok(self.peer.with(dossier, |open| open.inheritance().cloned()).await?)
    }

    /// The names on the links to a dossier that have yet to let anyone in.
    pub(crate) async fn invitees(&self, dossier: OpId) -> Result<Vec<String>, Problem> {
        let open = self.peer.invitations(dossier).await?.into_iter().filter(|it| it.is_open());
        Ok(open.map(|it| it.name).collect())
    }

    /// Names those who were invited to the dossier from which one was moved, and have no place or
    /// `fresh` invitation in it.
    async fn outdated_links(
        &self,
        new: &Dossier,
        fresh: &[Invitation],
    ) -> Result<Option<String>, Problem> {
        let Some(old) = new.now().moved_from() else { return Ok(None) };
        let mut names = self.invitees(old).await?;
        let view = new.now();
        let members = view.roster().members().filter_map(|(who, _)| view.person_name(who));
        let provided_for = Vec::from_iter(members.chain(fresh.iter().map(|it| it.name.as_str())));
        names.retain(|name| !provided_for.contains(&name.as_str()));
        Ok((!names.is_empty()).then(|| {
            format!(
                "The link for {} was made before the move, and leads only to the old dossier, where \
                 they may be waiting. Make a new link to this one.",
                list(&names, "and")
            )
        }))
    }

    /// The user's grant to a member for whom an invitation was used, if there is one.
    async fn earlier_approval(&self, dossier: &str, who: Key) -> Result<Option<Acted>, Problem> {
        let invitations = self.peer.invitations(self.find(dossier).await?).await?;
        if invitations.iter().all(|it| it.state != LinkState::Used(who)) {
            return Ok(None);
        }
        self.with(dossier, move |desk| {
            let permissions = desk.dossier().permissions();
            let grants = permissions.ledger.seats_of(who).iter().map(|seat| seat.grant);
            let own = grants.filter(|&it| permissions.ledger.get(it).author == desk.me()).max();
            let op = permissions.roster.role(who).and(own).and_then(|it| permissions.op_of(it));
            let (removal, missing_steps, meanwhile) = Default::default();
            Ok(op.map(|op| Acted {
                may_lapse: false,
                signed: desk.signed(op),
                removal,
                others: Vec::new(),
                missing_steps,
                meanwhile,
                cautions: Vec::new(),
            }))
        })
        .await
    }

    /// Exchanges notes with a dossier's hubs, if it has invitations.
    pub(super) async fn check_invitations(&self, id: OpId) -> Result<Checked, Problem> {
        if self.peer.invitations(id).await?.is_empty() || !self.reach_for_hubs(id).await? {
            return Ok(Checked::default());
        }
        Ok(self.peer.check_invitations(id).await?)
    }
}
