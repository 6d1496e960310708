//! Finding words in the documents of one dossier, as it is in memory.

use serde::{Deserialize, Serialize};
use tideline_core::Dossier;
use utoipa::{IntoParams, ToSchema};

use super::{
    matching::{Matches, matches},
    prepared::Prepared,
    query::Query,
    quoting::{Quotation, quote},
    texts::{self, Heading},
};
use crate::{Problem, Service, Viewed};

const HITS: usize = 200;

/// What to look for.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// All of them must be in a document, and those in quotation marks must be together.
    words: String,
    /// At most so many places. By default, two hundred.
    limit: Option<usize>,
}

/// A place in a document.
#[derive(Serialize, ToSchema)]
pub struct Hit {
    /// The id of its document.
    document: String,
    /// The name of that.
    name: String,
    /// Whether that has been deleted.
    is_deleted: bool,
    at: usize,
    before: String,
    text: String,
    after: String,
    /// Where each struck part starts and ends, counted from the start of `before`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    struck: Vec<[usize; 2]>,
    /// Whether the words are apart there, so that `text` is only the rarest of them.
    is_scattered: bool,
    /// Whether this is the last that is listed, and there are more for a higher limit to find.
    precedes_unlisted: bool,
}

/// The places where some words appear: first where they are together, and then where they are apart.
pub async fn search_documents(
    service: &Service,
    dossier: &str,
    Wanted { words, limit }: Wanted,
) -> Result<Viewed<Vec<Hit>>, Problem> {
    let scan = move |dossier: &Dossier| {
        let (view, limit) = (dossier.now(), limit.unwrap_or(HITS));
        let documents = texts::documents(&view).collect::<Result<Vec<_>, _>>()?;
        let documents = documents.iter().map(|(heading, text)| (heading, &**text));
        let found = places(documents, &Query::new(&words), limit.saturating_add(1))?;
        let (is_partial, found) = (found.len() > limit, found.into_iter().take(limit));
        let hit = |(heading, quotation, is_scattered): (&Heading, Quotation, bool)| {
            let Quotation { place, before, text, after, struck } = quotation;
            let (document, name, is_deleted) =
                (heading.id.clone(), heading.name.clone(), heading.is_deleted);
            let (at, precedes_unlisted) = (place.start, false);
            Hit {
                document,
                name,
                is_deleted,
                at,
                before,
                text,
                after,
                struck,
                is_scattered,
                precedes_unlisted,
            }
        };
        let mut hits = Vec::from_iter(found.map(hit));
        hits.last_mut().into_iter().for_each(|last| last.precedes_unlisted = is_partial);
        Ok(hits)
    };
    service.view(dossier, scan).await
}

/// The first so many places in some prepared documents, each with whether the words are apart there. Those
/// where they are together come first.
pub(super) fn places<'a>(
    documents: impl Iterator<Item = (&'a Heading, &'a [u8])>,
    query: &Query,
    most: usize,
) -> Result<Vec<(&'a Heading, Quotation, bool)>, Problem> {
    let mut found = [Vec::new(), Vec::new()];
    for (heading, text) in documents {
        if found[0].len() >= most {
            break;
        }
        let text = Prepared::decode(text)?;
        let Matches { together, apart } = matches(&text, query, most);
        for (kind, spans) in [together, apart].into_iter().enumerate() {
            let spans = spans.into_iter().take(most - found[kind].len());
            found[kind].extend(
                spans.map(|it| (heading, quote(&text, it, Some(&heading.struck)), kind == 1)),
            );
        }
    }
    Ok(found.into_iter().flatten().take(most).collect())
}
