//! What a session can tell its replica and the host. Nothing here changes it.

use tideline_core::{
    Log,
    graph::{Cut, Name},
};

use super::{Holdings, Local, Opening, Phase, Request, Session, Treatment, Underway};
use crate::{Access, Decline, LeftBehind, Millis, Obstacle, Outcome, Place, Progress, Tie};

/// Figures for people to read. The protocol never looks at them.
#[derive(Debug, Default)]
pub(super) struct Statistics {
    pub received: u64,
    pub duplicates: u64,
    pub rounds: u32,
    /// Whether we have declined the peer's own excluded work, for want of an allowance.
    pub has_declined_their_own: bool,
}

impl Session {
    pub fn access(&self) -> Access {
        match self.treatment {
            Treatment::Member(_) => Access::Member,
            Treatment::Outsider(_) => Access::Outsider,
        }
    }

    /// Whether the peer's hello has been accepted.
    pub fn is_heard(&self) -> bool {
        !matches!(self.conversation.phase(), Phase::Listening | Phase::Calling)
    }

    /// Whether we have declined a pack in this epoch because our disk is nearly full.
    pub fn lacks_space(&self) -> bool {
        matches!(self.conversation.declined(), Some(Decline::Space(_)))
    }

    pub fn is_clogged(&self) -> bool {
        self.conversation.is_clogged()
    }

    /// The size of the peer's notices that cannot be held yet.
    pub fn waiting_notice_bytes(&self) -> usize {
        self.notices.size_bytes()
    }

    /// What the peer has said or shown that it holds.
    pub fn holdings(&self) -> &Cut {
        &self.known_holdings().confirmed
    }

    /// Whether the peer is a member whose whole catch-up is stored, and whose digest is ours.
    pub fn has_shown_the_same(&self, local: Local) -> bool {
        self.conversation.has_received_all()
            && matches!(&self.treatment, Treatment::Member(it) if it.digests_match(local))
    }

    pub fn progress(&self, local: Local) -> Progress {
        let (graph, holdings) = (local.graph, self.known_holdings());
        let Statistics { received, duplicates, rounds, has_declined_their_own } = self.statistics;
        let is_caught_up = self.conversation.phase() == Phase::CAUGHT_UP;
        let (is_welcome, digests_match, has_ours) = match &self.treatment {
            Treatment::Member(member) => {
                (self.is_welcome, member.digests_match(local), member.declines_own_work(local))
            }
            Treatment::Outsider(_) => (None, false, false),
        };
        let ahead =
            |name: &Name| u64::from(name.seq.saturating_sub(graph.longest_log_like(name))) + 1;
        // Looking at a crowded log for each of its tips would be quadratic.
        let mut unknown = Vec::from_iter(holdings.offered.iter().chain(&holdings.asked));
        unknown.reverse();
        unknown.dedup_by_key(|name| (name.author, name.log));
        Progress {
            peer: self.peer,
            access: self.access(),
            is_welcome,
            outcome: self.outcome(local),
            is_caught_up,
            is_in_sync: is_caught_up && digests_match,
            lacks: graph.whole().count_beyond(graph, &holdings.confirmed),
            received,
            duplicates,
            expected: unknown.into_iter().map(ahead).sum(),
            rounds,
            left_behind: LeftBehind { has_ours, has_theirs: has_declined_their_own },
        }
    }

    /// What the peer has named, and this catch-up has yet to bring, or the peer has kept back.
    pub fn unreceived(&self) -> Vec<Name> {
        let all = self.known_holdings().lacking();
        let is_kept_back =
            matches!(&self.treatment, Treatment::Member(it) if it.is_work_kept_back());
        all.filter(|_| is_kept_back || self.conversation.phase() != Phase::CAUGHT_UP).collect()
    }

    fn outcome(&self, local: Local) -> Outcome {
        if let Some((_, why)) = self.conversation.pause() {
            return Outcome::Blocked(Obstacle::DeclinedByThem(why));
        } else if let Some(why) = self.conversation.declined_needed() {
            return Outcome::Blocked(Obstacle::DeclinedByUs(why));
        }
        let is_welcome = self.is_welcome != Some(false);
        match &self.treatment {
            _ if self.conversation.phase() != Phase::CAUGHT_UP => Outcome::Underway,
            _ if !is_welcome && local.permissions.roster.role(local.me).is_some() => {
                Outcome::Blocked(Obstacle::Unwelcome)
            }
            Treatment::Member(member) if is_welcome => {
                let is_whole = member.is_in_full(&self.conversation) || member.digests_match(local);
                let clear = if is_whole { Outcome::Done } else { Outcome::Underway };
                member.obstacle(local).map_or(clear, Outcome::Blocked)
            }
            _ => Outcome::Done,
        }
    }
}

/// What the choice of a partner to fetch from depends on.
impl Session {
    /// What a member holds, we lack, and we have not asked them for.
    pub fn on_offer(&self) -> impl Iterator<Item = &Name> {
        let is_member = self.access() == Access::Member;
        is_member.then_some(&self.known_holdings().offered).into_iter().flatten()
    }

    /// Where a member last said that it is in the tree.
    pub fn their_place(&self) -> Option<Place> {
        let Treatment::Member(member) = &self.treatment else { return None };
        member.places().1
    }

    /// Whether the peer is a member who is awake and reading, and neither has any catching up to do.
    pub fn is_in_step(&self) -> bool {
        matches!(&self.treatment, Treatment::Member(member) if !member.is_dormant())
            && self.is_welcome == Some(true)
            && self.conversation.phase() == Phase::CAUGHT_UP
            && !self.conversation.is_backed_up()
    }

    /// Whether the peer is a member who lacks an edit that came here seconds ago, or will not say that they hold it.
    /// A parent is judged as of its last pack. One that is silent may be the only way to the rest of the tree.
    pub fn lags(&self, local: Local) -> bool {
        let now = if self.is_parent() { self.fetch.pushed_at } else { local.now };
        matches!(&self.treatment, Treatment::Member(member) if member.lags(Local { now, ..local }))
    }

    pub fn is_parent(&self) -> bool {
        let Treatment::Member(member) = &self.treatment else { return false };
        member.places().0.is_some_and(|ours| ours.tie == Tie::Parent)
    }

    /// Whether to pull from the peer now. Pulls that piled up behind a slow upload would end the stream.
    pub fn is_worth_asking(&self) -> bool {
        self.on_offer().next().is_some()
            && !self.fetch.is_left_to_tree()
            && !self.conversation.is_backed_up()
    }

    /// Whether the [backstop](crate::backstop) must pull from the peer now.
    pub fn has_overdue_offers(&self, now: Millis) -> bool {
        self.fetch.offers_due().is_some_and(|due| due <= now)
            && self.on_offer().next().is_some()
            && !self.conversation.is_backed_up()
    }

    /// Whether others may leave it to this session to fetch `name`.
    pub fn is_fetching(&self, name: &Name) -> bool {
        self.fetch.is_dependable() && self.known_holdings().has_asked_for(name)
    }

    /// Whether we have asked the peer for `name`, or for something later in the same log.
    pub fn owes(&self, name: &Name) -> bool {
        let next = self.known_holdings().asked.range(name..).next();
        next.is_some_and(|next| (next.author, next.log) == (name.author, name.log))
    }

    /// Whether the peer has named a permission operation that we lack.
    pub fn has_other_permissions(&self) -> bool {
        let Holdings { offered, asked, .. } = self.known_holdings();
        offered.iter().chain(asked).any(|name| name.log == Log::Permissions)
    }

    /// Whether we have asked the peer for something that has not come, or have yet to hear its tips.
    pub fn may_owe_anything(&self) -> bool {
        !matches!(self.conversation.phase(), Phase::Open(..))
            || !self.known_holdings().asked.is_empty()
    }

    /// Whether we asked for everything, and that is still coming in good time.
    pub fn is_catching_up(&self) -> bool {
        self.fetch.is_dependable()
            && self.conversation.request() == Request::Everything
            && !self.conversation.has_received_all()
    }

    /// The same, for a peer that we chose.
    pub fn may_bring_all(&self) -> bool {
        self.opening == Opening::Chosen && self.is_catching_up()
    }

    pub fn has_brought_us_up_to_date(&self) -> bool {
        self.conversation.request() == Request::Everything && self.conversation.has_received_all()
    }

    /// Whether a long past of notices is on its way to the peer.
    pub fn is_sending_long_past(&self) -> bool {
        matches!(&self.treatment, Treatment::Member(member) if member.is_sending_long_past())
    }

    /// Adds what the peer has been sent, if they are a member who will pass a bulk of it on.
    pub fn add_upload(&self, underway: &mut Underway) {
        if let Treatment::Member(member) = &self.treatment {
            member.add_upload(underway);
        }
    }

    /// Whether a user at either end may be waiting for a sync with a member. That opens a stream and asks
    /// for everything, or else begins a new epoch on the stream that is there, whoever opened it.
    pub fn may_be_syncing(&self) -> bool {
        let Treatment::Member(member) = &self.treatment else { return false };
        self.conversation.epoch() > 0
            || self.opening == Opening::Accepted
                && member.their_request() == Some(Request::Everything)
    }

    /// Whether we have compared tips without asking for everything.
    pub fn is_in_reserve(&self) -> bool {
        matches!(self.conversation.phase(), Phase::Open(..))
            && self.conversation.request() == Request::Offers
    }
}
