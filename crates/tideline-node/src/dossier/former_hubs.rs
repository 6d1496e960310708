//! The hubs that a dossier no longer lists, and that this laptop still uses.
//!
//! A member who was away knows only the old list. If everyone left a dropped hub at once, she would never
//! hear of the change, and a removal that she left there would reach nobody. So a laptop that has used a
//! hub goes on until every colleague is known to hold the drop and the new list, or for as long as a parcel lasts.
//! So too if a removal takes the hub off the list, since those who lack the removal still meet there.
//!
//! The clock alone never ends that: the hub is first tried once more, so that the drop is left there. Whoever
//! comes later then collects it, or finds that she has missed a parcel.

use std::collections::BTreeSet;

use tideline_core::{
    Key, Malformed, Op, View,
    codec::{Put, Reader},
};
use tideline_mailbox::limits::FORMER_HUB_S;
use tideline_net::Hub;
use tideline_store::{Found, Records, record};

use crate::limits;

/// The hubs that this laptop uses for one dossier, in the order that it began to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct HubsInUse(Vec<InUse>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct InUse {
    /// As the dossier spells it.
    address: String,
    /// When this laptop saw it leave the list, in Unix seconds.
    dropped_at_s: Option<u32>,
}

impl InUse {
    fn is_overdue(&self, now_s: u32) -> bool {
        self.dropped_at_s.is_some_and(|at_s| at_s.abs_diff(now_s) > FORMER_HUB_S)
    }
}

impl HubsInUse {
    /// Those that were last saved.
    pub fn load(records: &Records) -> Self {
        Self::read(records).unwrap_or_default()
    }

    /// The same, unless the disk has damaged them or will not read them.
    pub fn read(records: &Records) -> Option<Self> {
        let bytes = match records.find(record::HUBS_IN_USE).ok()? {
            Found::Absent => return Some(Self::default()),
            Found::Intact(bytes) => bytes,
            Found::Damaged => return None,
        };
        let read = |from: &mut Reader| -> Result<_, Malformed> {
            let address = from.text(usize::MAX, "a hub")?.into();
            Ok(InUse { address, dropped_at_s: from.option(Reader::number)? })
        };
        Reader::new(&bytes).list(usize::MAX, "hubs", read).ok().map(Self)
    }

    /// All that the history shows may be in use, though it no longer lists them.
    fn all_dropped(view: &View) -> Self {
        let dropped = view.dropped_hubs().filter(|it| it.parse::<Hub>().is_ok());
        Self(dropped.map(|it| InUse { address: it.into(), dropped_at_s: None }).collect())
    }

    /// Saves those that a new copy `starts_from`, unless some have been saved. A removal that is later
    /// overruled may have taken them off the list that it came with.
    pub fn begin<'a>(records: &Records, starts_from: impl FnOnce() -> Vec<&'a str>) {
        if records.contains(record::HUBS_IN_USE).unwrap_or(true) {
            return;
        }
        let in_use = |address: &str| InUse { address: address.into(), dropped_at_s: None };
        let hubs = Self(BTreeSet::from_iter(starts_from()).into_iter().map(in_use).collect());
        if !hubs.0.is_empty() {
            // If the disk is full, the next review tries again.
            _ = records.put(record::HUBS_IN_USE, &hubs.encode());
        }
    }

    /// Brings the saved ones up to date with a dossier. An edit `is_shared` if every colleague is known to hold it.
    pub fn review(
        records: &Records,
        view: &View,
        is_shared: impl Fn(Op) -> bool,
        now_s: u32,
    ) -> Self {
        let listed = view.hubs().filter(|it| it.parse::<Hub>().is_ok()).take(limits::HUBS);
        let (listed, readable) = (Vec::from_iter(listed), Self::read(records));
        let saved = readable.clone().unwrap_or_else(|| Self::all_dropped(view));
        let mut hubs = saved.0.clone();
        // A hub can also leave the list with no drop, by being crowded out of it.
        let is_list_shared = listed.iter().filter_map(|it| view.setting_of_hub(it)).all(&is_shared);
        hubs.retain_mut(|hub| {
            if listed.contains(&hub.address.as_str()) {
                hub.dropped_at_s = None;
                return true;
            }
            hub.dropped_at_s.get_or_insert(now_s);
            let reversals = view.reversals_of_hub(&hub.address, false);
            let mut ends = view.setting_of_hub(&hub.address).into_iter().chain(reversals);
            ends.any(|op| !(is_shared(op) && is_list_shared))
        });
        // Those that the most senior admins listed are kept, and of those the oldest, so that an admin
        // cannot push out his remover's by adding and dropping others.
        let seniority = |hub: &InUse| {
            view.listers_of_hub(&hub.address).map(|it| view.roster().seniority(it)).max()
        };
        while hubs.iter().filter(|hub| hub.dropped_at_s.is_some()).count() > limits::HUBS {
            let former = (0..hubs.len()).rev().filter(|&nth| hubs[nth].dropped_at_s.is_some());
            let Some(least) = former.min_by_key(|&nth| seniority(&hubs[nth])) else { break };
            hubs.remove(least);
        }
        let new = listed.into_iter().filter(|it| saved.0.iter().all(|hub| hub.address != *it));
        hubs.extend(new.map(|address| InUse { address: address.into(), dropped_at_s: None }));
        let reviewed = Self(hubs);
        // What the disk has only failed to read must not be written over.
        if readable.as_ref() != Some(&reviewed) && records.get(record::HUBS_IN_USE).is_ok() {
            // If the disk is full, the next review comes to the same from what was saved before.
            _ = records.put(record::HUBS_IN_USE, &reviewed.encode());
        }
        reviewed
    }

    /// Takes the hub with this key, which has just been tried, off the saved ones if its time is up. Says whether it did.
    pub fn leave_if_overdue(records: &Records, key: Key, now_s: u32) -> bool {
        let mut hubs = Self::load(records);
        let has_key =
            |hub: &InUse| hub.address.parse().is_ok_and(|it: Hub| it.key() == Some(key.0));
        hubs.0.extract_if(.., |hub| hub.is_overdue(now_s) && has_key(hub)).count() > 0
            && records.put(record::HUBS_IN_USE, &hubs.encode()).is_ok()
    }

    /// Those that are no longer listed, and are still used.
    pub fn former(&self) -> impl Iterator<Item = Hub> {
        let is_former = |hub: &&InUse| hub.dropped_at_s.is_some();
        self.0.iter().filter(is_former).filter_map(|hub| hub.address.parse().ok())
    }

    /// Has a damaged copy go on with the hubs that it was using, and that its `view` does not list. Those
    /// whose listing it has lost are returned, and any that it takes for dropped count as former ones.
    pub fn recall(&mut self, view: &View) -> Vec<Hub> {
        let mut forgotten = Vec::new();
        let listed = self.0.iter_mut().filter(|it| it.dropped_at_s.is_none());
        for hub in listed.filter(|hub| view.hubs().all(|it| it != hub.address)) {
            match view.setting_of_hub(&hub.address) {
                Some(_) => hub.dropped_at_s = Some(0),
                None => forgotten.extend(hub.address.parse::<Hub>()),
            }
        }
        forgotten
    }

    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_list(&self.0, |hub, out| {
            out.put_bytes(hub.address.as_bytes());
            out.put_option(hub.dropped_at_s, |at_s, out| out.put_number(at_s));
        });
        out
    }
}

#[cfg(test)]
mod tests {
    use tideline_core::{Dossier, Founding, Setting, Signer};
    use tideline_store::Home;

    use super::*;

    /// The command refuses a ninth hub, but an admin can sign what he likes.
    #[test]
    fn a_hub_that_is_crowded_off_the_list_is_used_until_everyone_holds_the_new_list() {
        let (cat, folder) = (Signer::from_seed([1; 32]), tempfile::tempdir().unwrap());
        let mut dossier = Dossier::create(Founding::sole(cat.key(), [7; 32]), &cat, 0).unwrap();
        let records = Home::open(folder.path()).unwrap().dossier_records(&dossier.id().0);
        let list = |dossier: &mut Dossier, nth: u8| {
            let edit = dossier.now().set(Setting::Hub(format!("https://{nth}.example.org"), true));
            let mut author = dossier.author(&cat, 0);
            author.edit(&edit).unwrap();
            author.seal().unwrap().commit();
        };
        list(&mut dossier, 0);
        let known_to_all = dossier.graph().end();
        HubsInUse::review(&records, &dossier.now(), |_| true, 0);
        (1..200).for_each(|nth| list(&mut dossier, nth));
        let former =
            |end| HubsInUse::review(&records, &dossier.now(), |op| op < end, 0).former().count();
        assert_eq!([known_to_all, dossier.graph().end()].map(former), [1, 0]);
    }

    #[test]
    fn an_admin_cannot_use_up_the_room_for_former_hubs_ahead_of_one_that_his_senior_lists() {
        let [ann, cat] = [1, 2].map(|byte| Signer::from_seed([byte; 32]));
        let admins = vec![ann.key(), cat.key()];
        let founding = Founding { admins, ..Founding::sole(ann.key(), [7; 32]) };
        let (mut dossier, folder) =
            (Dossier::create(founding, &ann, 0).unwrap(), tempfile::tempdir().unwrap());
        let records = Home::open(folder.path()).unwrap().dossier_records(&dossier.id().0);
        let address = |nth: usize| format!("https://{nth}.example.org");
        for (nth, lister) in [&cat; limits::HUBS].into_iter().chain([&ann]).enumerate() {
            for (admin, is_listed) in [(lister, true), (&cat, false)] {
                let edit = dossier.now().set(Setting::Hub(address(nth), is_listed));
                let mut author = dossier.author(admin, 0);
                author.edit(&edit).unwrap();
                author.seal().unwrap().commit();
                HubsInUse::review(&records, &dossier.now(), |_| false, 0);
            }
        }
        let former = Vec::from_iter(HubsInUse::load(&records).former());
        assert_eq!(former.len(), limits::HUBS);
        assert!(former.contains(&address(limits::HUBS).parse().unwrap()));
    }

    #[test]
    fn a_former_hub_is_overdue_after_thirty_days_or_if_the_clock_is_set_that_far_back() {
        let at_s = 100 * FORMER_HUB_S;
        let hub = InUse { address: "https://relay.example.org".into(), dropped_at_s: Some(at_s) };
        let beyond_s = FORMER_HUB_S + 1;
        let times = [at_s - beyond_s, at_s + FORMER_HUB_S, at_s + beyond_s];
        assert_eq!(times.map(|now_s| hub.is_overdue(now_s)), [true, false, true]);
    }
}
