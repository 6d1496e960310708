//! Commands for the places where people replaced the same text at the same time.

use std::num::NonZeroUsize;

use tideline_api::{Choose, Collision, Collisions, count, list};

use super::{Context, Outcome};
use crate::client::within;

impl Context {
    pub async fn collisions(&self, dossier: &str) -> Outcome {
        let collisions = self.client.get(&within(dossier, "collisions")).await?;
        self.console.report(&collisions, |Collisions { total, listed }| {
            let mut lines = Vec::from_iter(listed.iter().flat_map(with_wordings));
            lines.push(format!("Waiting for a choice: {}.", count(*total, "collision")));
            if *total > 0 {
                lines.push(
                    "An editor can settle one with `tideline choose DOSSIER ID NUMBER`.".into(),
                );
            }
            lines
        })
    }

    /// People number the wordings from 1.
    pub async fn choose(
        &self,
        dossier: &str,
        collision: String,
        number: Option<NonZeroUsize>,
    ) -> Outcome {
        let request = Choose { collision, wording: number.map(|number| number.get() - 1) };
        self.sign(&within(dossier, "choose"), &request).await
    }
}

fn with_wordings(collision: &Collision) -> Vec<String> {
    let Collision { id, document_name, at, before, text, after, wordings, .. } = collision;
    let quoted = |text: &str| {
        Vec::from_iter(format!("{before}[{text}]{after}").lines().map(|it| format!("  │ {it}")))
    };
    let mut lines = vec![format!("{id:.12}  In {document_name:?} at {at}, the text now reads:")];
    lines.extend(quoted(text));
    for (number, wording) in (1..).zip(wordings) {
        let changes = match wording.changed_by.as_slice() {
            [] => String::new(),
            others => format!(", with changes by {}", list(others, "and")),
        };
        lines.push(format!("  {number}. As {} had it{changes}:", list(&wording.authors, "and")));
        lines.extend(quoted(&wording.text));
    }
    lines.push(String::new());
    lines
}
