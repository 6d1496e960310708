//! The command that finds words in every dossier.

use tideline_api::{Finding, Findings, Unsearched, Within, count};

use super::{Context, Outcome};
use crate::{arguments::Search, client::segment};

impl Context {
    pub async fn search(&self, Search { words, dossier, limit }: Search) -> Outcome {
        let mut path = format!("/api/search?words={}", segment(&words.join(" ")));
        path.extend(dossier.map(|it| format!("&dossier={}", segment(&it))));
        path.extend(limit.map(|it| format!("&limit={it}")));
        let findings: Findings =
            self.client.with_progress("Searching", self.client.get(&path)).await?;
        self.console.report(&findings, |findings| {
            let total = count(findings.results.len(), "result") + ".";
            let results = findings.results.iter().map(describe).chain([total]);
            results.chain(findings.unsearched.iter().map(describe_unsearched)).collect()
        })?;
        if findings.is_cut_short {
            self.console
                .alarm("there are more results than these", "give more words, or a higher --limit");
        }
        if findings.has_excluded_work && !self.console.json {
            self.console
                .warn("excluded work is not searched; `tideline excluded DOSSIER` shows it");
        }
        Ok(())
    }
}

fn describe(finding: &Finding) -> String {
    let Finding {
        dossier_name, name, within, at, page, place, before, text, after, struck, ..
    } = finding;
    let place = match (within, page, place) {
        (Within::Document, ..) => format!(", at {at}"),
        (Within::Comment, _, Some(author)) => format!(", comment by {author}"),
        (Within::Title | Within::ExhibitName, ..) => ", in its name".into(),
        (_, Some(page), _) => format!(", page {page}"),
        (_, _, place) => place.iter().map(|it| format!(", {it}")).collect(),
    };
    let deleted = if finding.is_deleted { " (deleted)" } else { "" };
    // Struck words must not read as if they stood.
    let mut positions = 0..;
    let [before, text, after] =
        [before, text, after].map(|piece| {
            let is_struck = |at| struck.iter().any(|&[start, end]| (start..end).contains(&at));
            let chars = piece.chars().zip(&mut positions);
            String::from_iter(chars.flat_map(|(char, at)| {
                [char].into_iter().chain(is_struck(at).then_some('\u{336}'))
            }))
        });
    let before = before.rsplit('\n').next().unwrap_or_default();
    let (text, after) = (text.replace('\n', " "), after.lines().next().unwrap_or_default());
    format!("{dossier_name} / {name}{deleted}{place}: {before}«{text}»{after}")
}

fn describe_unsearched(
    Unsearched { dossier_name, exhibit, name, reason, .. }: &Unsearched,
) -> String {
    let within = exhibit.as_ref().map(|_| format!("{dossier_name} / ")).unwrap_or_default();
    format!("Not searched, in whole or in part: {within}{name} {reason}.")
}
