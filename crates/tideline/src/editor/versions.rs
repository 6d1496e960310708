//! Naming versions, and restoring a document to one.
//!
//! A request gives a version in any of the ways that [`crate::timeline`] lists.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Attachment, Author, Char, Choice, Document, Dossier, Edit, Exhibit, Key, Naming, Op, OpId,
    Refusal, Revision, Revival, Rewrite, Setting, Styling, View,
    appearance::is_same_name,
    graph::{Cut, Effect, Piece},
};
use utoipa::ToSchema;

use super::{
    claimed_times::ClaimedTimes, filing::plan_recovery, formats::pictures_of, history::find_in_any,
    way_back,
};
use crate::{
    Kind, Person, Problem, Service, Signed, Viewed, lookup, service::Desk, sharing::Limit,
    taken_names::TakenNames, timeline::Timeline,
};

/// A restoring settles marks so many times over, since one choice may sign marks for the next.
const SETTLING_ROUNDS: usize = 3;

/// A version of the whole dossier, as the person who named it saw it.
#[derive(Serialize, ToSchema)]
pub struct NamedVersion {
    id: String,
    name: String,
    /// How many operations this peer held once it had all of it.
    operations: u32,
    author: Person,
    claimed_at_s: Option<u32>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Versioning {
    /// Gives the present version this name.
    Name(String),
    /// Gives a name to what this peer showed when it held so many operations. It fails if the named
    /// version would have to hold anything later.
    Label {
        name: String,
        operations: u32,
        /// The `version` of that position, which is then used in place of the number.
        #[serde(default)]
        version: Option<String>,
    },
    /// Takes away the name of the version with this id or name. The version stays in the history.
    Unname(String),
    /// Makes a document read as it did, by new edits. Later versions stay in the history.
    Restore {
        document: String,
        version: String,
        /// The latest version that the user has seen. It fails if the document has changed since.
        #[serde(default)]
        seen: Option<String>,
    },
}

enum Plan {
    Name(Naming),
    Unname(Edit),
    /// With the edits that list it and its pictures again.
    Restore(Rewrite, Revival, Vec<Edit>, Restored),
}

/// A document that reads as it did in a version, as of some operation.
#[derive(Clone)]
struct Restored {
    root: Char,
    version: Cut,
    last: (Op, OpId),
}

/// The named versions, the latest first.
pub async fn named(
    service: &Service,
    dossier: &str,
    limit: Limit,
) -> Result<Viewed<Vec<NamedVersion>>, Problem> {
    let list = move |timeline: &Timeline| {
        let (dossier, count_after) = (timeline.dossier, timeline.counter());
        let (graph, view) = (dossier.graph(), dossier.now());
        let versions = limit.cut(graph, view.named_versions().collect(), |&(op, _)| op);
        let times = ClaimedTimes::in_graph(graph);
        let describe = |(op, name): (Op, &str)| NamedVersion {
            id: graph.id(op).to_string(),
            name: name.into(),
            operations: count_after(op),
            author: Person::of(&view, graph.author(op)),
            claimed_at_s: times.of(op),
        };
        Ok(Vec::from_iter(versions.into_iter().rev().map(describe)))
    };
    service.view_past(dossier, list).await
}

/// Names the present version, takes a name away, or restores a document.
pub async fn change(
    service: &Service,
    dossier: &str,
    request: Versioning,
) -> Result<Signed, Problem> {
    let sign = |desk: &mut Desk, plan: Plan| {
        if matches!(&plan, Plan::Name(it) if !it.is_current(desk.dossier(), desk.me())) {
            return Err(Kind::Conflict.because("the dossier has just changed", "try again"));
        }
        let first = desk.dossier().graph().end();
        let restored = plan.restored();
        desk.sign(|author| plan.sign(author))?;
        Ok((desk.signed(first), restored.map(|it| it.until(desk.dossier()))))
    };
    let (me, versions) = (service.peer.key(), request.versions());
    let seek = move |past: &Timeline| versions.iter().try_for_each(|it| past.find(it).map(drop));
    let order = service.load_past(dossier, seek).await?;
    let lost = match &request {
        Versioning::Restore { document, version, .. } => {
            lost_pictures(service, dossier, document.clone(), version.clone()).await?
        }
        _ => Vec::new(),
    };
    let plan = move |dossier: &Dossier| request.plan(&Timeline::new(dossier, &order), me, &lost);
    let (signed, mut restored) = service.plan_and_sign(dossier, plan, sign).await?;
    for _ in 0..SETTLING_ROUNDS {
        let Some(last) = restored else { break };
        // The text is restored by now. If this fails, some marks stay.
        restored = settle_marks(service, dossier, last).await.ok().flatten();
    }
    Ok(signed)
}

/// Settles marks that a restoring has overtaken, and says what to go on with if there were any.
async fn settle_marks(
    service: &Service,
    dossier: &str,
    restored: Restored,
) -> Result<Option<Restored>, Problem> {
    let plan = move |dossier: &Dossier| Ok((restored.choices(dossier), restored));
    let sign = |desk: &mut Desk, (choices, restored): (Vec<Choice>, Restored)| {
        if choices.is_empty() || !restored.is_latest(desk.dossier()) {
            return Ok(None);
        }
        desk.sign(|author| choices.iter().try_for_each(|it| author.choose(it).map(drop)))?;
        Ok(Some(restored.until(desk.dossier())))
    };
    service.plan_and_sign(dossier, plan, sign).await
}

impl Restored {
    fn until(self, dossier: &Dossier) -> Self {
        Self { last: last_of(dossier), ..self }
    }

    /// Whether nothing has come since. Whoever restored had not seen that, and has settled nothing about it.
    fn is_latest(&self, dossier: &Dossier) -> bool {
        self.last == last_of(dossier)
    }

    fn choices(&self, dossier: &Dossier) -> Vec<Choice> {
        match self.is_latest(dossier) {
            true => dossier.plan_keeping_restored(self.root, &self.version),
            false => Vec::new(),
        }
    }
}

/// The last operation to have arrived, with its id.
fn last_of(dossier: &Dossier) -> (Op, OpId) {
    let last = Op(dossier.graph().end().0 - 1);
    (last, dossier.graph().id(last))
}

impl Plan {
    fn restored(&self) -> Option<Restored> {
        if let Self::Restore(.., restored) = self { Some(restored.clone()) } else { None }
    }

    fn sign(self, author: &mut Author) -> Result<(), Refusal> {
        match self {
            Self::Name(naming) => author.name_version(&naming).map(drop),
            Self::Unname(edit) => author.edit(&edit).map(drop),
            Self::Restore(rewrite, revival, listings, _) => {
                author.revise(&[Revision::Rewrite(rewrite)])?;
                author.note_revival(&revival)?;
                listings.iter().try_for_each(|edit| author.edit(edit).map(drop))
            }
        }
    }
}

impl Versioning {
    /// The past versions that it gives.
    fn versions(&self) -> Vec<String> {
        match self {
            Self::Name(_) | Self::Unname(_) => Vec::new(),
            Self::Label { operations, version, .. } => {
                vec![version.clone().unwrap_or_else(|| operations.to_string())]
            }
            Self::Restore { version, seen, .. } => seen.iter().chain([version]).cloned().collect(),
        }
    }

    fn plan(self, timeline: &Timeline, me: Key, lost: &[Attachment]) -> Result<Plan, Problem> {
        let (dossier, view) = (timeline.dossier, timeline.dossier.now());
        match self {
            Self::Name(name) => plan_naming(timeline, me, name, dossier.graph().whole()),
            Self::Label { ref name, .. } => {
                plan_naming(timeline, me, name.clone(), timeline.find(&self.versions()[0])?)
            }
            Self::Unname(typed) => plan_unnaming(&view, &typed),
            Self::Restore { document, version, seen } => {
                let version = timeline.find(&version)?;
                let then = timeline.view(version.clone());
                let Document { op, id, root, .. } = find_in_any(&[&then, &view], &document)?;
                if let Some(seen) = seen {
                    let seen = timeline.view(timeline.find(&seen)?);
                    if (seen.text(root), seen.spans(root)) != (view.text(root), view.spans(root)) {
                        let cause = "nothing was restored, since the document has just changed";
                        return Err(Kind::Conflict.because(cause, "read the change, and try again"));
                    }
                }
                if then.document_with_id(id).is_none() {
                    let cause = "this document did not exist in that version";
                    return Err(Kind::Invalid.because(cause, "choose a later version"));
                }
                let changes = way_back::changes([&view, &then], root);
                let formats = dossier.plan_formatting(root, &changes, &then.spans(root));
                let rewrite = dossier.plan_rewrite(root, &changes, &formats, Styling::Exact)?;
                let mut listings = plan_listing_pictures(&then, &view, root, lost);
                if then.lists(op) && !view.lists(op) && view.document_with_id(id).is_some() {
                    listings.extend(plan_recovery(&view, op));
                }
                if rewrite.is_empty() && listings.is_empty() {
                    return Err(
                        Kind::Invalid.because("it reads so already", "choose another version")
                    );
                }
                let revival = dossier.plan_revival(&then, &rewrite);
                let restored = Restored { root, version, last: last_of(dossier) };
                Ok(Plan::Restore(rewrite, revival, listings, restored))
            }
        }
    }
}

/// The pictures that a document showed `then`, and that have since been taken off the list of exhibits, or excluded.
fn unlisted_pictures(then: &View, now: &View, root: Char) -> Vec<Exhibit> {
    let shown = BTreeSet::from_iter(pictures_of(then, root).into_iter().map(|it| it.0));
    let listed = shown.into_iter().filter_map(|id| then.exhibit(id)).filter(|it| !it.is_deleted);
    let unlisted = |old: Exhibit| match now.exhibit(old.id) {
        Some(new) => new.is_deleted.then_some(new),
        None => Some(old),
    };
    listed.filter_map(unlisted).collect()
}

/// Those of a version's [`unlisted_pictures`] that nobody is known to hold. To list one again would
/// show nothing, and fail every backup.
async fn lost_pictures(
    service: &Service,
    dossier: &str,
    document: String,
    version: String,
) -> Result<Vec<Attachment>, Problem> {
    let list = move |timeline: &Timeline| {
        let (then, now) = (timeline.view(timeline.find(&version)?), timeline.dossier.now());
        let root = find_in_any(&[&then, &now], &document)?.root;
        Ok(Vec::from_iter(unlisted_pictures(&then, &now, root).iter().map(|it| it.attachment)))
    };
    let (id, mut lost) =
        (service.find(dossier).await?, service.view_past(dossier, list).await?.value);
    let mut found = service.peer.availability(id, lost.clone()).await?.into_iter();
    lost.retain(|_| !found.next().is_some_and(|it| it.is_here()));
    if !lost.is_empty() {
        service.peer.survey_holders(id, &lost).await;
        let mut found = service.peer.availability(id, lost.clone()).await?.into_iter();
        lost.retain(|_| found.next().is_none_or(|it| it.holders.is_empty()));
    }
    Ok(lost)
}

fn plan_listing_pictures(then: &View, now: &View, root: Char, lost: &[Attachment]) -> Vec<Edit> {
    let held =
        unlisted_pictures(then, now, root).into_iter().filter(|it| !lost.contains(&it.attachment));
    let mut names = TakenNames::of_exhibits(now);
    held.flat_map(|it| now.plan_exhibit(it.attachment, &names.take(&it.name), false)).collect()
}

/// An edit whose history is the version that was `shown`. It follows its author's own edits and the
/// latest permissions, so it cannot be made once any of those is later than that version.
fn plan_naming(timeline: &Timeline, me: Key, name: String, shown: Cut) -> Result<Plan, Problem> {
    let dossier = timeline.dossier;
    lookup::new_name(&name)?;
    if dossier.now().named_versions().any(|it| is_same_name(it.1, &name)) {
        return Err(Kind::Conflict.because("a version has that name already", "choose another"));
    }
    let naming = dossier.plan_naming(me, &timeline.view(shown.clone()), name);
    if !dossier.graph().pieces_between(&shown, naming.version()).all(is_naming) {
        let cause = "the dossier has changed since that version was shown";
        return Err(Kind::Conflict.because(cause, "open the history again, and name what it shows"));
    }
    Ok(Plan::Name(naming))
}

/// Whether a piece only gives a version a name, or takes one away.
fn is_naming(piece: Piece) -> bool {
    matches!(
        piece.effect(),
        Effect::Edit(Edit::Set { setting: Setting::Version(..) | Setting::ProvenVersion(_), .. })
    )
}

/// Two people who were apart can have given one name to two versions. Each is unnamed by itself.
fn plan_unnaming(view: &View, typed: &str) -> Result<Plan, Problem> {
    let is_meant =
        |&(op, name): &(Op, &str)| name == typed || view.graph().id(op).to_string() == typed;
    match Vec::from_iter(view.named_versions().filter(is_meant))[..] {
        [(op, name)] => {
            let setting = Setting::Version(name.into(), false);
            Ok(Plan::Unname(Edit::Set { setting, replaces: Some(op) }))
        }
        [] => Err(Kind::NotFound.because("no version has that name", "reload")),
        _ => Err(Kind::Invalid.because("several versions have that name", "give the id of one")),
    }
}

/// Restores the version that had so many operations, with no peer, unless the document reads so already.
#[cfg(test)]
pub(crate) fn restore_now(
    dossier: &mut Dossier,
    signer: &tideline_core::Signer,
    document: String,
    operations: u32,
) {
    let request = Versioning::Restore { document, version: operations.to_string(), seen: None };
    let plan = request.plan(&Timeline::new(dossier, &Default::default()), signer.key(), &[]);
    let Ok(plan) = plan else { return };
    let (restored, mut author) = (plan.restored().unwrap(), dossier.author(signer, 0));
    plan.sign(&mut author).unwrap();
    author.seal().unwrap().commit();
    for _ in 0..SETTLING_ROUNDS {
        let choices = restored.clone().until(dossier).choices(dossier);
        if choices.is_empty() {
            break;
        }
        let mut author = dossier.author(signer, 0);
        choices.iter().for_each(|it| _ = author.choose(it).unwrap());
        author.seal().unwrap().commit();
    }
}

#[cfg(test)]
mod tests {
    use tideline_core::{Founding, Pack, Ruling, Signer};

    use super::*;

    fn sign(
        dossier: &mut Dossier,
        signer: &Signer,
        write: impl FnOnce(&mut Author) -> Result<(), Refusal>,
    ) {
        let mut author = dossier.author(signer, 0);
        write(&mut author).unwrap();
        author.seal().unwrap().commit();
    }

    #[test]
    fn text_that_two_people_restore_from_one_version_is_marked_until_it_stands_once() {
        let signers = [1, 2, 3].map(|seed| Signer::from_seed([seed; 32]));
        let long = String::from_iter((0..12).map(|it| format!("Clause {it} shall hold. ")));
        let cases = [
            ("The tenant shall not sublet. ", 0),
            ("The tenant shall not sublet. ", 2),
            (&long, 2),
        ];
        for (at, (clause, deleter)) in [12, 13].into_iter().flat_map(|at| cases.map(|it| (at, it)))
        {
            let mut founding = Founding::sole(signers[0].key(), [7; 32]);
            founding.admins.extend(signers[1..].iter().map(Signer::key));
            let mut dossier = Dossier::create(founding, &signers[0], 0).unwrap();
            let text = format!("Rent is due. {clause}Notice is written.");
            let make = Revision::Make { name: "lease".into(), text: text.clone() };
            sign(&mut dossier, &signers[0], |author| author.revise(&[make]));
            let (lease, filed) = (dossier.now().document("lease").unwrap(), dossier.graph().end());
            let splice = dossier.splice(lease.root, at, clause.len() as u32).unwrap();
            sign(&mut dossier, &signers[deleter], |author| author.replace(&splice, "").map(drop));

            let [mut anns, bens] = [&signers[0], &signers[1]].map(|signer| {
                let (document, version) = (lease.id.to_string(), filed.0.to_string());
                let plan = Versioning::Restore { document, version, seen: None }.plan(
                    &Timeline::new(&dossier, &Default::default()),
                    signer.key(),
                    &[],
                );
                let mut own = dossier.clone();
                sign(&mut own, signer, |author| plan.unwrap().sign(author));
                assert_eq!(
                    (own.now().text(lease.root), own.collisions()),
                    (text.clone(), Vec::new())
                );
                own
            });
            for pack in bens.graph().packs(&mut Cut::default(), &bens.graph().whole()).unwrap() {
                anns.stage(&Pack::decode(&pack).unwrap().verify().unwrap()).unwrap().commit();
            }
            assert_eq!(anns.collisions().len(), 2 * clause.matches('.').count());
            while let Some(collision) = anns.collisions().first() {
                let blank = collision.wordings.iter().find(|it| it.text.is_empty()).unwrap();
                let choice = anns.plan_choice(collision, Ruling::Wording(blank)).unwrap();
                sign(&mut anns, &signers[0], |author| author.choose(&choice).map(drop));
            }
            assert!(anns.now().text(lease.root).split_whitespace().eq(text.split_whitespace()));
        }
    }
}
