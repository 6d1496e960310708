//! When a copy that [may have forgotten a removal](super::rollback) has heard enough to send again.
//!
//! The first member to be heard out may be the very person whose removal is forgotten, whatever their rank.
//! So nobody's own word shows that they are still a member, unless there is nobody else to ask. It takes a
//! second member, a hub that has lost nothing, or the user.
//!
//! Of two members, neither may owe their place to the other, since one removal could have ended both. A key
//! that the old copy did not know speaks only for whoever let it in, or a removed admin could make his own witnesses.
//! The keys on one card are one witness.

use std::collections::BTreeSet;

use tideline_core::{Dossier, Key, Permissions};

use crate::{Access, Disk, Event, Millis, Replica};

/// How far a copy has got with listening.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Listening {
    /// The other members, when it began to listen.
    pub known: BTreeSet<Key>,
    /// Those of them who have been removed since and heard out, and so are no longer waited for.
    pub excused: BTreeSet<Key>,
    /// Those who have been heard out, in person or through someone whom they have let in since.
    pub heard: BTreeSet<Key>,
    /// A hash of the list of hubs, when it began to listen.
    pub hubs: [u8; 32],
}

impl Listening {
    /// Whether the word of these two would end the listening of `me`.
    pub fn would_end_with(&self, pair: [Key; 2], dossier: &Dossier, me: Key) -> bool {
        let lines = Lines { dossier, me };
        let [one, other] = pair.map(|it| lines.speaks_for(it, &self.known));
        lines.are_apart(one, other)
    }
}

/// Who let whom in, as seen from the laptop of `me`.
#[derive(Clone, Copy)]
struct Lines<'a> {
    dossier: &'a Dossier,
    me: Key,
}

impl Lines<'_> {
    /// Whether they are two people, and neither owes their place to the other.
    fn are_apart(self, one: Key, other: Key) -> bool {
        let owes = |one, other| self.of(one).any(|it| self.dossier.may_be_one_person(it, other));
        !owes(one, other) && !owes(other, one)
    }

    /// The nearest `known` member in the line of `who`, or else `who`.
    fn speaks_for(self, who: Key, known: &BTreeSet<Key>) -> Key {
        self.of(who).find(|it| known.contains(it)).unwrap_or(who)
    }

    /// `who`, whoever first let them in, and so on, short of the user and the founders. Everyone descends from those.
    fn of(self, who: Key) -> impl Iterator<Item = Key> {
        let (ledger, me) = (self.dossier.permissions().ledger, self.me);
        let grant_of = move |key| Some(ledger.seats_of(key).first()?.grant);
        let inviter = move |&key: &Key| {
            let author = ledger.get(grant_of(key)?).author;
            (ledger.id(grant_of(author)?) != ledger.dossier()).then_some(author)
        };
        let mut seen = BTreeSet::from([me]);
        std::iter::successors(Some(who), inviter).take_while(move |&it| seen.insert(it))
    }
}

impl<D: Disk> Replica<D> {
    /// Whether it sends nothing until it has heard its colleagues or a hub.
    pub fn must_listen(&self) -> bool {
        self.soundness.rollback.must_listen
    }

    /// Ends the listening, as when all has been read at a hub that has lost nothing.
    pub fn note_listened(&mut self, now: Millis) {
        if self.must_listen() {
            self.stop_listening();
            // A copy that lacks a removal may still have nothing to send, and must now say why.
            self.review_sessions(true, now);
        }
    }

    /// Whether it is listening, and the list of hubs has changed since that began.
    pub fn has_other_hubs_than_backup(&self) -> bool {
        self.soundness.rollback.listening.as_ref().is_some_and(|it| it.hubs != self.hash_of_hubs())
    }

    fn hash_of_hubs(&self) -> [u8; 32] {
        blake3::hash(Vec::from_iter(self.dossier.now().hubs()).join(" ").as_bytes()).into()
    }

    /// Notes that the user vouches for `peer`, whose word alone will then end the listening.
    pub fn rely_on(&mut self, peer: Key) {
        if self.must_listen() {
            self.soundness.relied_on.insert(peer);
        }
    }

    /// The same for a `peer` who may have been heard out already.
    pub fn rely_on_source(&mut self, peer: Key, now: Millis) {
        self.rely_on(peer);
        if self.soundness.rollback.listening.as_ref().is_some_and(|it| it.heard.contains(&peer)) {
            self.note_heard_out(peer, false, now);
        } else if self.must_listen() {
            // They may have spoken only for whoever let them in.
            self.resync(peer, now);
        }
    }

    /// Notes that `who` has told of every removal that they know of, and whether they `have_whole_copy`.
    /// Says whether that has ended the listening, in which case every session has begun afresh.
    pub fn note_heard_out(&mut self, who: Key, have_whole_copy: bool, now: Millis) -> bool {
        let is_colleague = who != self.owner() && self.access(who) == Access::Member;
        // Someone who is out has now said all that could show their remover to be out too.
        if self.must_listen()
            && self.is_silenced(who)
            && let Some(Listening { known, excused, .. }) = &mut self.soundness.rollback.listening
            && known.contains(&who)
            && excused.insert(who)
        {
            self.events.push_back(Event::InventoryChanged);
            self.review_access(now);
        }
        let Some(mut listening) =
            self.soundness.rollback.listening.clone().filter(|_| is_colleague)
        else {
            return false;
        };
        // A newcomer who has come for her first copy is no witness.
        if (have_whole_copy || listening.known.contains(&who))
            && listening.heard.insert(self.lines().speaks_for(who, &listening.known))
        {
            self.events.push_back(Event::InventoryChanged);
        }
        let is_over = self.soundness.relied_on.contains(&who) || self.has_heard_enough(&listening);
        self.soundness.rollback.listening = Some(listening);
        if is_over {
            self.note_listened(now);
        }
        is_over
    }

    /// Notes who the members are as listening begins, and ends it if the user has since removed those who
    /// were still to be heard. Says whether it did.
    pub(crate) fn review_listening(&mut self) -> bool {
        match &self.soundness.rollback.listening {
            Some(listening) if !listening.heard.is_empty() && self.has_heard_enough(listening) => {
                self.stop_listening();
                return true;
            }
            None if self.must_listen() => {
                let known = self.other_members().collect();
                self.soundness.rollback.listening =
                    Some(Listening { known, hubs: self.hash_of_hubs(), ..Listening::default() });
            }
            _ => {}
        }
        false
    }

    fn has_heard_enough(&self, listening: &Listening) -> bool {
        let (heard, lines) = (&listening.heard, self.lines());
        let has_second = |&one| heard.iter().any(|&it| lines.are_apart(one, it));
        heard.iter().any(has_second) || self.unheard(listening).next().is_none()
    }

    /// While it is listening: the members who have been heard, or are connected and can be.
    pub fn heard_witnesses(&self) -> Vec<Key> {
        let Some(Listening { heard, .. }) = self.soundness.listening() else { return Vec::new() };
        self.other_members()
            .filter(|it| heard.contains(it) || self.sessions.contains_key(it))
            .collect()
    }

    /// While it is listening: the others who could speak.
    pub fn unheard_witnesses(&self) -> Vec<Key> {
        let unheard = self.soundness.listening().into_iter().flat_map(|it| self.unheard(it));
        unheard.filter(|it| !self.sessions.contains_key(it)).collect()
    }

    fn unheard(&self, listening: &Listening) -> impl Iterator<Item = Key> {
        let (Listening { known, excused, heard, .. }, lines) = (listening, self.lines());
        let is_awaited = move |&who: &Key| match heard.is_empty() {
            true => known.contains(&who),
            false => !heard.contains(&lines.speaks_for(who, known)) && !excused.contains(&who),
        };
        let silenced = known.iter().copied().filter(|&it| self.is_silenced(it));
        // A key that has signed nothing may be only on paper. It is not awaited beside another of its owner's.
        let is_on_paper = move |&who: &Key| {
            let view = self.dossier.now();
            let mut present = heard.iter().copied().chain([self.owner()]);
            !view.has_signed(who) && present.any(|it| view.are_one_person(it, who))
        };
        self.other_members().filter(move |it| !is_on_paper(it)).chain(silenced).filter(is_awaited)
    }

    /// Whether `who` is out, and neither by their own act nor by the user's. Whoever removed them may be the
    /// very person whose removal is forgotten.
    fn is_silenced(&self, who: Key) -> bool {
        let Permissions { ledger, roster, .. } = self.dossier.permissions();
        let mut removals = self.lines().of(who).flat_map(|it| ledger.revocations_of(it));
        roster.role(who).is_none()
            && !removals.any(|&it| [who, self.owner()].contains(&ledger.get(it).author))
    }

    fn lines(&self) -> Lines<'_> {
        Lines { dossier: &self.dossier, me: self.owner() }
    }

    fn other_members(&self) -> impl Iterator<Item = Key> {
        let members = self.dossier.permissions().roster.members().map(|(who, _)| who);
        members.filter(|&who| who != self.owner() && self.access(who) == Access::Member)
    }

    fn stop_listening(&mut self) {
        (self.soundness.rollback.must_listen, self.soundness.rollback.listening) = (false, None);
        self.soundness.relied_on.clear();
        self.end_wait_for_trustees();
        self.events.push_back(Event::InventoryChanged);
    }
}
