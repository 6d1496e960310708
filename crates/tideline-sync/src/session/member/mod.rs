//! Talking to a member, who is told of everything and sent whatever they lack.

mod agreement;
mod lane;
mod pace;
mod packs;
mod relaying;
mod tips;

use agreement::{Agreement, Check};
pub(crate) use lane::urgent_entries;
use lane::{Lane, Preface};
use pace::Pace;
use packs::{Backlog, Trial, Unwanted, ends_beyond};
use tideline_core::{
    Key, Log, Op, OpId, Pack,
    graph::{BranchId, Cut, Graph, Name},
};
use tips::AllTips;

use super::{
    conversation::{Conversation, Request},
    holdings::{Holdings, Listing},
    local::Local,
    phase::Phase,
};
use crate::{
    Message, Millis, Obstacle, Query, Status, Tips, access::deciding, limits, notice::NoticeOutbox,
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
}

/// What starts afresh whenever the two compare tips.
#[derive(Debug, Default)]
struct Epoch {
    holdings: Holdings,
    backlog: Backlog,
    /// What they know us to hold.
    announced: Cut,
    /// What their tips asked for, once those have come.
    their_request: Option<Request>,
    /// If their tips showed that they take us for no member: the notices that say otherwise.
    standing_outbox: Option<NoticeOutbox>,
    /// There is one if their tips came before the lane had opened.
    preface: Option<Preface>,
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
        let all = AllTips::of(local.graph, &local.essentials.cut);
        let number = conversation.next_query();
        tips.names = Some(self.epoch.holdings.query(local.graph, number, &all.listed));
        tips.summary = all.summary(local.graph);
        tips.no_room_for = local.no_room_for.into();
        self.epoch.announced = local.graph.whole();
    }

    /// There is none while a notice changes who is served, since it would go before the [`Preface`].
    pub fn early_pack(&mut self, local: Local, unshared: Op) -> Option<Message> {
        if local.permissions.unsettled().next().is_some() {
            return None;
        }
        self.epoch.backlog.early_pack(local, unshared)
    }

    /// Returns the answer to their query. `request` is what our own tips ask for.
    pub fn on_tips(&mut self, local: Local, tips: &Tips, request: Request) -> Option<Message> {
        self.epoch.preface = matches!(self.lane, Lane::Closed).then(|| Preface::after(tips));
        let (graph, Epoch { holdings, backlog, their_request, standing_outbox, .. }) =
            (local.graph, &mut self.epoch);
        if tips.pull {
            backlog.requested = graph.whole();
        }
        backlog.is_careful |= tips.careful;
        self.unwanted.announced.clone_from(&tips.no_room_for);
        *their_request = Some(if tips.pull { Request::Everything } else { Request::Offers });
        let Some(Query { number, names }) = &tips.names else {
            *standing_outbox = Some(NoticeOutbox::default());
            return None;
        };
        let bits = holdings.note_tips(graph, names, |name| graph.locate(name));
        if request == Request::Everything {
            holdings.ask_for_all();
        }
        let all = AllTips::of(graph, &local.essentials.cut);
        let unlisted = all.compare(graph, &tips.summary, &mut holdings.confirmed);
        holdings.listing = Listing::CompleteBut(unlisted);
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
        let (graph, Epoch { holdings, backlog, .. }) = (local.graph, &mut self.epoch);
        let find = |name: &Name| graph.locate(name);
        match message {
            Message::Probe(Query { number, names }) => {
                conversation.say(Message::Holds(number, holdings.note_held(graph, &names, find)));
            }
            Message::Holds(number, bits) => holdings.on_holds(graph, number, &bits),
            Message::Got(names) => drop(holdings.note_tips(graph, &names, find)),
            Message::Pull(names) => {
                let is_behind = !holdings.covers(&backlog.requested);
                for op in names.iter().filter_map(find) {
                    backlog.requested.insert(graph, op);
                    if is_behind && local.essentials.cut.contains(graph, op) {
                        backlog.expedite(op);
                    }
                }
            }
            Message::Digest(digest) => self.agreement.on_digest(digest, local.now),
            _ => {}
        }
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
        let (graph, Epoch { holdings, backlog, their_request, .. }) =
            (local.graph, &mut self.epoch);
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
        if *their_request != Some(Request::Offers) || lacking < limits::BULK_OPERATIONS {
            pushed.into_iter().for_each(|tip| backlog.requested.insert(graph, tip));
        }
    }

    pub fn permissions_changed(&mut self) {
        self.lane
            .outbox()
            .into_iter()
            .chain(&mut self.epoch.standing_outbox)
            .for_each(NoticeOutbox::reconsider);
    }

    pub fn next_tick(&self, conversation: &Conversation, end: Op) -> Option<Millis> {
        self.digest_due(conversation, end).into_iter().chain(self.pace.news_due).min()
    }

    /// Says whether tips must be compared again, because the digests still differ.
    pub fn tick(&mut self, conversation: &mut Conversation, local: Local) -> bool {
        self.pace.tick(local.now);
        if self.digest_due(conversation, local.graph.end()).is_some_and(|due| due <= local.now) {
            match self.agreement.check(local) {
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
    /// The next message for the lane.
    pub fn poll_lane(&mut self, local: Local) -> Option<Message> {
        let Epoch { holdings, their_request, standing_outbox, .. } = &self.epoch;
        let is_welcome = their_request.is_some() && standing_outbox.is_none();
        if matches!(self.lane, Lane::Closed) && is_welcome && !holdings.is_waiting() {
            self.lane.open(&holdings.confirmed);
        }
        self.lane.poll(local.permissions, &holdings.confirmed).map(Message::Notices)
    }

    /// The next message for the main stream, with what it takes of their budget.
    pub fn poll(
        &mut self,
        conversation: &mut Conversation,
        local: Local,
        may_serve: bool,
    ) -> Option<(Message, usize)> {
        if let Some(notices) = self.preface(local).or_else(|| self.standing_notices(local)) {
            return Some((notices, 0));
        }
        let Epoch { holdings, backlog, .. } = &mut self.epoch;
        backlog.settle_guess(local.graph, holdings);
        let may_send = conversation.may_send() || conversation.may_send_in_part();
        let owes = may_send && !backlog.is_empty(holdings);
        if owes
            && may_serve
            && let Some(pack) = self.next_pack(conversation, local)
        {
            return Some(pack);
        }
        let is_finished = (may_serve || !owes) && !self.epoch.holdings.is_waiting();
        let is_flushing = is_finished && conversation.owes_flushed();
        // The end of a catch-up never waits for the pace.
        self.announce(conversation, local, !is_flushing);
        let message = conversation
            .next_message()
            .or_else(|| is_flushing.then(|| conversation.flush(self.status(local))));
        Some((message?, 0))
    }

    /// The one place where a pack is made for a member whose tips are known.
    fn next_pack(
        &mut self,
        conversation: &mut Conversation,
        local: Local,
    ) -> Option<(Message, usize)> {
        let Epoch { holdings, backlog, .. } = &mut self.epoch;
        let choice = backlog.choose(conversation, holdings, &self.unwanted, local)?;
        let pack = backlog.pack(local.graph, holdings, conversation, choice)?;
        if !backlog.is_empty(holdings) {
            // Others' live edits are offered between the packs of a long transfer.
            self.announce(conversation, local, true);
        }
        Some(pack)
    }

    /// Asks for operations that they have offered.
    pub fn pull(&mut self, conversation: &mut Conversation, local: Local, names: Vec<Name>) {
        // They must first hear what we hold, or they would send that too.
        if self.epoch.their_request.is_some() {
            self.send_news(conversation, local);
        }
        let holdings = &mut self.epoch.holdings;
        holdings.asked.extend(names.iter().filter_map(|name| holdings.offered.take(name)));
        conversation.say(Message::Pull(names));
    }

    pub fn status(&mut self, local: Local) -> Option<Status> {
        Some(self.agreement.status(local))
    }

    fn preface(&mut self, local: Local) -> Option<Message> {
        let Epoch { holdings, preface, .. } = &mut self.epoch;
        preface.as_mut()?.poll(local.permissions, &holdings.confirmed).map(Message::Notices)
    }

    /// The notices that decide our standing and theirs, if they take us for no member.
    fn standing_notices(&mut self, local: Local) -> Option<Message> {
        let Epoch { holdings, standing_outbox, .. } = &mut self.epoch;
        let outbox = standing_outbox.as_mut().filter(|_| !holdings.is_waiting())?;
        let deciding = |who| deciding(local.permissions, &local.essentials.cut, who);
        let entries = || [local.me, self.peer].map(deciding).concat();
        outbox.next(local.permissions, entries, &holdings.confirmed).map(Message::Notices)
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
        let is_excluded_offer = |&mut tip: &mut Op| {
            !local.essentials.cut.contains(graph, tip)
                && !self.epoch.holdings.confirmed.contains(graph, tip)
        };
        let mut excluded = Vec::from_iter(tips.extract_if(.., is_excluded_offer));
        self.unwanted.sift(local, &mut excluded);
        tips.append(&mut excluded);
        for part in tips.chunks(limits::NAMES) {
            conversation.say(Message::Got(part.iter().map(|&tip| graph.name(tip)).collect()));
        }
        !tips.is_empty()
    }
}

/// How things stand.
impl Member {
    pub fn holdings(&self) -> &Holdings {
        &self.epoch.holdings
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
