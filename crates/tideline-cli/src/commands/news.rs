//! The command that says what is new in every dossier.

use tideline_api::{DossierNews, News, count};

use super::{Context, Outcome};

impl Context {
    pub async fn news(&self) -> Outcome {
        let news: News = self.client.get("/api/news").await?;
        self.console.report(&news, |News { dossiers, quiet }| {
            let mut lines = Vec::from_iter(dossiers.iter().flat_map(describe));
            lines.extend(match (dossiers.len(), quiet.len()) {
                (0, 0) => Some("No dossiers yet: try `tideline new` or `tideline join`.".into()),
                (0, _) => {
                    Some("Nothing on this laptop is unread, and nothing waits for you.".into())
                }
                (_, 0) => None,
                (_, others) => {
                    Some(format!("Nothing is new in {}.", count(others, "other dossier")))
                }
            });
            lines
        })
    }
}

fn describe(news: &DossierNews) -> Vec<String> {
    let name = news.summary.name.as_deref().unwrap_or("Untitled dossier");
    let items = news.items.iter().map(|it| format!("  {}. {}", it.label, it.words));
    [format!("{name} ({:.12})", news.dossier)].into_iter().chain(items).collect()
}
