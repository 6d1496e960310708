//! When a copy that [may have forgotten a removal](crate::rollback) has heard enough to send again.
//!
//! The first member to be heard out may be the very person whose removal is forgotten. So it takes two,
//! unless there is nobody else, and neither may owe their place to the other, since one removal could have
//! ended both. A key that the old copy did not know speaks only for whoever let it in, or a removed admin
//! could make his own witnesses. A hub that has lost nothing is enough by itself, and so is a sole trustee,
//! whom nobody else can remove for good, or a member whom the user has chosen to sync with.

use std::collections::BTreeSet;

use tideline_core::Key;

use crate::{Access, Disk, Event, Millis, Replica};

/// How far a copy has got with listening.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Listening {
    /// The other members, when it began to listen.
    pub known: BTreeSet<Key>,
    /// Those who have been heard out, in person or through someone whom they have let in since.
    pub heard: BTreeSet<Key>,
}

impl<D: Disk> Replica<D> {
    /// Whether it sends nothing until it has heard its colleagues or a hub.
    pub fn must_listen(&self) -> bool {
        self.rollback.must_listen
    }

    /// Ends the listening, as when all has been read at a hub that has lost nothing.
    pub fn note_listened(&mut self, now: Millis) {
        if self.must_listen() {
            self.stop_listening();
            // A copy that lacks a removal may still have nothing to send, and must now say why.
            self.review_sessions(true, now);
        }
    }

    /// Notes that the user has chosen to sync with `peer`, whose word alone will then end the listening.
    pub fn rely_on(&mut self, peer: Key) {
        if self.must_listen() {
            self.relied_on.insert(peer);
        }
    }

    /// Notes that `who` has told of every removal that they know of, and whether they `have_whole_copy`.
    /// Says whether that has ended the listening, in which case every session has begun afresh.
    pub fn note_heard_out(&mut self, who: Key, have_whole_copy: bool, now: Millis) -> bool {
        let is_colleague = who != self.owner() && self.access(who) == Access::Member;
        let Some(mut listening) = self.rollback.listening.clone().filter(|_| is_colleague) else {
            return false;
        };
        // A newcomer who has come for her first copy is no witness.
        if (have_whole_copy || listening.known.contains(&who))
            && listening.heard.insert(self.speaks_for(who, &listening))
        {
            self.events.push_back(Event::InventoryChanged);
        }
        let is_sole_trustee = self.dossier.permissions().roster.trustees().iter().eq([&who]);
        let is_over = is_sole_trustee && have_whole_copy
            || self.relied_on.contains(&who)
            || self.has_heard_enough(&listening);
        self.rollback.listening = Some(listening);
        if is_over {
            self.note_listened(now);
        }
        is_over
    }

    /// Notes who the members are as listening begins, and ends it if those who were still to be heard have
    /// since been removed. Says whether it did.
    pub(crate) fn review_listening(&mut self) -> bool {
        match &self.rollback.listening {
            Some(listening) if !listening.heard.is_empty() && self.has_heard_enough(listening) => {
                self.stop_listening();
                return true;
            }
            None if self.must_listen() => {
                let known = self.other_members().collect();
                self.rollback.listening = Some(Listening { known, heard: BTreeSet::new() });
            }
            _ => {}
        }
        false
    }

    fn has_heard_enough(&self, listening: &Listening) -> bool {
        let Listening { known, heard } = listening;
        let is_awaited = |who| match heard.is_empty() {
            true => known.contains(&who),
            false => !heard.contains(&self.speaks_for(who, listening)),
        };
        let is_apart = |one, other| self.line_of(one).all(|it| it != other);
        let has_second = |&one| heard.iter().any(|&it| is_apart(one, it) && is_apart(it, one));
        heard.iter().any(has_second) || !self.other_members().any(is_awaited)
    }

    /// The nearest known member in the line of `who`, or else `who`.
    fn speaks_for(&self, who: Key, listening: &Listening) -> Key {
        self.line_of(who).find(|it| listening.known.contains(it)).unwrap_or(who)
    }

    /// `who`, whoever first let them in, and so on, short of the user and the founders. Everyone descends from those.
    fn line_of(&self, who: Key) -> impl Iterator<Item = Key> {
        let ledger = self.dossier.permissions().ledger;
        let grant_of = move |key| Some(ledger.seats_of(key).first()?.grant);
        let inviter = move |&key: &Key| {
            let author = ledger.get(grant_of(key)?).author;
            (ledger.id(grant_of(author)?) != ledger.dossier()).then_some(author)
        };
        let mut seen = BTreeSet::from([self.owner()]);
        std::iter::successors(Some(who), inviter).take_while(move |&it| seen.insert(it))
    }

    fn other_members(&self) -> impl Iterator<Item = Key> {
        let members = self.dossier.permissions().roster.members().map(|(who, _)| who);
        members.filter(|&who| who != self.owner() && self.access(who) == Access::Member)
    }

    fn stop_listening(&mut self) {
        (self.rollback.must_listen, self.rollback.listening) = (false, None);
        self.relied_on.clear();
        self.end_wait_for_trustees();
        self.events.push_back(Event::InventoryChanged);
    }
}
