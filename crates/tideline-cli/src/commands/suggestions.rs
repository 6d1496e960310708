//! Commands that suggest changes, list them, and answer them.

use tideline_api::{
    Answered, Document, Kind, Suggest, Suggestion, SuggestionAnswer, Suggestions, count,
};

use super::{Context, Outcome, acts::saved};
use crate::{
    arguments::{Answering, Edit},
    client::{segment, within},
};

impl Context {
    pub async fn suggest(&self, Edit { dossier, document, at, delete, insert }: Edit) -> Outcome {
        let insert = insert.unwrap_or_default();
        let request = Suggest { document, at, delete, insert, ..Suggest::default() };
        self.sign(&within(&dossier, "suggestions"), &request).await
    }

    pub async fn list_suggestions(&self, dossier: &str, document: Option<String>) -> Outcome {
        let all: Suggestions = self.client.get(&listing(dossier, document)).await?;
        let documents: Vec<Document> = self.client.get(&within(dossier, "documents")).await?;
        self.console.report(&all, |Suggestions { total, listed }| {
            let mut lines = Vec::from_iter(listed.iter().flat_map(|it| {
                let name = documents.iter().find(|named| named.id == it.document);
                describe(it, name.map_or("", |it| &it.name))
            }));
            lines.push(match total {
                0 => "No suggestion is waiting.".into(),
                _ => format!(
                    "Waiting: {}. Answer with `tideline accept` or `tideline reject`.",
                    count(*total, "suggestion")
                ),
            });
            lines
        })
    }

    pub async fn answer_suggestions(&self, request: Answering, accept: bool) -> Outcome {
        let Answering { dossier, ops: mut suggestions, all, document } = request;
        if all {
            let waiting: Suggestions = self.client.get(&listing(&dossier, document)).await?;
            suggestions = waiting.listed.into_iter().map(|it| it.op).collect();
        }
        if suggestions.is_empty() {
            return Err(Kind::NotFound.because("no suggestion is waiting", "nothing was changed"));
        }
        let request = SuggestionAnswer { suggestions, accept };
        let answered = self.client.post(&within(&dossier, "answers"), &request).await?;
        self.console.report(&answered, |Answered { signed, answered, passed_over }| {
            let verb = if accept { "Accepted" } else { "Rejected" };
            let left = (*passed_over > 0).then(|| {
                let left = count(*passed_over, "suggestion");
                format!("Passed over {left}: outdated, or reworded or answered already.")
            });
            let done = format!("{verb} {}. {}", count(*answered, "suggestion"), saved(signed));
            [done].into_iter().chain(left).collect()
        })
    }
}

fn listing(dossier: &str, document: Option<String>) -> String {
    let scope = document.map(|it| format!("?document={}", segment(&it))).unwrap_or_default();
    within(dossier, &format!("suggestions{scope}"))
}

fn describe(suggestion: &Suggestion, document: &str) -> Vec<String> {
    let Suggestion { op, author, claimed_author, at, was, insert, .. } = suggestion;
    let who = match claimed_author {
        Some(name) => format!("{author} brought in, from a file that says {name:?}"),
        None => format!("{author} suggests"),
    };
    let state = if suggestion.is_outdated { " (outdated, so it can only be rejected)" } else { "" };
    let change = match (was.is_empty(), insert.is_empty()) {
        (true, _) => format!("[+{insert}+]"),
        (_, true) => format!("[-{was}-]"),
        _ if was == insert => format!("[~{was}~] formatted otherwise"),
        _ => format!("[-{was}-][+{insert}+]"),
    };
    let heading = format!("{op:.12}  {who}, in {document:?} at {at}{state}:");
    let quoted = change.split('\n').map(|line| format!("  │ {line}"));
    [heading].into_iter().chain(quoted).chain([String::new()]).collect()
}
