//! Commands that read and change text, excluded text included.

use tideline_api::{self as api, Document, Excluded, Passage, Restored, count};

use super::{Context, Outcome};
use crate::{
    arguments::{Edit, Restore},
    client::{segment, within},
    console::table,
};

fn document_path(dossier: &str, name: &str) -> String {
    within(dossier, &format!("documents/{}", segment(name)))
}

impl Context {
    pub async fn list_documents(&self, dossier: &str) -> Outcome {
        let documents: Vec<Document> = self.client.get(&within(dossier, "documents")).await?;
        let row = |it: &Document| [it.name.clone(), count(it.length, "character")];
        self.console.report(&documents, |documents| match documents.as_slice() {
            [] => vec!["No documents yet: try `tideline edit` or `tideline import`.".into()],
            documents => table(documents.iter().map(row).collect()),
        })
    }

    pub async fn edit(&self, Edit { dossier, document, at, delete, insert }: Edit) -> Outcome {
        let request =
            api::Edit { document, at, from: None, delete, insert: insert.unwrap_or_default() };
        self.sign(&within(&dossier, "edit"), &request).await
    }

    pub async fn cat(&self, dossier: &str, document: &str) -> Outcome {
        self.console.write_text(&self.client.get_bytes(&document_path(dossier, document)).await?)
    }

    pub async fn excluded(&self, dossier: &str) -> Outcome {
        let excluded = self.client.get(&within(dossier, "excluded")).await?;
        self.console.report(&excluded, |Excluded { operations, passages, others }| {
            let mut lines = Vec::from_iter(passages.iter().flat_map(in_context));
            lines.extend(
                others.iter().map(|it| format!("{:.12}  {} {}", it.op, it.author, it.summary)),
            );
            lines.push(format!("Excluded in all: {}.", count(*operations, "operation")));
            if !passages.is_empty() {
                lines.push("An editor can bring a passage back with `tideline restore`.".into());
            }
            lines
        })
    }

    pub async fn restore(&self, Restore { dossier, ops, by, .. }: Restore) -> Outcome {
        let request = api::Restore { ops, by };
        let restored = self.client.post(&within(&dossier, "restore"), &request).await?;
        self.console.report(&restored, |Restored { passages }| {
            vec![format!("Restored {}, signed as your own work.", count(*passages, "passage"))]
        })
    }
}

fn in_context(passage: &Passage) -> Vec<String> {
    let Passage { op, author, document, at, before, text, after, .. } = passage;
    let (verb, sign) = if passage.is_deletion { ("deleted", '-') } else { ("wrote", '+') };
    let marked = format!("{before}[{sign}{text}{sign}]{after}");
    let mut lines = vec![format!("{op:.12}  {author} {verb}, in {document:?} at {at}:")];
    lines.extend(marked.lines().map(|line| format!("  │ {line}")));
    lines.extend(passage.grounds.iter().map(|ground| format!("  {}", ground.sentence)));
    lines.push(String::new());
    lines
}
