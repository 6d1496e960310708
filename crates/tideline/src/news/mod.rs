//! What is new in every dossier, and what waits for this person there. It is read from notes, so no
//! dossier is loaded for it unless it has changed unnoted.

mod overview;
mod steps;

use std::{cmp::Reverse, time::Duration};

use futures_util::future::join_all;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tideline_core::OpId;
use utoipa::{IntoParams, ToSchema};

pub(crate) use self::overview::{OVERVIEW, SENTENCES, note_closed};
use crate::{
    Problem, Service, Summary,
    dossiers::natural_order,
    notes::{Note, Noted, Use},
};

/// A page that asks again shortly waits so long for the overviews of dossiers that are in memory.
const PAGE_PATIENCE: Duration = Duration::from_millis(40);

/// Every dossier, with what it has for this person.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct News {
    /// Those that have something unread, or a step that waits. The most urgent comes first.
    pub dossiers: Vec<DossierNews>,
    /// The others, by name.
    pub quiet: Vec<DossierNews>,
}

/// What one dossier has for this person.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DossierNews {
    /// Its id.
    pub dossier: String,
    /// How it stands.
    #[serde(flatten)]
    pub summary: Summary,
    /// The most urgent first.
    pub items: Vec<NewsItem>,
    /// Whether it is still being looked at, so that `items` may be out of date.
    pub is_looking: bool,
    /// Whether its sentences to settle have yet to be counted since it last changed.
    pub is_counting: bool,
}

/// One thing that is new, or that waits.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, Encode, Decode)]
pub struct NewsItem {
    /// What kind of thing.
    #[n(0)]
    pub kind: NewsKind,
    /// In two or three words.
    #[n(1)]
    pub label: String,
    /// In a sentence.
    #[n(2)]
    pub words: String,
    /// The id of the document in which it is, if it is in one.
    #[n(3)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub document: Option<String>,
    /// Its position there.
    #[n(4)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at: Option<u32>,
    /// The id of the comment or reply, if it is one.
    #[n(5)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remark: Option<String>,
}

/// The kinds of news, from the most urgent to the least.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    Encode,
    Decode,
)]
#[serde(rename_all = "snake_case")]
#[cbor(index_only)]
pub enum NewsKind {
    /// The dossier is damaged, or cannot be opened.
    #[n(0)]
    Damage,
    /// A vote, a confirmation or an approval is this person's to give.
    #[n(1)]
    Step,
    /// The work has moved to a dossier that is not here.
    #[n(2)]
    Move,
    /// An unread comment names this person.
    #[n(3)]
    Mention,
    /// Sentences read as nobody wrote them.
    #[n(4)]
    Sentences,
    /// Suggestions wait for an answer.
    #[n(5)]
    Suggestions,
    /// Something is unread.
    #[n(6)]
    Unread,
}

/// How long an answer may take.
#[derive(Clone, Copy, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Haste {
    /// `true` answers at once, and has whatever is out of date made ready for the next request. By
    /// default the answer waits for that.
    pub at_once: Option<bool>,
}

impl NewsItem {
    pub(crate) fn new(kind: NewsKind, label: impl Into<String>, words: impl Into<String>) -> Self {
        let (label, words) = (label.into(), words.into());
        Self { kind, label, words, document: None, at: None, remark: None }
    }
}

/// What is new, and what waits, in every dossier.
pub async fn news(service: &Service, Haste { at_once }: Haste) -> Result<News, Problem> {
    let (ids, at_once) = (service.peer.dossiers(), at_once == Some(true));
    let mut all = join_all(ids.iter().map(|&id| service.news_of(id, at_once))).await;
    if at_once {
        Use::FIRST_PAGE.begin(&service.peer);
        let outdated = ids.iter().zip(&all).filter(|(_, it)| it.is_looking || it.is_counting);
        outdated.for_each(|(&id, _)| service.notes.want(id));
    }
    all.sort_by_cached_key(|it| {
        // More kinds of news are more urgent than the first of them alone.
        let kinds = it.items.iter().map(|it| Reverse(it.kind));
        (Reverse(Vec::from_iter(kinds)), it.summary.name.as_deref().map(natural_order))
    });
    let (quiet, dossiers) = all.into_iter().partition(|it| it.items.is_empty());
    Ok(News { dossiers, quiet })
}

impl Service {
    async fn news_of(&self, id: OpId, at_once: bool) -> DossierNews {
        let overview = match at_once {
            true => self.overview_at_hand(id).await,
            false => self.note(id, &OVERVIEW).await.ok(),
        };
        let known = self.peer.known_summary(id);
        let failure = self.notes.failure(id).filter(|_| !is_current(&overview));
        let mut items = items_in(&overview);
        items.extend(steps::outside_notes(self, id, known.as_ref(), failure.as_ref()).await);
        let mut sentences = SENTENCES.read(&self.peer, id);
        // Counting them can take seconds, so it is awaited only if it decides whether there is any news.
        if !at_once && items.is_empty() && !is_current(&sentences) {
            sentences = self.note(id, &SENTENCES).await.ok();
        }
        if at_once || is_current(&sentences) {
            items.extend(items_in(&sentences));
        }
        items.sort_by_key(|it| it.kind);
        DossierNews {
            dossier: id.to_string(),
            items,
            is_looking: failure.is_none() && !is_current(&overview),
            is_counting: failure.is_none() && !is_current(&sentences),
            summary: match known.filter(|_| failure.is_none()) {
                Some(known) => self.describe_summary(known),
                None => Summary::unknown(id, self.peer.last_title(id), failure),
            },
        }
    }

    /// The overview of a dossier as it is, if that can be had at once, or else as it was.
    async fn overview_at_hand(&self, id: OpId) -> Option<Noted> {
        let saved = OVERVIEW.read(&self.peer, id);
        // A closed dossier waits for a lull, unless it must be loaded even to be listed.
        let is_due = self.peer.open_dossiers().contains(&id)
            || self.peer.stamp(id).is_none()
            || self.notes.failure(id).is_some();
        match is_due && !is_current(&saved) {
            true => self.note_within(id, &OVERVIEW, PAGE_PATIENCE).await.or(saved),
            false => saved,
        }
    }

    /// A current note, if it is made in time. If not, it goes on being made.
    pub(crate) async fn note_within(
        &self,
        id: OpId,
        note: &'static Note,
        patience: Duration,
    ) -> Option<Noted> {
        let making = async {
            // Requests that give up must not leave a queue of tasks behind a slow one.
            drop(self.notes.turn(id, note).lock().await);
            let service = self.clone();
            tokio::spawn(async move { service.note(id, note).await }).await
        };
        tokio::time::timeout(patience, making).await.ok()?.ok()?.ok()
    }
}

fn is_current(noted: &Option<Noted>) -> bool {
    noted.as_ref().is_some_and(|it| it.is_current)
}

fn items_in(noted: &Option<Noted>) -> Vec<NewsItem> {
    noted.as_ref().and_then(|it| it.value().ok()).unwrap_or_default()
}
