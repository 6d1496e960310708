//! Commands about the operations themselves: listing and explaining them.

use tideline_api::{Explanation, Stint};

use super::{Context, Outcome, consequences::moments};
use crate::client::{next_chunk, segment, within};

impl Context {
    pub async fn log(&self, dossier: &str) -> Outcome {
        let mut lines = self.client.stream(&within(dossier, "log")).await?;
        while let Some(chunk) = next_chunk(&mut lines).await? {
            self.console.write_text(&chunk)?;
        }
        Ok(())
    }

    pub async fn moments(&self, dossier: &str, who: &str, limit: u32) -> Outcome {
        let path = within(dossier, &format!("stints/{}?limit={limit}", segment(who)));
        let stints: Vec<Stint> = self.client.get(&path).await?;
        self.console.report(&serde_json::json!({ "moments": stints }), |_| {
            match stints.is_empty() {
                true => vec!["Nothing that they have signed counts here.".into()],
                false => moments(&stints),
            }
        })
    }

    pub async fn why(&self, dossier: &str, op: &str) -> Outcome {
        let path = within(dossier, &format!("operations/{}", segment(op)));
        self.console.report(&self.client.get(&path).await?, |explanation| {
            let Explanation { op, author, summary, excluded, grounds, .. } = explanation;
            let verdict = if *excluded { "It is excluded." } else { "It is not excluded." };
            let mut lines = vec![format!("In {op:.12}, {author} {summary}."), verdict.into()];
            lines.extend(grounds.iter().map(|ground| match &ground.op {
                Some(op) => format!("  {} See {op:.12}.", ground.sentence),
                None => format!("  {}", ground.sentence),
            }));
            lines
        })
    }
}
