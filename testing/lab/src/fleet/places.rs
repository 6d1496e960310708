//! Which machine runs whose peer.

use anyhow::{Result, ensure};

use super::Cast;

/// The dossier whose members have the roomy machines, if there are any.
pub const SAMPLE: usize = 1;

/// Where a peer runs.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    /// On which machine.
    pub machine: usize,
    /// How many come before it there.
    pub rank: usize,
    /// Whether that machine holds only the sample.
    pub is_roomy: bool,
}

/// Deals the people out in turn. The roomy machines lie evenly among the rest, and so share their sites and faults.
pub fn assign(cast: &Cast, machines: usize, roomy: usize) -> Result<Vec<Place>> {
    ensure!(roomy < machines, "--roomy must be less than the number of --hosts");
    let (spacious, crowded): (Vec<usize>, Vec<usize>) =
        (0..machines).partition(|it| it * roomy % machines < roomy);
    let mut dealt = [0, 0];
    let places = cast.dossiers_of.iter().map(|dossiers| {
        let is_roomy = roomy > 0 && dossiers.contains(&SAMPLE);
        let among = if is_roomy { &spacious } else { &crowded };
        let turn = dealt[usize::from(is_roomy)];
        dealt[usize::from(is_roomy)] += 1;
        Place { machine: among[turn % among.len()], rank: turn / among.len(), is_roomy }
    });
    Ok(places.collect())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::fleet::{Plan, Workload};

    #[test]
    fn the_sample_has_the_roomy_machines_to_itself() -> Result<()> {
        let plan = Plan::new(Workload { roomy: 38, ..Workload::in_proportion(1, 4000)? }, 163)?;
        let machines_of = |is_sample| {
            let people = plan.cast.dossiers_of.iter().zip(&plan.places);
            let people = people.filter(|(dossiers, _)| dossiers.contains(&SAMPLE) == is_sample);
            BTreeSet::from_iter(people.map(|(_, place)| place.machine))
        };
        let (roomy, crowded) = (machines_of(true), machines_of(false));
        assert_eq!((roomy.len(), crowded.len()), (38, 125));
        assert!(roomy.is_disjoint(&crowded));
        let ports = BTreeSet::from_iter(plan.places.iter().map(|it| (it.machine, it.rank)));
        assert_eq!(ports.len(), 4000);
        Ok(())
    }
}
