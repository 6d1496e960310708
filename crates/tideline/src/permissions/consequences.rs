//! What an act would change, shown before anything is signed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_core::{
    Key, Log, Permissions, Preview, Survey, View,
    graph::{BranchId, Effect, Graph, Piece},
};
use utoipa::ToSchema;

use super::{
    cautions::{cautions, notes},
    charters::{Charter, deciders},
    droppable::Droppable,
    fates::Fates,
    names::IdentityCheck,
    next_step::NextStep,
    outline::Outline,
    plan::Plan,
    showing::people,
    unordered::UnorderedAct,
    voice::Voice,
};
use crate::{
    Collisions, Person, Problem, Standing, content::misplaced::Layout,
    content::rival_formats::FormatDispute, content::surveys, excerpt,
};

/// What an act would change, as far as this peer knows.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Consequences {
    /// Whom it names, so that the signer can make sure of them.
    pub subjects: Vec<IdentityCheck>,
    /// The charter that it writes or votes for.
    pub charter: Option<Charter>,
    /// Whether that is a new charter, written because the rule forbids a vote for the motion itself.
    pub rewrites: bool,
    /// The motions that the charter could drop by name, and those that the signer must name.
    pub droppable: Vec<Droppable>,
    /// Who has the last word now, in words: "any 2 of Ann, Ben and Cat".
    pub deciders_now: String,
    /// What would change at once.
    #[serde(flatten)]
    pub at_once: Effects,
    /// What else would be so once enough other trustees had voted likewise, if anything.
    pub after_votes: Option<Effects>,
    /// Whom it revokes. Any work of theirs that has not reached this peer will be excluded too.
    pub revoked: Vec<LastSeen>,
    /// If it replaces a key or reaches back to a moment, the acts that would go and those that would stay.
    pub acts: Fates,
    /// The removed trustees to whom it would show the text. It is signed only if `show_to` names each.
    pub shown_to: Vec<Person>,
    /// The removed keys that it would let back in only if `readmit` names each.
    pub readmitted: Vec<Person>,
    /// The members whose bars it would end. It removes each whom `keep` does not name.
    pub freed: Vec<Person>,
    /// The acts that may lie on either side of its moment. It is signed only once each is named.
    #[serde(default)]
    pub unordered: Vec<UnorderedAct>,
    /// Why its vote should wait, if it should. It is then signed only with `despite_restore`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vote_doubt: Option<String>,
    /// The sentences that it would at once leave as nobody who changed them ever saw them.
    pub collisions: Collisions,
    /// Whose steps would still be missing, in sentences.
    pub missing_steps: Vec<String>,
    /// The first of those steps, as data.
    pub step: Option<NextStep>,
    /// Risks that the signer might not expect, in sentences.
    pub cautions: Vec<String>,
    /// Risks that come with any act of this kind, in sentences.
    pub notes: Vec<String>,
    /// The very operations that this describes, unsigned. Given as `shown` with the act, it has
    /// those signed, or else nothing.
    pub outline: String,
}

/// Changes to people and to their work.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Effects {
    /// Everyone who is named, or whose standing would change.
    pub people: Vec<Change>,
    /// The edits here that would no longer count.
    pub excluded: Vec<Work>,
    /// Those that would count again.
    pub restored: Vec<Work>,
}

/// Someone's standing before and after.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Change {
    /// Who.
    pub person: Person,
    /// Whether this is their peer.
    pub is_you: bool,
    /// Their standing now, if they have ever had a seat.
    pub before: Option<Standing>,
    /// Their standing afterwards.
    pub after: Option<Standing>,
    /// In a preview, whether that is a final removal which lapses if a senior removes its author unawares.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lapse: bool,
}

/// Some of one person's edits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Work {
    /// Whose.
    pub author: Person,
    /// How many.
    pub edits: usize,
    /// How many words they insert. A person would not recognise the count of edits, which is in
    /// keystrokes.
    pub words: usize,
    /// The start of what they insert, in quotes.
    pub excerpt: Option<String>,
}

/// How old this peer's view of someone is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LastSeen {
    /// Who.
    pub person: Person,
    /// The time claimed for their latest edit here, in Unix seconds. It is for display only.
    pub last_edit_at_s: Option<u32>,
}

type Edits = [(BranchId, std::ops::Range<u32>)];

impl Consequences {
    /// All that a plan would change. Finding the collisions is too slow for a save to wait for.
    pub(crate) fn in_full(plan: &Plan, outline: &Outline) -> Result<Self, Problem> {
        let Preview { excluded, restored, .. } = plan.previews()?.0;
        let flipped = [excluded, restored].concat();
        let survey = |dossier| Survey::near(dossier, pieces(plan.before.graph(), &flipped));
        let mut consequences = Self::of(plan, outline)?;
        plan.speak_of_one_person(&mut consequences);
        let Some((before, after)) = survey(plan.before).zip(survey(&plan.after)) else {
            let note = "This changes too much text to check now. Any sentence that it leaves as \
                        nobody wrote it will be marked.";
            consequences.notes.push(note.into());
            return Ok(consequences);
        };
        let earlier = surveys::places(plan.before, &before).into_iter().map(|it| it.first);
        let earlier = BTreeSet::from_iter(earlier);
        let mut places = surveys::places(&plan.after, &after);
        places.retain(|place| !earlier.contains(&place.first));
        let mut collisions = Collisions::at(&plan.after, &places);
        if !flipped.is_empty() {
            Layout::all(&plan.after, None)
                .for_each(|it| collisions.add(it.marks_since(plan.before)));
            let disputes = FormatDispute::since(&plan.after, plan.before);
            collisions.add(disputes.iter().map(FormatDispute::describe));
        }
        Ok(Self { collisions, ..consequences })
    }

    fn of(plan: &Plan, outline: &Outline) -> Result<Self, Problem> {
        // The names are those of now, since the act may exclude the ones by which people are known.
        let (view, after, me) = (plan.before.now(), plan.after.now(), plan.me());
        let (preview, with_quorum) = plan.previews()?;
        let subjects = plan.subjects();
        let mut at_once = Effects::of(&view, me, &subjects, &preview);
        let after_votes = with_quorum.as_ref().map(|it| Effects::of(&view, me, &subjects, it));
        let after_votes = after_votes.and_then(|effects| effects.beyond(&at_once));
        let may_lapse = super::finality::may_lapse(&after);
        for change in &mut at_once.people {
            change.may_lapse = change.person.key.parse().is_ok_and(&may_lapse);
        }
        let charter = plan.charter().map(|entry| {
            let charter = Charter::of(Voice { view: &after, me }, entry);
            // A deciding vote has made its change by the end of the plan.
            let trustees = after.ledger().trustees_of(entry);
            let change = Voice { view: &view, me }.change(trustees, charter.quorum, &charter.drops);
            Charter { change, ..charter }
        });

        let revocations = plan.entries().filter(|&entry| after.ledger().is_revocation(entry));
        let revoked = revocations.filter_map(|entry| after.ledger().get(entry).who());
        let outcome = with_quorum.as_ref().unwrap_or(&preview);
        let suspect = plan.removed.filter(|_| plan.suspects_theft);
        Ok(Self {
            acts: suspect.map(|who| Fates::of(plan.before, who, outcome)).unwrap_or_default(),
            subjects: identities(plan),
            revoked: revoked.filter(|&who| who != me).map(|who| last_seen(&view, who)).collect(),
            shown_to: people(plan, plan.shown_to()),
            readmitted: people(plan, plan.doubtful_readmissions().map(|it| it.who)),
            freed: people(plan, plan.freed.iter().copied()),
            unordered: plan.unordered.clone(),
            vote_doubt: None,
            collisions: Collisions::default(),
            missing_steps: plan.missing_steps(),
            step: plan.next_step(),
            notes: notes(plan),
            cautions: cautions(plan, &outcome.roster),
            outline: outline.to_string(),
            charter,
            rewrites: plan.rewrites,
            droppable: Droppable::all_of(plan),
            deciders_now: view.roster().charter().map(|it| deciders(&view, it)).unwrap_or_default(),
            at_once,
            after_votes,
        })
    }
}

impl Change {
    /// How the standing of `who` differs between `view` and `after`, as `me` is told it.
    pub(super) fn of(view: &View, after: Permissions, me: Key, who: Key) -> Self {
        Self {
            person: Person::of(view, who),
            is_you: who == me,
            before: Standing::of(view.permissions(), me, who),
            after: Standing::of(after, me, who),
            may_lapse: false,
        }
    }
}

impl Effects {
    fn of(view: &View, me: Key, subjects: &[Key], preview: &Preview) -> Self {
        Self {
            people: Self::people(view, me, subjects, preview),
            excluded: by_author(view, &preview.excluded),
            restored: by_author(view, &preview.restored),
        }
    }

    /// Everyone who is named, or whose standing would change.
    pub(super) fn people(view: &View, me: Key, subjects: &[Key], preview: &Preview) -> Vec<Change> {
        let (before, after) = (view.permissions().roster, &preview.roster);
        let was = |who| Standing::of(view.permissions(), me, who);
        let applied_roster = &preview.applied_roster;
        let outcome = Permissions { roster: after, applied_roster, ..view.permissions() };
        let everyone = before.people().chain(after.people()).map(|(who, _)| who);
        let changed = everyone.filter(|&who| was(who) != Standing::of(outcome, me, who));
        let people = BTreeSet::from_iter(changed.chain(subjects.iter().copied()));
        people.into_iter().map(|who| Change::of(view, outcome, me, who)).collect()
    }

    /// What these add to `earlier`, or undo of it.
    fn beyond(mut self, earlier: &Self) -> Option<Self> {
        let known = BTreeMap::from_iter(earlier.people.iter().map(|it| (&it.person.key, it)));
        let named = BTreeSet::from_iter(self.people.iter().map(|it| it.person.key.clone()));
        let undone = earlier.people.iter().filter(|it| !named.contains(&it.person.key));
        self.people.extend(undone.map(|it| Change { after: it.before, ..it.clone() }));
        for change in &mut self.people {
            change.before = known.get(&change.person.key).map_or(change.before, |it| it.after);
        }
        self.people.retain(|change| change.before != change.after);
        self.excluded.retain(|work| !earlier.excluded.contains(work));
        self.restored.retain(|work| !earlier.restored.contains(work));
        let is_empty =
            self.people.is_empty() && self.excluded.is_empty() && self.restored.is_empty();
        (!is_empty).then_some(self)
    }
}

/// The checks for the act's subjects, and for those whom it would make trustees.
fn identities(plan: &Plan) -> Vec<IdentityCheck> {
    let (view, mut people) = (plan.before.now(), plan.subjects());
    let joining = Vec::from_iter(plan.new_trustees().filter(|who| !people.contains(who)));
    people.extend(joining.into_iter().take(Plan::SUBJECTS_LISTED));
    people.into_iter().map(|who| IdentityCheck::of(&view, who, &plan.names)).collect()
}

pub(super) fn last_seen(view: &View, who: Key) -> LastSeen {
    let graph = view.graph();
    let tips = graph.branches_of(who, Log::Edits).iter().map(|&branch| graph.branch(branch).tip());
    let times = tips.filter_map(|tip| graph.proof(tip)).map(|proof| proof.claimed_at_s);
    LastSeen { person: Person::of(view, who), last_edit_at_s: times.max() }
}

/// Sums up some edits for each of their authors.
pub(crate) fn by_author(view: &View, edits: &Edits) -> Vec<Work> {
    let count = |(author, edits): (Key, Vec<_>)| Work {
        words: words_in(view.graph(), &edits),
        ..uncounted(view, author, &edits)
    };
    of_each_author(view, edits).into_iter().map(count).collect()
}

/// The same with no count of words, for which all the text of a flood would have to be read.
pub(super) fn by_author_uncounted(view: &View, edits: &Edits) -> Vec<Work> {
    of_each_author(view, edits).iter().map(|(&who, edits)| uncounted(view, who, edits)).collect()
}

fn of_each_author(
    view: &View,
    edits: &Edits,
) -> BTreeMap<Key, Vec<(BranchId, std::ops::Range<u32>)>> {
    let mut authors = BTreeMap::<Key, Vec<_>>::new();
    for stretch in edits {
        authors.entry(view.graph().branch(stretch.0).author).or_default().push(stretch.clone());
    }
    authors
}

fn pieces<'a>(graph: &'a Graph, edits: &Edits) -> impl Iterator<Item = Piece<'a>> {
    edits.iter().flat_map(|(branch, seqs)| graph.pieces_on(*branch, seqs.clone()))
}

fn uncounted(view: &View, author: Key, edits: &Edits) -> Work {
    let quotation = view.quote(&Vec::from_iter(pieces(view.graph(), edits)));
    Work {
        author: Person::of(view, author),
        edits: edits.iter().map(|(_, seqs)| seqs.len()).sum(),
        words: 0,
        excerpt: (!quotation.is_empty()).then(|| excerpt(quotation.chars())),
    }
}

fn words_in(graph: &Graph, edits: &Edits) -> usize {
    let typed = pieces(graph, edits).filter_map(|piece| match piece.effect() {
        Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => Some(chars),
        _ => None,
    });
    graph.spell(typed).split_whitespace().count()
}
