//! Choosing the next pack for a member. A pack is made only when the stream can take one, so a slow
//! reader costs nothing.
//!
//! Live edits go first, if they need nothing that the peer lacks. Then comes what is *needed*: the
//! essentials and their past. If one author's work would fill the pack, everyone else's goes first.
//! Excluded work follows an author at a time, marked *spare*, so that the receiver can decline one
//! person's flood and still take another's lost afternoon.

use std::collections::BTreeSet;

use tideline_core::{
    Key, Op, PackOptions,
    graph::{Cut, Graph},
    limits::COLUMNS_FROM_RUNS,
};

use super::{
    closure::Closure,
    own_removals::with_own_removals,
    preface::{Outgoing, imply_all_removals},
    relaying::independent_of,
};
use crate::{
    Message, Millis, Preview,
    fair_share::served_bytes,
    limits,
    preview::Guessed,
    session::{
        bulk::{Window, bulk_mark},
        conversation::Conversation,
        holdings::{Estimate, Holdings},
        local::Local,
    },
};

/// What a member is to be sent in one epoch.
#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// What they have asked for, or should get without asking.
    pub requested: Cut,
    /// Recent operations that may go ahead of the rest.
    live: Vec<Op>,
    /// What has gone by the lane, ahead of a bulk.
    overtaken: Cut,
    /// What had been requested when the last choice was made, if that was of a bulk, and the live
    /// edits that have gone since.
    chosen_from: Cut,
    closure: Closure,
    window: Window,
    /// Our early pack, until their tips show whether it fitted.
    guess: Option<Guess>,
    /// Something went wrong, so nothing is presumed, not even that they have their tips' signatures.
    pub is_careful: bool,
    pub trial: Trial,
    /// The authors whose needed work they have declined. All that builds on it waits for a new epoch.
    pub delayed: BTreeSet<Key>,
    /// Whether the last choice left out a bulk, for an [announced](crate::announced) removal.
    pub awaits_removal: bool,
}

/// After a pause, one pack goes alone to see whether the peer takes it. That one is free. Otherwise
/// a disk that stayed full would be sent everything each second, until the peer's budget ran out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Trial {
    #[default]
    Over,
    Due,
    /// It has been sent, and behind it a query whose answer will show that it has been read.
    Sent,
}

#[derive(Debug)]
struct Guess {
    /// What the peer must hold for the pack to fit.
    base: Cut,
    /// What it then holds with the pack.
    result: Cut,
}

/// Whose excluded work a peer will not take.
#[derive(Debug, Default)]
pub(super) struct Unwanted {
    /// The sponsors that its tips named.
    pub announced: Vec<Key>,
    /// The authors whose packs it has declined.
    pub declined: BTreeSet<Key>,
}

impl Unwanted {
    /// Whether the peer has said that it takes no more of this person's excluded work.
    pub fn names(&self, who: Key) -> bool {
        self.announced.contains(&who) || self.declined.contains(&who)
    }

    /// Leaves out the operations whose authors' excluded work is unwanted.
    pub fn sift(&self, local: Local, ops: &mut Vec<Op>) {
        let author = |&op: &Op| local.graph.author(op);
        let announced = local.sponsored_by(&self.announced, ops.iter().map(author));
        let is_open = self.declined.len() < limits::DECLINED_AUTHORS;
        ops.retain(|op| {
            is_open && !announced.contains(&author(op)) && !self.declined.contains(&author(op))
        });
    }
}

/// The operations of the next pack.
pub(super) struct Choice {
    estimate: Estimate,
    want: Cut,
    /// If they are excluded work that nobody is obliged to take: whose.
    spare: Option<Key>,
    /// If they are a bulk: one of them, by which to name it.
    pub mark: Option<Op>,
    /// Whether they are all that is left to send, and the heavy work of someone other than the user.
    pub is_relayed_flood: bool,
}

impl Backlog {
    /// Lets an operation go ahead of the rest, if by then it needs nothing that the peer lacks.
    pub fn expedite(&mut self, op: Op) {
        if self.live.len() < limits::LIVE_OPERATIONS {
            self.live.push(op);
        }
    }

    pub fn is_empty(&self, holdings: &Holdings) -> bool {
        self.live.is_empty() && holdings.covers(&self.requested)
    }

    /// Whether nothing has been requested since a bulk was last chosen.
    pub fn is_as_chosen(&self) -> bool {
        self.live.is_empty() && self.chosen_from.covers(&self.requested)
    }

    /// Has the bulk that waits chosen afresh, since a removal may exclude it.
    pub fn reconsider(&mut self) {
        self.chosen_from = Cut::default();
    }

    /// A pack of what is needed beyond the peer's preview, to go right behind our first tips.
    ///
    /// A fork can make the guess wrong. That wastes bytes and no round, since the receiver holds
    /// such a pack without complaint.
    pub fn early_pack(&mut self, local: Local, preview: &Preview) -> Option<Message> {
        let (graph, needed) = (local.graph, &local.essentials.cut);
        let Guessed { held: base, signed, mut removals } = preview.guess(graph);
        let count = needed.count_beyond(graph, &base);
        if !(1..=limits::EARLY_OPERATIONS).contains(&count) || local.sendable.is_some() {
            return None;
        }
        let (mut want, mut result) = (base.clone(), base.clone());
        let mut tips = ends_beyond(graph, needed, &base);
        // Someone else's flood may have been ended while the user was away.
        self.window.advance(graph, &base, needed);
        let heavy = self.window.heavy_author.filter(|&it| it != local.me);
        tips.retain(|&tip| Some(graph.author(tip)) != heavy);
        graph.add_provable_history(&mut want, tips);
        let options = pack_options(local, Some(&signed));
        let bytes = graph.next_pack_with(&mut result, &want, options).ok()??;
        removals.extend(ends_beyond(graph, &result, &base));
        let needs_preface = !imply_all_removals(local.permissions, removals);
        (bytes.len() <= limits::SESSION_ORPHANS.bytes && !needs_preface).then(|| {
            self.guess = Some(Guess { base, result });
            Message::Pack { epoch: Message::EARLY, spare: None, bytes }
        })
    }

    /// What the peer holds if our early pack fits, until their tips show whether it did.
    pub fn guessed(&self) -> Option<&Cut> {
        self.guess.as_ref().map(|guess| &guess.result)
    }

    /// Counts the early pack as sent, if the peer's tips and its answer to ours show that it fitted.
    /// If it was a bulk that has yet to arrive, returns its last operation.
    pub fn settle_guess(&mut self, graph: &Graph, holdings: &mut Holdings) -> Option<Op> {
        let guess = self.guess.take().filter(|it| holdings.confirmed.covers(&it.base))?;
        let mut estimate = holdings.certain();
        estimate.held.merge(&guess.result);
        holdings.note_sent(graph, &estimate);
        bulk_mark(graph, &holdings.confirmed, &guess.result)?;
        ends_beyond(graph, &guess.result, &holdings.confirmed).into_iter().max()
    }

    /// A pack of live edits for the lane. It builds on nothing that is still in the main stream.
    pub fn overtaking_pack(
        &mut self,
        graph: &Graph,
        holdings: &mut Holdings,
        conversation: &Conversation,
    ) -> Option<(Message, usize)> {
        self.live.first()?;
        let mut held = holdings.confirmed.clone();
        held.merge(&self.overtaken);
        let want = self.take_live(graph, &held)?;
        let count = want.count_beyond(graph, &held);
        let bytes = graph.next_pack(&mut held, &want).ok()??;
        holdings.sent.merge(&held);
        self.chosen_from.merge(&held);
        self.overtaken = held;
        let cost = served_bytes(count, &bytes);
        Some((Message::Pack { epoch: conversation.epoch(), spare: None, bytes }, cost))
    }

    /// A pack of the user's own removals for the lane. It is not counted as sent, so the main stream
    /// brings them too, and never has a pack that builds on what the lane may not have delivered.
    pub fn own_removals_pack(
        &mut self,
        local: Local,
        holdings: &Holdings,
        conversation: &Conversation,
    ) -> Option<Outgoing> {
        let mut before = holdings.confirmed.clone();
        before.merge(&self.overtaken);
        let (want, mut held) = (with_own_removals(local, &before)?, before.clone());
        let signed = (!self.is_careful).then_some(&holdings.signed);
        let options = PackOptions { signed, ..PackOptions::default() };
        let bytes = local.graph.next_pack_with(&mut held, &want, options).ok()??;
        (bytes.len() as u64 <= limits::OWN_REMOVALS_SIZE).then(|| {
            let cost = served_bytes(held.count_beyond(local.graph, &before), &bytes);
            let ends = ends_beyond(local.graph, &held, &before);
            self.overtaken = held;
            let message = Message::Pack { epoch: conversation.epoch(), spare: None, bytes };
            Outgoing { message, cost, ends }
        })
    }

    /// What to send next. If it is not clear what the peer holds of that, probes go instead.
    pub fn choose(
        &mut self,
        conversation: &mut Conversation,
        holdings: &mut Holdings,
        unwanted: &Unwanted,
        relayable: Option<&Cut>,
        local: Local,
    ) -> Option<Choice> {
        self.awaits_removal = false;
        if self.trial == Trial::Sent {
            if holdings.is_waiting() {
                return None;
            }
            self.trial = Trial::Over;
        }
        if let Some(sendable) = local.sendable {
            self.requested.intersect(sendable);
            self.live.clear();
        }
        let (graph, is_in_part) = (local.graph, conversation.may_send_in_part());
        let estimate = if self.is_careful { holdings.certain() } else { holdings.presumed(graph) };
        let held = &estimate.held;
        if let Some(want) = self.take_live(graph, held).filter(|_| !is_in_part) {
            self.chosen_from.merge(&want);
            return Some(Choice {
                estimate,
                want,
                spare: None,
                mark: None,
                is_relayed_flood: false,
            });
        } else if holdings.is_probing() {
            return None;
        }
        self.chosen_from = Cut::default();
        self.request_long_past(local, held);
        let mut needed = self.requested.clone();
        needed.intersect(&local.essentials.cut);
        if is_in_part {
            needed = independent_of(&self.delayed, graph, held, &needed);
        }
        self.awaits_removal =
            relayable.is_some_and(|it| keep_back_bulk(graph, held, it, &mut needed));
        self.window.advance(graph, held, &needed);
        let mut tips = lightest_first(graph, held, &needed, self.window.heavy_author);
        let is_spare = tips.is_empty() && !is_in_part && !self.awaits_removal;
        if is_spare {
            tips = ends_beyond(graph, &self.requested, held);
            unwanted.sift(local, &mut tips);
        }
        let spare = Some(graph.author(*tips.first()?)).filter(|_| is_spare);

        let mut doubts = holdings.doubts(graph, held, &graph.cut_of(tips.iter().copied()));
        if doubts.is_empty() {
            tips.retain(|&tip| spare.is_none_or(|author| graph.author(tip) == author));
            let flooder = self.window.heavy_author.filter(|&author| author != local.me);
            let is_relayed_flood = tips.iter().all(|&tip| Some(graph.author(tip)) == flooder);
            let soonest =
                ends_beyond(graph, &self.window.clip(graph, graph.cut_of(tips.clone())), held);
            let want =
                self.closure.of(graph, held, if soonest.is_empty() { tips } else { soonest });
            // An operation may be provable only by a later one, which must not go.
            let is_withheld = |&end: &Op| local.sendable.is_some_and(|it| !it.contains(graph, end));
            if local.sendable.is_some() && ends_beyond(graph, &want, held).iter().any(is_withheld) {
                return None;
            }
            doubts = holdings.doubts(graph, held, &want);
            if doubts.is_empty() {
                let mark = bulk_mark(graph, held, &want);
                // Otherwise a bulk's preface would bring word of these long before the operations.
                let own = mark.filter(|_| !is_in_part).and_then(|_| with_own_removals(local, held));
                if let Some(want) = own {
                    let (spare, mark, is_relayed_flood) = (None, None, false);
                    return Some(Choice { estimate, want, spare, mark, is_relayed_flood });
                } else if mark.is_some() {
                    self.chosen_from.clone_from(&self.requested);
                }
                return Some(Choice { estimate, want, spare, mark, is_relayed_flood });
            }
        }
        // The answer to our tips may settle the doubts for nothing.
        if !holdings.is_waiting() {
            holdings.probe(conversation, graph, doubts, &graph.whole());
        }
        None
    }

    /// One operation that is pulled or pushed may have most of the history in its past, and walking
    /// that would keep the dossier busy for long. All that is needed and arrived before it is then
    /// requested too, and so goes a [`Window`] at a time.
    fn request_long_past(&mut self, local: Local, held: &Cut) {
        let (graph, mut unrequested) = (local.graph, local.essentials.cut.clone());
        let mut covered = held.clone();
        covered.merge(&self.requested);
        if unrequested.count_beyond(graph, &covered) <= limits::WALKED_PIECES {
            return;
        }
        let tips = ends_beyond(graph, &self.requested, held);
        if let Some(&latest) = tips.iter().max() {
            unrequested.intersect(&graph.before(latest));
            if !covered.covers(&unrequested)
                && graph.is_history_longer(held, tips, limits::WALKED_PIECES)
            {
                self.requested.merge(&unrequested);
            }
        }
    }

    /// The pack for a choice, for a member who is `round_trip` away.
    pub fn pack(
        &mut self,
        local: Local,
        holdings: &mut Holdings,
        conversation: &mut Conversation,
        Choice { mut estimate, want, spare, .. }: Choice,
        round_trip: Millis,
    ) -> Option<Outgoing> {
        let (graph, before) = (local.graph, estimate.held.clone());
        let signed = (!self.is_careful).then_some(&holdings.signed);
        let work = limits::STREAMED_PACK_WORK;
        let mut options = PackOptions { work, ..pack_options(local, signed) };
        // Full witnesses are checked on another thread, while the pack before is being read. That is
        // worth their bytes where it is the receiver, and not the line, that sets the pace.
        if round_trip <= limits::SAME_BUILDING && self.window.is_followed() {
            options.short_witnesses_from = usize::MAX;
        }
        // A provable history can always be packed. If not, the digests differ and say so.
        let bytes = graph.next_pack_with(&mut estimate.held, &want, options).ok()??;
        holdings.note_sent(graph, &estimate);
        let mut cost = served_bytes(estimate.held.count_beyond(graph, &before), &bytes);
        let ends = ends_beyond(graph, &estimate.held, &before);
        if self.trial == Trial::Due {
            (self.trial, cost) = (Trial::Sent, 0);
            let query = holdings.query(graph, conversation.next_query(), &[]);
            conversation.say(Message::Probe(query));
        }
        let message = Message::Pack { epoch: conversation.epoch(), spare, bytes };
        Some(Outgoing { message, cost, ends })
    }

    /// `held` and the live operations that are small and link nothing else, if there are any.
    fn take_live(&mut self, graph: &Graph, held: &Cut) -> Option<Cut> {
        let (mut want, mut room) = (None::<Cut>, limits::LIVE_SIZE);
        // In order of arrival, so that one may build on another.
        for op in BTreeSet::from_iter(std::mem::take(&mut self.live)) {
            let before = want.as_ref().unwrap_or(held);
            if before.contains(graph, op) || graph.proof(op).is_none() {
                continue;
            }
            let (branch, seq) = graph.position(op);
            let mut after = before.clone();
            after.insert(graph, op);
            let mut size = 0;
            let mut pieces = graph.pieces_on(branch, before.seqs(graph, branch).end..seq + 1);
            let is_ready = pieces.all(|piece| {
                size += piece.size();
                let is_met =
                    |link: Op| before.contains(graph, link) || graph.position(link).0 == branch;
                size <= room && piece.links().into_iter().all(is_met)
            });
            if is_ready {
                (want, room) = (Some(after), room - size);
            }
        }
        want
    }
}

/// No pack is made that a full quota could not take.
fn pack_options<'a>(local: Local, signed: Option<&'a Cut>) -> PackOptions<'a> {
    PackOptions {
        signed,
        most_forks: Some((local.me, limits::OWN_FORKS_A_PACK)),
        columns_from: Some(COLUMNS_FROM_RUNS),
        ..PackOptions::default()
    }
}

/// Cuts `needed` down to what is `relayable`, if the peer lacks a bulk besides. Says whether it did.
fn keep_back_bulk(graph: &Graph, held: &Cut, relayable: &Cut, needed: &mut Cut) -> bool {
    let mut coming = held.clone();
    coming.merge(relayable);
    let is_bulk = bulk_mark(graph, &coming, needed).is_some();
    if is_bulk {
        needed.intersect(relayable);
    }
    is_bulk
}

/// The tips of `needed` whose past is to be sent next. If one author's work would fill the pack, these
/// are the tips of what does not build on it, or else everyone else's tips, or else that author's.
fn lightest_first(graph: &Graph, held: &Cut, needed: &Cut, heavy: Option<Key>) -> Vec<Op> {
    let tips = ends_beyond(graph, needed, held);
    let Some(heavy) = heavy else { return tips };
    let apart = ends_beyond(graph, &independent_of(&[heavy].into(), graph, held, needed), held);
    let others = Vec::from_iter(tips.iter().copied().filter(|&tip| graph.author(tip) != heavy));
    [apart, others].into_iter().find(|tips| !tips.is_empty()).unwrap_or(tips)
}

/// The last operation of `cut` on each branch where it has more than `other`.
pub(super) fn ends_beyond(graph: &Graph, cut: &Cut, other: &Cut) -> Vec<Op> {
    cut.branches_beyond(other).filter_map(|id| cut.last(graph, id)).collect()
}
