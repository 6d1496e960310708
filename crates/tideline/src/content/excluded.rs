//! Excluded work: reading it in its context, and restoring or dismissing it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tideline_core::{
    self as core, Attribute, Dossier, Edit, Exhibit, Key, Op, Restoration, View, graph::Effect,
};
use tideline_store::Records;
use utoipa::{IntoParams, ToSchema};

use super::{
    cut_short,
    dismissed::Dismissed,
    recovery::{self, Recovery},
    restored_filing,
    stranded::{Stranded, StrandedPassage},
    struck::{self, Quoted},
    surroundings::surroundings,
    waiting::{forget_count, stranded_waiting},
};
use crate::{
    Kind, Person, Problem, Service, Viewed,
    editor::claimed_times::ClaimedTimes,
    exhibits::{
        self,
        excluded::{ExcludedExhibit, is_waiting},
    },
    history::why::{self, Explanation, Ground},
    lookup,
    permissions::order,
    service::Desk,
    sharing::{origin_of, share_out},
};

/// The passages in one answer. The rest are reached by skipping these.
const PASSAGES_LISTED: usize = 1000;
/// Honest people mention a character about twice: to write it, and to delete it. But any number of
/// puppets can each delete the whole text, so one request reads only this many times as much.
const READINGS_OF_THE_TEXT: usize = 4;
/// So that a short text is never a reason to leave anyone out.
const LEAST_CHARS_READ: usize = 1 << 16;
/// So much of a formatted text is quoted. One small edit can format a whole document.
const FORMATTED_CHARS: u32 = 2000;
/// A flood must not make the list unreadable. The log has the rest.
const OTHERS_LISTED: usize = 1000;

/// All that does not count.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Excluded {
    /// How many operations that is.
    pub operations: usize,
    /// A thousand at most of the places where they would change the text. Those that are waiting
    /// come first; then they are by author, from whoever has least, and in reading order.
    pub passages: Vec<Passage>,
    /// How many passages come after those.
    pub more: usize,
    /// A thousand at most of the files whose attaching is excluded. Those that are waiting come first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exhibits: Vec<ExcludedExhibit>,
    /// How many of all the passages and exhibits, stranded ones included, are neither restored nor dismissed.
    pub waiting: usize,
    /// The people whose passages are so long that they are read only if asked for with `by`.
    pub left_out: Vec<Person>,
    /// A thousand at most of those that are not text: grants, revocations, comments and names.
    pub others: Vec<Explanation>,
    /// How many more exhibits and others there are than are listed. The log has them.
    #[serde(default)]
    pub unlisted: usize,
    /// What a damaged disk still holds of this person's work, or of that of `by`, and cannot apply.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stranded: Vec<StrandedPassage>,
    /// How many of those are among the waiting.
    #[serde(default)]
    pub stranded_waiting: usize,
    /// A warning, if only part of someone's work is here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub caveat: Option<String>,
}

/// What one author's excluded edits would add, take away or replace at one place.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Passage {
    /// The edit responsible for its start, by which it can be restored.
    pub op: String,
    /// Whose work it is.
    pub author: Person,
    /// The name of its document.
    pub document: String,
    /// The id of that.
    #[serde(default)]
    pub document_id: String,
    /// Its position in the present text.
    pub at: u32,
    /// The text just before.
    pub before: String,
    /// What they deleted. It still shows, unless it is excluded too. It may be empty.
    pub deleted: String,
    /// What they wrote. It may be empty.
    pub text: String,
    /// Where each struck part of that starts and ends.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub struck: Vec<[u32; 2]>,
    /// The same for the text before.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub struck_before: Vec<[u32; 2]>,
    /// The same for what they deleted or formatted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub struck_deleted: Vec<[u32; 2]>,
    /// The same for the text after.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub struck_after: Vec<[u32; 2]>,
    /// How they formatted text that still shows, if that is what they did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub formatted: Option<Formatted>,
    /// The text just after.
    pub after: String,
    /// Why it is excluded.
    pub grounds: Vec<Ground>,
    /// Whether this person has dismissed it. It can still be restored.
    pub is_dismissed: bool,
}

/// An excluded change of formatting.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Formatted {
    /// The start of the text that it is on.
    pub text: String,
    /// What they did, such as "added striking through".
    pub change: String,
}

/// Which passages to list.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Listing {
    /// The one person whose passages are wanted.
    pub by: Option<String>,
    /// How many passages to leave out at the start.
    pub skip: Option<usize>,
}

/// Which passages and exhibits to restore or dismiss. With neither field, all that are not left out of the list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PassageFilter {
    /// Only those that these edits wrote or deleted part of.
    pub ops: Vec<String>,
    /// Only this person's.
    pub by: Option<String>,
    /// Only the stranded ones.
    pub stranded: bool,
}

/// A number of excluded passages.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PassageCount {
    /// How many passages.
    pub passages: usize,
}

/// What a restoration brought back.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Restored {
    /// How many passages.
    pub passages: usize,
    /// How many exhibits.
    #[serde(default)]
    pub exhibits: usize,
    /// The documents that were made for those of them that were stranded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub documents: Vec<String>,
    /// The id of the new dossier that has taken all this, if the disk has lost the old one's founding.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_dossier: Option<String>,
    /// A warning, if only part of someone's work is here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub caveat: Option<String>,
}

/// The excluded work, in its context and with the reasons.
pub async fn excluded(
    service: &Service,
    dossier: &str,
    listing: Listing,
) -> Result<Viewed<Excluded>, Problem> {
    let records = service.records(dossier).await?;
    let stranded = Stranded::read(service, dossier).await?;
    let earlier = service.stranded_before_move(dossier, listing.by.clone()).await?;
    let me = service.peer.key();
    let list = move |dossier: &Dossier| {
        let others = stranded.of_others(dossier).filter(|_| listing.by.is_none());
        let mut stranded = stranded.passages(dossier, listing.by.as_deref())?;
        stranded.extend(earlier.passages(dossier));
        let mut excluded = listing.survey(dossier, me, &records)?;
        let caveat = both(excluded.caveat.take(), both(others, earlier.others));
        let stranded_waiting = stranded_waiting(dossier, &records, stranded.clone()).len();
        let waiting = excluded.waiting + stranded_waiting;
        Ok(Excluded { stranded, stranded_waiting, waiting, caveat, ..excluded })
    };
    service.view_whole(dossier, list).await
}

/// Whichever of two warnings there are, as one.
fn both(first: Option<String>, second: Option<String>) -> Option<String> {
    first.into_iter().chain(second).reduce(|first, second| format!("{first} {second}"))
}

/// Signs excluded passages as one's own work.
pub async fn restore(
    service: &Service,
    dossier: &str,
    filter: PassageFilter,
) -> Result<Restored, Problem> {
    let refuge = match filter.ops.is_empty() {
        true => service.refuge(dossier, filter.by.clone()).await?,
        false => None,
    };
    let (new_dossier, rescued) = refuge.map(|(id, passages)| (id.to_string(), passages)).unzip();
    let dossier = &new_dossier.clone().unwrap_or_else(|| dossier.into());
    let stranded = Stranded::read(service, dossier).await?;
    let (me, records) = (service.peer.key(), service.records(dossier).await?);
    let rest = filter.clone();
    let earlier = match filter.ops.is_empty() {
        true => service.stranded_before_move(dossier, filter.by.clone()).await?,
        false => <_>::default(),
    };
    earlier.bring_files(service, dossier).await?;
    let plan = move |dossier: &Dossier| {
        let unrestored =
            stranded.of_others(dossier).filter(|_| filter.ops.is_empty() && filter.by.is_none());
        let unrestored = both(unrestored, earlier.others.clone());
        let mut stranded = match rescued {
            None if filter.ops.is_empty() => stranded.passages(dossier, filter.by.as_deref())?,
            rescued => rescued.unwrap_or_default(),
        };
        stranded.extend(earlier.passages(dossier));
        let unrestored = both(withheld(&stranded), unrestored);
        let mut recovery = Recovery::plan(dossier, &records, &stranded);
        let (passages, exhibits) = match filter.select(dossier) {
            Err(problem) if problem.kind == Kind::NotFound && !recovery.is_empty() => {
                <_>::default()
            }
            selected => selected
                .map_err(|it| Problem { hint: unrestored.clone().unwrap_or(it.hint), ..it })?,
        };
        let exhibits = exhibits.into_iter().map(|it| (it.attachment, it.name));
        let exhibits = Vec::from_iter(exhibits.chain(recovery.exhibits.drain(..)));
        let authors = passages.iter().map(|passage| passage.author);
        // A passage that is asked for by itself is wanted where it can be read.
        let (filings, deleted) = restored_filing::plan(dossier, &passages, filter.ops.is_empty());
        let unrestored = both(unrestored, deleted);
        let restored = Restored {
            passages: passages.len() + recovery.passages(),
            exhibits: exhibits.len(),
            documents: recovery.names(),
            new_dossier,
            caveat: both(cut_short::caveat(dossier, me, &records, authors), unrestored),
        };
        let listings = [exhibits::excluded::plan_restoration(dossier, exhibits), filings].concat();
        // Someone who only formatted excluded text has no passage to show for it.
        let is_all = filter.ops.is_empty() && filter.by.is_none() && !filter.stranded;
        let others = if is_all { Authors::of(dossier, None).read } else { Vec::new() };
        let restoration = dossier.plan_restoration_with_formats_of(&passages, &others);
        Ok((restoration, listings, recovery, restored))
    };
    let sign = |desk: &mut Desk, plan: (Restoration, Vec<_>, Recovery, Restored)| {
        let (restoration, listings, recovery, restored) = plan;
        let copies = desk.sign(|author| {
            author.restore(&restoration)?;
            listings.iter().try_for_each(|edit| author.edit(edit).map(drop))?;
            recovery.write(author)
        })?;
        recovery::note_copies(&desk.open.records(), copies);
        forget_count(&desk.open.records());
        Ok((restored, restoration.postponed()))
    };
    service.with(dossier, |desk| Ok(desk.open.bring_back()?)).await?;
    let (restored, mut postponed) = service.plan_and_sign(dossier, plan, sign).await?;
    while postponed > 0 {
        postponed = restore_postponed(service, dossier, rest.clone()).await?;
    }
    Ok(restored)
}

/// A sentence about the stranded formats and settings that restoring leaves out, if it leaves out any.
fn withheld(stranded: &[StrandedPassage]) -> Option<String> {
    let reasons = Vec::from_iter(stranded.iter().filter_map(|it| it.withheld.as_ref()));
    let (first, all) = (reasons.first()?, crate::count(reasons.len(), "stranded change"));
    let which = if reasons.len() == 1 { "" } else { " the first" };
    Some(format!(
        "{all} could not be given again in full,{which} because {first}. See `tideline excluded`."
    ))
}

/// Restores what an earlier step has [postponed](Restoration::postponed), and says how much this one does.
async fn restore_postponed(
    service: &Service,
    dossier: &str,
    filter: PassageFilter,
) -> Result<usize, Problem> {
    let plan = move |dossier: &Dossier| {
        let passages = filter.select(dossier).ok().map(|it| it.0).filter(|it| !it.is_empty());
        Ok(passages.map(|it| dossier.plan_restoration(&it)))
    };
    let sign = |desk: &mut Desk, plan: Option<Restoration>| {
        plan.map_or(Ok(0), |it| desk.sign(|author| author.restore(&it).map(|()| it.postponed())))
    };
    service.plan_and_sign(dossier, plan, sign).await
}

/// Stops counting excluded passages as waiting, on this peer alone.
pub async fn dismiss(
    service: &Service,
    dossier: &str,
    filter: PassageFilter,
) -> Result<Viewed<PassageCount>, Problem> {
    let records = service.records(dossier).await?;
    let stranded = Stranded::read(service, dossier).await?;
    let earlier = service.stranded_before_move(dossier, filter.by.clone()).await?;
    let dismiss = move |dossier: &Dossier| {
        let mut stranded = stranded.passages(dossier, filter.by.as_deref())?;
        stranded.extend(earlier.passages(dossier));
        stranded.retain(|_| filter.ops.is_empty());
        let stranded = stranded_waiting(dossier, &records, stranded);
        let by = filter.by.as_ref().map(|by| lookup::person(&dossier.now(), by)).transpose()?;
        let mut rest = tideline_node::work_left_behind(&records);
        rest.retain(|&who| {
            filter.ops.is_empty() && !filter.stranded && by.is_none_or(|by| by == who)
        });
        let (passages, exhibits) = match filter.select(dossier) {
            Err(problem) if problem.kind == Kind::NotFound && rest.len() + stranded.len() > 0 => {
                <_>::default()
            }
            selected => selected?,
        };
        let dismissed = Dismissed::load(&records).with_rest_of(rest).with_exhibits(&exhibits);
        dismissed.with_stranded(&stranded).add(dossier, &passages, &records)?;
        Ok(PassageCount { passages: passages.len() + exhibits.len() + stranded.len() })
    };
    service.view_whole(dossier, dismiss).await
}

impl PassageFilter {
    /// Fails if there is none.
    fn select(&self, dossier: &Dossier) -> Result<(Vec<core::Passage>, Vec<Exhibit>), Problem> {
        let graph = dossier.graph();
        let by = self.by.as_ref().map(|by| lookup::person(&dossier.now(), by)).transpose()?;
        let ops = lookup::operations(graph, &self.ops)?;
        let passages = if ops.is_empty() {
            Vec::from_iter(Authors::of(dossier, by).passages(dossier))
        } else {
            let named = dossier.excluded_passages_of(&ops).into_iter();
            named.filter(|passage| by.is_none_or(|by| by == passage.author)).collect()
        };
        let mut exhibits = exhibits::excluded::select(dossier, by, &ops);
        // One that was deleted comes back only if it is asked for.
        exhibits.retain(|it| !it.is_deleted || !ops.is_empty());
        if self.stranded || passages.is_empty() && exhibits.is_empty() {
            let hint = "`tideline excluded` lists the passages";
            return Err(Kind::NotFound.because("no such passage is excluded", hint));
        }
        Ok((passages, exhibits))
    }
}

/// How many passages and exhibits are neither restored nor dismissed, leaving out those that a list would.
pub(super) fn waiting(dossier: &Dossier, dismissed: &Dismissed) -> usize {
    let passages = Authors::of(dossier, None).passages(dossier);
    let exhibits = exhibits::excluded::select(dossier, None, &[]);
    passages.filter(|passage| !dismissed.contains(dossier, passage)).count()
        + exhibits.iter().filter(|it| is_waiting(it, dismissed)).count()
}

/// The people who have excluded text, from whoever has least.
struct Authors {
    read: Vec<Key>,
    left_out: Vec<Key>,
}

impl Authors {
    fn of(dossier: &Dossier, by: Option<Key>) -> Self {
        let wanted = authors(dossier).filter(|&author| by.is_none_or(|by| by == author));
        let mut sizes = Vec::from_iter(
            wanted
                .map(|it| (dossier.excluded_chars(it) + dossier.excluded_formatting_cost(it), it)),
        );
        sizes.retain(|&(chars, _)| chars > 0);
        sizes.sort_unstable();
        let limit = READINGS_OF_THE_TEXT * dossier.graph().char_count() as usize;
        let (mut authors, mut total) = (Self { read: Vec::new(), left_out: Vec::new() }, 0);
        for (chars, author) in sizes {
            total += chars;
            let fits = total <= limit.max(LEAST_CHARS_READ);
            if fits { authors.read.push(author) } else { authors.left_out.push(author) }
        }
        authors
    }

    fn passages<'a>(&self, dossier: &'a Dossier) -> impl Iterator<Item = core::Passage> + use<'a> {
        self.read.clone().into_iter().flat_map(|author| dossier.excluded_passages(author))
    }

    /// The same, in an order that is every laptop's. The text has its documents in the order of arrival.
    fn passages_to_list(&self, dossier: &Dossier) -> Vec<core::Passage> {
        let (view, graph) = (dossier.now(), dossier.graph());
        let (mut all, mut ids) = (Vec::new(), BTreeMap::new());
        for &author in &self.read {
            let mut theirs = dossier.excluded_passages(author);
            theirs.sort_by_cached_key(|core::Passage { root, op, reformatting, .. }| {
                let id = *ids.entry(*root).or_insert_with(|| graph.id(graph.origin(*root).0));
                let age = reformatting.as_ref().map(|_| origin_of(graph, *op));
                (age.is_some(), view.document_name(*root), id, age)
            });
            all.append(&mut theirs);
        }
        all
    }
}

fn authors(dossier: &Dossier) -> impl Iterator<Item = Key> {
    BTreeSet::from_iter(dossier.graph().branches().map(|(_, branch)| branch.author)).into_iter()
}

impl Listing {
    fn survey(&self, dossier: &Dossier, me: Key, records: &Records) -> Result<Excluded, Problem> {
        let (view, dismissed) = (dossier.now(), Dismissed::load(records));
        let by = self.by.as_ref().map(|by| lookup::person(&view, by)).transpose()?;
        let authors = Authors::of(dossier, by);
        let (read, waiting): (Vec<_>, Vec<_>) = authors
            .passages_to_list(dossier)
            .into_iter()
            .partition(|passage| dismissed.contains(dossier, passage));
        let all = waiting.iter().map(|it| (it, false)).chain(read.iter().map(|it| (it, true)));
        let mut rest = all.skip(self.skip.unwrap_or(0));
        let listed = Vec::from_iter(rest.by_ref().take(PASSAGES_LISTED));
        let struck = dossier.struck_in(&Vec::from_iter(listed.iter().map(|it| it.0)));
        let mut strikings = BTreeMap::new();
        let listed = listed.into_iter().zip(struck).map(|((it, is_read), struck)| {
            let striking = strikings.entry(it.root).or_insert_with(|| dossier.striking(it.root));
            Passage {
                struck: struck.into_iter().map(|it| [it.start, it.end]).collect(),
                ..in_context(dossier, &view, it, striking.as_ref(), is_read)
            }
        });
        let (unread, put_aside): (Vec<_>, Vec<_>) = exhibits::excluded::select(dossier, by, &[])
            .into_iter()
            .partition(|it| is_waiting(it, &dismissed));
        // Words come before formats, of which one import can make thousands.
        let is_format =
            |op: &Op| matches!(view.graph().piece(*op).effect(), Effect::Edit(Edit::Format(_)));
        let (formats, others): (Vec<_>, Vec<_>) =
            others(dossier, by).into_iter().partition(is_format);
        let unlisted = (unread.len() + put_aside.len()).saturating_sub(PASSAGES_LISTED)
            + (others.len() + formats.len()).saturating_sub(OTHERS_LISTED);
        let origin = |&op: &Op| origin_of(view.graph(), op);
        let mut others = share_out(others, OTHERS_LISTED, origin);
        others.extend(share_out(formats, OTHERS_LISTED - others.len(), origin));
        Ok(Excluded {
            unlisted,
            operations: view.excluded_count(),
            passages: listed.collect(),
            more: rest.count(),
            waiting: waiting.len() + unread.len(),
            exhibits: (unread.into_iter().chain(put_aside).take(PASSAGES_LISTED))
                .map(|it| ExcludedExhibit::of(dossier, it, &dismissed))
                .collect(),
            left_out: authors.left_out.iter().map(|&key| Person::of(&view, key)).collect(),
            others: others.into_iter().map(|op| why::explain(dossier, &view, op)).collect(),
            stranded: Vec::new(),
            stranded_waiting: 0,
            caveat: cut_short::caveat(dossier, me, records, authors.read),
        })
    }
}

/// The excluded operations that are not text, in an order that is every laptop's.
fn others(dossier: &Dossier, by: Option<Key>) -> Vec<Op> {
    let (view, graph) = (dossier.now(), dossier.graph());
    let permissions = order::entries(&view, &ClaimedTimes::in_graph(graph));
    let permissions = permissions.into_iter().map(|entry| graph.op_of(entry));
    let edits = authors(dossier).flat_map(|author| view.excluded_edits(author)).filter(|piece| {
        !piece.is_note()
            && matches!(piece.effect(), Effect::Edit(edit) if !matches!(edit, Edit::Delete { .. }))
    });
    let mut edits = Vec::from_iter(edits.map(|it| it.first()));
    let origin = |&op: &Op| origin_of(graph, op);
    edits.sort_by_key(origin);
    for rivals in edits.chunk_by_mut(|one, next| origin(one) == origin(next)) {
        rivals.sort_by_cached_key(|&op| graph.id(op));
    }
    let all = permissions.filter(|&op| view.is_excluded(op)).chain(edits);
    all.filter(|&op| by.is_none_or(|by| by == graph.author(op))).collect()
}

fn in_context(
    dossier: &Dossier,
    view: &View,
    passage: &core::Passage,
    striking: Option<&impl Fn(core::Char) -> bool>,
    is_dismissed: bool,
) -> Passage {
    let Range { start: at, end } = dossier.positions_of(passage);
    let (before, after) = surroundings(dossier, passage.root, &(at..end));
    let struck_at = |from: u32, length: usize| {
        Quoted::at(dossier, passage.root, from..from + length as u32, striking).struck()
    };
    let lengths = [&before, &after].map(|it| it.chars().count());
    Passage {
        struck_before: struck_at(at - lengths[0] as u32, lengths[0]),
        struck_after: struck_at(end, lengths[1]),
        struck_deleted: match passage.reformatting {
            Some(_) => struck_at(at, (end - at).min(FORMATTED_CHARS) as usize),
            None => struck::stretches(dossier.deleted_chars(passage), striking),
        },
        op: dossier.graph().id(passage.op).to_string(),
        author: Person::of(view, passage.author),
        document: view.document_name(passage.root).into(),
        document_id: dossier.graph().id(dossier.graph().origin(passage.root).0).to_string(),
        at,
        before,
        deleted: dossier.deleted_text(passage),
        text: dossier.spell(&passage.inserted),
        struck: Vec::new(),
        formatted: passage.reformatting.as_ref().map(|it| Formatted {
            text: dossier.text_at(passage.root, at..end.min(at + FORMATTED_CHARS)),
            change: describe(it.attribute, &it.value),
        }),
        after,
        grounds: why::grounds(view, passage.op),
        is_dismissed,
    }
}

/// What giving an attribute this value does.
pub(super) fn describe(attribute: Attribute, value: &str) -> String {
    let name = match attribute {
        Attribute::PARAGRAPH => return "changed the style of a paragraph".into(),
        Attribute::LINK if !value.is_empty() => return format!("added a link to {value:?}"),
        Attribute::BOLD => "bold",
        Attribute::ITALIC => "italics",
        Attribute::UNDERLINE => "underlining",
        Attribute::STRIKE => "striking through",
        Attribute::CODE => "fixed width",
        Attribute::LINK => "a link",
        Attribute::NOTE => "a footnote",
        Attribute::DIRECTION => "the direction of a paragraph",
        Attribute::ANCHOR => "the target of a reference",
        _ => "formatting",
    };
    format!("{} {name}", if value.is_empty() { "removed" } else { "added" })
}
