//! Comments on stretches of text, with replies.

use std::{collections::BTreeSet, iter};

use serde::{Deserialize, Serialize};
use tideline_core::{self as core, Dossier, Edit, Key, Setting, View};
use utoipa::ToSchema;

use super::{
    claimed_times::ClaimedTimes, find_document, position_after, protocol::Moment, tokens::Token,
};
use crate::{
    Kind, Person, Problem, Service, Signed, Viewed, lookup, service::Desk, sharing::Limit,
    timeline::Timeline,
};

const QUOTE_CHARS: u32 = 160;

/// A remark counts once more against a limit for each so many UTF-16 units, as the editor reckons too.
const COUNTED_UNITS: usize = 1000;

#[derive(Serialize, ToSchema)]
pub struct Thread {
    id: String,
    /// The id of its document.
    document: String,
    at: u32,
    /// The start of what is left of the text commented on.
    quote: String,
    /// How many more characters that text has after the quote, if it has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    unquoted: Option<u32>,
    /// The start of the text that it was on, if none of that is left.
    #[serde(skip_serializing_if = "Option::is_none")]
    former_quote: Option<String>,
    resolved: bool,
    remarks: Vec<Remark>,
}

#[derive(Serialize, ToSchema)]
pub struct Remark {
    id: String,
    author: Person,
    /// The name that a file gave its author, if it was imported. Nothing proves that.
    #[serde(skip_serializing_if = "Option::is_none")]
    claimed_author: Option<String>,
    text: String,
    is_reworded: bool,
    claimed_at_s: Option<u32>,
    /// Whether that is only the time of its author's later work, as for a remark that 0.3.0 signed.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    may_be_earlier: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Commentary {
    /// The positions are in the text as it was after so many `operations`, as `status` counts them.
    Comment {
        document: String,
        operations: u32,
        /// With this, the two are instead a version that the editor's socket gave.
        #[serde(default)]
        last: Option<String>,
        /// The rest of that version.
        #[serde(default)]
        excluded: u32,
        from: u32,
        to: u32,
        text: String,
        /// Anything unique. A request that repeats the token of one that was saved signs nothing more.
        #[serde(default)]
        token: Option<String>,
    },
    Reply {
        thread: String,
        text: String,
        /// As for a comment.
        #[serde(default)]
        token: Option<String>,
    },
    /// Changes the text of one's own comment or reply.
    Reword {
        remark: String,
        text: String,
    },
    Resolve {
        thread: String,
        resolved: bool,
    },
}

/// The comments of every document.
pub async fn threads(
    service: &Service,
    dossier: &str,
    limit: Limit,
) -> Result<Viewed<Vec<Thread>>, Problem> {
    let list = move |dossier: &Dossier| {
        let (graph, mut threads) = (dossier.graph(), dossier.now().threads());
        let remarks = threads.iter().flat_map(|thread| &thread.remarks).flat_map(|remark| {
            iter::repeat_n(remark.op, 1 + remark.text.encode_utf16().count() / COUNTED_UNITS)
        });
        let listed = BTreeSet::from_iter(limit.cut(graph, remarks.collect(), |&op| op));
        threads.retain_mut(|thread| {
            thread.remarks.retain(|remark| listed.contains(&remark.op));
            !thread.remarks.is_empty()
        });
        let times = ClaimedTimes::in_graph(graph);
        let mut described =
            Vec::from_iter(threads.iter().map(|thread| describe(dossier, &times, thread)));
        let (orphans, places): (Vec<_>, Vec<_>) =
            threads.iter().zip(&mut described).filter(|it| it.1.quote.is_empty()).unzip();
        for (thread, words) in places.into_iter().zip(dossier.former_quotes(&orphans)) {
            let words = String::from_iter(words.chars().take(QUOTE_CHARS as usize));
            thread.former_quote = Some(words).filter(|it| !it.trim().is_empty());
        }
        Ok(described)
    };
    service.view(dossier, list).await
}

/// Comments, replies, rewords, resolves or reopens.
pub async fn remark(
    service: &Service,
    dossier: &str,
    request: Commentary,
) -> Result<Signed, Problem> {
    let token = match &request {
        Commentary::Comment { token, .. } | Commentary::Reply { token, .. } => token.clone(),
        _ => None,
    };
    let sign = move |desk: &mut Desk, edit: Edit| {
        let token = Token::look_up(desk, token.as_deref())?;
        if let Some(op) = token.saved(desk) {
            return Ok(desk.signed(op));
        }
        let op = token.sign(desk, |author| match edit {
            Edit::Comment { first, last, text, .. } => author.comment([first, last], text),
            Edit::Reply { to, text, .. } => author.reply(to, text),
            edit => author.edit(&edit),
        })?;
        Ok(desk.signed(op))
    };
    let me = service.peer.key();
    let count = match request {
        Commentary::Comment { operations, last: None, .. } => operations,
        _ => u32::MAX,
    };
    let order = service.load_past(dossier, move |past| past.first(count).map(drop)).await?;
    let plan = move |dossier: &Dossier| request.plan(&Timeline::new(dossier, &order), me);
    service.plan_and_sign(dossier, plan, sign).await
}

impl Commentary {
    fn plan(self, timeline: &Timeline, me: Key) -> Result<Edit, Problem> {
        let view = timeline.dossier.now();
        Ok(match self {
            Self::Comment { document, operations, last, excluded, from, to, text, .. } => {
                let root = find_document(&view, &document)?.root;
                let then = timeline.view(match last {
                    None => timeline.first(operations)?,
                    Some(last) => {
                        let shown = Moment { operations, last, excluded };
                        let end = shown.locate(view.graph(), 0).or_else(|| {
                            shown.locate_without(timeline.dossier, timeline.manifest())
                        });
                        let moved =
                            || Kind::Conflict.because("the dossier has just changed", "try again");
                        view.graph().before(end.ok_or_else(moved)?)
                    }
                });
                let chars = then.shown_chars(root).flatten();
                let mut chars = chars.take(to as usize).skip(from as usize);
                let nothing = || Kind::Invalid.because("nothing is selected", "select some text");
                let first = chars.next().ok_or_else(nothing)?;
                Edit::Comment {
                    first,
                    last: chars.last().unwrap_or(first),
                    text,
                    claimed_at_s: None,
                }
            }
            Self::Reply { thread, text, .. } => {
                let thread = find_thread(&view, &thread)?;
                Edit::Reply {
                    to: thread.remarks.last().map_or(thread.op, |last| last.op),
                    text,
                    claimed_at_s: None,
                }
            }
            Self::Reword { remark, text } => {
                let remark = view.remark(lookup::operation(view.graph(), &remark)?);
                let not_yours =
                    || Kind::Invalid.because("that is no comment of yours", "reply instead");
                let remark = remark.filter(|it| it.author == me).ok_or_else(not_yours)?;
                view.set(Setting::Remark(remark.op, text))
            }
            Self::Resolve { thread, resolved } => {
                view.set(Setting::Resolved(find_thread(&view, &thread)?.op, resolved))
            }
        })
    }
}

fn find_thread<'a>(view: &View<'a>, id: &str) -> Result<core::Thread<'a>, Problem> {
    let thread = id.parse().ok().and_then(|id| view.thread_with_id(id));
    thread.ok_or_else(|| Kind::NotFound.because("that comment is excluded", "start a new one"))
}

fn describe(dossier: &Dossier, times: &ClaimedTimes, thread: &core::Thread) -> Thread {
    let (view, graph) = (dossier.now(), dossier.graph());
    let root = dossier.root_of(thread.first);
    let at = dossier.position_of(thread.first);
    let end = position_after(dossier, thread.last);
    let positions = at..end.min(at + QUOTE_CHARS);
    let remark = |remark: &core::Remark| Remark {
        id: graph.id(remark.op).to_string(),
        author: Person::of(&view, remark.author),
        claimed_author: remark.claimed_author.map(String::from),
        is_reworded: remark.rewording.is_some(),
        text: remark.text.into(),
        claimed_at_s: times.of(remark.op),
        may_be_earlier: times.is_borrowed(remark.op),
    };
    Thread {
        id: graph.id(thread.op).to_string(),
        document: graph.id(thread.document).to_string(),
        at,
        unquoted: Some(end - positions.end).filter(|&more| more > 0),
        quote: dossier.text_at(root, positions),
        former_quote: None,
        resolved: thread.resolved,
        remarks: thread.remarks.iter().map(remark).collect(),
    }
}
