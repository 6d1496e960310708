//! Holding former members' packs for a while, in case a member's pack turns out to build on them.
//!
//! A member who has not heard of a removal believes the removed poster's labels, and leaves her work out
//! of his own parcels. A recipient who knows better has declined that work, or shuns its poster. So when
//! a visit [goes back](crate::spared) for an ancestor, it keeps such packs at hand, and takes those that
//! a member's pack needs as if he had relayed them. It fetches a little of anyone's, and far more of the logs that
//! his pack names, whoever posted them. Only what is in that pack's past is stored or charged for.

use tideline_core::limits::PACK_WORK;
use tideline_sync::{Access, Disk, Incoming};

use crate::{
    collecting::Collector,
    label::Label,
    limits,
    sealer::{Body, Received, Unsealed},
};

/// The former members' packs that one visit has met and not taken.
#[derive(Debug, Default)]
pub(crate) struct Disowned {
    parcels: Vec<Received>,
    /// What has been downloaded for this, of any use or none, and the work of those that are kept.
    cost: Cost,
    /// The same for the logs that a member's pack names, which have a far larger budget.
    sought_cost: Cost,
    /// The work of reading them for one member's pack after another.
    spent_work: u64,
}

#[derive(Debug, Default)]
struct Cost {
    bytes: usize,
    work: u64,
}

impl Disowned {
    /// Keeps a parcel that has been tried, if it is such a pack and there is room.
    pub fn keep<D: Disk>(&mut self, collector: &mut Collector<D>, parcel: Received) {
        if !collector.mailbox.spared.wants(parcel.ends())
            || collector.replica.access(parcel.poster) == Access::Member
            || self.parcels.iter().any(|it| it.serial == parcel.serial)
        {
            return;
        }
        let is_sought = collector.mailbox.spared.seeks(parcel.ends());
        let (cost, most_work) = match is_sought {
            true => (&mut self.sought_cost, limits::SOUGHT_WORK),
            false => (&mut self.cost, limits::DISOWNED_WORK),
        };
        cost.bytes += parcel.size_bytes;
        let pack = untaken_pack(collector, &parcel).filter(|it| cost.work + it.work() <= most_work);
        cost.work += pack.map_or(0, Incoming::work);
        let links = pack.filter(|_| is_sought).map(|it| collector.lacking(&it.linked_edits()));
        let spared = &mut collector.mailbox.spared;
        spared.seek(&links.unwrap_or_default());
        spared.has_enough_disowned = self.cost.bytes > limits::REMOVED_POSTER_BYTES;
        spared.has_enough_sought = self.sought_cost.bytes > limits::SOUGHT_BYTES
            || self.sought_cost.work + PACK_WORK > limits::SOUGHT_WORK;
        if pack.is_some() {
            let place = self.parcels.partition_point(|it| it.serial < parcel.serial);
            self.parcels.insert(place, parcel);
        }
    }

    /// Takes those that the pack of a member's parcel builds on, if it lacks nothing else.
    pub fn take_past_of<D: Disk>(&mut self, collector: &mut Collector<D>, parcel: &Received) {
        let is_needed = |it: &Unsealed| matches!(it.label, Label::Pack { is_needed: true, .. });
        if self.parcels.is_empty() || !parcel.contents.as_ref().is_some_and(is_needed) {
            return;
        }
        self.parcels.retain(|it| untaken_pack(collector, it).is_some());
        let Some(pack) = untaken_pack(collector, parcel) else { return };
        if self.spent_work <= limits::DISOWNED_SEARCH_WORK {
            self.spent_work += self.work();
            let offer = self.parcels.iter().filter_map(frame);
            collector.replica.take_posted_past(parcel.poster, pack, offer, collector.now);
        }
    }

    fn work(&self) -> u64 {
        self.parcels.iter().filter_map(frame).map(Incoming::work).sum()
    }
}

/// A parcel's pack, if it brings anything new and the removals that it names are known.
fn untaken_pack<'p, D: Disk>(
    collector: &Collector<D>,
    parcel: &'p Received,
) -> Option<&'p Incoming> {
    frame(parcel).filter(|_| collector.brings_news(parcel) && !collector.lacks_removals(parcel))
}

fn frame(parcel: &Received) -> Option<&Incoming> {
    match &parcel.contents {
        Some(Unsealed { body: Body::Checked(frame), .. }) => Some(frame),
        _ => None,
    }
}
