//! A cooperative's hubs, which are given once, and over which new dossiers spread.

use tideline_core::Key;
use tideline_store::record;

use crate::{
    ChangeHubs, Problem, Service,
    hubs::{Hubs, place_of},
};

/// The most hubs in a pool.
const POOLED_HUBS: usize = 64;

/// The hubs among which this person's new dossiers are placed.
pub async fn pool(service: &Service) -> Result<Hubs, Problem> {
    let saved = service.peer.home().records().get(record::HUB_POOL)?.unwrap_or_default();
    Ok(Hubs { hubs: String::from_utf8_lossy(&saved).lines().map(String::from).collect() })
}

/// Adds and removes hubs, and answers with the new pool. Dossiers that exist keep theirs.
pub async fn change_pool(service: &Service, change: ChangeHubs) -> Result<Hubs, Problem> {
    let before = pool(service).await?.hubs;
    let hubs = change.applied_within(&before, ("the pool", POOLED_HUBS), "`tideline pool`")?;
    let (records, lines) = (service.peer.home().records(), hubs.join("\n"));
    let save = move || records.put(record::HUB_POOL, lines.as_bytes());
    tokio::task::spawn_blocking(save).await.map_err(Problem::unexpected)??;
    Ok(Hubs { hubs })
}

/// Two of a pool for a new dossier, on different machines if it has such. Every founder's dossiers
/// spread evenly, with nobody to keep count.
pub(crate) fn place(mut pool: Vec<String>, founder: Key, name: &str) -> Vec<String> {
    let rank = |hub: &String| {
        *blake3::keyed_hash(&founder.0, format!("{hub} {name}").as_bytes()).as_bytes()
    };
    pool.sort_by_cached_key(rank);
    let machine = |hub: &String| place_of(hub).rsplit_once(':').map(|(host, _)| host.to_owned());
    if let [first, rest @ ..] = &mut pool[..] {
        rest.sort_by_key(|hub| machine(hub) == machine(first));
    }
    pool.truncate(2);
    pool
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn dossiers_spread_evenly_and_never_have_both_hubs_on_one_machine() {
        let pool =
            Vec::from_iter((0..6).map(|nth| format!("https://192.0.2.{}:{}/", nth / 2, 500 + nth)));
        let mut counts = BTreeMap::<String, u32>::new();
        for nth in 0..3000 {
            let hubs = place(pool.clone(), Key([1; 32]), &format!("Case {nth}"));
            assert_ne!(hubs[0][..17], hubs[1][..17]);
            hubs.into_iter().for_each(|hub| *counts.entry(hub).or_default() += 1);
        }
        assert!(
            counts.len() == 6 && counts.values().all(|it| (900..1100).contains(it)),
            "{counts:?}"
        );
    }
}
