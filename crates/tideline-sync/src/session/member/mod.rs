//! Talking to a member, who is told of everything and sent whatever they lack.

mod agreement;
mod closure;
mod lane;
mod pace;
mod packs;
mod relaying;
mod tips;
mod upload;

use agreement::{Agreement, Check};
pub(crate) use lane::urgent_entries;
use lane::{Lane, Preface};
use pace::Pace;
use packs::{Backlog, Trial, Unwanted, ends_beyond};
use tideline_core::{
    Key, Log, Op, OpId, Pack,
    graph::{BranchId, Cut, Graph, Name},
};
use tips::{AllTips, AwaitedTips};
use upload::Upload;

use super::{
    Serving,
    conversation::{Conversation, Request},
    holdings::{Holdings, Listing},
    local::Local,
    phase::Phase,
};
use crate::{
    Message, Millis, Obstacle, Preview, Query, Status, Tips, access::deciding, limits,
    notice::NoticeOutbox,
};

/// Operations that the graph has just gained.
pub(crate) struct Growth<'a> {
    /// The first of them.
    pub first: Op,
    /// The branches that they are on.
    pub branches: &'a [BranchId],
    pub source: Source,
    /// Whether there is a permission operation among them, which may change what a peer takes.
    pub has_permissions: bool,
}

/// Where new operations came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// The user has just signed them.
    User,
    Peer(Key),
    /// A bundle, or a pack that had been waiting for its ancestors.
    Elsewhere,
}

#[derive(Debug)]
pub(super) struct Member {
    peer: Key,
    epoch: Epoch,
    unwanted: Unwanted,
    lane: Lane,
    agreement: Agreement,
    pace: Pace,
    round_trip: Millis,
    /// No ping is answered with padding before then.
    next_pong: Millis,
}

/// What starts afresh whenever the two compare tips.
#[derive(Debug, Default)]
struct Epoch {
    holdings: Holdings,
    backlog: Backlog,
    upload: Upload,
    /// What they know us to hold.
    announced: Cut,
    /// The tips that we named, in order.
    named_tips: Vec<Op>,
    /// The number of the query that named them.
    tips_query: Option<u32>,
    /// The tips that they named, in order, if we hold them.
    their_tips: Vec<Option<Op>>,
    awaited_tips: AwaitedTips,
    /// What their tips asked for, once those have come.
    their_request: Option<Request>,
    /// If their tips showed that they take us for no member: the notices that say otherwise.
    standing_outbox: Option<NoticeOutbox>,
    preface: Preface,
}

/// What there is to send of the operations that a member has asked for.
enum Next {
    /// This, which takes so much of their budget.
    Pack(Message, usize),
    /// Something that must wait.
    Later,
    Nothing,
}

/// Beginning an epoch.
impl Member {
    pub fn new(peer: Key, round_trip: Millis, now: Millis) -> Self {
        Self {
            peer,
            epoch: Epoch::default(),
            unwanted: Unwanted::default(),
            lane: Lane::default(),
            agreement: Agreement::new(round_trip, now),
            pace: Pace::new(peer),
            round_trip,
            next_pong: 0,
        }
    }

    pub fn begin_epoch(&mut self, is_careful: bool, now: Millis) {
        if let Lane::Open { .. } = self.lane {
            self.lane.open(&self.epoch.holdings.confirmed);
        }
        self.epoch = Epoch::default();
        self.epoch.backlog.is_careful = is_careful;
        self.agreement.begin_epoch(now);
    }

    /// Fills in what only a member is told.
    pub fn complete_tips(
        &mut self,
        conversation: &mut Conversation,
        local: Local,
        tips: &mut Tips,
    ) {
        let mut all = AllTips::of(local.graph, &local.essentials.cut);
        tips.same = all.leave_out(&std::mem::take(&mut self.epoch.their_tips));
        let number = conversation.next_query();
        tips.names = Some(self.epoch.holdings.query(local.graph, number, &all.listed));
        tips.summary = all.summary(local.graph);
        tips.no_room_for = local.no_room_for.into();
        self.epoch.announced = local.graph.whole();
        (self.epoch.named_tips, self.epoch.tips_query) = (all.listed, Some(number));
    }

    /// There is none if it would need a [`Preface`].
    pub fn early_pack(&mut self, local: Local, preview: &Preview) -> Option<Message> {
        self.epoch.backlog.early_pack(local, preview)
    }

    /// Returns the answer to their query. `request` is what our own tips ask for.
    pub fn on_tips(&mut self, local: Local, tips: &Tips, request: Request) -> Option<Message> {
        let (graph, Epoch { holdings, backlog, upload, their_request, standing_outbox, .. }) =
            (local.graph, &mut self.epoch);
        if tips.pull {
            backlog.requested = graph.whole();
        }
        if tips.pull && !tips.busy {
            upload.on_cleared_by_tips();
        }
        backlog.is_careful |= tips.careful;
        self.unwanted.announced.clone_from(&tips.no_room_for);
        *their_request = Some(if tips.pull { Request::Everything } else { Request::Offers });
        let Some(query @ Query { number, names }) = &tips.names else {
            *standing_outbox = Some(NoticeOutbox::starting_short());
            return None;
        };
        let bits = holdings.note_tips(graph, names, |name| graph.locate(name));
        if request == Request::Everything {
            holdings.ask_for_all();
        }
        if holdings.has_unknown_permissions() {
            upload.await_permissions(self.round_trip, local.now);
        }
        let all = AllTips::of(graph, &local.essentials.cut);
        let unlisted = all.compare(graph, &tips.summary, &mut holdings.confirmed);
        holdings.listing = Listing::CompleteBut(unlisted);
        self.epoch.holdings.note_same_tips(graph, &self.epoch.named_tips, &tips.same);
        self.epoch.their_tips = names.iter().map(|name| graph.locate(name)).collect();
        self.epoch.awaited_tips = AwaitedTips::new(query, &self.epoch.their_tips);
        Some(Message::Holds(*number, bits))
    }

    /// Their dossier is closed, and holds just what ours did when we said hello.
    pub fn agree(&mut self, local: Local, phase: Phase) {
        let whole = local.graph.whole();
        let epoch = &mut self.epoch;
        if phase == Phase::Greeted {
            epoch.announced.clone_from(&whole);
        }
        epoch.holdings = Holdings::exactly(epoch.announced.clone());
        epoch.their_request = Some(Request::Everything);
        self.lane.open(&epoch.announced);
        if epoch.announced.covers(&whole) {
            self.agreement.agree(local);
        }
    }
}

/// Hearing from the peer.
impl Member {
    pub fn on_message(&mut self, conversation: &mut Conversation, local: Local, message: Message) {
        let (graph, Epoch { holdings, backlog, upload, named_tips, tips_query, .. }) =
            (local.graph, &mut self.epoch);
        let find = |name: &Name| graph.locate(name);
        match message {
            Message::Probe(Query { number, names }) => {
                conversation.say(Message::Holds(number, holdings.note_held(graph, &names, find)));
            }
            Message::Holds(number, bits) => holdings.on_holds(graph, number, &bits),
            Message::Got(names) => drop(holdings.note_tips(graph, &names, find)),
            Message::GotTips(number, bits) if Some(number) == *tips_query => {
                holdings.note_same_tips(graph, named_tips, &bits);
            }
            Message::Pull(names) => {
                let is_behind = !holdings.covers(&backlog.requested) || upload.fills_stream();
                for op in names.iter().filter_map(find) {
                    backlog.requested.insert(graph, op);
                    if is_behind && local.essentials.cut.contains(graph, op) {
                        backlog.expedite(op);
                    }
                }
            }
            Message::Digest(digest) => self.agreement.on_digest(digest, local.now),
            Message::ClearToSend => upload.on_cleared(),
            Message::Ping { answer, .. } if self.next_pong <= local.now => {
                self.next_pong = local.now + limits::PING_MEASURE / 2;
                conversation.say(Message::Pong(answer));
            }
            Message::Pong(_) => upload.on_pong(self.round_trip, local.now),
            _ => {}
        }
        upload.on_confirmed(graph, &holdings.confirmed, local.now);
    }

    pub fn on_taken(&mut self, graph: &Graph, pack: &Pack) {
        self.epoch.holdings.note_pack(graph, pack);
    }

    /// They need not be sent back the notices that they brought.
    pub fn on_notices(&mut self, ids: &[OpId]) {
        if let Some(outbox) = self.lane.outbox() {
            outbox.note_known(ids.iter().copied());
        }
    }

    /// Says whether this author was not already unwanted.
    pub fn on_spare_declined(&mut self, author: Key) -> bool {
        self.unwanted.declined.len() < limits::DECLINED_AUTHORS
            && self.unwanted.declined.insert(author)
    }

    /// They have declined a pack that they need, perhaps for the sake of one author in it. If that is
    /// news, the rest of what was in it and behind it is sent again.
    pub fn on_needed_declined(&mut self, author: Option<Key>, is_first: bool) {
        let delayed = &mut self.epoch.backlog.delayed;
        let is_new = delayed.len() < limits::DELAYED_AUTHORS
            && author.is_some_and(|author| delayed.insert(author));
        if is_first || is_new {
            self.epoch.holdings.forget_sent();
            self.epoch.upload.on_declined();
        }
    }

    /// The pause that followed has run its course, and a new epoch has begun.
    pub fn on_pause_over(&mut self) {
        self.epoch.backlog.trial = Trial::Due;
    }

    /// Takes the status in their `Flushed` or `Stored`. Says whether the catch-up must be done over.
    pub fn on_status(&mut self, conversation: &Conversation, local: Local, status: Status) -> bool {
        self.agreement.on_status(status, local.now);
        conversation.phase() == Phase::CAUGHT_UP
            && self.agreement.conclude(local, status, self.is_in_full(conversation))
    }
}

/// Hearing from the replica.
impl Member {
    pub fn on_growth(&mut self, local: Local, growth: &Growth) {
        let (graph, Epoch { holdings, backlog, .. }) = (local.graph, &mut self.epoch);
        self.agreement.on_growth(growth.source == Source::Peer(self.peer), local.now);
        let branches = || growth.branches.iter().map(|&id| graph.branch(id));
        branches().for_each(|branch| holdings.grew(graph, branch, branch.end_before(growth.first)));

        // Only the author pushes an edit, so nobody gets it twice. Everyone pushes a revocation.
        let is_urgent = |tip| local.essentials.cut.contains(graph, tip);
        let permissions = branches().filter(|it| it.log == Log::Permissions && is_urgent(it.tip()));
        let mut pushed = Vec::from_iter(permissions.map(|branch| branch.tip()));
        if pushed.is_empty() && growth.source != Source::User {
            return;
        }
        let lacking = graph.whole().count_beyond(graph, &holdings.certain().held);
        if growth.source == Source::User {
            // In a busy dossier, an edit's past is already on its way from elsewhere.
            if lacking <= (graph.end().0 - growth.first.0) as usize + limits::PUSHED_PAST {
                pushed.extend(branches().map(|branch| branch.tip()));
            }
            branches().for_each(|branch| backlog.expedite(branch.tip()));
        }
        pushed.into_iter().for_each(|tip| backlog.requested.insert(graph, tip));
    }

    pub fn permissions_changed(&mut self) {
        self.lane
            .outbox()
            .into_iter()
            .chain(&mut self.epoch.standing_outbox)
            .chain([&mut self.epoch.preface.outbox])
            .for_each(NoticeOutbox::reconsider);
    }

    pub fn next_tick(&self, conversation: &Conversation, end: Op, now: Millis) -> Option<Millis> {
        let upload = self.epoch.upload.next_tick(now);
        [self.digest_due(conversation, end), self.pace.news_due, upload].into_iter().flatten().min()
    }

    /// Says whether tips must be compared again, because the digests still differ.
    pub fn tick(
        &mut self,
        conversation: &mut Conversation,
        local: Local,
        expects_bulk: bool,
    ) -> bool {
        self.pace.tick(local.now);
        self.epoch.upload.tick(local.now);
        if self.digest_due(conversation, local.graph.end()).is_some_and(|due| due <= local.now) {
            let upload = &self.epoch.upload;
            let is_moving = expects_bulk || upload.is_recent() || upload.waiting().is_some();
            match self.agreement.check(local, is_moving) {
                Check::Nothing => {}
                Check::Send(digest) => conversation.say(Message::Digest(digest)),
                Check::Repair => return true,
            }
        }
        false
    }

    fn digest_due(&self, conversation: &Conversation, end: Op) -> Option<Millis> {
        let compares =
            conversation.phase() == Phase::CAUGHT_UP && self.epoch.standing_outbox.is_none();
        self.agreement.due(end).filter(|_| compares)
    }
}

/// Speaking.
impl Member {
    /// The next message for the lane, with what it takes of their budget. Notices always go by it.
    /// Live edits, and the offers and pulls that spread them, do while a bulk fills the main stream.
    pub fn poll_lane(
        &mut self,
        conversation: &mut Conversation,
        local: Local,
        may_serve: bool,
    ) -> Option<(Message, usize)> {
        let Epoch { holdings, upload, their_request, standing_outbox, .. } = &self.epoch;
        let is_welcome = their_request.is_some() && standing_outbox.is_none();
        if matches!(self.lane, Lane::Closed) && is_welcome && !holdings.is_waiting() {
            self.lane.open(&holdings.confirmed);
        }
        if let Some(notices) = self.lane.poll(local.permissions, &holdings.confirmed) {
            return Some((Message::Notices(notices), 0));
        }
        // Nothing may overtake our tips, and until those are answered they may still be on their way.
        let is_open = is_welcome && matches!(self.lane, Lane::Open { .. });
        if !(is_open && upload.fills_stream() && holdings.has_answered_tips()) {
            return None;
        }
        let Epoch { holdings, backlog, .. } = &mut self.epoch;
        if may_serve
            && conversation.may_send()
            && let Some(pack) = backlog.overtaking_pack(local.graph, holdings, conversation)
        {
            return Some(pack);
        }
        self.announce(conversation, local, true);
        Some((conversation.next_overtaking()?, 0))
    }

    /// The next message for the main stream, with what it takes of their budget.
    pub fn poll(
        &mut self,
        conversation: &mut Conversation,
        local: Local,
        serving: Serving,
    ) -> Option<(Message, usize)> {
        if let Some(notices) = self.standing_notices(conversation, local) {
            return Some((notices, 0));
        } else if let Some(next) = self.epoch.preface.poll(local.permissions, &self.epoch.holdings)
        {
            return Some(next);
        }
        let Epoch { holdings, backlog, upload, .. } = &mut self.epoch;
        if let Some(last) = backlog.settle_guess(local.graph, holdings) {
            upload.on_sent(last, local.now);
        }
        let may_send = conversation.may_send() || conversation.may_send_in_part();
        let owes = may_send && !backlog.is_empty(holdings);
        let progress = match owes {
            true if serving.is_allowed => self.next_pack(conversation, local, serving.underway),
            true => Next::Later,
            false => Next::Nothing,
        };
        let is_finished = match progress {
            Next::Pack(message, cost) => {
                self.epoch.preface.pack = Some((message, cost));
                return self.epoch.preface.poll(local.permissions, &self.epoch.holdings);
            }
            Next::Later => false,
            Next::Nothing => !self.epoch.holdings.is_waiting(),
        };
        let is_flushing = is_finished && conversation.owes_flushed();
        // The end of a catch-up never waits for the pace.
        self.announce(conversation, local, !is_flushing);
        if let Some(message) = conversation.next_message() {
            return Some((message, 0));
        } else if is_finished {
            self.epoch.upload.finish(conversation, is_flushing);
        }
        let flushed = is_flushing.then(|| conversation.flush(self.status(local)));
        Some((flushed.or_else(|| conversation.next_message())?, 0))
    }

    /// The one place where a pack is made for a member's main stream, once their tips are known.
    fn next_pack(&mut self, conversation: &mut Conversation, local: Local, underway: &Cut) -> Next {
        let Epoch { holdings, backlog, upload, .. } = &mut self.epoch;
        // Choosing is not cheap, so it is done again for a bulk that waits only if it may have changed.
        if let Some(mark) = upload.waiting()
            && backlog.is_as_chosen()
            && !holdings.confirmed.contains(local.graph, mark)
            && !upload.may_send(conversation, local, mark, underway)
        {
            return Next::Later;
        }
        let Some(choice) = backlog.choose(conversation, holdings, &self.unwanted, local) else {
            return Next::Nothing;
        };
        if choice.is_relayed_flood
            && upload.awaits_permissions()
            && holdings.has_unknown_permissions()
        {
            return Next::Later;
        }
        let mark = choice.mark;
        if mark.is_some_and(|mark| !upload.may_send(conversation, local, mark, underway)) {
            return Next::Later;
        }
        let Some((message, cost, last)) = backlog.pack(local.graph, holdings, conversation, choice)
        else {
            return Next::Nothing;
        };
        if mark.is_some() {
            upload.on_sent(last, local.now);
        }
        if !backlog.is_empty(holdings) {
            // Others' live edits are offered between the packs of a long transfer.
            self.announce(conversation, local, true);
        }
        Next::Pack(message, cost)
    }

    /// Asks for operations that they have offered.
    pub fn pull(&mut self, conversation: &mut Conversation, local: Local, names: Vec<Name>) {
        // They must first hear what we hold, or they would send that too.
        self.tell_holdings(conversation, local);
        let holdings = &mut self.epoch.holdings;
        holdings.asked.extend(names.iter().filter_map(|name| holdings.offered.take(name)));
        conversation.say(Message::Pull(names));
    }

    /// Tells them what we have gained, without waiting for the pace.
    pub fn tell_holdings(&mut self, conversation: &mut Conversation, local: Local) {
        if self.epoch.their_request.is_some() {
            self.send_news(conversation, local);
        }
    }

    pub fn status(&mut self, local: Local) -> Option<Status> {
        Some(self.agreement.status(local))
    }

    /// The notices that decide our standing and theirs, if they take us for no member. The newest may
    /// be all that they lack, so no frame follows another until they have had the chance to say so.
    fn standing_notices(
        &mut self,
        conversation: &mut Conversation,
        local: Local,
    ) -> Option<Message> {
        let Epoch { holdings, standing_outbox, .. } = &mut self.epoch;
        let outbox = standing_outbox.as_mut().filter(|_| !holdings.is_waiting())?;
        let deciding = |who| deciding(local.permissions, &local.essentials.cut, who);
        let entries = || [local.me, self.peer].map(deciding).concat();
        let notices = outbox.next(local.permissions, entries, &holdings.confirmed)?;
        if outbox.is_due() {
            let query = holdings.query(local.graph, conversation.next_query(), &[]);
            conversation.say(Message::Probe(query));
        }
        Some(Message::Notices(notices))
    }

    fn announce(&mut self, conversation: &mut Conversation, local: Local, is_paced: bool) {
        if !is_paced || !self.pace.is_hushed(local.now) {
            if self.send_news(conversation, local) {
                self.pace.announced(local.partners, local.now);
            }
        } else if self.pace.news_due.is_none() && !self.epoch.announced.covers(&local.graph.whole())
        {
            self.pace.defer_news();
        }
    }

    /// Tells them what we have gained, if anything. For its sender that is the receipt, and for the
    /// others an offer, which they take up from whoever makes it first.
    fn send_news(&mut self, conversation: &mut Conversation, local: Local) -> bool {
        let (graph, whole) = (local.graph, local.graph.whole());
        let mut tips = ends_beyond(graph, &whole, &self.epoch.announced);
        self.epoch.announced = whole;
        // The user's edits that are being pushed need no offer, which could overtake them and be pulled.
        let Epoch { holdings, backlog, .. } = &self.epoch;
        tips.retain(|&tip| {
            let is_pushed =
                [&holdings.sent, &backlog.requested].iter().any(|it| it.contains(graph, tip));
            !is_pushed || graph.author(tip) != local.me || holdings.confirmed.contains(graph, tip)
        });
        let is_excluded_offer = |&mut tip: &mut Op| {
            !local.essentials.cut.contains(graph, tip)
                && !self.epoch.holdings.confirmed.contains(graph, tip)
        };
        let mut excluded = Vec::from_iter(tips.extract_if(.., is_excluded_offer));
        self.unwanted.sift(local, &mut excluded);
        tips.append(&mut excluded);
        let mut names = Vec::from_iter(tips.iter().map(|&tip| graph.name(tip)));
        let receipt = self.epoch.awaited_tips.receipt(&mut names);
        let offers = names.chunks(limits::NAMES).map(|part| Message::Got(part.into()));
        receipt.into_iter().chain(offers).for_each(|message| conversation.say(message));
        !tips.is_empty()
    }
}

/// How things stand.
impl Member {
    pub fn holdings(&self) -> &Holdings {
        &self.epoch.holdings
    }

    /// All that they have been sent, if a bulk of it is on its way or has only just arrived.
    pub fn recent_upload(&self) -> Option<&Cut> {
        let Epoch { holdings, backlog, upload, .. } = &self.epoch;
        upload.is_recent().then_some(&holdings.sent).or(backlog.guessed())
    }

    /// Whether the user has excluded edits that they are not known to hold, and will not keep.
    pub fn declines_own_work(&self, local: Local) -> bool {
        let graph = local.graph;
        let is_lacking = |&id: &BranchId| {
            let held = self.epoch.holdings.confirmed.end(id);
            held.max(local.essentials.cut.end(id)) < graph.branch(id).seqs.end
        };
        self.unwanted.names(local.me)
            && graph.branches_of(local.me, Log::Edits).iter().any(is_lacking)
    }

    /// Whether each side asked for everything in this epoch.
    pub fn is_in_full(&self, conversation: &Conversation) -> bool {
        [Some(conversation.request()), self.epoch.their_request] == [Some(Request::Everything); 2]
    }

    pub fn digests_match(&self, local: Local) -> bool {
        self.agreement.matches(local)
    }

    pub fn obstacle(&self, local: Local) -> Option<Obstacle> {
        self.agreement.obstacle(local)
    }
}
