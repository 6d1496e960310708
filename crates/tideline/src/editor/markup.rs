//! Bringing in the changes and comments of a file that someone outside has marked up.
//!
//! They are placed on the characters of the draft that the file began as, and so are where they belong whatever
//! has happened to the document since. What the document has already is left out, since a file that went out
//! with suggestions and comments comes back with them, and may be brought in twice.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use tideline_core::{
    Answering, Author, Char, Dossier, Edit, Op, Refusal, Setting, Suggested, View, limits,
};
use utoipa::ToSchema;

use super::{
    drafts::version_at,
    find_document,
    formats::Formats,
    suggestions::{checked, suggested_formats},
};
use crate::{Kind, Problem, Service, service::Desk, timeline::Timeline};

/// Whitespace that a change begins or ends with can be told of in several ways. It is moved back so far at most.
const SLID_CHARS: usize = 4096;
/// A file joins changes that touch, or parts them by author. So many in a row are still known for what they were.
const JOINED: usize = 6;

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
    changes: Vec<MarkedChange>,
    threads: Vec<MarkedThread>,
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
}

/// What is to be signed.
#[derive(Default)]
struct Plan {
    suggestions: Vec<Suggested>,
    /// The waiting suggestions that the file has in pieces, with someone else's words between those.
    superseded: Vec<Answering>,
    threads: Vec<(Place, Vec<MarkedRemark>)>,
    known: usize,
}

/// Where some remarks go.
enum Place {
    /// After this one of a thread that is there already.
    After(Op),
    /// In a new thread on these characters, which may be resolved.
    On([Char; 2], bool),
}

/// Some changes in a row that would be known as one, but for what another person has typed among them.
struct Interrupted<'a> {
    run: &'a [(usize, Suggested)],
    typist: &'a str,
    gist: Gist,
}

/// The text of a draft.
struct Sheet {
    chars: Vec<Char>,
    letters: Vec<char>,
    positions: HashMap<Char, usize>,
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
        let ops = desk.sign(|author| plan.sign(author))?;
        let ids = BTreeSet::from_iter(ops.into_iter().map(|op| desk.dossier().graph().id(op)));
        Ok((MarkedUp { suggestions, outdated: 0, remarks, known }, ids))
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
        let known = sheet.known_changes(dossier, &then, root, self.exported);
        let mut changes = Vec::new();
        for MarkedChange { at, delete, insert, formats, by } in self.changes {
            let positions = at..at.saturating_add(delete);
            let suggested = checked(Suggested {
                formats: suggested_formats(formats),
                claimed_at_s: by.at_s.unwrap_or(0),
                claimed_author: by.into_name(),
                ..dossier.plan_suggestion_in((root, &sheet.chars), positions, insert)?
            })?;
            changes.push((at as usize, suggested));
        }
        let mut rest = changes.as_slice();
        while let [(_, first), ..] = rest {
            let length = sheet.gists(rest).iter().rposition(|it| known.contains(it));
            let taken = if let Some(last) = length {
                plan.known += last + 1;
                last + 1
            } else if let Some(found) = sheet.interrupted(rest, &known) {
                plan.add_interrupted(dossier, (root, &sheet), &found, &known)?;
                found.run.len()
            } else {
                plan.suggestions.push(first.clone());
                1
            };
            rest = &rest[taken..];
        }
        let mut threads = BTreeMap::<_, Vec<_>>::new();
        let present = dossier.now().threads();
        for thread in present.iter().filter(|it| dossier.root_of(it.first) == root) {
            for remark in &thread.remarks {
                threads.entry(gist_of_remark(remark.text)).or_default().push(thread);
            }
        }
        for MarkedThread { from, to, resolved, mut remarks } in self.threads {
            let (from, to, total) = (from as usize, to as usize, remarks.len());
            let is_here = |it: &&&tideline_core::Thread| {
                let ends = sheet.positions.get(&it.first).zip(sheet.positions.get(&it.last));
                ends.is_none_or(|(&first, &last)| first < to && from <= last)
            };
            let alike = remarks.first().and_then(|it| threads.get(&gist_of_remark(&it.text)));
            let place = match alike.and_then(|it| it.iter().find(is_here)) {
                Some(thread) => {
                    let said =
                        Vec::from_iter(thread.remarks.iter().map(|it| gist_of_remark(it.text)));
                    remarks.retain(|it| !said.contains(&gist_of_remark(&it.text)));
                    Place::After(thread.remarks.last().map_or(thread.op, |it| it.op))
                }
                None => {
                    let words = sheet.chars.get(from..to).unwrap_or_default();
                    let ends = words.first().zip(words.last()).map(|(&first, &last)| [first, last]);
                    let nothing =
                        || Kind::Invalid.because("a comment is on no text", "give it some");
                    Place::On(ends.ok_or_else(nothing)?, resolved)
                }
            };
            plan.known += total - remarks.len();
            plan.threads.push((place, remarks));
        }
        Ok(plan)
    }
}

impl Sheet {
    fn of(view: &View, root: Char) -> Self {
        let chars = Vec::from_iter(view.shown_chars(root).flatten());
        let positions = chars.iter().copied().zip(0..).collect();
        Self { chars, letters: super::chars_of(view, root), positions }
    }

    /// The changes that a file may have and that are no news, whether they wait or have been answered.
    fn known_changes(
        &self,
        dossier: &Dossier,
        then: &View,
        root: Char,
        is_exported: bool,
    ) -> BTreeSet<Gist> {
        let place = |it: &Suggested, first| self.place(root, it, first);
        let made = dossier.now().every_suggestion().into_iter();
        let made = made.filter(|it| !is_exported || !then.holds(it.0)).map(|it| (it.1, it.1.first));
        let followed = dossier.suggestions().into_iter().map(|it| (it.suggested, it.ends[0]));
        let single =
            made.chain(followed).filter_map(|(it, first)| Some(self.gist(place(it, first)?, it)));
        let sent = then.waiting_suggestions().into_iter();
        let mut sent =
            Vec::from_iter(sent.filter_map(|(_, it)| Some((place(it, it.first)?, it.clone()))));
        sent.sort_by_key(|(at, it)| (*at, it.was.len(), it.claimed_at_s));
        single.chain((0..sent.len()).flat_map(|nth| self.gists(&sent[nth..]))).collect()
    }

    /// Where a suggestion begins, given the character by which it is placed.
    fn place(&self, root: Char, it: &Suggested, first: Char) -> Option<usize> {
        match it.was.is_empty() {
            true if first == root => Some(0),
            is_between => Some(self.positions.get(&first)? + usize::from(is_between)),
        }
    }

    /// The first of some changes, if they are known without one person's insertions.
    fn interrupted<'a>(
        &self,
        changes: &'a [(usize, Suggested)],
        known: &BTreeSet<Gist>,
    ) -> Option<Interrupted<'a>> {
        let near = &changes[..changes.len().min(2 * JOINED)];
        near.iter().enumerate().skip(1).find_map(|(nth, (_, typed))| {
            let typist = typed.claimed_author.as_str();
            let others = (0..near.len()).filter(|&it| !is_typed_by(&near[it].1, typist));
            let others = Vec::from_iter(others);
            (typed.was.is_empty() && others.first() == Some(&0)).then_some(())?;
            let gists = self.gists(&Vec::from_iter(others.iter().map(|&it| near[it].clone())));
            let (gist, &last) = gists.into_iter().zip(&others).rfind(|it| known.contains(&it.0))?;
            (nth < last).then(|| Interrupted { run: &near[..=last], typist, gist })
        })
    }

    /// The waiting suggestions in a row that come to this gist.
    fn waiting_as(&self, dossier: &Dossier, root: Char, gist: &Gist) -> Option<Vec<Op>> {
        let waiting = dossier.suggestions().into_iter().filter(|it| !it.is_outdated);
        let placed = waiting.filter_map(|it| {
            Some((
                it.op,
                (self.place(root, it.suggested, it.suggested.first)?, it.suggested.clone()),
            ))
        });
        let (ops, changes): (Vec<_>, Vec<_>) = placed.unzip();
        (0..ops.len()).find_map(|nth| {
            let last = self.gists(&changes[nth..]).iter().position(|it| it == gist)?;
            Some(ops[nth..=nth + last].to_vec())
        })
    }

    /// The gist of the first change, then of the first two as one, and so on while at most a newline parts them.
    fn gists(&self, changes: &[(usize, Suggested)]) -> Vec<Gist> {
        let [(start, first), rest @ ..] = changes else { return Vec::new() };
        let (mut all, mut joined) = (vec![self.gist(*start, first)], first.clone());
        let is_of_words = |next: &Suggested| first.was != first.text && next.was != next.text;
        for (at, next) in rest.iter().take(JOINED - 1).take_while(|it| is_of_words(&it.1)) {
            let between = self.letters.get(start + joined.was.chars().count()..*at);
            let Some(between @ ([] | ['\n'])) = between else { break };
            joined.was.extend(between.iter().copied().chain(next.was.chars()));
            joined.text.extend(between.iter().copied().chain(next.text.chars()));
            all.push(self.gist(*start, &joined));
        }
        all
    }

    /// A change without what its two texts share at either end, and as early as it could be made.
    fn gist(&self, mut at: usize, it: &Suggested) -> Gist {
        let [mut old, mut new] = [&it.was, &it.text].map(|it| Vec::from_iter(it.chars()));
        if old == new {
            let looks = it.formats.iter().map(|it| (it.attribute.number(), it.value.is_empty()));
            return (at, old.len(), Vec::new(), looks.collect());
        }
        while !old.is_empty() && old.last() == new.last() {
            old.pop();
            new.pop();
        }
        let shared = old.iter().zip(&new).take_while(|it| it.0 == it.1).count();
        (at, old, new) = (at + shared, old.split_off(shared), new.split_off(shared));
        let only = if old.is_empty() { Some(&mut new) } else { new.is_empty().then_some(&mut old) };
        if let Some(text) = only {
            let before = self.letters.get(..at).unwrap_or_default().iter().rev().take(SLID_CHARS);
            let slid = before.zip(text.iter().rev().cycle()).take_while(|it| it.0 == it.1).count();
            let turn = slid % text.len();
            text.rotate_right(turn);
            at -= slid;
        }
        (at, old.len(), new, BTreeSet::new())
    }
}

/// A change's position, how much it deletes, what it inserts, and if it only formats, which attributes it sets or removes.
type Gist = (usize, usize, Vec<char>, BTreeSet<(u8, bool)>);

fn is_typed_by(change: &Suggested, typist: &str) -> bool {
    change.was.is_empty() && change.claimed_author == typist
}

/// The words of a remark, without the note in brackets that an export may have put before it.
fn gist_of_remark(text: &str) -> String {
    let noted = text.strip_prefix("[Th").and_then(|it| it.split_once("]\n"));
    noted.map_or(text, |it| it.1).split_whitespace().collect::<Vec<_>>().join(" ")
}

impl Claim {
    /// It is never empty, or the words would pass for their signer's own.
    fn into_name(self) -> String {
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
        let writes = |it: &(usize, Suggested)| !is_typed_by(&it.1, typist) && !it.1.text.is_empty();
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
                set(Setting::ClaimedAuthor(op, by.into_name()))?;
                if last.replace(op).is_none() && matches!(place, Place::On(_, true)) {
                    set(Setting::Resolved(op, true))?;
                }
            }
        }
        self.suggestions.into_iter().map(|it| author.suggest(it)).collect()
    }
}
