//! What the first page says of the unread in one dossier. It agrees with the full list in `unread.rs` on
//! whether there is anything, but reads only a sample of a long absence's edits.

use std::collections::BTreeSet;

use tideline_core::{Dossier, ExhibitFact, Key, Log, Op, View};
use tideline_store::Records;

use super::{
    bookmarks::Bookmarks,
    mentions::mentions,
    unread::{chars_touched, survey},
    unread_events::{self, LISTS},
};
use crate::{
    Person, Problem, count, excerpt, list,
    news::{NewsItem, NewsKind},
    timeline::Timeline,
};

/// So many unread edits are all read in about a millisecond.
const FEW_EDITS: u32 = 2000;
/// So many documents, and so many people, are named.
const NAMED: usize = 3;

/// Where things have changed, and who has changed them.
#[derive(Default)]
struct Changes {
    places: Vec<String>,
    authors: Vec<String>,
    /// Those whose work has ceased to count.
    excluded: Vec<String>,
    /// Whether there may be more than these.
    is_sample: bool,
}

/// An item for the unread mentions of `me`, and one for all that is unread, if there are such.
pub(crate) fn unread_news(
    timeline: &Timeline,
    me: Key,
    records: &Records,
) -> Result<Vec<NewsItem>, Problem> {
    let (dossier, bookmarks) = (timeline.dossier, Bookmarks::load(records, timeline)?);
    let (graph, now, whole) = (dossier.graph(), dossier.now(), dossier.graph().whole());
    let known = bookmarks.all().map(|it| dossier.at(it.known_to(me, graph, &whole)));
    let known = Vec::from_iter(known);
    let changes = Changes::sample(dossier, &bookmarks, &known, &now)
        .unwrap_or_else(|| Changes::all(dossier, me, &bookmarks, &now));
    let Some(unread) = changes.item() else { return Ok(Vec::new()) };
    Ok(mention(dossier, me, &bookmarks, &known, &now).into_iter().chain([unread]).collect())
}

impl Changes {
    fn all(dossier: &Dossier, me: Key, bookmarks: &Bookmarks, now: &View) -> Self {
        let (whole, mut changes) = (dossier.graph().whole(), Self::default());
        for document in survey(dossier, me, bookmarks, now, &whole).0 {
            changes.places.push(excerpt(document.name.chars()));
            changes.authors.extend(document.authors.iter().map(Person::plain));
            changes.excluded.extend(document.excluded.iter().map(Person::plain));
        }
        let events = unread_events::survey(dossier, me, bookmarks, now, &whole);
        for (place, events) in ["the exhibits", "people or settings"].into_iter().zip(events) {
            changes.places.extend((events.total > 0).then(|| place.into()));
            for event in events.listed {
                let people =
                    if event.is_excluded { &mut changes.excluded } else { &mut changes.authors };
                people.push(event.author.plain());
            }
        }
        changes
    }

    /// What each author's last unread edit shows, if there are many and that is certain to be news.
    fn sample(
        dossier: &Dossier,
        bookmarks: &Bookmarks,
        known: &[View],
        now: &View,
    ) -> Option<Self> {
        let graph = dossier.graph();
        let (mut edits, mut lasts) = (0_u32, Vec::new());
        for (index, then) in known.iter().enumerate() {
            for (id, branch) in graph.branches().filter(|(_, it)| it.log == Log::Edits) {
                let [old, new] = [then, now].map(|it| it.counted(id).next_back());
                let [old, new] = [old, new].map(|it| it.map_or(branch.seqs.start, |it| it.end));
                edits = edits.saturating_add(old.abs_diff(new));
                lasts.extend((old != new).then(|| (index, branch.op_at(old.max(new) - 1))));
            }
        }
        let mut changes = Self { is_sample: true, ..Self::default() };
        for (index, op) in lasts.into_iter().filter(|_| edits > FEW_EDITS) {
            let roots = chars_touched(graph, &graph.piece(op)).into_iter();
            let mut roots = roots.map(|it| dossier.root_of(it));
            let is_unread = |made: Op| {
                now.lists(made) && bookmarks.index_of(&graph.id(made).to_string()) == index
            };
            let document = roots.find(|&root| is_unread(graph.origin(root).0));
            let place = document.map(|root| excerpt(now.document_name(root).chars()));
            let is_exhibit = || {
                bookmarks.index_of(LISTS[0]) == index
                    && !ExhibitFact::stated_by(graph, op).is_empty()
            };
            if let Some(place) = place.or_else(|| is_exhibit().then(|| "the exhibits".into())) {
                changes.places.push(place);
                let people =
                    if now.counts(op) { &mut changes.authors } else { &mut changes.excluded };
                people.push(Person::of(now, graph.author(op)).plain());
            }
        }
        (!changes.places.is_empty()).then_some(changes)
    }

    fn item(self) -> Option<NewsItem> {
        let some_of = |names: Vec<String>, rest: &str, is_sample: bool| {
            let mut seen = BTreeSet::new();
            let mut names = Vec::from_iter(names.into_iter().filter(|it| seen.insert(it.clone())));
            if names.len() > NAMED || is_sample && !names.is_empty() {
                names.splice(names.len().min(NAMED).., [rest.into()]);
            }
            (!names.is_empty()).then(|| list(&names, "and"))
        };
        let label = match self.is_sample {
            true => "Much has changed".into(),
            false => format!("{} unread", self.places.len()),
        };
        let mut words =
            format!("Changes to {}", some_of(self.places, "perhaps more", self.is_sample)?);
        words.extend(some_of(self.authors, "others", false).map(|it| format!(", by {it}")));
        let excluded = some_of(self.excluded, "others", false);
        words.extend(excluded.map(|it| format!(". Work by {it} no longer counts")));
        Some(NewsItem::new(NewsKind::Unread, label, words + "."))
    }
}

/// The latest of the unread remarks that mention `me`, with how many there are.
fn mention(
    dossier: &Dossier,
    me: Key,
    bookmarks: &Bookmarks,
    known: &[View],
    now: &View,
) -> Option<NewsItem> {
    let (graph, name, threads) = (dossier.graph(), now.person_name(me)?, now.threads());
    let names = Vec::from_iter(dossier.roster().members().filter_map(|it| now.person_name(it.0)));
    let mut found = Vec::new();
    for thread in threads.iter().filter(|it| now.lists(it.document)) {
        let remarks = thread.remarks.iter().filter(|it| it.author != me && it.text.contains('@'));
        found.extend(remarks.map(|remark| (thread, remark)).filter(|(_, remark)| {
            let then = &known[bookmarks.index_of(&graph.id(thread.document).to_string())];
            !then.counts(remark.rewording.unwrap_or(remark.op))
                && mentions(remark.text, name, &names)
        }));
    }
    let &(thread, remark) = found.iter().max_by_key(|(_, remark)| remark.op)?;
    let words =
        format!("{}: {}", Person::of(now, remark.author).plain(), excerpt(remark.text.chars()));
    Some(NewsItem {
        document: Some(graph.id(thread.document).to_string()),
        at: Some(dossier.position_of(thread.first)),
        remark: Some(graph.id(remark.op).to_string()),
        ..NewsItem::new(NewsKind::Mention, count(found.len(), "mention"), words)
    })
}

#[cfg(test)]
mod tests {
    use tideline_core::{Anchor, Founding, Setting, Signer};

    use super::*;

    #[test]
    fn a_long_absence_is_sampled_unless_its_work_is_in_no_listed_document() {
        let [me, ben] = [1, 2].map(|seed| Signer::from_seed([seed; 32]));
        let mut founding = Founding::sole(ben.key(), [7; 32]);
        founding.admins.push(me.key());
        let mut dossier = Dossier::create(founding, &ben, 0).unwrap();
        let mut author = dossier.author(&ben, 0);
        let root = author.new_document("notes").unwrap();
        (0..=FEW_EDITS).for_each(|_| _ = author.insert(Anchor::after(root), "x").unwrap());
        author.seal().unwrap().commit();
        let words = |dossier: &Dossier| {
            let (bookmarks, now) = (Bookmarks::default(), dossier.now());
            let known = [dossier.at(bookmarks.of("").read(dossier.graph()))];
            let sample = Changes::sample(dossier, &bookmarks, &known, &now);
            let all = Changes::all(dossier, me.key(), &bookmarks, &now);
            [sample.and_then(Changes::item), all.item()].map(|it| it.map(|it| it.words))
        };
        assert!(words(&dossier).iter().all(|it| it.as_ref().unwrap().contains("“notes”")));

        let made = dossier.graph().origin(root).0;
        let deletion = dossier.now().set(Setting::DocumentDeleted(made, true));
        let mut author = dossier.author(&ben, 0);
        author.edit(&deletion).unwrap();
        author.seal().unwrap().commit();
        assert_eq!(words(&dossier), [None, None]);
    }
}
