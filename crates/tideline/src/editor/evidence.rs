//! A version as a file that a stranger can check.
//!
//! A signature proves all of its author's edits up to it, and a peer keeps only some. A named version
//! carries those that it needs, unless an earlier release named it. Of any other, the user signs afresh
//! where it ends. A colleague's edits can be proved only with those up to the next signature, so these
//! go into the file only if the user has asked for that.
//!
//! The address of a hub is a password, so the file has only its hash.

use std::collections::BTreeSet;

use serde::Deserialize;
use tideline_core::{Dossier, graph::Cut};
use utoipa::IntoParams;

use crate::{
    Damage, Kind, Person, Problem, Service, Viewed, bundle, count, hubs, service::Desk,
    timeline::Timeline,
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Disclosure {
    /// Include the later edits without which the version cannot be proved here.
    #[serde(default)]
    #[param(required = false)]
    with_later_edits: bool,
    /// Make the file though it gives away a hub that is in use, which an earlier release listed.
    #[serde(default)]
    #[param(required = false)]
    with_hub_passwords: bool,
}

/// A bundle that `tideline verify` can check by itself: a version and all its history, excluded
/// work included.
pub async fn evidence(
    service: &Service,
    dossier: &str,
    version: String,
    disclosure: Disclosure,
) -> Result<Viewed<Vec<u8>>, Problem> {
    let peer = service.peer.clone();
    let limit = |desk: &mut Desk| Ok(desk.open.shareable()?.zip(Damage::of(desk.open)));
    let limit = service.with(dossier, limit).await?;
    let pack = move |timeline: &Timeline| {
        timeline.require_whole()?;
        let (version, mut copy) = (timeline.find(&version)?, timeline.dossier.clone());
        if !disclosure.with_hub_passwords {
            require_no_password(&copy, &version)?;
        }
        copy.withhold_hubs();
        copy.prove_own_ends(peer.signer(), &version);
        // A branch that ends where a fork leaves it needs no signature there, since the fork's proves it.
        // A provable history would run on past that end, so the version is first tried as it is.
        if limit.as_ref().is_none_or(|(shareable, _)| shareable.covers(&version))
            && let Ok(exact) = bundle::of_version(&copy, &version)
        {
            return Ok(exact);
        }
        let mut provable = Cut::default();
        copy.graph().add_provable_history(&mut provable, version.tips(copy.graph()));
        // Like any bundle, it could be passed on to someone whose removal is missing.
        if let Some((_, damage)) =
            limit.clone().filter(|(shareable, _)| !shareable.covers(&provable))
        {
            return Err(damage.into());
        }
        if !version.covers(&provable) && !disclosure.with_later_edits {
            return Err(refusal(&copy, &version, &provable));
        }
        if !disclosure.with_hub_passwords {
            require_no_password(&copy, &provable)?;
        }
        bundle::of_version(&copy, &provable)
    };
    service.view_past(dossier, pack).await
}

/// Fails if a version holds the whole address of a hub that is still listed, in a form that its
/// signatures cover.
fn require_no_password(dossier: &Dossier, version: &Cut) -> Result<(), Problem> {
    let mut exposed = dossier.now().exposed_hubs();
    exposed.retain(|&it| dossier.now().hubs().any(|listed| listed == it) && hubs::has_password(it));
    if !exposed.is_empty() {
        exposed = &exposed & &dossier.at(version.clone()).exposed_hubs();
    }
    let Some(address) = exposed.first() else { return Ok(()) };
    let cause = format!(
        "no file was made, since it would give its reader the password of the hub at {}, which an \
         earlier version of Tideline signed into the history",
        hubs::place_of(address)
    );
    let hint =
        "have an admin replace that hub with one that has a new address, or include the password";
    Err(Kind::Conflict.because(cause, hint))
}

fn refusal(dossier: &Dossier, version: &Cut, provable: &Cut) -> Problem {
    let (view, graph) = (dossier.now(), dossier.graph());
    let authors =
        BTreeSet::from_iter(provable.branches_beyond(version).map(|it| graph.branch(it).author));
    let names = Vec::from_iter(authors.iter().take(3).map(|&it| Person::of(&view, it).to_string()));
    let cause = format!(
        "no file was made, since this computer can prove that version only together with {} by {}{}",
        count(provable.count_beyond(graph, version), "later edit"),
        names.join(", "),
        if authors.len() > names.len() { " and others" } else { "" },
    );
    Kind::Conflict.because(cause, "choose another version, or include the later edits")
}
