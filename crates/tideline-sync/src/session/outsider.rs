//! Talking to someone who is no member: they learn why, get the past that they may read, and hand
//! over what they bring.
//!
//! **What they hear must not depend on what they may not read.** So every answer comes from a
//! *view*: their readable past, and what they have shown that they hold. An operation outside it
//! is treated exactly like one that does not exist. Nothing here is told of new operations, only of
//! new permissions, and it looks at those only through [`deciding`] and [`motions_awaiting`].
//! Only the moment of a notice can depend on more, when it [waits for the members](Outsider::waits_for_members).
//!
//! The one exception is a *newcomer*: someone to whom no grant has passed here, and whom a sitting admin has invited. Their
//! grant is joined to the permission operations that are held, and makes them a member.

use std::collections::BTreeSet;

use tideline_core::{
    Key, Op, OpId, Pack,
    graph::{Cut, Graph, Name},
    rule::{Entry, Removal, Standing},
};

use super::{
    Serving,
    conversation::{Conversation, Request},
    holdings::{Holdings, Listing},
    local::Local,
};
use crate::{
    Bare, Message, Millis, Notice, Query, Tips,
    access::{ReadablePast, could_clear_someone, deciding, is_invited, motions_awaiting},
    bare::{self, Hearer},
    fair_share::served_bytes,
    limits,
    notice::{NoticeInbox, NoticeOutbox, NoticePacer},
};

#[derive(Debug)]
pub(super) struct Outsider {
    peer: Key,
    /// Who answers for them, going by their credentials.
    introducer: Option<Key>,
    readable: ReadablePast,
    /// What they have shown that they hold, by handing it over or while they were a member.
    shown: Cut,
    /// Whether they take us for an outsider too. They then refuse a pack that links anything which
    /// they think we may not read, even if they have shown that they hold it.
    is_mutual: bool,
    /// The permission operations that have gone either way as notices.
    noticed: BTreeSet<OpId>,
    /// Those that have gone with an envelope, which a new epoch does not earn them again.
    enveloped: BTreeSet<OpId>,
    /// There is none after a change of permissions or of `shown`, until it is next needed.
    entitlement: Option<Entitlement>,
    holdings: Holdings,
    outbox: NoticeOutbox,
    /// While their notices [wait for the members](Outsider::waits_for_members): when they go regardless.
    word_due: Option<Millis>,
    /// Where the segment of the last pack began, so that the next need not be counted off afresh.
    segment_start: Op,
}

/// All that they are to be sent.
#[derive(Debug)]
struct Entitlement {
    /// The permission operations that decide their standing and ours, and the removals that may have
    /// been known before theirs, with those in their past.
    notices: Vec<OpId>,
    /// Their readable past, and each of those operations whose links are all in the view.
    operations: Cut,
}

/// The view.
impl Outsider {
    pub fn new(peer: Key, introducer: Option<Key>, shown: Cut) -> Self {
        Self {
            peer,
            introducer,
            readable: ReadablePast::default(),
            shown,
            is_mutual: false,
            noticed: BTreeSet::new(),
            enveloped: BTreeSet::new(),
            entitlement: None,
            holdings: Holdings::default(),
            outbox: NoticeOutbox::default(),
            word_due: None,
            segment_start: Op(0),
        }
    }

    pub fn holdings(&self) -> &Holdings {
        &self.holdings
    }

    pub fn on_hello(&mut self, introducer: Option<Key>) {
        self.introducer = introducer;
        self.permissions_changed();
    }

    pub fn permissions_changed(&mut self) {
        self.entitlement = None;
        self.outbox.reconsider();
    }

    /// All that the graph holds, as far as they can tell.
    pub fn view(&mut self, local: Local) -> Cut {
        let mut view = self.entitlement(local).operations.clone();
        view.merge(self.readable.past());
        view.merge(&self.shown);
        view
    }

    fn is_newcomer(&self, local: Local) -> bool {
        self.introducer.is_some_and(|it| is_invited(local.permissions.roster, self.peer, it))
    }

    fn entitlement(&mut self, local: Local) -> &Entitlement {
        let Local { graph, permissions, .. } = local;
        // A newcomer who takes us for a member need not be shown that we are one.
        let knows_us = !self.is_mutual && self.is_newcomer(local);
        self.entitlement.get_or_insert_with(|| {
            // A guest of someone who is removed shares their fate, even if their grant is not here.
            let is_guest = |sponsor: &Key| {
                !graph.ledger().names(self.peer) && permissions.roster.role(*sponsor).is_none()
            };
            let subject = self.introducer.filter(is_guest).unwrap_or(self.peer);
            // A removal that only repeats a lost one, or one in another dossier, may have in its past
            // what that one withheld.
            let reader = Some(self.peer).filter(|it| {
                !local.barred_by_host.contains(it) && !local.bars.denied_text.contains_key(it)
            });
            self.readable.update(local, subject, reader);
            let mut entries = match knows_us {
                true => Vec::new(),
                false => standing_of_both(local, self.peer, self.introducer),
            };
            if subject != self.peer {
                entries.extend(deciding(permissions, &local.essentials.cut, subject));
            }
            entries.extend(motions_awaiting(permissions, self.peer));
            // They would otherwise pass their readable past on to someone who is removed too.
            let is_heeded =
                |&entry: &Entry| self.readable.may_have_heeded(permissions.ledger, entry);
            entries.extend(permissions.urgent().into_iter().filter(is_heeded));
            let (mut notices, mut operations) = (Vec::new(), self.readable.provable().clone());
            for entry in permissions.with_past(entries, |_| false) {
                notices.push(permissions.ledger.id(entry));
                let held = [&self.shown, &self.holdings.confirmed];
                let is_shown = |op| !self.is_mutual && held.iter().any(|it| it.contains(graph, op));
                let is_seen = |op| operations.contains(graph, op) || is_shown(op);
                if let Some(op) = permissions.op_of(entry)
                    && !operations.contains(graph, op)
                    && graph.piece(op).links().into_iter().all(is_seen)
                {
                    operations.insert(graph, op);
                }
            }
            Entitlement { notices, operations }
        })
    }

    fn finder<'a>(&mut self, local: Local<'a>) -> impl Fn(&Name) -> Option<Op> + use<'a> {
        local.graph.finder_within(self.view(local))
    }
}

/// Hearing.
impl Outsider {
    pub fn begin_epoch(&mut self) {
        self.holdings = Holdings::default();
        self.outbox = NoticeOutbox::default();
    }

    /// Returns the answer to their query.
    pub fn on_tips(&mut self, local: Local, tips: &Tips) -> Option<Message> {
        if std::mem::replace(&mut self.is_mutual, tips.names.is_none()) != self.is_mutual {
            self.entitlement = None;
        }
        let Query { number, names } = tips.names.as_ref()?;
        if tips.summary.is_empty() {
            self.holdings.listing = Listing::CompleteBut(Cut::default());
        }
        let find = self.finder(local);
        let bits = self.holdings.note_tips(local.graph, names, find);
        self.on_confirmed();
        Some(Message::Holds(*number, bits))
    }

    /// If they are not sent all that they may refer to, what they hold of the rest decides whether
    /// they can apply their removal.
    fn on_confirmed(&mut self) {
        if !self.readable.provable().covers(self.readable.past()) {
            self.entitlement = None;
        }
    }

    pub fn on_message(&mut self, conversation: &mut Conversation, local: Local, message: Message) {
        match message {
            Message::Probe(Query { number, names }) => {
                let find = self.finder(local);
                let bits = self.holdings.note_held(local.graph, &names, find);
                conversation.say(Message::Holds(number, bits));
                self.on_confirmed();
            }
            Message::Holds(number, bits) => self.holdings.on_holds(local.graph, number, &bits),
            // They are asked for whatever is outside the view, even if it is here.
            Message::Got(mut names) if conversation.request() == Request::Everything => {
                let find = self.finder(local);
                names.retain(|name| find(name).is_none());
                if !names.is_empty() {
                    conversation.say(Message::Pull(names));
                }
            }
            _ => {}
        }
    }

    /// A pack of theirs has been taken, so they hold all that it proves.
    pub fn on_taken(&mut self, graph: &Graph, pack: &Pack) {
        for op in self.holdings.note_pack(graph, pack) {
            self.shown.insert(graph, op);
        }
        self.entitlement = None;
    }

    /// Takes from their inbox as if nothing were held but the view, and what has gone as a notice.
    pub fn take_notices(
        &mut self,
        local: Local,
        inbox: &mut NoticeInbox,
        pacer: &mut NoticePacer,
    ) -> Vec<Notice> {
        let (Local { graph, permissions, now, .. }, view) = (local, self.view(local));
        let ledger = permissions.ledger;
        self.noticed.retain(|&id| ledger.find(id).is_some());
        let is_newcomer = self.is_newcomer(local);
        let is_known = |id| {
            let op = ledger.find(id).and_then(|entry| permissions.op_of(entry));
            self.noticed.contains(&id)
                || is_newcomer && ledger.find(id).is_some()
                || op.is_some_and(|op| view.contains(graph, op))
        };
        let ready = inbox.take_ready(permissions, is_known, pacer, now);
        self.noticed.extend(ready.iter().map(|notice| notice.permission.id(ledger.dossier())));
        ready
    }
}

/// Speaking.
impl Outsider {
    /// The next message, with what it takes of their budget.
    pub fn poll(
        &mut self,
        conversation: &mut Conversation,
        local: Local,
        serving: Serving,
    ) -> Option<(Message, usize)> {
        let (graph, sendable) = (local.graph, self.entitlement(local).operations.clone());
        let is_done = !conversation.owes_flushed()
            && !self.outbox.is_due()
            && self.holdings.covers(&sendable);
        if is_done || self.holdings.is_waiting() || self.waits_for_members(local, serving.unshared)
        {
            return None;
        }
        let may_serve = serving.is_allowed;
        let mut estimate = self.holdings.certain();
        estimate.held.intersect(&sendable);
        let doubts = self.holdings.doubts(graph, &estimate.held, &sendable);
        if !doubts.is_empty() {
            self.holdings.probe(conversation, graph, doubts, &sendable);
            return Some((conversation.next_message()?, 0));
        } else if let Some(notices) = self.notices(local) {
            return Some((notices, 0));
        } else if !conversation.may_send() || (!may_serve && !estimate.held.covers(&sendable)) {
            return None;
        }
        let before = estimate.held.count(graph);
        let Some(bytes) =
            next_outsider_pack(graph, &mut estimate.held, &sendable, &mut self.segment_start)
        else {
            return conversation.owes_flushed().then(|| (conversation.flush(None), 0));
        };
        self.holdings.note_sent(graph, &estimate);
        let cost = served_bytes(estimate.held.count(graph) - before, &bytes);
        Some((Message::Pack { epoch: conversation.epoch(), spare: None, bytes }, cost))
    }

    /// Whether they are owed word of an `unshared` operation that they may not be sent, even bare. They
    /// would pass that word on, and it would be stranded if the user's disk were lost before any member
    /// had the operation. The wait is short, since no member may ever say so.
    fn waits_for_members(&mut self, local: Local, unshared: &[Op]) -> bool {
        let Some(Entitlement { notices, operations }) = &self.entitlement else { return false };
        let withheld = unshared.iter().filter(|&&op| !operations.contains(local.graph, op));
        let withheld = BTreeSet::from_iter(withheld.map(|&op| local.graph.id(op)));
        let is_ahead = notices.iter().any(|id| withheld.contains(id) && !self.noticed.contains(id));
        let due = self.word_due.unwrap_or(local.now + limits::MEMBERS_HEAD_START);
        self.word_due = is_ahead.then_some(due);
        is_ahead && local.now < due
    }

    /// When their notices will wait no longer.
    pub fn next_tick(&self, now: Millis) -> Option<Millis> {
        self.word_due.filter(|&due| now < due)
    }

    /// The frame that tells them `notices`. They pass those on to members, so they need the bare too.
    pub fn word(&mut self, local: Local, notices: Vec<Notice>) -> Message {
        let (Local { graph, permissions, .. }, held) = (local, self.holdings.confirmed.clone());
        let id = |notice: &Notice| notice.permission.id(permissions.ledger.dossier());
        let ids = BTreeSet::from_iter(notices.iter().map(id));
        let (peer, is_news) = (self.peer, !ids.is_subset(&self.enveloped));
        let Entitlement { notices: owed, operations } = self.entitlement(local);
        let may_read = |&id: &OpId| {
            graph.ledger().find(id).is_some_and(|it| operations.contains(graph, graph.op_of(it)))
        };
        let envelope =
            || Bare::envelope_for_outsider(local, &notices, peer, owed, ids.iter().all(may_read));
        let envelope = is_news.then(envelope).flatten();
        let word =
            bare::word(local, notices, Hearer::Outsider { operations, notices: owed }, &held);
        let Some(envelope) = envelope else { return word };
        self.enveloped.extend(ids);
        let bare = word.bare().iter().take(limits::BARE_A_FRAME - 1).cloned().chain([envelope]);
        Message::NoticesWithBare(word.notices().into(), bare.collect())
    }

    fn notices(&mut self, local: Local) -> Option<Message> {
        let (ledger, ids) = (local.permissions.ledger, &self.entitlement.as_ref()?.notices);
        let entries = || ids.iter().filter_map(|&id| ledger.find(id)).collect();
        let notices = self.outbox.next(local.permissions, entries, &self.holdings.confirmed)?;
        self.noticed.extend(notices.iter().map(|notice| notice.permission.id(ledger.dossier())));
        Some(Message::Notices(notices))
    }
}

/// What decides the standing of `peer`, and as much of ours as they need.
///
/// Someone who may turn out to be a member must be able to see that we are one. The finally removed
/// and their puppets are not shown how we were let in or promoted, since that would bring all the
/// permission operations before it. They are only shown that we are not removed.
fn standing_of_both(local: Local, peer: Key, introducer: Option<Key>) -> Vec<Entry> {
    let Local { permissions, essentials, .. } = local;
    let may_be_member = match permissions.roster.standing(peer) {
        Some(standing) => standing != Standing::Removed(Removal::Final),
        None => introducer.is_some_and(|it| permissions.roster.role(it).is_some()),
    };
    let mut entries = deciding(permissions, &essentials.cut, local.me);
    entries.retain(|&entry| may_be_member || could_clear_someone(permissions, entry));
    entries.extend(deciding(permissions, &essentials.cut, peer));
    // A key that has a role may be barred for the removal of one whose place it took.
    let ledger = permissions.ledger;
    let mut heirs = Vec::from_iter(permissions.roster.role(peer).map(|_| peer));
    let mut keys = BTreeSet::from([peer]);
    while let Some(heir) = heirs.pop() {
        let replaced =
            ledger.seats_of(heir).iter().filter_map(|it| ledger.key_replaced_by(it.grant));
        for old in replaced.filter(|&it| keys.insert(it)) {
            entries.extend(deciding(permissions, &essentials.cut, old));
            heirs.push(old);
        }
    }
    entries
}

/// The notices and the operations that an outsider is to be sent, who is known to hold `shown`.
pub(crate) fn outsider_entitlement(local: Local, peer: Key, shown: Cut) -> (Vec<Notice>, Cut) {
    let (mut outsider, permissions) = (Outsider::new(peer, None, shown), local.permissions);
    let Entitlement { notices, operations } = outsider.entitlement(local);
    let notice = |&id| permissions.notice(permissions.ledger.find(id)?);
    (notices.iter().filter_map(notice).collect(), operations.clone())
}

/// The next pack for an outsider who holds `held`, and should hold `sendable`.
pub(crate) fn next_outsider_pack(
    graph: &Graph,
    held: &mut Cut,
    sendable: &Cut,
    segment_start: &mut Op,
) -> Option<Vec<u8>> {
    next_pack(graph, held, sendable, segment_start)
        .or_else(|| pack_reaching_a_fork(graph, held, sendable))
}

/// The next pack towards `sendable`. If the rest does not fit in one, it ends with a
/// [segment](Graph::segment_end). It could end at any signature that is still kept, but blocks are
/// joined as others write, so that would show whether they have.
fn next_pack(
    graph: &Graph,
    held: &mut Cut,
    sendable: &Cut,
    segment_start: &mut Op,
) -> Option<Vec<u8>> {
    if graph.may_fit_one_pack(held, sendable) {
        let mut with_rest = held.clone();
        let rest = graph.next_pack(&mut with_rest, sendable).ok()??;
        if with_rest.covers(sendable) {
            *held = with_rest;
            return Some(rest);
        }
    }
    let first = graph.pieces_between(held, sendable).next()?.first();
    if *segment_start > first {
        *segment_start = Op(0);
    }
    let mut end = graph.segment_end(*segment_start);
    while end <= first {
        (*segment_start, end) = (end, graph.segment_end(end));
    }
    let mut part = graph.before(end);
    part.intersect(sendable);
    graph.next_pack(held, &part).ok()?
}

/// A pack for when `sendable` leaves a branch by a fork, and the operation that it leaves from has no
/// signature here. Only the fork proves that one, so it goes ahead of whatever arrived between the two.
/// There is none if the fork itself builds on more than a pack of that.
fn pack_reaching_a_fork(graph: &Graph, held: &mut Cut, sendable: &Cut) -> Option<Vec<u8>> {
    let root_and_first = |id| {
        let branch = graph.branch(id);
        let first = branch.op_at(branch.seqs.start);
        let root = sendable.last(graph, branch.parent?)?;
        let is_unproven = graph.proof(root).is_none() && !held.contains(graph, root);
        (is_unproven && graph.prev(first) == Some(root)).then_some((root, first))
    };
    let (_, first) = sendable.branches().filter_map(root_and_first).min()?;
    let mut want = held.clone();
    graph.add_provable_history(&mut want, [first]);
    want.intersect(sendable);
    graph.next_pack(held, &want).ok()?
}
