//! What an act would change, shown before anything is signed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_core::{
    Act, Deed, Key, Log, Preview, View,
    graph::{BranchId, Effect},
};
use utoipa::ToSchema;

use super::names::IdentityCheck;
use crate::{Person, Standing, excerpt};

/// A contest can name any number of puppets, and checking each means comparing every name.
const SUBJECTS_CHECKED: usize = 16;

/// What an act would change, as far as this peer knows.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Consequences {
    /// Whom it names, so that the signer can make sure of them.
    pub subjects: Vec<IdentityCheck>,
    /// Everyone whom it names, or whose standing it would change.
    pub people: Vec<Change>,
    /// The edits here that would no longer count.
    pub excluded: Vec<Work>,
    /// Those that would count again.
    pub restored: Vec<Work>,
    /// Whom it revokes. Any work of theirs that has not reached this peer will be excluded too.
    pub revoked: Vec<LastSeen>,
    /// Stands for whose standing and whose work would change. Given as `shown` with the act, it
    /// keeps anything else from being signed. It leaves out how much work, or a vandal could put
    /// off their removal by typing.
    pub outline: String,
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
}

/// Some of one person's edits.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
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
    pub(crate) fn of(view: &View, me: Key, act: &Act, preview: &Preview) -> Self {
        let (before, after) = (view.roster(), &preview.roster);
        let everyone = before.people().chain(after.people()).map(|(who, _)| who);
        let changed = everyone.filter(|&who| before.standing(who) != after.standing(who));
        let named = BTreeSet::from_iter(act.deeds.iter().filter_map(|deed| subject(view, deed)));
        let others = named.iter().filter(|&&who| who != me).take(SUBJECTS_CHECKED);
        let subjects = others.map(|&who| IdentityCheck::of(view, who, None)).collect();
        let change = |who| Change {
            person: Person::of(view, who),
            is_you: who == me,
            before: before.standing(who).map(Standing::from),
            after: after.standing(who).map(Standing::from),
        };
        let revoked = act.deeds.iter().filter_map(|deed| match deed {
            Deed::Revoke(who, _) if *who != me => Some(last_seen(view, *who)),
            _ => None,
        });
        let people =
            Vec::from_iter(BTreeSet::from_iter(changed.chain(named)).into_iter().map(change));
        let [excluded, restored] =
            [&preview.excluded, &preview.restored].map(|it| by_author(view, it));
        let outline = outline(&people, [&excluded, &restored]);
        Self { subjects, people, excluded, restored, revoked: revoked.collect(), outline }
    }
}

fn outline(people: &[Change], works: [&[Work]; 2]) -> String {
    let standings = Vec::from_iter(people.iter().map(|it| (&it.person.key, &it.after)));
    let authors = works.map(|works| Vec::from_iter(works.iter().map(|it| &it.author.key)));
    blake3::hash(serde_json::json!([standings, authors]).to_string().as_bytes()).to_string()
}

fn subject(view: &View, deed: &Deed) -> Option<Key> {
    match *deed {
        Deed::Grant(who, _) | Deed::Revoke(who, _) => Some(who),
        Deed::Charter { .. } => None,
        Deed::Endorse(motion) => view.ledger().get(view.graph().entry_of(motion)?).who(),
    }
}

fn last_seen(view: &View, who: Key) -> LastSeen {
    let graph = view.graph();
    let tips = graph.branches_of(who, Log::Edits).iter().map(|&branch| graph.branch(branch).tip());
    let times = tips.filter_map(|tip| graph.proof(tip)).map(|proof| proof.claimed_at_s);
    LastSeen { person: Person::of(view, who), last_edit_at_s: times.max() }
}

fn by_author(view: &View, edits: &Edits) -> Vec<Work> {
    let mut authors = BTreeMap::<Key, Vec<_>>::new();
    for stretch in edits {
        authors.entry(view.graph().branch(stretch.0).author).or_default().push(stretch.clone());
    }
    authors.into_iter().map(|(author, edits)| work(view, author, &edits)).collect()
}

fn work(view: &View, author: Key, edits: &Edits) -> Work {
    let graph = view.graph();
    let pieces = edits.iter().flat_map(|(branch, seqs)| graph.pieces_on(*branch, seqs.clone()));
    let inserted = pieces.map(|piece| match piece.effect() {
        Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => chars,
        _ => 0..0,
    });
    let inserted = String::from_iter(inserted.flat_map(|chars| graph.chars(chars)));
    Work {
        author: Person::of(view, author),
        edits: edits.iter().map(|(_, seqs)| seqs.len()).sum(),
        words: inserted.split_whitespace().count(),
        excerpt: (!inserted.is_empty()).then(|| excerpt(inserted.chars())),
    }
}
