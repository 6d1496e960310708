//! Commands that show who the trustees are, and how permissions came to be as they are.

use tideline_api::{Charters, Deed, DeedKind, Proposal, Trustees, count};

use super::{Context, Outcome, acts::command_for, consequences::terms};
use crate::{client::within, console::table};

impl Context {
    pub async fn trustees(&self, dossier: &str) -> Outcome {
        if self.console.json {
            let trustees: Trustees = self.client.get(&within(dossier, "trustees")).await?;
            return self.console.report(&trustees, |_| Vec::new());
        }
        let Charters { in_force, proposals, unlisted } =
            self.client.get(&within(dossier, "charters")).await?;
        self.console.say([format!(
            "The trustees are named by a charter. The one in force is {:.12}.",
            in_force.id
        )])?;
        self.console.say(terms(&in_force))?;
        for Proposal { charter, is_repair, progress, remedy, .. } in proposals {
            let purpose = if is_repair { ", in place of the one in force" } else { "" };
            let heading =
                format!("{} proposes the charter {:.12}{purpose}.", charter.author, charter.id);
            self.console.say([String::new(), heading])?;
            self.console.say(terms(&charter).into_iter().chain([format!("  {progress}")]))?;
            let vote = remedy.map(|vote| command_for(dossier, &vote));
            self.console.say(vote.map(|it| format!("  `{it}` shows what it would change.")))?;
        }
        let rest = count(unlisted, "earlier proposal");
        self.console.say((unlisted > 0).then(|| format!("For {rest}, see `tideline permissions`.")))
    }

    pub async fn permission_history(&self, dossier: &str) -> Outcome {
        let all = within(dossier, &format!("permissions?limit={}", u32::MAX));
        let deeds: Vec<Deed> = self.client.get(&all).await?;
        let row = |deed: &Deed| {
            let fate = match &deed.charter {
                Some(charter) if deed.kind != DeedKind::Endorse => format!(" [{}]", charter.fate),
                _ if !deed.stands => " [does not stand]".into(),
                _ => String::new(),
            };
            [format!("{:.12}", deed.id), format!("{} {}{fate}", deed.author, deed.summary)]
        };
        self.console.report(&deeds, |deeds| table(deeds.iter().map(row).collect()))
    }
}
