//! Waiting for the work that colleagues' reports name, so that a copy without it is no whole backup.
//!
//! They post what others lack before they report. So this is work that a hub has hidden, that a quota or a
//! full hub has kept out, or that its holder may not send yet.

use std::collections::BTreeMap;

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
    graph::Name,
};
use tideline_sync::{Access, Disk, Replica};

use crate::{
    Mailbox,
    label::{Report, decode_names},
    limits,
};

/// Some of what each colleague's latest report named, and was not here.
#[derive(Clone, Debug, Default)]
pub(crate) struct Reported(BTreeMap<Key, Named>);

#[derive(Clone, Debug, Default)]
struct Named {
    tips: Vec<Name>,
    /// The excluded work that is within its allowance.
    spare: Vec<Name>,
}

impl Reported {
    /// Takes a report in place of its poster's last. Any one name shows that work is missing, so it keeps a few.
    pub fn note<D: Disk>(&mut self, replica: &Replica<D>, poster: Key, report: &Report) {
        let some = |names: &[Name], is_awaited: &dyn Fn(&Name) -> bool| {
            let lacking = names.iter().filter(|it| !replica.holds(it) && is_awaited(it));
            Vec::from_iter(lacking.take(limits::AWAITED_OF_A_REPORT).copied())
        };
        let tips = some(&report.tips, &|it| replica.may_count(it));
        self.0.insert(poster, Named { tips, spare: some(&report.spare, &|_| true) });
    }

    /// Stops waiting for what counts of the report of a poster who has since shown that all of that is here.
    pub fn forget(&mut self, poster: Key) {
        self.0.entry(poster).and_modify(|it| it.tips.clear());
    }

    /// Forgets what has come.
    pub fn review<D: Disk>(&mut self, replica: &Replica<D>) {
        self.0.retain(|_, Named { tips, spare }| {
            [&mut *tips, &mut *spare]
                .into_iter()
                .for_each(|it| it.retain(|name| !replica.holds(name)));
            !(tips.is_empty() && spare.is_empty())
        });
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_list(&Vec::from_iter(&self.0), |(poster, named), out| {
            out.put(&poster.0);
            out.put_list(&named.tips, Name::encode);
            out.put_list(&named.spare, Name::encode);
        });
    }

    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let named = |from: &mut Reader| {
            Ok::<_, Malformed>((
                Key::decode(from)?,
                Named { tips: decode_names(from)?, spare: decode_names(from)? },
            ))
        };
        Ok(Self(from.list(usize::MAX, "a mailbox's record", named)?.into_iter().collect()))
    }
}

impl Mailbox {
    /// Some of the operations that members have reported holding and that are not here, each with that member.
    /// Excluded work is among them only while this copy would take it.
    pub fn reported_work<D: Disk>(&self, replica: &Replica<D>) -> Vec<(Key, Name)> {
        let of_members =
            self.reported.0.iter().filter(|it| replica.access(*it.0) == Access::Member);
        let named = of_members.flat_map(|(&by, Named { tips, spare })| {
            let tips = tips.iter().filter(|it| replica.may_count(it));
            tips.chain(spare.iter().filter(|it| replica.has_room_for_excluded(it)))
                .map(move |&it| (by, it))
        });
        named.filter(|(_, name)| !replica.holds(name)).collect()
    }

    /// Stops waiting for what counts of the reports of those who are connected and in sync. They have lost that since.
    pub(crate) fn forget_reports_of_those_in_sync<D: Disk>(
        &mut self,
        replica: &Replica<D>,
    ) -> bool {
        let is_in_sync = |key| replica.has_shown_the_same(key);
        let in_sync =
            self.reported.0.iter_mut().filter(|it| !it.1.tips.is_empty() && is_in_sync(*it.0));
        in_sync.map(|it| it.1.tips.clear()).count() > 0
    }
}
