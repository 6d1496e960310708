//! The invitations that this peer's user has made, which only this home knows of.

use std::{sync::PoisonError, time::Duration};

use tideline_core::{
    Key, Malformed, OpId, Role,
    codec::{Put, Reader},
    limits::NAME_BYTES,
};
use tideline_mailbox::limits::SLOT_NOTES;
use tideline_net::{Endpoint, Hub};
use tideline_store::{Provenance, record};
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};

use super::{
    Link,
    link::Secret,
    note::{Answer, NOTE_FRAME, Note, Shown, slot_of},
};
use crate::{
    Error, Peer, limits,
    network::addresses::{decode_hub, encode_hub},
    peer::unix_seconds,
};

/// An invitation that has not expired.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invitation {
    /// To what.
    pub dossier: OpId,
    /// The role that approving it grants.
    pub role: Role,
    /// What its holder is to be called.
    pub name: String,
    /// Who has asked to join with it. If there are several, the link has been passed on or stolen.
    pub requests: Vec<Key>,
    /// The one of them for whom it was used. It is the user if it is withdrawn, or restoring a backup has voided it.
    pub approved: Option<Key>,
    /// Those of them whom the user has refused, the latest last.
    pub refused: Vec<Key>,
    is_withdrawn: bool,
    /// The hubs that its link names. None is known of a link that an earlier build made.
    pub hubs: Vec<Hub>,
    /// Whether a hub has listed as many notes for it as it ever does.
    has_filled_slot: bool,
    expires_at_s: u32,
    secret: Secret,
}

impl Invitation {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.dossier.0);
        out.put_byte(self.role as u8);
        out.put_bytes(self.name.as_bytes());
        out.put_list(&self.requests, |key, out| out.put(&key.0));
        out.put_option(self.approved, |key, out| out.put(&key.0));
        out.put_number(self.expires_at_s);
        out.put(&self.secret);
    }

    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            dossier: OpId::decode(from)?,
            role: *Role::ALL.get(usize::from(from.byte()?)).ok_or(Malformed::Unknown("role"))?,
            name: from.text(NAME_BYTES, "a name")?.into(),
            requests: from.list(SLOT_NOTES, "the requests", Key::decode)?,
            approved: from.option(Key::decode)?,
            refused: Vec::new(),
            is_withdrawn: false,
            hubs: Vec::new(),
            has_filled_slot: false,
            expires_at_s: from.number()?,
            secret: from.array()?,
        })
    }

    /// Appends the fields that an earlier build lacks. They follow all that it wrote.
    fn encode_rest(&self, out: &mut Vec<u8>) {
        out.put_list(&self.hubs, encode_hub);
        out.put_byte(self.has_filled_slot.into());
    }

    fn decode_rest(&mut self, from: &mut Reader) {
        self.hubs = from.list(limits::HUBS, "a link", decode_hub).unwrap_or_default();
        self.has_filled_slot = from.flag().unwrap_or_default();
    }

    /// Appends what the user has turned down. That follows the rest of every invitation.
    fn encode_refusals(&self, out: &mut Vec<u8>) {
        out.put_list(&self.refused, |key, out| out.put(&key.0));
        out.put_byte(self.is_withdrawn.into());
    }

    fn decode_refusals(&mut self, from: &mut Reader) {
        self.refused = from.list(SLOT_NOTES, "the refusals", Key::decode).unwrap_or_default();
        self.is_withdrawn = from.flag().unwrap_or_default();
    }

    /// Those who have asked, and have not been refused.
    pub fn askers(&self) -> impl Iterator<Item = Key> {
        self.requests.iter().copied().filter(|it| !self.refused.contains(it))
    }

    /// Whether so many have used its link that some may not be heard.
    pub fn is_crowded(&self) -> bool {
        self.has_filled_slot || self.requests.len() >= SLOT_NOTES
    }

    fn hear(&mut self, note: Note) {
        let has_room = self.approved.is_none() && self.requests.len() < SLOT_NOTES;
        if has_room && note.answer.is_none() && !self.requests.contains(&note.author) {
            self.requests.push(note.author);
        }
    }
}

/// How an exchange of notes with a dossier's hubs went.
#[derive(Clone, Debug, Default)]
pub struct Checked {
    /// Whether there is an invitation about which no hub answered, though the dossier has some.
    pub has_failed: bool,
    /// The hubs that did not answer in time about an unused link which names them. A request may wait there.
    pub unheard: Vec<Hub>,
}

impl Peer {
    /// Makes an invitation. Whether the user may grant that role is checked when they approve it.
    pub async fn invite(
        &self,
        dossier: OpId,
        role: Role,
        name: String,
        lifetime: Duration,
    ) -> Result<Link, Error> {
        let lifetime_s = u32::try_from(lifetime.as_secs()).unwrap_or(u32::MAX);
        let (secret, expires_at_s) = (rand::random(), unix_seconds().saturating_add(lifetime_s));
        let ticket = self.ticket(dossier);
        let new = Invitation {
            dossier,
            role,
            name,
            requests: Vec::new(),
            approved: None,
            refused: Vec::new(),
            is_withdrawn: false,
            hubs: ticket.hubs.clone(),
            has_filled_slot: false,
            expires_at_s,
            secret,
        };
        self.revise_invitations(|all| all.push(new)).await?;
        Ok(Link { ticket, expires_at_s, secret })
    }

    /// The invitations to a dossier, with the requests that have been collected so far.
    pub async fn invitations(&self, dossier: OpId) -> Result<Vec<Invitation>, Error> {
        let mut invitations = self.revise_invitations(|all| all.clone()).await?;
        invitations.retain(|invitation| invitation.dossier == dossier);
        Ok(invitations)
    }

    /// Whether a link to a dossier has yet to expire. Its holder knows only the hubs that it names.
    pub fn has_open_invitation(&self, dossier: OpId) -> bool {
        let saved =
            self.home().records().get(record::INVITATIONS).ok().flatten().unwrap_or_default();
        let all = Reader::new(&saved).list(usize::MAX, "invitations", Invitation::decode);
        let is_open = |it: &Invitation| it.dossier == dossier && unix_seconds() < it.expires_at_s;
        all.is_ok_and(|all| all.iter().any(is_open))
    }

    /// Uses up an invitation for `who`, and says whether it was still free to be used for them. The
    /// caller signs the grant afterwards, so that no crash can let one invitation admit two people.
    pub async fn use_invitation(&self, invitation: &Invitation, who: Key) -> Result<bool, Error> {
        let secret = invitation.secret;
        let claim = move |all: &mut Vec<Invitation>| {
            let found = all.iter_mut().find(|invitation| invitation.secret == secret);
            found.is_some_and(|it| {
                !it.refused.contains(&who) && *it.approved.get_or_insert(who) == who
            })
        };
        self.revise_invitations(claim).await
    }

    /// Takes back the unused links to a dossier that were made for `name`, and says how many there were.
    pub async fn withdraw_invitations(&self, dossier: OpId, name: String) -> Result<usize, Error> {
        let me = self.key();
        let withdraw = move |all: &mut Vec<Invitation>| {
            let named = all.iter_mut().filter(|it| it.dossier == dossier && it.name == name);
            let unused = named.filter(|it| it.approved.is_none());
            unused.map(|it| (it.approved, it.is_withdrawn) = (Some(me), true)).count()
        };
        self.revise_invitations(withdraw).await
    }

    /// Refuses the requests of `who` to join a dossier, and says how many there were.
    pub async fn refuse_requests(&self, dossier: OpId, who: Key) -> Result<usize, Error> {
        let refuse = move |all: &mut Vec<Invitation>| {
            let unused = all.iter_mut().filter(|it| it.dossier == dossier && it.approved.is_none());
            let asked = unused.filter(|it| it.askers().any(|asker| asker == who));
            asked.map(|it| it.refused.push(who)).count()
        };
        self.revise_invitations(refuse).await
    }

    /// Collects a dossier's requests from its hubs, and leaves the answers there.
    pub async fn check_invitations(&self, dossier: OpId) -> Result<Checked, Error> {
        let hubs = self.visited_hubs(dossier);
        // They go side by side, so that a slow hub is waited for only once.
        let checks = self.invitations(dossier).await?.into_iter();
        let checks = JoinSet::from_iter(checks.map(|it| self.clone().check(it, hubs.clone())));
        let checks = checks.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let is_unheard = |hub: &Hub| checks.iter().any(|it| it.unheard.contains(hub));
        Ok(Checked {
            has_failed: checks.iter().any(|it| it.has_failed),
            unheard: hubs.into_iter().filter(is_unheard).collect(),
        })
    }

    /// Does that for one invitation.
    async fn check(self, invitation: Invitation, hubs: Vec<Hub>) -> Result<Checked, Error> {
        let (secret, answer) = (invitation.secret, self.answer(&invitation, &invitation.requests));
        let heard = self.leave_answer(&hubs, secret, answer).await;
        let is_named = |hub: &Hub| invitation.hubs.is_empty() || invitation.hubs.contains(hub);
        let is_unheard = |hub: &&Hub| {
            invitation.approved.is_none()
                && hub.key().is_some()
                && is_named(hub)
                && heard.iter().all(|it| it.hub.as_ref() != Some(hub))
        };
        let checked = Checked {
            has_failed: !hubs.is_empty() && heard.is_empty(),
            unheard: hubs.iter().filter(is_unheard).cloned().collect(),
        };
        let hear = move |all: &mut Vec<Invitation>| {
            let found = all.iter_mut().find(|invitation| invitation.secret == secret)?;
            found.has_filled_slot |= heard.iter().any(|it| it.is_full);
            heard.into_iter().flat_map(|it| it.notes).for_each(|note| found.hear(note));
            Some(found.clone())
        };
        let revised = self.revise_invitations(hear).await?;
        let latest = revised.and_then(|it| self.answer(&it, &it.requests));
        if latest != answer {
            self.leave_answer(&hubs, secret, latest).await;
        }
        Ok(checked)
    }

    /// The answer to a stranger's first frame, if that is a genuine note about an invitation here.
    pub(crate) async fn answer_note(&self, frame: &[u8]) -> Option<Vec<u8>> {
        let (&slot, note) = frame.strip_prefix(&[NOTE_FRAME])?.split_first_chunk()?;
        let note = note.to_vec();
        let hear = move |all: &mut Vec<Invitation>| {
            let found = all.iter_mut().find(|invitation| slot_of(&invitation.secret).0 == slot)?;
            let note = Note::check(&note, &found.secret)?;
            found.hear(note);
            Some((found.clone(), note.author))
        };
        let (invitation, asker) = self.revise_invitations(hear).await.ok()??;
        Some(Note::sign(self.signer(), &invitation.secret, self.answer(&invitation, &[asker])))
    }

    /// What to tell `askers`. A member among them needs no approval: they may have been granted a
    /// role in another way, or be back with an empty disk.
    fn answer(&self, invitation: &Invitation, askers: &[Key]) -> Option<Answer> {
        if invitation.is_withdrawn {
            return Some(Answer::Cancelled);
        }
        let summary = self.state().summary(invitation.dossier);
        let is_member = |key: &&Key| summary.as_ref().is_some_and(|it| it.members.contains(key));
        let is_powerless =
            summary.as_ref().is_some_and(|it| it.complete && it.role < Some(Role::Admin));
        // An approval can fall with the admin who gave it.
        let approved = invitation.approved.filter(|key| !is_powerless || is_member(&key));
        match approved.or_else(|| askers.iter().rfind(is_member).copied()) {
            Some(member) => Some(Answer::Admitted { member, is_used: approved.is_some() }),
            None if is_powerless => Some(Answer::Withdrawn),
            None => invitation
                .refused
                .iter()
                .rfind(|it| askers.contains(it))
                .copied()
                .map(Answer::Refused),
        }
    }

    /// Leaves an answer at the hubs, if there is one. It gives the notes at each hub that was reached.
    /// Once one has been, the others have only a while.
    async fn leave_answer(
        &self,
        hubs: &[Hub],
        secret: Secret,
        answer: Option<Answer>,
    ) -> Vec<Shown> {
        let note = answer.map(|_| Note::sign(self.signer(), &secret, answer));
        let mut exchanges = self.exchange_notes(hubs, secret, &note.unwrap_or_default());
        let (mut heard, began) = (Vec::<Shown>::new(), std::time::Instant::now());
        while heard.is_empty()
            && let Some(notes) = exchanges.join_next().await
        {
            heard.extend(notes.ok().flatten());
        }
        let stragglers = async {
            loop {
                let is_unheard = |hub: &&Hub| heard.iter().all(|it| it.hub.as_ref() != Some(hub));
                let unheard = hubs.iter().filter(|hub| hub.key().is_some()).filter(is_unheard);
                let unheard = Vec::from_iter(unheard.cloned());
                match self.unless_given_up(&unheard, began, exchanges.join_next()).await.flatten() {
                    Some(notes) => heard.extend(notes.ok().flatten()),
                    None => break,
                }
            }
        };
        _ = timeout(limits::MAIL_STRAGGLER_PATIENCE, stragglers).await;
        heard
    }

    /// Shows `change` the invitations that have not expired, and saves what it leaves of them.
    async fn revise_invitations<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Vec<Invitation>) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let peer = self.clone();
        let revise = move || {
            let _turn = peer.0.revising_invitations.lock().unwrap_or_else(PoisonError::into_inner);
            let records = peer.home().records();
            let saved = records.get(record::INVITATIONS)?.unwrap_or_default();
            let from = &mut Reader::new(&saved);
            let mut before =
                from.list(usize::MAX, "invitations", Invitation::decode).unwrap_or_default();
            let (mut serial, anchored) = (from.number().unwrap_or(0), records.anchored_serial());
            before.iter_mut().for_each(|it| it.decode_rest(from));
            before.iter_mut().for_each(|it| it.decode_refusals(from));
            let mut invitations = before.clone();
            invitations.retain(|invitation| unix_seconds() < invitation.expires_at_s);
            let provenance = records.provenance();
            if provenance == Provenance::Copied || serial < anchored {
                // Any of them may have been used since the backup was taken, and a link works once.
                invitations.iter_mut().for_each(|it| _ = it.approved.get_or_insert(peer.key()));
            }
            let outcome = change(&mut invitations);
            if invitations != before {
                let mut bytes = Vec::new();
                bytes.put_list(&invitations, Invitation::encode);
                serial = serial.max(anchored).saturating_add(1);
                bytes.put_number(serial);
                invitations.iter().for_each(|it| it.encode_rest(&mut bytes));
                invitations.iter().for_each(|it| it.encode_refusals(&mut bytes));
                records.put(record::INVITATIONS, &bytes)?;
            }
            if invitations != before || !before.is_empty() && provenance != Provenance::Original {
                records.anchor_at(serial)?;
            }
            Ok(outcome)
        };
        spawn_blocking(revise).await.map_err(|_| Error::ShuttingDown)?
    }
}

/// Keeps the hubs' slots and this home's invitations in step, for as long as the peer is online.
pub(crate) async fn tend_invitations(peer: Peer, endpoint: Endpoint) {
    loop {
        let is_roaming = peer.is_roaming();
        let list = |all: &mut Vec<Invitation>| Vec::from_iter(all.iter().map(|it| it.dossier));
        let mut dossiers = peer.revise_invitations(list).await.unwrap_or_default();
        dossiers.sort_unstable();
        dossiers.dedup();
        for dossier in dossiers.into_iter().filter(|_| is_roaming) {
            // What fails now is tried again in the next round.
            _ = peer.check_invitations(dossier).await;
        }
        tokio::select! {
            () = sleep(limits::INVITATION_ROUND) => {}
            () = endpoint.closed() => return,
        }
    }
}
