//! What a dossier that was made by a move knows of the earlier ones, and whom that bars.
//!
//! The move records in the new dossier the permission operations of the old. While anyone is barred,
//! whoever can write adds those that have come since, ahead of their next edit. So nobody is believed:
//! a member who lacks the old dossier judges the same operations by the same rule. A hostile member can
//! only leave some out, as in any dossier, and whoever holds those then records them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{
    Dossier, MissedRemoval, Origin, View,
    bars::{EVERYONE, Unheeded},
    missed_removals::Hindsight,
    recorded::{Recorded, lineage},
    transcript::{Transcript, fitting},
};
use crate::{Edit, Key, OpId, Role, Setting, Transcription, limits, rule::Entry};

/// What one user knows of the dossiers from which one was moved.
#[derive(Clone, Debug)]
pub struct Inheritance {
    /// The last of those, and who came along from it.
    pub origin: Origin,
    /// The removals that the move missed, whether or not they have been settled here.
    pub missed: Vec<MissedRemoval>,
    /// The people who are sent nothing new because of those.
    pub barred: BTreeSet<Key>,
    /// Whether some bar cannot be recorded. Then nobody may be sent anything new, as they could pass it on.
    pub is_withholding: bool,
    /// What the user's disk has lost of the earlier dossiers, by the one that told of it.
    pub losses: BTreeMap<OpId, LostRemovals>,
    /// See [`View::barred_until_removed`].
    ousted: BTreeSet<Key>,
    unheeded: Unheeded,
    me: Key,
    held: Arc<Held>,
    recorded: Arc<Recorded>,
    /// What is held and what is recorded together, the latest dossier first.
    known: Arc<[Transcript]>,
    /// What the user should record next.
    due: Arc<[Transcription]>,
}

/// What is missing from the user's copy of an earlier dossier.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostRemovals {
    /// Which dossier that is.
    pub dossier: OpId,
    /// Whether it cannot be read, or waits for a removal to come back. That could bar anyone.
    pub is_awaited: bool,
    /// The people whose removal it is known to have lost.
    pub subjects: BTreeSet<Key>,
}

/// What was learned from the user's own copy of the latest earlier dossier that they hold.
#[derive(Debug, Default)]
struct Held {
    transcripts: Vec<Transcript>,
    hindsight: Hindsight,
    /// See [`Source::is_mover_trusted`].
    is_mover_trusted: bool,
    /// Whether each earlier mover is trusted too, or the user holds nothing from before that move.
    are_earlier_movers_trusted: bool,
}

/// The earlier dossier from which the user's laptop could pass things on to the new one.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    /// Which that is.
    pub dossier: OpId,
    /// Whether it may.
    pub is_mover_trusted: bool,
}

impl Inheritance {
    /// That of the user `me`, before it has been [reviewed](Inheritance::review).
    pub fn new(origin: Origin, me: Key) -> Self {
        let (missed, barred, losses, ousted, held, recorded, known, due) = Default::default();
        Self {
            origin,
            missed,
            barred,
            is_withholding: false,
            losses,
            ousted,
            unheeded: Unheeded::default(),
            me,
            held,
            recorded,
            known,
            due,
        }
    }

    /// The dossiers from which the move says that this one comes, the latest first.
    pub fn ancestors(&self) -> Vec<OpId> {
        self.recorded.by_move.iter().map(Transcript::dossier).collect()
    }

    /// Takes in the user's copy of an `old` dossier, with what that inherits, unless a later one is held.
    /// Says whether there was news. Nothing of it is passed on unless the mover `is_trusted`.
    pub fn heed(
        &mut self,
        new: &View,
        old: &Dossier,
        its: Option<&Self>,
        is_trusted: bool,
    ) -> bool {
        let (permissions, mover) = (old.permissions(), self.origin.mover);
        let is_held =
            |&it: &OpId| it == old.id() || self.source().is_some_and(|held| held.dossier == it);
        if self.ancestors().into_iter().find(is_held) != Some(old.id()) {
            return false;
        }
        let pointer = self.origin.pointer(&old.now(), new.dossier.id());
        let behind_pointer = pointer.filter(|_| old.id() == self.origin.dossier).map(|pointer| {
            let heads = old.graph().piece(pointer.op).after().iter();
            permissions.ledger.history(heads.filter_map(|&head| old.graph().entry_of(head)))
        });
        let unexcused = its.map(|it| it.barred.clone()).filter(|it| it.contains(&mover));
        let earlier = its.into_iter().flat_map(|it| it.known.iter().cloned());
        let outline = |it: &Self| {
            (Vec::from_iter(it.known.iter().map(|it| it.ledger.len())), it.may_tell_all())
        };
        let before = outline(self);
        self.held = Arc::new(Held {
            transcripts: [Transcript::of(old)].into_iter().chain(earlier).collect(),
            hindsight: Hindsight { behind_pointer, unexcused: unexcused.unwrap_or_default() },
            is_mover_trusted: is_trusted,
            are_earlier_movers_trusted: its.is_none_or(Self::may_tell_all),
        });
        self.combine();
        before != outline(self)
    }

    /// Whether `who` was removed from the latest of the earlier dossiers that had them.
    pub fn has_removed(&self, who: Key) -> bool {
        let latest = self.known.iter().find(|it| it.ledger.names(who));
        latest.is_some_and(|Transcript { ledger, roster, .. }| {
            roster.role(who).is_none()
                && ledger.revocations_of(who).iter().any(|&it| roster.stands(it))
        })
    }

    /// The latest of the earlier dossiers that the user holds.
    pub fn source(&self) -> Option<Source> {
        let Held { transcripts, is_mover_trusted, .. } = &*self.held;
        Some(Source {
            dossier: transcripts.first()?.dossier(),
            is_mover_trusted: *is_mover_trusted,
        })
    }

    /// Works out afresh who is barred in the new dossier, and what is to be recorded there.
    pub fn review(&mut self, new: &View) {
        if let Some(recorded) = self.recorded.reread(new, self.origin.dossier, self.me) {
            self.recorded = Arc::new(recorded);
            self.combine();
        }
        self.barred = new.bars(&self.origin, &self.missed);
        self.barred.extend(new.barred_by_fork());
        self.ousted = new.barred_until_removed(&self.origin, &self.missed);
        self.unheeded = new.unheeded(&self.origin, &self.barred, &self.ousted);
        let barred_by = |transcripts: &[_]| new.bars(&self.origin, &self.missed_in(transcripts));
        let is_needed = new.require(self.me, Role::Editor).is_ok()
            && !(self.barred.is_empty() && barred_by(&self.recorded.by_anyone).is_empty());
        if !is_needed {
            (self.due, self.is_withholding) = Default::default();
            return;
        }
        let due = self.unrecorded_for(new);
        let told = Vec::from_iter(self.recorded.by_user.iter().map(|it| it.clone().with(&due)));
        // Colleagues read only the records of an origin that the dossier itself names.
        let is_named = self.origin.named == Some(self.origin.dossier);
        let shown = if is_named { barred_by(&told) } else { BTreeSet::new() };
        (self.is_withholding, self.due) = (!shown.is_superset(&self.barred), due.into());
    }

    /// Everyone who is to be sent nothing new, for whatever reason, as of the last review.
    pub fn refused(&self, new: &View) -> BTreeSet<Key> {
        let mut refused = &self.barred | &self.ousted;
        refused.extend(self.losses.values().flat_map(|it| self.barred_by(new, it)));
        if self.sends_nothing() {
            refused.extend(new.permissions().roster.members().map(|(who, _)| who));
        }
        refused.remove(&self.me);
        refused
    }

    /// Whether a removal that missed the move has yet to be repeated or waived, as of the last review.
    pub fn is_unsettled(&self, new: &View, missed: &MissedRemoval) -> bool {
        new.is_unsettled(missed, &self.unheeded)
    }

    /// The members who owe their place to the subject of a missed removal, and about whom no admin was
    /// asked, since whoever removed him here had not heard of it.
    pub fn left_in_unawares(&self, new: &View, missed: &MissedRemoval) -> BTreeSet<Key> {
        new.left_in_unawares(&self.origin, missed, &self.unheeded)
    }

    /// The keys that have taken the place of `key` since the work left the dossier `old`.
    pub fn successors_since(&self, new: &View, old: OpId, key: Key) -> BTreeSet<Key> {
        let Some(age) = self.known.iter().position(|it| it.dossier() == old) else {
            return BTreeSet::new();
        };
        let ledgers = self.known[..age].iter().rev().map(|it| &it.ledger);
        let ledgers = ledgers.chain([new.permissions().ledger]);
        &ledgers.fold([key].into(), |keys, ledger| ledger.with_successors(keys)) - &[key].into()
    }

    /// Whether a waiver by the user would be heeded, if they are an admin, as of the last review.
    pub fn may_waive(&self) -> bool {
        !self.unheeded.waivers.contains(&self.me)
    }

    /// How many records of the earlier dossiers the new one held at the last review.
    pub fn record_count(&self) -> usize {
        self.recorded.count.unwrap_or(0)
    }

    /// Whether nobody may be sent anything new, by any route.
    pub fn sends_nothing(&self) -> bool {
        self.is_withholding || self.losses.values().any(|it| it.is_awaited)
    }

    /// The members who came along though their removal has been lost here, and those whom only they let in.
    pub fn barred_by(&self, new: &View, loss: &LostRemovals) -> BTreeSet<Key> {
        let came = loss.subjects.iter().copied().filter(|it| self.origin.carried.contains_key(it));
        let mut barred = new.with_appointees(&self.origin, came.collect());
        barred.retain(|&who| who != self.me && new.permissions().roster.role(who).is_some());
        barred
    }

    /// What the user should sign, so that whoever gets their next edit knows whom they bar.
    pub fn due(&self) -> Vec<Edit> {
        self.due.iter().cloned().map(Setting::from).map(set).collect()
    }

    /// The removals that seem to have missed the move, to a member who has only the records.
    pub fn missed_by_record(&self) -> Vec<MissedRemoval> {
        self.missed_in(&self.recorded.by_anyone)
    }

    /// The records with which a move from the `old` dossier begins, given what that inherits and who is
    /// `carried`. A history that is too long is left out, since no flood may hinder a move or follow it.
    /// The revocations that are left out are waived, so that none which the mover has seen can bar anyone.
    pub fn bequest(old: &Dossier, its: Option<&Self>, carried: &BTreeMap<Key, Role>) -> Vec<Edit> {
        let earlier = its.map_or(&[][..], |it| match it.may_tell_all() {
            true => &it.known,
            false => &it.recorded.by_anyone,
        });
        let (mut records, mut waived, mut room_bytes) =
            (Vec::new(), old.now().waived_for_everyone(carried), limits::TRANSCRIBED_BYTES);
        for transcript in [&Transcript::of(old)].into_iter().chain(earlier) {
            let choices = [transcript.ledger.entries().collect(), transcript.deciding(|_| true)];
            let fit = |entries: Vec<Entry>| fitting(transcript.records(entries), room_bytes);
            let chosen = choices.into_iter().find_map(fit).unwrap_or_default();
            room_bytes -= chosen.iter().map(Transcription::size_bytes).sum::<usize>();
            if chosen.is_empty() && !transcript.ledger.is_empty() {
                // The order of the transcripts is that of the moves, so none may follow a gap. A waiver
                // that names the dossier itself says that the gap is meant.
                room_bytes = 0;
                waived.insert(transcript.dossier());
            }
            waived.extend(transcript.omitted(carried, &chosen));
            records.extend(chosen.into_iter().map(Setting::from));
        }
        // Each waiver is for everyone, since a revocation also removes those whose grants it undoes.
        let waivers = waived.into_iter().map(|it| Setting::Waived(EVERYONE, it));
        records.into_iter().chain(waivers).map(set).collect()
    }

    fn may_tell_all(&self) -> bool {
        let Held { transcripts, is_mover_trusted, are_earlier_movers_trusted, .. } = &*self.held;
        transcripts.is_empty() || *is_mover_trusted && *are_earlier_movers_trusted
    }

    fn combine(&mut self) {
        let (Held { transcripts: held, hindsight, .. }, recorded) =
            (&*self.held, &self.recorded.by_anyone);
        let combine = |dossier| {
            let recorded = Transcript::among(recorded, dossier);
            let Some(held) = Transcript::among(held, dossier) else { return recorded.cloned() };
            let records = recorded.into_iter().flat_map(|it| it.records(it.ledger.entries()));
            Some(held.clone().with(&Vec::from_iter(records)))
        };
        let dossiers = lineage(recorded.iter().chain(held).map(Transcript::dossier));
        self.known = dossiers.into_iter().filter_map(combine).collect();
        self.missed = self.missed_with(&self.known, hindsight);
    }

    fn missed_in(&self, transcripts: &[Transcript]) -> Vec<MissedRemoval> {
        self.missed_with(transcripts, &Hindsight::default())
    }

    /// A revocation that was recorded alone counts only until its past has come, and the rule can judge it.
    fn missed_with(&self, transcripts: &[Transcript], hindsight: &Hindsight) -> Vec<MissedRemoval> {
        let Recorded { by_move, lone, .. } = &*self.recorded;
        let is_unjudged = |it: &&MissedRemoval| {
            self.origin.carried.contains_key(&it.who)
                && !transcripts.iter().any(|known| known.holds(it.revocation))
        };
        let judged = self.origin.missed_removals(transcripts, by_move, hindsight);
        judged.into_iter().chain(lone.iter().filter(is_unjudged).cloned()).collect()
    }

    /// The records that the user lacks of all that decides the bars, or failing that, of just the
    /// revocations behind them.
    fn unrecorded_for(&self, new: &View) -> Vec<Transcription> {
        let is_barring = |it: &&MissedRemoval| new.is_binding(it) && self.is_unsettled(new, it);
        let revocations = |it: &Transcript| {
            let barring = self.missed.iter().filter(is_barring);
            barring.filter_map(|missed| it.ledger.find(missed.revocation)).collect()
        };
        self.unrecorded(|it| it.deciding(|who| self.origin.carried.contains_key(&who)))
            .or_else(|| self.unrecorded(revocations))
            .unwrap_or_default()
    }

    /// The records that the user lacks of the `wanted` entries and their past, if they fit and may all
    /// be told. Even an untrusted mover may know what is recorded already, and the past of his removal.
    fn unrecorded(&self, wanted: impl Fn(&Transcript) -> Vec<Entry>) -> Option<Vec<Transcription>> {
        let Recorded { by_user, by_anyone, room_bytes, .. } = &*self.recorded;
        let mut records = Vec::new();
        for ((known, own), all) in self.known.iter().zip(by_user).zip(by_anyone) {
            let ledger = &known.ledger;
            let movers = ledger.history(ledger.revocations_of(self.origin.mover).iter().copied());
            let may_tell = |id| {
                self.may_tell_all()
                    || all.holds(id)
                    || ledger.find(id).is_some_and(|it| movers.contains(it.0))
            };
            let lacking = known.records(wanted(known)).filter(|it| !own.holds(it.id()));
            let lacking = fitting(lacking, *room_bytes)?;
            lacking.iter().all(|it| may_tell(it.id())).then(|| records.extend(lacking))?;
        }
        fitting(records.into_iter(), *room_bytes)
    }
}

fn set(setting: Setting) -> Edit {
    Edit::Set { setting, replaces: None }
}
