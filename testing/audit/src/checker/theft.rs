//! Second computers, thieves and leavers. Each is judged by the rosters and texts that the peers showed.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::scenario::Removal;

use super::{Promise, Verdict};
use crate::record::{Entry, Event, Fault, Key, Micros, Reading, Request, Theft, short};

/// How long the stewards have, once the faults are over.
const LIMIT: Micros = 10_000_000;

/// What a record says of a theft.
struct Case<'a> {
    entries: &'a [Entry],
    cards: &'a [Vec<Key>],
    /// From when each key may have been struck.
    struck: BTreeMap<&'a Key, Micros>,
    /// The last reading of each member who was not.
    ends: BTreeMap<&'a Key, &'a Reading>,
}

/// There are none unless the record is of a theft.
pub fn check(entries: &[Entry]) -> Option<BTreeMap<Promise, Verdict>> {
    let (mut cards, mut struck) = (None, BTreeMap::new());
    for entry in entries {
        match &entry.event {
            Event::Theft(Theft::Cards(all)) => cards = Some(all),
            Event::Theft(Theft::Striking(keys)) => {
                struck.extend(keys.iter().map(|it| (it, entry.to)))
            }
            _ => {}
        }
    }
    let mut case = Case { entries, cards: cards?, struck, ends: BTreeMap::new() };
    let unstruck = case.readings().filter(|(entry, _)| !case.struck.contains_key(&entry.peer));
    case.ends = unstruck.map(|(entry, reading)| (&entry.peer, reading)).collect();
    Some(BTreeMap::from([(Promise::Devices, case.devices()), (Promise::Strikes, case.strikes())]))
}

impl<'a> Case<'a> {
    fn readings(&self) -> impl Iterator<Item = (&'a Entry, &'a Reading)> + use<'a> {
        self.entries.iter().filter_map(|entry| match &entry.event {
            Event::Read(reading) => Some((entry, reading)),
            _ => None,
        })
    }

    fn typed(&self) -> impl Iterator<Item = (&'a Entry, char)> + use<'a> {
        self.entries.iter().filter_map(|entry| match entry.event {
            Event::Signed(Request::Insert(_, token), _) => Some((entry, token)),
            _ => None,
        })
    }

    /// Whether the peer's disk was later put back to before this had ended.
    fn was_rolled_back(&self, entry: &Entry) -> bool {
        let is_old_disk = |it: &&Entry| matches!(it.event, Event::Fault(Fault::OldDisk));
        let mut old_disks = self.entries.iter().filter(is_old_disk);
        old_disks.any(|it| it.peer == entry.peer && it.from <= entry.to && entry.from <= it.to)
    }

    /// A person's computers are shown as one person, and striking one costs the others nothing.
    fn devices(&self) -> Verdict {
        let mut verdict = Verdict::default();
        for entry in self.entries {
            verdict.require(!matches!(entry.event, Event::Died(_)), || format!("{entry:?}"));
            let Event::Theft(Theft::People(people)) = &entry.event else { continue };
            for card in self.cards {
                let hers = people.iter().filter(|keys| keys.iter().any(|it| card.contains(it)));
                let is_hers = |keys: &Vec<Key>| keys.iter().all(|it| card.contains(it));
                verdict.require(hers.clone().count() <= 1 && hers.clone().all(is_hers), || {
                    format!("{} lists {people:?}", short(&entry.peer))
                });
            }
        }
        let mut has_outlived_a_sibling = false;
        for (entry, token) in self.typed().filter(|(it, _)| self.ends.contains_key(&it.peer)) {
            let card = self.cards.iter().filter(|it| it.contains(&entry.peer)).flatten();
            has_outlived_a_sibling |=
                card.filter_map(|it| self.struck.get(it)).any(|&at| at < entry.from);
            for (viewer, end) in self.ends.iter().filter(|_| !self.was_rolled_back(entry)) {
                verdict.require(end.text.contains(token), || {
                    format!("{} lacks {token}, by {}", short(viewer), short(&entry.peer))
                });
            }
        }
        verdict.needs("typing on a computer whose sibling was struck", has_outlived_a_sibling);
        verdict
    }

    /// Stewards remove the struck keys and no others, in time, and keep what everyone had of their work.
    fn strikes(&self) -> Verdict {
        let mut verdict = Verdict::default();
        self.only_the_struck_leave(&mut verdict);
        self.the_struck_leave_in_time(&mut verdict);
        self.the_removed_read_nothing_new(&mut verdict);
        let mut was_work_excluded = false;
        let healing = self.entries.iter().find(|it| matches!(it.event, Event::Healed));
        for (entry, token) in self.typed() {
            let Some(&struck_at) = self.struck.get(&entry.peer) else { continue };
            let earlier = self.readings().take_while(|(it, _)| it.to < struck_at);
            let holders = earlier.filter(|(_, it)| it.text.contains(token)).map(|(it, _)| &it.peer);
            let holders = BTreeSet::from_iter(holders);
            let is_kept = self.ends.values().all(|it| it.text.contains(token));
            was_work_excluded |= !is_kept;
            // Whatever is typed after the faults comes once the stewards have had their time.
            if healing.is_some_and(|it| it.to < entry.from) {
                verdict.require(self.ends.values().all(|it| !it.text.contains(token)), || {
                    format!("{token} counts, though it was typed after its author's removal")
                });
            }
            verdict.require(is_kept || !self.ends.keys().all(|it| holders.contains(it)), || {
                format!("{token} was excluded, though everyone had it before the strike")
            });
        }
        for entry in self.entries {
            let Event::Theft(Theft::Reported { done }) = entry.event else { continue };
            verdict.require(done, || "the clerk's last report is not done".into());
        }
        verdict.needs("work by a struck key that was excluded", was_work_excluded);
        verdict
    }

    fn only_the_struck_leave(&self, verdict: &mut Verdict) {
        let mut readings = self.readings().filter(|(_, it)| it.status.complete);
        let Some((_, first)) = readings.next() else { return };
        for (entry, reading) in readings {
            let stays = |key: &Key| self.struck.get(key).is_none_or(|&at| entry.to < at);
            let before = &first.roster.members;
            let is_right = [&reading.roster, &reading.access].iter().all(|now| {
                now.members.iter().all(|(key, role)| before.get(key) == Some(role))
                    && before.keys().all(|key| now.members.contains_key(key) || !stays(key))
            });
            verdict.require(is_right && reading.charter == first.charter, || {
                format!("{} showed {:?} at {}", short(&entry.peer), reading.access, entry.to)
            });
        }
    }

    fn the_struck_leave_in_time(&self, verdict: &mut Verdict) {
        let healed = self.entries.iter().find(|it| matches!(it.event, Event::Healed));
        let deadline = healed.map_or(0, |it| it.to + LIMIT);
        let are_out = |it: &Reading| {
            self.struck.keys().all(|&key| it.roster.removed.get(key) == Some(&Removal::Final))
        };
        for (&viewer, end) in &self.ends {
            let late = self.readings().filter(|(it, _)| it.peer == *viewer && it.from > deadline);
            let is_in_time = late.map(|(_, it)| it).chain([*end]).all(are_out);
            verdict.require(is_in_time, || format!("{} still had a struck key", short(viewer)));
            verdict.require(self.ends.values().all(|it| it.text == end.text), || {
                format!("{} ends with a text of its own", short(viewer))
            });
        }
    }

    fn the_removed_read_nothing_new(&self, verdict: &mut Verdict) {
        let mut was_hidden = false;
        for &key in self.struck.keys() {
            let hers = self.readings().filter(|(it, _)| it.peer == *key);
            let read = BTreeSet::from_iter(hers.flat_map(|(_, it)| it.text.chars()));
            let mut knowing = BTreeMap::new();
            for (entry, reading) in self.readings().filter(|(it, _)| !self.was_rolled_back(it)) {
                if reading.access.removed.contains_key(key) && self.ends.contains_key(&entry.peer) {
                    knowing.entry(&entry.peer).or_insert(entry.to);
                }
            }
            for (entry, token) in self.typed() {
                if knowing.get(&entry.peer).is_some_and(|&since| since < entry.from) {
                    was_hidden |= !read.is_empty();
                    verdict
                        .require(!read.contains(&token), || format!("{} read {token}", short(key)));
                }
            }
        }
        verdict.needs("typing by someone who knew of a removal", was_hidden);
    }
}
