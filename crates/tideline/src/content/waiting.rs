//! How much excluded and stranded work waits for the user to restore or dismiss it.
//!
//! The editor asks after every change. Work that is set aside, or was stranded before a move, is slow to
//! read, so its share of the count is kept until something changes that bears on it.

use tideline_core::Dossier;
use tideline_store::{Records, record};

use super::{
    dismissed::Dismissed,
    excluded::{self, PassageCount},
    recovery::Recovery,
    stranded::{Stranded, StrandedPassage},
};
use crate::{Problem, Service, Viewed, service::Desk};

/// How many excluded and stranded passages and exhibits are neither restored nor dismissed.
pub async fn count_waiting(
    service: &Service,
    dossier: &str,
) -> Result<Viewed<PassageCount>, Problem> {
    let survey = |desk: &mut Desk| {
        let set_aside = desk.open.manifest().absent_operations(desk.dossier().graph());
        Ok((desk.open.records(), set_aside, desk.open.inheritance().is_some()))
    };
    let (records, set_aside, was_moved) = service.with(dossier, survey).await?;
    let (stranded, own_records) = (Stranded::read(service, dossier).await?, records.clone());
    let count = move |dossier: &Dossier| {
        let passages =
            if stranded.is_empty() { Vec::new() } else { stranded.passages(dossier, None)? };
        let excluded = excluded::waiting(dossier, &Dismissed::load(&own_records));
        Ok((excluded, stranded_waiting(dossier, &own_records, passages).len()))
    };
    let Viewed { value: (loaded, stranded), flaw } = service.view(dossier, count).await?;
    let mut passages = loaded + stranded;
    if set_aside > 0 || was_moved {
        let circumstances = [set_aside, Dismissed::load(&records).len()].map(|it| it as u32);
        passages += waiting_elsewhere(service, dossier, circumstances, loaded).await?;
    }
    Ok(Viewed { value: PassageCount { passages }, flaw })
}

/// How many of the user's passages that were stranded before a move are neither restored nor dismissed.
/// They are in the earlier dossier's backups, and in none of this one's.
pub async fn count_stranded_before_move(
    service: &Service,
    dossier: &str,
) -> Result<Viewed<PassageCount>, Problem> {
    let (earlier, records) =
        (service.stranded_before_move(dossier, None).await?, service.records(dossier).await?);
    let count = move |dossier: &Dossier| {
        Ok(PassageCount {
            passages: stranded_waiting(dossier, &records, earlier.passages(dossier)).len(),
        })
    };
    service.view(dossier, count).await
}

/// Has the next count read everything again, since something has been restored.
pub(super) fn forget_count(records: &Records) {
    _ = records.remove(record::WAITING_ELSEWHERE);
}

/// How many passages wait besides the `loaded` ones. The record has its `circumstances`, and then the answer.
async fn waiting_elsewhere(
    service: &Service,
    dossier: &str,
    circumstances: [u32; 2],
    loaded: usize,
) -> Result<usize, Problem> {
    let (records, key) =
        (service.records(dossier).await?, circumstances.map(u32::to_le_bytes).concat());
    let kept = records.get(record::WAITING_ELSEWHERE).ok().flatten().unwrap_or_default();
    if let Some(count) = kept.strip_prefix(&key[..]).and_then(|it| it.try_into().ok()) {
        return Ok(u32::from_le_bytes(count) as usize);
    }
    let earlier = service.stranded_before_move(dossier, None).await?;
    let count = move |whole: &Dossier| {
        let count = excluded::waiting(whole, &Dismissed::load(&records)).saturating_sub(loaded)
            + stranded_waiting(whole, &records, earlier.passages(whole)).len();
        _ = records
            .put(record::WAITING_ELSEWHERE, &[&key[..], &(count as u32).to_le_bytes()].concat());
        Ok(count)
    };
    Ok(service.view_whole(dossier, count).await?.value)
}

/// Those of some stranded passages that restoring would bring back, unless they are dismissed.
pub(super) fn stranded_waiting(
    dossier: &Dossier,
    records: &Records,
    passages: Vec<StrandedPassage>,
) -> Vec<StrandedPassage> {
    if passages.is_empty() {
        return passages;
    }
    let (mut all, dismissed) =
        (Recovery::unrestored(dossier, records, passages), Dismissed::load(records));
    all.retain(|it| {
        (it.withheld.is_none() || it.change_to_make().is_some()) && !dismissed.contains_stranded(it)
    });
    all
}
