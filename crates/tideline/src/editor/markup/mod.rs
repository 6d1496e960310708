//! Bringing in the changes and comments of a file that someone outside has marked up.
//!
//! They are placed on the characters of the draft that the file began as, and so are where they belong whatever
//! has happened to the document since. What the document has already is left out, since a file that went out
//! with suggestions and comments comes back with them, and may be brought in twice.
//! The export recorded which of those went out, and where, and the file is [held against that](departures).

mod departures;
mod looks;
mod sheet;
mod threads;

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tideline_core::{
    Answering, Author, Char, Dossier, Edit, Op, Refusal, Setting, Suggested, View, limits,
};
use utoipa::ToSchema;

use self::sheet::{Change, Gist, Interrupted, Run, Sheet, is_typed_by};
use super::{
    drafts::{ID_BYTES, version_at},
    find_document,
    formats::Formats,
    suggestions::{checked, suggested_formats},
};
use crate::{Problem, Service, service::Desk, timeline::Timeline};

/// What a file adds to a document. Positions are in the text of its draft.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Markup {
    /// The document's id.
    document: String,
    /// The draft's `basis`.
    basis: String,
    /// Whether the file was exported from that draft. A change that had been answered by then is then being made anew.
    #[serde(default)]
    exported: bool,
    /// The suggestions and threads that went out in the file. The suggestions are in its order.
    #[serde(default)]
    sent: Vec<SentMarkup>,
    changes: Vec<MarkedChange>,
    threads: Vec<MarkedThread>,
}

/// A suggestion or a thread, and the text that an export put it on.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SentMarkup {
    /// The first 16 digits of its `op`.
    op: String,
    from: u32,
    to: u32,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MarkedChange {
    at: u32,
    delete: u32,
    insert: String,
    /// As in a suggestion.
    formats: Option<Formats>,
    by: Claim,
    /// Whether the file has some of it as settled text, and not as a tracked change.
    #[serde(default)]
    untracked: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MarkedThread {
    from: u32,
    to: u32,
    resolved: bool,
    /// The comment, and then its replies.
    remarks: Vec<MarkedRemark>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MarkedRemark {
    text: String,
    by: Claim,
}

/// Who a file says wrote something, and when.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Claim {
    name: String,
    /// In Unix seconds.
    at_s: Option<u32>,
}

/// How much of some markup was new.
#[derive(Default, Serialize, ToSchema)]
pub struct MarkedUp {
    suggestions: usize,
    /// How many of those are outdated already, since the document has changed at their words.
    outdated: usize,
    remarks: usize,
    /// How many changes and remarks the document had already.
    known: usize,
    /// Who the file says made each of the suggestions.
    authors: Vec<String>,
    /// A sentence for each place where the file departs from an earlier suggestion. A comment there says the same.
    departures: Vec<String>,
}

/// What is to be signed.
#[derive(Default)]
struct Plan {
    suggestions: Vec<Suggested>,
    /// The waiting suggestions that the file has in pieces, with someone else's words between those.
    superseded: Vec<Answering>,
    threads: Vec<(Place, Vec<MarkedRemark>)>,
    known: usize,
    departures: Vec<String>,
}

/// Where some remarks go.
enum Place {
    /// After this one of a thread that is there already.
    After(Op),
    /// In a new thread on these characters, which may be resolved.
    On([Char; 2], bool),
}

/// Signs all of it that is new, or nothing.
pub async fn mark_up(
    service: &Service,
    dossier: &str,
    markup: Markup,
) -> Result<MarkedUp, Problem> {
    let basis = markup.basis.clone();
    let order =
        service.load_past(dossier, move |it| version_at(it, Some(&basis)).map(drop)).await?;
    let plan = move |dossier: &Dossier| markup.plan(&Timeline::new(dossier, &order));
    let sign = |desk: &mut Desk, plan: Plan| {
        let remarks = plan.threads.iter().map(|it| it.1.len()).sum();
        let (suggestions, known) = (plan.suggestions.len(), plan.known);
        let authors = plan.suggestions.iter().map(|it| it.claimed_author.clone()).collect();
        let departures = plan.departures.clone();
        let ops = desk.sign(|author| plan.sign(author))?;
        let ids = BTreeSet::from_iter(ops.into_iter().map(|op| desk.dossier().graph().id(op)));
        Ok((MarkedUp { suggestions, outdated: 0, remarks, known, authors, departures }, ids))
    };
    let (done, ids) = service.plan_and_sign(dossier, plan, sign).await?;
    let count = move |dossier: &Dossier| {
        let outdated = dossier.suggestions().into_iter().filter(|it| it.is_outdated);
        Ok(outdated.filter(|it| ids.contains(&dossier.graph().id(it.op))).count())
    };
    Ok(MarkedUp { outdated: service.view(dossier, count).await?.value, ..done })
}

impl Markup {
    fn plan(self, timeline: &Timeline) -> Result<Plan, Problem> {
        let (dossier, then) = (timeline.dossier, version_at(timeline, Some(&self.basis))?);
        let root = find_document(&then, &self.document)?.root;
        let (sheet, mut plan) = (Sheet::of(&then, root), Plan::default());
        let sent = match self.exported {
            true => sheet.fitting(among(&self.sent, dossier, then.every_suggestion())),
            false => sheet.waiting_in(&then, root),
        };
        let news = Since::of(dossier, &then, (root, &sheet), self.exported);
        let mut out = departures::Sent { all: &sent, ..Default::default() };
        if self.exported {
            out.withdrawn = sheet.fitting(among(&self.sent, dossier, withdrawn(dossier, &then)));
            out.withdrawn.retain(|(at, it)| !news.known.contains(&sheet.gist(*at, it)));
        }
        let mut known = news.known;
        known.extend(sheet.runs_of(&sent).map(|it| it.0));
        let mut changes = Vec::new();
        for MarkedChange { at, delete, insert, formats, by, untracked } in self.changes {
            out.untracked_by.extend(untracked.then(|| by.cleaned_name()));
            let positions = at..at.saturating_add(delete);
            let suggested = checked(Suggested {
                formats: suggested_formats(formats),
                claimed_at_s: by.at_s.unwrap_or(0),
                claimed_author: by.cleaned_name(),
                ..dossier.plan_suggestion_in((root, &sheet.chars), positions, insert)?
            })?;
            changes.push((at as usize, suggested));
        }
        let mut departures = Vec::new();
        if self.exported {
            let compared = departures::compare(dossier, (root, &sheet), &out, changes)?;
            (changes, departures, plan.known) =
                (compared.changes, compared.departures, compared.known);
        }
        let met = BTreeSet::from_iter(sheet.runs_of(&changes).map(|it| it.0));
        let mut withdrawn = news.imported;
        withdrawn.retain(|(at, it)| !met.contains(&sheet.gist(*at, it)));
        for run in sheet.runs(&changes, &known) {
            match run {
                Run::Known(length, _) => plan.known += length,
                Run::Interrupted(it) => {
                    plan.add_interrupted(dossier, (root, &sheet), &it, &known)?
                }
                Run::New(change) => match departures::revision(&sheet, &withdrawn, change) {
                    Some(departure) => departures.push(departure),
                    None => plan.suggestions.push(change.1.clone()),
                },
            }
        }
        let mut threads = self.threads;
        threads.extend(departures.iter().filter_map(|it| it.thread(&sheet)));
        plan.departures = departures.into_iter().map(|it| it.text).collect();
        let sent = self.exported.then_some(&*self.sent);
        plan.add_threads(threads, (dossier, &then), (root, &sheet), sent)?;
        Ok(plan)
    }
}

/// Those of some operations that went out, in the order of the record, each after the text that it was on.
fn among<T>(
    sent: &[SentMarkup],
    dossier: &Dossier,
    all: impl IntoIterator<Item = (Op, T)>,
) -> Vec<(Range<usize>, T)> {
    let named = |(op, it)| (hex::encode(&dossier.graph().id(op).0[..ID_BYTES]), it);
    let mut all =
        HashMap::<_, _>::from_iter(all.into_iter().take_while(|_| !sent.is_empty()).map(named));
    sent.iter()
        .filter_map(|it| Some((it.from as usize..it.to as usize, all.remove(&it.op)?)))
        .collect()
}

/// The wordings of an earlier version that neither wait nor have been accepted.
fn withdrawn<'a>(dossier: &Dossier, then: &View<'a>) -> Vec<(Op, &'a Suggested)> {
    let mut all = then.every_suggestion();
    let waits = BTreeSet::from_iter(dossier.suggestions().iter().map(|it| it.op));
    let accepted = BTreeSet::from_iter(dossier.now().accepted_since(Op(0)));
    all.retain(|(op, _)| !waits.contains(op) && !accepted.contains(op));
    all
}

/// The suggestions that a file may have though they did not go out in it.
#[derive(Default)]
struct Since {
    /// They wait, or have been accepted, or have come in since and been answered.
    known: BTreeSet<Gist>,
    /// They have come from a file since the export, and wait or have been accepted.
    imported: Vec<Change>,
}

impl Since {
    fn of(
        dossier: &Dossier,
        then: &View,
        (root, sheet): (Char, &Sheet),
        is_exported: bool,
    ) -> Self {
        let (mut since, all) = (Self::default(), dossier.now().every_suggestion());
        let waiting = dossier.suggestions();
        let waits = BTreeSet::from_iter(waiting.iter().map(|it| it.op));
        let reworded = BTreeSet::from_iter(all.iter().filter_map(|it| it.1.replaces));
        let waited = then.waiting_suggestions();
        let waited = BTreeSet::from_iter(waited.iter().map(|it| (it.1.first, &it.1.text)));
        for (op, it) in all {
            let Some(at) = sheet.place(root, it, it.first) else { continue };
            let is_imported = !then.holds(op) && !it.claimed_author.is_empty();
            let was_open = !then.holds(op) || waited.contains(&(it.first, &it.text));
            let is_accepted = was_open && dossier.was_accepted(op) && !reworded.contains(&op);
            if !is_exported || is_imported || is_accepted {
                since.known.insert(sheet.gist(at, it));
            }
            if is_imported && (is_accepted || waits.contains(&op)) {
                since.imported.push((at, it.clone()));
            }
        }
        for it in waiting {
            let places = [it.suggested.first, it.ends[0]]
                .map(|first| sheet.place(root, it.suggested, first));
            since.known.extend(places.into_iter().flatten().map(|at| sheet.gist(at, it.suggested)));
        }
        since
    }
}

impl Claim {
    /// It is never empty, or the words would pass for their signer's own.
    fn cleaned_name(&self) -> String {
        let name = self.name.replace(char::is_control, " ");
        match name[..name.floor_char_boundary(limits::NAME_BYTES)].trim() {
            "" => "Someone".into(),
            name => name.into(),
        }
    }
}

impl Plan {
    /// Words that were typed before all of a suggestion's own go before the text that it replaces. Those in the midst of
    /// its own can have their place only if it gives way to its pieces.
    fn add_interrupted(
        &mut self,
        dossier: &Dossier,
        (root, sheet): (Char, &Sheet),
        &Interrupted { run, typist, ref gist }: &Interrupted,
        known: &BTreeSet<Gist>,
    ) -> Result<(), Problem> {
        let writes = |it: &Change| !is_typed_by(&it.1, typist) && !it.1.text.is_empty();
        let own_words = run.iter().position(writes).unwrap_or(run.len());
        let is_cut = run[own_words..].iter().any(|it| is_typed_by(&it.1, typist));
        if let Some(ops) = is_cut.then(|| sheet.waiting_as(dossier, root, gist)).flatten() {
            self.superseded.extend(ops.into_iter().map(Answering::rejection));
            self.suggestions.extend(run.iter().map(|it| it.1.clone()));
            return Ok(());
        }
        for (nth, (at, change)) in run.iter().enumerate() {
            let at = if nth < own_words { run[0].0 } else { *at };
            if !is_typed_by(change, typist) || known.contains(&sheet.gist(at, change)) {
                self.known += 1;
                continue;
            }
            let Suggested { first, last, .. } = dossier.plan_suggestion_in(
                (root, &sheet.chars),
                at as u32..at as u32,
                String::new(),
            )?;
            self.suggestions.push(Suggested { first, last, ..change.clone() });
        }
        Ok(())
    }

    /// Returns the suggestions.
    fn sign(self, author: &mut Author) -> Result<Vec<Op>, Refusal> {
        if !self.superseded.is_empty() {
            author.answer(&self.superseded)?;
        }
        for (place, remarks) in self.threads {
            let mut last = if let Place::After(op) = place { Some(op) } else { None };
            for MarkedRemark { text, by } in remarks {
                let claimed_at_s = by.at_s;
                let op = author.edit(&match (last, &place) {
                    (None, &Place::On([first, last], _)) => {
                        Edit::Comment { first, last, text, claimed_at_s }
                    }
                    (Some(to), _) | (_, &Place::After(to)) => {
                        Edit::Reply { to, text, claimed_at_s }
                    }
                })?;
                let mut set = |setting| author.edit(&Edit::Set { setting, replaces: None });
                set(Setting::ClaimedAuthor(op, by.cleaned_name()))?;
                if last.replace(op).is_none() && matches!(place, Place::On(_, true)) {
                    set(Setting::Resolved(op, true))?;
                }
            }
        }
        self.suggestions.into_iter().map(|it| author.suggest(it)).collect()
    }
}
