//! Checking a history from nothing: every id recomputed, every signature verified.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Exhibit, Key, Notice, Op, Pack, Refusal, View, graph::Cut};
use tideline_node::blob_id;
use utoipa::ToSchema;

use super::bundle::{self, Bundle, Extent};
use crate::{Kind, Person, Problem, Service, Standing, service::Desk};

const REVOCATIONS_LISTED: usize = 100;
/// Each takes a walk through its history.
const VERSIONS_LISTED: usize = 5;

/// What no check of a history can show.
const UNPROVEN: [&str; 3] = [
    "that nothing is left out: a revocation that is not in it could exclude work that counts in it",
    "when anything was done: times are their authors' claims, and are not signed",
    "who holds each key, or that this is the dossier you mean: compare keys and its id with a member",
];

/// A history in which every hash and signature is good.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Verified {
    /// The dossier's id.
    pub dossier: String,
    /// The digest of what it shows.
    pub digest: String,
    /// How many operations it has.
    pub operations: u32,
    /// How many of them are excluded.
    pub excluded: usize,
    /// Who signed them.
    pub authors: Vec<Contribution>,
    /// The exhibits that it lists, deleted or not.
    pub exhibits: Vec<ListedExhibit>,
    /// How much of the history it says that it is.
    pub extent: Extent,
    /// The named version that it is exactly. Failing that, if it is a part, the last few that it holds.
    pub versions: Vec<HeldVersion>,
    /// What the check cannot prove, each to follow the words "This does not prove".
    pub unproven: Vec<String>,
    /// For a file whose dossier is here too, what it lacks.
    pub omissions: Option<Omissions>,
    /// What was wrong with this peer's file of the dossier, which it has now written again from memory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mended: Option<String>,
}

/// A named version in a history. Its name is signed, and is no mere label on the file.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HeldVersion {
    /// The id of the edit that named it.
    pub id: String,
    /// Its name.
    pub name: String,
    /// Who named it.
    pub author: Person,
    /// How many operations of the history are not in that version.
    pub others: usize,
}

/// An exhibit that a history lists.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ListedExhibit {
    /// Its name.
    pub name: String,
    /// The hash and size of its ciphertext, by which a bundle carries it.
    pub blob: String,
}

/// One author's part in a history.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Contribution {
    /// Who.
    pub person: Person,
    /// Where they stand at its end.
    pub standing: Option<Standing>,
    /// How many operations they signed.
    pub operations: usize,
}

/// How a file differs from this peer's own copy of its dossier.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Omissions {
    /// How many revocations are here and not in the file.
    pub lacked_revocations: usize,
    /// The first hundred of them, beginning with those that stand.
    pub revocations: Vec<LackedRevocation>,
    /// How many other permission operations are here and not in the file.
    pub lacked_others: usize,
}

/// A revocation that a file leaves out.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LackedRevocation {
    /// Its id.
    pub op: String,
    /// Who signed it.
    pub author: Person,
    /// Whom it removes.
    pub who: Person,
    /// Whether it stands here.
    pub stands: bool,
}

/// Checks that the disk holds a dossier, rebuilds it from its operations alone, and checks that it
/// shows what this peer shows.
pub async fn verify_dossier(service: &Service, dossier: &str) -> Result<Verified, Problem> {
    let inspection = service.with(dossier, |desk| Ok(desk.open.disk_inspection())).await?;
    let is_sound = service.aside(inspection).await?;
    let mended = service.with(dossier, move |desk| Ok(desk.open.check_disk(is_sound)?)).await?;
    let extent = |desk: &mut Desk| desk.require_sound().map(|()| Extent::of(desk));
    let (copy, extent) = service.whole_copy_and(dossier, extent).await?;
    service.require_sound_exhibits(copy.clone()).await?;
    let check = move || {
        let extent = extent(&copy);
        let bytes =
            bundle::between(&copy, Cut::default(), &copy.graph().whole(), extent, Vec::new())?;
        let verified = describe(&rebuild(&Bundle::decode(&bytes)?)?, extent);
        if verified.digest != copy.now().digest().to_string() {
            let cause = "this peer shows something other than its operations say";
            return Err(Kind::Failed.because(cause, "restart it, and please report this"));
        }
        Ok(Verified { mended, ..verified })
    };
    service.aside(check).await?
}

/// Checks a bundle by itself, of any dossier, and then compares it with the copy here if there is
/// one.
pub async fn verify_bundle(service: &Service, bytes: Bytes) -> Result<Verified, Problem> {
    let id = Bundle::decode(&bytes)?.dossier;
    let (mut ours, mut uncompared) = (None, None);
    if service.peer.dossiers().contains(&id) {
        // A backup is most needed when the copy here cannot be read.
        match service.copy(&id.to_string()).await {
            Ok(copy) => ours = Some(copy),
            Err(Problem { cause, .. }) => {
                uncompared = Some(format!("that it has the revocations of your own copy: {cause}"));
            }
        }
    }
    let check = move || {
        let bundle = Bundle::decode(&bytes)?;
        let file = rebuild(&bundle)?;
        let omissions = ours.map(|ours| compare(&file, &ours));
        let mut verified = Verified { omissions, ..describe(&file, bundle.extent) };
        verified.unproven.extend(uncompared);
        Ok(verified)
    };
    service.aside(check).await?
}

fn compare(file: &Dossier, ours: &Dossier) -> Omissions {
    // These include the removals of which only word has come.
    let (view, permissions) = (ours.now(), ours.permissions());
    let (ledger, id) = (permissions.ledger, |entry| permissions.ledger.id(entry));
    let lacked = ledger.entries().filter(|&entry| file.graph().ledger().find(id(entry)).is_none());
    let redone = tideline_node::redone_notices(ours);
    let lacked = lacked.filter(|&entry| !redone.contains(&id(entry)));
    let (mut revocations, others): (Vec<_>, Vec<_>) =
        lacked.partition(|&entry| ledger.is_revocation(entry));
    revocations.sort_by_key(|&entry| !permissions.roster.stands(entry));
    let describe = |&entry| {
        Some(LackedRevocation {
            op: id(entry).to_string(),
            author: Person::of(&view, ledger.get(entry).author),
            who: Person::of(&view, ledger.get(entry).who()?),
            stands: permissions.roster.stands(entry),
        })
    };
    Omissions {
        lacked_revocations: revocations.len(),
        revocations: revocations.iter().filter_map(describe).take(REVOCATIONS_LISTED).collect(),
        lacked_others: others.len(),
    }
}

/// The dossier that a bundle holds by itself.
pub(super) fn rebuild(bundle: &Bundle) -> Result<Dossier, Problem> {
    if !Notice::verify_all(bundle.dossier, &bundle.notices) {
        return Err(unsound(Refusal::BadSignature));
    }
    let mut dossier = Dossier::new(bundle.dossier);
    for pack in &bundle.packs {
        let pack = Pack::decode(pack).map_err(|error| unsound(error.into()))?;
        dossier.stage(&pack.verify().map_err(unsound)?).map_err(unsound)?.commit();
    }
    if dossier.graph().ledger().is_empty() {
        return Err(unsound(Refusal::MissingAncestor));
    }
    Ok(dossier)
}

pub(crate) fn unsound(refusal: Refusal) -> Problem {
    let hint = "it was damaged or tampered with; get a fresh copy from a member";
    Kind::Invalid.because(format!("the history does not verify: {refusal}"), hint)
}

fn describe(dossier: &Dossier, extent: Extent) -> Verified {
    let (view, mut signed) = (dossier.now(), BTreeMap::<Key, usize>::new());
    for (_, branch) in dossier.graph().branches() {
        *signed.entry(branch.author).or_default() += branch.seqs.len();
    }
    let contribution = |(author, operations)| Contribution {
        person: Person::of(&view, author),
        standing: view.roster().standing(author).map(Standing::from),
        operations,
    };
    let listed =
        |it: Exhibit| ListedExhibit { blob: blob_id(&it.attachment).to_string(), name: it.name };
    Verified {
        exhibits: view.exhibits().into_iter().map(listed).collect(),
        dossier: dossier.id().to_string(),
        digest: view.digest().to_string(),
        operations: dossier.graph().end().0,
        excluded: view.excluded_count(),
        authors: signed.into_iter().map(contribution).collect(),
        extent,
        versions: versions_in(&view, extent),
        unproven: UNPROVEN.map(String::from).into(),
        omissions: None,
        mended: None,
    }
}

fn versions_in(view: &View, extent: Extent) -> Vec<HeldVersion> {
    let (graph, named) = (view.graph(), Vec::from_iter(view.named_versions()));
    let describe = |(op, name): (Op, &str)| HeldVersion {
        id: graph.id(op).to_string(),
        name: name.into(),
        author: Person::of(view, graph.author(op)),
        others: graph.whole().count_beyond(graph, &graph.history([op])),
    };
    // Only the very last operation can have all the rest in its past.
    match named.last().filter(|it| it.0.0 + 1 == graph.end().0).copied().map(describe) {
        Some(exact) if exact.others == 0 => vec![exact],
        _ if extent == Extent::Part => {
            named.into_iter().rev().take(VERSIONS_LISTED).map(describe).collect()
        }
        _ => Vec::new(),
    }
}
