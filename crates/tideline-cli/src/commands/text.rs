//! Commands that read and change text, excluded text included.

use tideline_api::{
    self as api, AcceptUnfinished, Document, DocumentText, Excluded, ExcludedExhibit, Passage,
    PassageCount, PassageFilter, Restored, StrandedKind, StrandedPassage, Unfinished, count,
    steers_direction,
};

use super::{Context, Outcome, collisions::summary};
use crate::{
    arguments::{Edit, Passages},
    client::{segment, within},
    console::table,
    unseen::with_signs,
};

/// What is said beside a document or an exhibit that could be taken for another.
pub const LOOKALIKE: &str = "beware: its name looks like another's";
/// So many lines with marks of direction are quoted for each document. The rest are counted.
const QUOTED_LINES: usize = 5;

impl Context {
    pub async fn list_documents(&self, dossier: &str) -> Outcome {
        let documents: Vec<Document> = self.client.get(&within(dossier, "documents")).await?;
        let row = |it: &Document| {
            let caution = if it.has_lookalike { format!("; {LOOKALIKE}") } else { String::new() };
            [it.name.clone(), count(it.length, "character") + &caution]
        };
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
        self.warn_of_unfinished(dossier).await?;
        let path = within(dossier, &format!("texts/{}", segment(document)));
        let read: DocumentText = self.client.get(&path).await?;
        self.warn_of_misreadings(document, &read);
        let path = within(dossier, &format!("collisions?brief=true&document={}", read.document.id));
        let marked = summary(&self.client.get(&path).await?, "will be printed reading");
        marked.iter().for_each(|line| self.console.warn(line));
        self.console.write_text(read.text.as_bytes())
    }

    /// Says where a document's plain text may not read as the document does.
    pub fn warn_of_misreadings(&self, name: &str, document: &DocumentText) {
        self.warn_of_unseen(name, &document.text);
        if let Some(first) = document.misleading_lines.first() {
            let lines = count(document.misleading_lines.len(), "line");
            self.console.warn(&format!(
                "{name}: plain text leaves out the striking of words, the number of an item or that \
                 which a § refers to, in {lines}, from line {first}; the editor's export to Word keeps them"
            ));
        }
    }

    /// Quotes the lines that have invisible characters, which another program may hide or obey.
    fn warn_of_unseen(&self, name: &str, text: &str) {
        let mut lines = (1..).zip(text.lines()).filter(|&(_, line)| with_signs(line) != line);
        for (number, line) in lines.by_ref().take(QUOTED_LINES) {
            let hint = if line.contains(steers_direction) {
                "invisible marks of direction, which `export` leaves out, can reorder its figures"
            } else {
                "invisible characters can join or hide its figures in another program"
            };
            self.console
                .warn(&format!("{name}, line {number}: {hint}. As typed, it reads: {line}"));
        }
        if let more @ 1.. = lines.count() {
            self.console.warn(&format!("{name}: such marks are in {}", count(more, "more line")));
        }
    }

    /// Says on standard error which large changes are here only in part.
    pub async fn warn_of_unfinished(&self, dossier: &str) -> Outcome {
        let changes: Vec<Unfinished> = self.client.get(&within(dossier, "unfinished")).await?;
        changes.iter().for_each(|change| self.console.warn(&change.message));
        Ok(())
    }

    pub async fn accept_part(&self, dossier: &str, who: String) -> Outcome {
        self.sign(&within(dossier, "unfinished"), &AcceptUnfinished { who }).await
    }

    pub async fn excluded(&self, dossier: &str, by: Option<String>, skip: usize) -> Outcome {
        let whose = by.map(|by| format!("&by={}", segment(&by))).unwrap_or_default();
        let path = within(dossier, &format!("excluded?skip={skip}{whose}"));
        self.console.report(&self.client.get(&path).await?, |excluded| {
            let Excluded {
                operations, passages, more, waiting, left_out, others, stranded, ..
            } = excluded;
            let mut lines = Vec::from_iter(passages.iter().flat_map(in_context));
            lines.extend(excluded.exhibits.iter().flat_map(exhibit_lines));
            lines.extend(
                others.iter().map(|it| format!("{:.12}  {} {}", it.op, it.author, it.summary)),
            );
            if excluded.unlisted > 0 {
                let rest = count(excluded.unlisted, "more excluded operation");
                lines.push(format!("For {rest}, add --by WHO or see `tideline log`."));
            }
            if *more > 0 {
                let (more, next) = (count(*more, "more passage"), skip + passages.len());
                lines.push(format!("For {more}, add --skip {next}."));
            }
            lines.extend(left_out.iter().map(|who| {
                format!(
                    "The passages of {who} are too long to list. For those, add --by {:.8}.",
                    who.key
                )
            }));
            let (waiting, all) = (count(*waiting, "passage"), count(*operations, "operation"));
            lines.push(format!("Waiting for you: {waiting}. Excluded in all: {all}."));
            if !passages.is_empty() || !excluded.exhibits.is_empty() {
                lines.push(
                    "`tideline restore` brings one back, and `tideline dismiss` lets it lie."
                        .into(),
                );
            }
            lines.extend(excluded.caveat.clone());
            if !stranded.is_empty() {
                let heading = "This followed work that the disk has lost, and cannot be applied:";
                lines.extend(["", heading, ""].map(String::from));
                lines.extend(stranded.iter().flat_map(stranded_lines));
                lines.push("`tideline restore --all` copies it into new documents, gives any formats and settings again, and lists any exhibits again.".into());
            }
            lines
        })
    }

    pub async fn restore(&self, Passages { dossier, ops, by, .. }: Passages) -> Outcome {
        let filter = PassageFilter { ops, by, stranded: false };
        let restored = self.client.post(&within(&dossier, "restore"), &filter).await?;
        self.console.report(&restored, |restored| {
            let Restored { passages, exhibits, documents, new_dossier, caveat } = restored;
            let files = (*exhibits > 0).then(|| format!(" and {}", count(*exhibits, "exhibit")));
            let (passages, files) = (count(*passages, "passage"), files.unwrap_or_default());
            let all = format!("Restored {passages}{files}, signed as your own work.");
            let made = documents.iter().map(|name| format!("Stranded work is now in {name:?}."));
            let moved = new_dossier.iter().map(|id| {
                format!("The disk has lost this dossier's founding, so all that is in a new one, {id:.12}.")
            });
            std::iter::once(all).chain(moved).chain(made).chain(caveat.clone()).collect()
        })
    }

    pub async fn dismiss_passages(&self, Passages { dossier, ops, by, .. }: Passages) -> Outcome {
        let filter = PassageFilter { ops, by, stranded: false };
        let dismissed = self.client.post(&within(&dossier, "dismiss"), &filter).await?;
        self.console.report(&dismissed, |PassageCount { passages }| {
            vec![format!("Dismissed {}, on this computer only.", count(*passages, "passage"))]
        })
    }
}

fn in_context(passage: &Passage) -> Vec<String> {
    let Passage { op, author, document, at, .. } = passage;
    let [before, deleted, text, after] = [
        (&passage.before, &passage.struck_before),
        (
            passage.formatted.as_ref().map_or(&passage.deleted, |it| &it.text),
            &passage.struck_deleted,
        ),
        (&passage.text, &passage.struck),
        (&passage.after, &passage.struck_after),
    ]
    .map(|(text, struck)| super::collisions::with_striking(text, struck));
    let (verb, change) = match (&passage.formatted, deleted.is_empty(), text.is_empty()) {
        (Some(formatted), ..) => (formatted.change.as_str(), format!("[~{deleted}~]")),
        (None, true, _) => ("wrote", format!("[+{text}+]")),
        (None, false, true) => ("deleted", format!("[-{deleted}-]")),
        (None, false, false) => ("replaced", format!("[-{deleted}-][+{text}+]")),
    };
    let marked = format!("{before}{change}{after}");
    let state = if passage.is_dismissed { " (dismissed)" } else { "" };
    let mut lines = vec![format!("{op:.12}  {author} {verb}, in {document:?} at {at}{state}:")];
    lines.extend(marked.lines().map(|line| format!("  │ {line}")));
    lines.extend(passage.grounds.iter().map(|ground| format!("  {}", ground.sentence)));
    lines.push(String::new());
    lines
}

fn exhibit_lines(exhibit: &ExcludedExhibit) -> Vec<String> {
    let ExcludedExhibit { op, author, name, grounds, is_dismissed } = exhibit;
    let state = if *is_dismissed { " (dismissed)" } else { "" };
    let heading = format!("{op:.12}  {author} attached the exhibit {name:?}{state}:");
    let reasons = grounds.iter().map(|ground| format!("  {}", ground.sentence));
    std::iter::once(heading).chain(reasons).chain([String::new()]).collect()
}

fn stranded_lines(passage: &StrandedPassage) -> Vec<String> {
    let StrandedPassage { document, kind, text, how, withheld, .. } = passage;
    let verb = match kind {
        StrandedKind::Wrote => "Written",
        StrandedKind::Deleted => "Deleted",
        StrandedKind::Struck => "Struck out",
        StrandedKind::Unstruck => "No longer struck out",
        StrandedKind::Commented => "Said in a comment",
        StrandedKind::Attached => "Attached as an exhibit",
        StrandedKind::Formatted => "Formatted",
        StrandedKind::Renamed => "A new name, given",
        StrandedKind::Set => "Set",
    };
    let place = document.as_ref().map(|name| format!(" in {name:?}")).unwrap_or_default();
    let quoted = text.lines().map(|line| format!("  │ {line}"));
    let how = how.as_ref().map(|how| format!(" ({how})")).unwrap_or_default();
    let why =
        withheld.iter().map(|why| format!("  It cannot be given again in full, because {why}."));
    std::iter::once(format!("{verb}{place}{how}:"))
        .chain(quoted)
        .chain(why)
        .chain([String::new()])
        .collect()
}
