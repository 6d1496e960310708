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

/// What has become of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    /// It can still let someone in.
    Open,
    /// It was used for this key.
    Used(Key),
    /// The user has taken it back.
    Withdrawn,
    /// It may have been used since a backup that was restored, and a link works once.
    Void,
}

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
    /// Those of them whom the user has refused, the latest last.
    pub refused: Vec<Key>,
    /// What has become of it.
    pub state: LinkState,
    /// The hubs that its link names. None is known of a link that an earlier build made.
    pub hubs: Vec<Hub>,
    /// Whether a hub has listed as many notes for it as it ever does.
    has_filled_slot: bool,
    expires_at_s: u32,
    secret: Secret,
}

impl Invitation {
    /// One that is withdrawn or void is stored as if it were used for its maker, `me`.
    fn encode(&self, me: Key, out: &mut Vec<u8>) {
        out.put(&self.dossier.0);
        out.put_byte(self.role as u8);
        out.put_bytes(self.name.as_bytes());
        out.put_list(&self.requests, |key, out| out.put(&key.0));
        let user = match self.state {
            LinkState::Open => None,
            LinkState::Used(key) => Some(key),
            LinkState::Withdrawn | LinkState::Void => Some(me),
        };
        out.put_option(user, |key, out| out.put(&key.0));
        out.put_number(self.expires_at_s);
        out.put(&self.secret);
    }

    fn decode(me: Key, from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            dossier: OpId::decode(from)?,
            role: *Role::ALL.get(usize::from(from.byte()?)).ok_or(Malformed::Unknown("role"))?,
            name: from.text(NAME_BYTES, "a name")?.into(),
            requests: from.list(SLOT_NOTES, "the requests", Key::decode)?,
            state: match from.option(Key::decode)? {
                None => LinkState::Open,
                Some(key) if key == me => LinkState::Void,
                Some(key) => LinkState::Used(key),
            },
            refused: Vec::new(),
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
        out.put_byte((self.state == LinkState::Withdrawn).into());
    }

    fn decode_refusals(&mut self, from: &mut Reader) {
        self.refused = from.list(SLOT_NOTES, "the refusals", Key::decode).unwrap_or_default();
        if from.flag().unwrap_or_default() {
            self.state = LinkState::Withdrawn;
        }
    }

    /// Whether it can still let someone in.
    pub fn is_open(&self) -> bool {
        self.state == LinkState::Open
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
        // Whoever was approved after the backup that voided it is a member, and must be answered.
        let is_heard = matches!(self.state, LinkState::Open | LinkState::Void);
        let has_room = is_heard && self.requests.len() < SLOT_NOTES;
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
            refused: Vec::new(),
            state: LinkState::Open,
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
        let decode = |from: &mut Reader| Invitation::decode(self.key(), from);
        let all = Reader::new(&saved).list(usize::MAX, "invitations", decode);
        let is_open = |it: &Invitation| it.dossier == dossier && unix_seconds() < it.expires_at_s;
        all.is_ok_and(|all| all.iter().any(is_open))
    }

    /// Uses up an invitation for `who`, and says whether it was still free to be used for them. The
    /// caller signs the grant afterwards, so that no crash can let one invitation admit two people.
    pub async fn use_invitation(&self, invitation: &Invitation, who: Key) -> Result<bool, Error> {
        let secret = invitation.secret;
        let claim = move |all: &mut Vec<Invitation>| {
            let found = all.iter_mut().find(|invitation| invitation.secret == secret);
            let is_free = |it: &&mut Invitation| {
                !it.refused.contains(&who) && (it.is_open() || it.state == LinkState::Used(who))
            };
            found.filter(is_free).map(|it| it.state = LinkState::Used(who)).is_some()
        };
        self.revise_invitations(claim).await
    }

    /// Takes back open links to a dossier that were made for `name`: those with which `asker` waits, or else those
    /// with which nobody does. Only if there are none of those does it turn away whoever waits.
    /// Says how many it took back, and how many are left.
    pub async fn withdraw_invitations(
        &self,
        dossier: OpId,
        name: String,
        asker: Option<Key>,
    ) -> Result<(usize, usize), Error> {
        let withdraw = move |all: &mut Vec<Invitation>| {
            let named = all.iter_mut().filter(|it| it.dossier == dossier && it.name == name);
            let open = Vec::from_iter(named.filter(|it| it.is_open()));
            let is_spare = |it: &Invitation| it.askers().next().is_none();
            let has_spare = open.iter().any(|it| is_spare(it));
            let (mut meant, left): (Vec<_>, Vec<_>) =
                open.into_iter().partition(|it| match asker {
                    Some(asker) => it.askers().any(|it| it == asker),
                    None => is_spare(it) || !has_spare,
                });
            meant.iter_mut().for_each(|it| it.state = LinkState::Withdrawn);
            (meant.len(), left.len())
        };
        self.revise_invitations(withdraw).await
    }

    /// Refuses the requests of `who` to join a dossier, and says how many there were.
    pub async fn refuse_requests(&self, dossier: OpId, who: Key) -> Result<usize, Error> {
        let refuse = move |all: &mut Vec<Invitation>| {
            let unused = all.iter_mut().filter(|it| it.dossier == dossier && it.is_open());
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
            invitation.is_open()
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
        if latest != answer && !checked.has_failed {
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
        let summary = self.state().summary(invitation.dossier);
        let is_member = |key: &&Key| summary.as_ref().is_some_and(|it| it.members.contains(key));
        let is_powerless =
            summary.as_ref().is_some_and(|it| it.complete && it.role < Some(Role::Admin));
        let member = askers.iter().rfind(is_member).copied();
        match (invitation.state, member) {
            // An approval can fall with the admin who gave it.
            (LinkState::Used(key), _)
                if (!is_powerless || is_member(&&key))
                    && (member.is_none() || askers.contains(&key)) =>
            {
                Some(Answer::Admitted { member: key, is_used: true })
            }
            (_, Some(member)) => Some(Answer::Admitted { member, is_used: !invitation.is_open() }),
            (LinkState::Withdrawn, None) => Some(Answer::Cancelled),
            _ if is_powerless => Some(Answer::Withdrawn),
            (LinkState::Void, None) => Some(Answer::Cancelled),
            _ => invitation
                .refused
                .iter()
                .rfind(|it| askers.contains(it))
                .copied()
                .map(Answer::Refused),
        }
    }

    /// Leaves an answer at the hubs, if there is one. It gives the notes at each hub that was reached.
    /// Once one has been, the others have only a while. The links of a dossier take turns to dial, so each
    /// gives up as soon as every hub has been silent for as long as one dial.
    async fn leave_answer(
        &self,
        hubs: &[Hub],
        secret: Secret,
        answer: Option<Answer>,
    ) -> Vec<Shown> {
        let note = answer.map(|_| Note::sign(self.signer(), &secret, answer));
        let mut exchanges = self.exchange_notes(hubs, secret, &note.unwrap_or_default());
        let (mut heard, began) = (Vec::<Shown>::new(), std::time::Instant::now());
        let patience = limits::INVITATION_HUB_SILENCE;
        while heard.is_empty() && (began.elapsed() < patience || !self.are_silent(hubs, patience)) {
            match timeout(limits::INVITATION_GRACE, exchanges.join_next()).await {
                Ok(Some(notes)) => heard.extend(notes.ok().flatten()),
                Ok(None) => break,
                Err(_) => {}
            }
        }
        if heard.is_empty() {
            return heard;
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
            let decode = |from: &mut Reader| Invitation::decode(peer.key(), from);
            let mut before = from.list(usize::MAX, "invitations", decode).unwrap_or_default();
            let (mut serial, anchored) = (from.number().unwrap_or(0), records.anchored_serial());
            before.iter_mut().for_each(|it| it.decode_rest(from));
            before.iter_mut().for_each(|it| it.decode_refusals(from));
            let mut invitations = before.clone();
            invitations.retain(|invitation| unix_seconds() < invitation.expires_at_s);
            let provenance = records.provenance();
            if provenance == Provenance::Copied || serial < anchored {
                let open = invitations.iter_mut().filter(|it| it.is_open());
                open.for_each(|it| it.state = LinkState::Void);
            }
            let outcome = change(&mut invitations);
            if invitations != before {
                let mut bytes = Vec::new();
                bytes.put_list(&invitations, |it, out| it.encode(peer.key(), out));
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
