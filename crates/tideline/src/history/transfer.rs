//! Operations in and out by [bundle](crate::bundle), and waiting for them to come by any way.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_core::{
    Dossier, Refusal,
    graph::{Cut, Name},
};
use tideline_node::{Error, OpenDossier};
use utoipa::ToSchema;

use super::{
    bundle::{self, Bundle, Extent, StrandedPacks},
    evidence,
    verify::{rebuild, unsound},
};
use crate::{
    Kind, Problem, Service, Viewed,
    exhibits::spare_keys,
    lookup,
    service::{self, Desk},
    status::Detail,
};

/// What came of reading a bundle.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BundleRead {
    /// The id of its dossier.
    pub dossier: String,
    /// How many operations were new, and are now saved.
    pub added: u32,
    /// How many of the dossier's are held for want of an ancestor.
    pub held: usize,
    /// Whether the copy here is complete. A bundle of part of a history does not make it so.
    pub complete: bool,
}

/// Some operations, each by the `name` that signing it returned.
#[derive(Deserialize, ToSchema)]
pub struct Names {
    /// Each as `tips` or a signing gave it.
    pub names: Vec<String>,
}

/// Operations to wait for.
#[derive(Deserialize, ToSchema)]
pub struct Await {
    #[serde(flatten)]
    /// Their names.
    pub names: Names,
    /// How long to wait.
    pub timeout_ms: u64,
    /// Whether to pass over those that are among the excluded work which is set aside.
    #[serde(default)]
    pub unless_set_aside: bool,
}

/// What came of waiting for some operations.
#[derive(Serialize, ToSchema)]
pub struct Awaited {
    /// Whether all of them are saved and decided.
    pub held: bool,
}

/// All that a peer holds of a dossier at one instant.
#[derive(Serialize, ToSchema)]
pub struct Tips {
    /// The last operation on each branch of each author.
    pub names: Vec<String>,
    /// The digest of what they show, unless it was not asked for.
    pub digest: Option<String>,
}

/// Names all that is here, so that another peer can be asked to `await` it, or for what is
/// `missing`.
pub async fn tips(
    service: &Service,
    dossier: &str,
    detail: Detail,
) -> Result<Viewed<Tips>, Problem> {
    let list = move |dossier: &Dossier| {
        let digest = detail.wants_digest().then(|| dossier.now().digest().to_string());
        Ok(Tips { names: tips_of(dossier), digest })
    };
    service.view(dossier, list).await
}

/// The name of the last operation on each branch of each author.
pub(crate) fn tips_of(dossier: &Dossier) -> Vec<String> {
    let graph = dossier.graph();
    graph.whole().tips(graph).into_iter().map(|tip| service::spell(&graph.name(tip))).collect()
}

/// A bundle of the whole history.
pub async fn write_bundle(service: &Service, dossier: &str) -> Result<Vec<u8>, Problem> {
    let extent = |desk: &mut Desk| {
        desk.require_complete().map(|()| (Extent::of(desk), desk.open.awaited_by_backup()))
    };
    let (copy, (extent, awaited)) = service.whole_copy_and(dossier, extent).await?;
    let whole = copy.clone();
    let (copy, want) = service.shareable(dossier, copy).await?;
    let stranded = |desk: &mut Desk| Ok((desk.open.stranded_packs(), desk.open.records()));
    let ((on_disk, records), peer) = (service.with(dossier, stranded).await?, service.peer.clone());
    let pack = move || {
        let is_all = want.covers(&copy.graph().whole());
        let extent = if is_all { extent(&copy) } else { Extent::Damaged };
        let awaited = if extent == Extent::Behind { awaited } else { Vec::new() };
        let history = bundle::between(&copy, Cut::default(), &want, extent, awaited)?;
        let keys = spare_keys::unlisted(peer.home(), &whole)?.into_iter().map(spare_keys::to_carry);
        let on_disk = on_disk.into_iter().map(Ok).chain(keys).collect::<Result<_, _>>()?;
        let stranded = StrandedPacks::to_carry(on_disk, &records, copy.id(), peer.signer())?;
        // Until the loss is accepted, what followed it may be meant to be kept from someone removed.
        if stranded.is_empty() || extent == Extent::Damaged {
            return Ok(history);
        }
        Ok(Bundle { stranded, ..Bundle::decode(&history)? }.encode())
    };
    service.aside(pack).await?
}

/// A bundle of all but these operations and their past.
pub async fn missing(service: &Service, dossier: &str, names: Names) -> Result<Vec<u8>, Problem> {
    if service.with(dossier, |desk: &mut Desk| Ok(desk.open.is_evidence())).await? {
        let cause = "this copy was made from evidence, and is only for reading";
        return Err(Kind::Conflict.because(cause, "pass on the file of evidence itself"));
    }
    let (names, copy) = (names.parse()?, service.copy(dossier).await?);
    let (copy, want) = service.shareable(dossier, copy).await?;
    let pack = move || {
        let graph = copy.graph();
        let (held, mut have) =
            (Vec::from_iter(names.iter().filter_map(|it| graph.locate(it))), Cut::default());
        graph.add_history_without_walking(&mut have, &held);
        graph.add_history(&mut have, held);
        let extent = if want.covers(&graph.whole()) { Extent::Rest } else { Extent::Damaged };
        bundle::between(&copy, have, &want, extent, Vec::new())
    };
    service.aside(pack).await?
}

impl Service {
    /// `copy` and all that it holds. But while a removal is missing, a bundle holds nothing new,
    /// since whoever reads it could pass that on to the person removed.
    async fn shareable(&self, dossier: &str, copy: Dossier) -> Result<(Dossier, Cut), Problem> {
        let part =
            |desk: &mut Desk| Ok(desk.open.shareable()?.map(|it| (desk.dossier().clone(), it)));
        let whole = copy.graph().whole();
        Ok(self.with(dossier, part).await?.unwrap_or((copy, whole)))
    }
}

/// Takes in a bundle, with every check of a sync and none of its budgets.
pub async fn read_bundle(
    service: &Service,
    dossier: &str,
    bytes: Bytes,
) -> Result<BundleRead, Problem> {
    let id = service.find_or_await(dossier).await?;
    let classify = {
        let bytes = bytes.clone();
        move || Bundle::decode(&bytes).map(|it| evidence::is_evidence(&it))
    };
    let is_evidence = service.aside(classify).await??;
    let Bundle { dossier, extent, packs, mut notices, awaited, stranded } = Bundle::decode(&bytes)?;
    if dossier != id {
        let hint = "send it to the dossier whose id it holds";
        return Err(Kind::Invalid.because("that bundle is of another dossier", hint));
    }
    service.peer.expect(id);
    if extent.is_complete() {
        service.peer.discard_evidence(id).await?;
    } else if is_evidence && !evidence::make_way(service, id, bytes.clone()).await? {
        let state = |open: &mut OpenDossier| (open.report().held, open.is_complete());
        let (held, complete) = service.peer.with(id, state).await?;
        return Ok(BundleRead { dossier: id.to_string(), added: 0, held, complete });
    } else if !is_evidence && service.peer.with(id, |open| open.is_evidence()).await? {
        let cause = "the copy here was made from evidence, and takes no other part of the history";
        return Err(Kind::Conflict.because(cause, "join, or read a whole bundle, to replace it"));
    }
    // A whole copy passes each pack on as it is taken, so word of a removal in a later one must go first.
    if packs.len() > 1 && bundle::may_lack_notices(&bytes) {
        let whole = |open: &mut OpenDossier| open.is_complete().then(|| open.dossier().clone());
        if let Some(copy) = service.peer.with(id, whole).await? {
            let bytes = bytes.clone();
            let find =
                move || Bundle::decode(&bytes).map(|it| bundle::notices_within(copy, &it.packs));
            notices.splice(..0, service.aside(find).await??);
        }
    }
    if !service.peer.with(id, |open| open.import_notices(notices)).await? {
        return Err(unsound(Refusal::BadSignature));
    }
    let (mut is_whole, mut added) = (extent.is_complete() && !packs.is_empty(), 0);
    // A job for each pack, so that saves go on meanwhile.
    for pack in packs.into_iter().map(|pack| bytes.slice_ref(pack)) {
        let (is_applied, new) =
            service.peer.with(id, move |open| take_in(open, &pack, is_evidence)).await??;
        is_whole &= is_applied;
        added += new;
    }
    let records = service.peer.home().dossier_records(&id.0);
    stranded.into_iter().try_for_each(|packs| packs.keep(&records))?;
    if is_whole && extent == Extent::Behind {
        service.peer.with(id, move |open| open.await_as_backup_did(awaited)).await??;
    }
    let brings_rest = extent == Extent::Whole
        && (added > 0 || service.peer.with(id, |open| open.has_outgrown_backup()).await?);
    let awaits_it = move |open: &mut OpenDossier| {
        open.is_half_copy() || open.is_unmatched() || brings_rest && open.is_short_backup()
    };
    if is_whole && service.peer.with(id, awaits_it).await? {
        let tips = service.peer.with(id, |open| open.tips_of_half_copy()).await?;
        if service.aside(move || is_as_new_as(&bytes, &tips)).await? {
            service.peer.with(id, OpenDossier::note_rest_of_copy).await?;
            if brings_rest {
                service.peer.with(id, OpenDossier::note_rest_of_backup).await?;
            }
        }
    }
    let finish = move |open: &mut OpenDossier| {
        let is_first_copy = is_whole && !open.is_complete();
        if is_whole {
            open.complete_by_bundle()?;
        }
        Ok::<_, Error>((is_first_copy, open.report().held, open.is_complete()))
    };
    let (is_first_copy, held, complete) = service.peer.with(id, finish).await??;
    if is_first_copy {
        // The bundle's own files come next, so a failure must not end the restore. `follow` tries again.
        _ = service.bring_exhibits_along(id).await;
    }
    Ok(BundleRead { dossier: id.to_string(), added, held, complete })
}

/// Whether a bundle holds the `tips` of half a copy. An older one cannot be the rest of that copy.
fn is_as_new_as(bundle: &[u8], tips: &[Name]) -> bool {
    let Ok(file) = Bundle::decode(bundle).and_then(|it| rebuild(&it)) else { return false };
    tips.iter().all(|tip| file.graph().locate(tip).is_some())
}

/// Says whether the pack was applied, rather than held, and how many operations were new.
fn take_in(open: &mut OpenDossier, pack: &[u8], is_evidence: bool) -> Result<(bool, u32), Problem> {
    let before = open.dossier().graph().end();
    let imported = if is_evidence { open.import_evidence(pack) } else { open.import(pack) };
    let is_applied = imported.map_err(|error| match error {
        Error::Refused(refusal) => unsound(refusal),
        other => other.into(),
    })?;
    Ok((is_applied, open.dossier().graph().end().0 - before.0))
}

/// Answers the moment that some operations are all saved and decided here, or when time is up.
pub async fn await_operations(
    service: &Service,
    dossier: &str,
    Await { names, timeout_ms, unless_set_aside }: Await,
) -> Result<Awaited, Problem> {
    let id = service.find_or_await(dossier).await?;
    let mut wanted = names.parse()?;
    service.peer.expect(id);
    if unless_set_aside {
        // The manifest knows only which logs have work set aside, so that work itself is asked.
        let names = wanted.clone();
        let may_hold_any = move |open: &mut OpenDossier| {
            names.iter().any(|name| open.manifest().may_hold(open.dossier().graph(), name))
        };
        if service.peer.with(id, may_hold_any).await? {
            let whole = service.whole_copy(&id.to_string()).await?;
            wanted.retain(|name| whole.graph().locate(name).is_none());
        }
    }
    let mut has_all = move |open: &mut OpenDossier| {
        while wanted.pop_if(|name| open.dossier().graph().locate(name).is_some()).is_some() {}
        wanted.is_empty()
    };
    // However short the wait, what is here already is found.
    let (held, mut has_all) = service.peer.with(id, move |open| (has_all(open), has_all)).await?;
    if held {
        return Ok(Awaited { held });
    }
    let arrival = service.peer.until(id, move |open| has_all(open).then_some(()));
    let outcome = tokio::time::timeout(Duration::from_millis(timeout_ms), arrival).await;
    Ok(Awaited { held: outcome.ok().transpose()?.is_some() })
}

impl Names {
    fn parse(&self) -> Result<Vec<Name>, Problem> {
        self.names.iter().map(|name| lookup::name(name)).collect()
    }
}
