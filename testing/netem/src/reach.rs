//! Who can reach whom.

use std::collections::{HashMap, HashSet};

use crate::Host;

/// Three independent barriers. A packet must pass them all.
#[derive(Debug, Default)]
pub(crate) struct Reach {
    pub(crate) isolated: HashSet<Host>,
    /// A host on no side reaches every side.
    pub(crate) sides: HashMap<Host, usize>,
    /// If present, two hosts must share one of these groups.
    pub(crate) groups: Option<Vec<HashSet<Host>>>,
}

impl Reach {
    pub(crate) fn connects(&self, from: Host, to: Host) -> bool {
        let is_isolated = self.isolated.contains(&from) || self.isolated.contains(&to);
        let sides = self.sides.get(&from).zip(self.sides.get(&to));
        let is_parted = sides.is_some_and(|(ours, theirs)| ours != theirs);
        let holds_both = |group: &HashSet<Host>| group.contains(&from) && group.contains(&to);
        let is_allowed = self.groups.as_ref().is_none_or(|groups| groups.iter().any(holds_both));
        is_allowed && !is_isolated && !is_parted
    }
}
