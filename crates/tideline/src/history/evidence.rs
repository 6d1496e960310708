//! Reading a file of evidence. That never changes a member's copy, and deletes nothing.

use bytes::Bytes;
use tideline_core::{Dossier, OpId, Pack};
use tideline_node::OpenDossier;

use super::{
    bundle::{Bundle, Extent},
    verify::rebuild,
};
use crate::{Kind, Problem, Service};

/// Whether a bundle is evidence: a part that builds on nothing. Up to 0.4.0, what someone lacked had the same extent.
pub(super) fn is_evidence(bundle: &Bundle) -> bool {
    let first = || Pack::decode(bundle.packs.first()?).ok()?.verify().ok();
    bundle.extent == Extent::Part
        && first().is_some_and(|it| it.permission_ids().any(|id| id == bundle.dossier))
}

/// Checks a file of evidence, and says whether it has anything for this home. If so, the copy is now set apart for it.
pub(super) async fn make_way(service: &Service, id: OpId, file: Bytes) -> Result<bool, Problem> {
    let file: Dossier = service.aside(move || rebuild(&Bundle::decode(&file)?)).await??;
    let (graph, me) = (file.graph(), service.peer.key());
    let tips = Vec::from_iter(graph.whole().tips(graph).into_iter().map(|it| graph.name(it)));
    let is_for_outsiders = file.lacks_hubs() && graph.ledger().names(me);
    let decide = move |open: &mut OpenDossier| {
        if !is_for_outsiders && open.reserve_for_evidence()? {
            Ok(true)
        } else if tips.iter().all(|it| open.dossier().graph().locate(it).is_some()) {
            Ok(false)
        } else {
            let cause = "that file is evidence, which leaves out the hubs and word of removals, so it cannot \
                         go into a member's copy";
            Err(Kind::Conflict.because(cause, "join or sync instead, or read it in another home"))
        }
    };
    service.peer.with(id, decide).await?
}
