//! One search, over the documents, comments and held exhibits of every dossier.
//!
//! | In | Words are found | From |
//! |---|---|---|
//! | Documents and comments | By a scan, since they change with each keystroke and a dossier's are a few megabytes | A note, which `texts` makes |
//! | Exhibits | By an `index`, and then a scan of those that it does not rule out | The `shelf`, onto which a `reader` has put each once |
//!
//! Both go through one matcher. Neither loads a dossier that has not changed, and only the note says which
//! exhibits count, so the shelf can never bring back one that is excluded.

pub(crate) mod folding;
mod furniture;
mod in_documents;
mod in_exhibits;
mod index;
mod matching;
mod prepared;
mod query;
mod quoting;
mod reader;
mod shelf;
mod shelving;
mod texts;
mod words;

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tideline_core::OpId;
use utoipa::{IntoParams, ToSchema};

use self::{
    folding::folded,
    matching::matches,
    prepared::Prepared,
    query::Query,
    quoting::{Quotation, quote},
    texts::{Heading, Texts},
};
pub use self::{
    in_documents::{Hit, Wanted, search_documents},
    reader::{ReaderCommand, read_piped},
    words::{ExhibitPart, ExhibitWords, Stretch, exhibit_words},
};
pub(crate) use self::{shelving::Shelving, texts::TEXTS};
use crate::{
    Kind, Problem, Service,
    dossiers::natural_order,
    news::Haste,
    notes::{Priority, Use},
};

/// So many take a few hundred megabytes.
const MOST_RESULTS: usize = 1_000_000;
/// A page that asks again shortly waits so long for a dossier's note, and again for its exhibits.
const PAGE_PATIENCE: Duration = Duration::from_millis(200);

/// What to look for, and where.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// All of them must be in one document, comment or exhibit, and those in quotation marks must be together.
    pub words: String,
    /// The one dossier to search. By default, all.
    pub dossier: Option<String>,
    /// At most so many results are given, and so many of what was not searched. By default, a million.
    pub limit: Option<usize>,
}

/// What a search has found, and where it could not look.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct Findings {
    /// One for each match, by the name of its dossier. In each, titles and documents come before comments
    /// and exhibits.
    pub results: Vec<Finding>,
    /// Whether there are more, for a higher limit to find.
    pub is_cut_short: bool,
    /// What was searched only in part, or not at all.
    pub unsearched: Vec<Unsearched>,
    /// How many exhibits are among that, whether or not the limit lets them be listed.
    pub unsearched_exhibits: usize,
    /// How many of those are PDFs.
    pub unsearched_pdfs: usize,
    /// Whether a dossier has excluded work, which is never searched.
    pub has_excluded_work: bool,
    /// For an answer that was wanted at once: how many dossiers are still being got ready.
    pub dossiers_to_read: usize,
    /// The same for exhibits.
    pub exhibits_to_read: usize,
}

/// One match.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// The id of its dossier.
    pub dossier: String,
    /// The name of that.
    pub dossier_name: String,
    /// What it is in.
    pub within: Within,
    /// The id of its document or exhibit.
    pub id: String,
    /// The name of that.
    pub name: String,
    /// Whether that has been deleted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_deleted: bool,
    /// Where it or its comment is in a document, in code points; or where it is in an exhibit's words.
    pub at: usize,
    /// Its length there.
    pub length: usize,
    /// The page of a PDF on which it begins.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub page: Option<usize>,
    /// Where it is in another exhibit, such as "Fees, row 12"; or who wrote its comment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub place: Option<String>,
    /// The id of its comment or reply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remark: Option<String>,
    /// The words before it.
    pub before: String,
    /// It, as it is written.
    pub text: String,
    /// The words after it.
    pub after: String,
    /// Where each struck part of a document starts and ends, counted from the start of `before`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub struck: Vec<[usize; 2]>,
    /// Whether the words are apart there, so that `text` is only the rarest of them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_scattered: bool,
}

/// What a match is in.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Within {
    /// A document's name.
    Title,
    /// Its text.
    #[default]
    Document,
    /// A comment or a reply.
    Comment,
    /// An exhibit's name.
    ExhibitName,
    /// Its words.
    Exhibit,
}

/// An exhibit or a dossier that was searched only in part, or not at all.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Unsearched {
    /// The id of the dossier.
    pub dossier: String,
    /// Its name.
    pub dossier_name: String,
    /// The id of the exhibit, unless this is about the dossier itself.
    pub exhibit: Option<String>,
    /// Its name.
    pub name: String,
    /// Why, in words that follow the name.
    pub reason: String,
}

/// The search of one dossier.
#[derive(Clone)]
struct Inquiry {
    id: OpId,
    title: String,
    query: Arc<Query>,
    /// How many results it needs at most.
    most: usize,
}

/// Finds some words in every dossier, or in one.
pub async fn search(
    service: &Service,
    Search { words, dossier, limit }: Search,
    Haste { at_once }: Haste,
) -> Result<Findings, Problem> {
    let (peer, query) = (&service.peer, Arc::new(Query::new(&words)));
    let ids = match &dossier {
        Some(typed) => vec![service.find(typed).await?],
        None => peer.dossiers(),
    };
    if query.0.is_empty() {
        return match at_once {
            Some(true) => Ok(Findings::default()),
            _ => Err(Kind::Invalid.because("there are no words to look for", "give at least one")),
        };
    }
    Use::SEARCH.begin(peer);
    let limit = limit.unwrap_or(MOST_RESULTS);
    let inquire = |id| {
        let title = peer.known_summary(id).map_or_else(|| peer.last_title(id), |it| it.title);
        Inquiry {
            id,
            title: title.unwrap_or_default(),
            query: query.clone(),
            most: limit.saturating_add(1),
        }
    };
    let mut inquiries = Vec::from_iter(ids.into_iter().map(inquire));
    inquiries.sort_by_cached_key(|it| natural_order(&it.title));
    let mut all = Findings::default();
    for one in join_all(inquiries.iter().map(|it| it.run(service, at_once == Some(true)))).await {
        all.add(one, limit);
    }
    Ok(all)
}

impl Findings {
    fn add(&mut self, other: Self, limit: usize) {
        self.is_cut_short |= self.results.len() + other.results.len() > limit;
        self.results.extend(other.results.into_iter().take(limit - self.results.len()));
        self.unsearched.extend(other.unsearched.into_iter().take(limit - self.unsearched.len()));
        self.unsearched_exhibits += other.unsearched_exhibits;
        self.unsearched_pdfs += other.unsearched_pdfs;
        self.has_excluded_work |= other.has_excluded_work;
        self.dossiers_to_read += other.dossiers_to_read;
        self.exhibits_to_read += other.exhibits_to_read;
    }
}

impl Inquiry {
    /// A dossier that cannot be searched is named, and holds up no other.
    async fn run(&self, service: &Service, at_once: bool) -> Findings {
        let (mut findings, reason) = match self.find(service, at_once).await {
            Ok(findings) => {
                let lack = service.peer.known_summary(self.id).and_then(|it| {
                    match (it.damaged, it.complete) {
                        (true, _) => {
                            Some("is damaged on this laptop, so a part of it may be missing")
                        }
                        (false, false) => Some("is on this laptop only in part"),
                        (false, true) => None,
                    }
                });
                (findings, lack.map(String::from))
            }
            Err(problem) => {
                (Findings::default(), Some(format!("could not be searched: {}", problem.cause)))
            }
        };
        findings.unsearched.splice(..0, reason.map(|it| self.unsearched(None, &self.title, it)));
        findings
    }

    async fn find(&self, service: &Service, at_once: bool) -> Result<Findings, Problem> {
        let noted = match at_once {
            true => service.note_within(self.id, &TEXTS, PAGE_PATIENCE).await,
            false => Some(service.note(self.id, &TEXTS).await?),
        };
        let Some(noted) = noted else {
            let later = Findings { dossiers_to_read: 1, ..Findings::default() };
            return service.notes.failure(self.id).map_or(Ok(later), Err);
        };
        let inquiry = self.clone();
        let scan = move || {
            let texts: Texts = noted.value()?;
            let (results, has_excluded_work) = (inquiry.in_texts(&texts)?, texts.has_excluded_work);
            Ok::<_, Problem>((
                Findings { results, has_excluded_work, ..Findings::default() },
                texts.exhibits,
            ))
        };
        let (mut findings, exhibits) = service.run_as(Priority::Asked, self.id, scan).await??;
        if !exhibits.is_empty() {
            let rest = Self { most: self.most - findings.results.len(), ..self.clone() };
            let patience = at_once.then_some(PAGE_PATIENCE);
            findings.add(rest.in_exhibits(service, exhibits.into(), patience).await?, self.most);
        }
        Ok(findings)
    }

    fn in_texts(&self, Texts { documents, remarks, .. }: &Texts) -> Result<Vec<Finding>, Problem> {
        let finding =
            |within, it: &Heading| self.finding(within, it.id.clone(), &it.name, it.is_deleted);
        let titled =
            documents.iter().filter(|it| self.query.fits(&folded(&it.0.name))).take(self.most);
        let mut found = Vec::from_iter(titled.map(|(it, _)| finding(Within::Title, it).naming()));
        let texts = documents.iter().map(|(heading, text)| (heading, &text[..]));
        for (heading, quotation, is_apart) in
            in_documents::places(texts, &self.query, self.most - found.len())?
        {
            found.push(finding(Within::Document, heading).quoting(quotation, is_apart));
        }
        for (remark, text) in remarks {
            let (text, room) = (Prepared::decode(text)?, self.most - found.len());
            for (span, is_apart) in
                matches(&text, &self.query, room).in_order().into_iter().take(room)
            {
                let on = finding(Within::Comment, &documents[remark.document].0);
                let (place, id) = (Some(remark.author.clone()), Some(remark.id.clone()));
                let quoted = on.quoting(quote(&text, span, None), is_apart);
                found.push(Finding { at: remark.at, length: 0, place, remark: id, ..quoted });
            }
        }
        Ok(found)
    }

    fn finding(&self, within: Within, id: String, name: &str, is_deleted: bool) -> Finding {
        let (dossier, dossier_name) = (self.id.to_string(), self.title.clone());
        Finding {
            dossier,
            dossier_name,
            within,
            id,
            name: name.into(),
            is_deleted,
            ..Finding::default()
        }
    }

    fn unsearched(&self, exhibit: Option<String>, name: &str, reason: String) -> Unsearched {
        let (dossier, dossier_name) = (self.id.to_string(), self.title.clone());
        Unsearched { dossier, dossier_name, exhibit, name: name.into(), reason }
    }
}

impl Finding {
    fn naming(self) -> Self {
        Self { text: self.name.clone(), ..self }
    }

    fn quoting(
        self,
        Quotation { place, before, text, after, struck }: Quotation,
        is_scattered: bool,
    ) -> Self {
        Self {
            at: place.start,
            length: place.len(),
            before,
            text,
            after,
            struck,
            is_scattered,
            ..self
        }
    }
}
