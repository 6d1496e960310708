//! What every command says of a damaged dossier, and `tideline accept-loss`.

use tideline_api::{AcceptLoss, Damage, Problem, Status};

use super::{Context, Outcome};
use crate::{arguments::Consent, client::within};

impl Context {
    /// Adds the damage that is known to a command's outcome, which it may well explain.
    pub async fn warn_of_damage(&self, outcome: Outcome) -> Outcome {
        let all: Vec<Damage> = self.client.get("/api/damage").await.unwrap_or_default();
        let Err(mut problem) = outcome else {
            all.iter().for_each(|damage| self.console.alarm(&damage.message, &damage.hint));
            return Ok(());
        };
        let Problem { cause, hint, .. } = &mut problem;
        for Damage { message, .. } in all.iter().filter(|damage| damage.message != *cause) {
            *hint = format!("{hint}. {message}");
        }
        Err(problem)
    }

    pub async fn accept_loss(&self, dossier: &str, readmit: bool, consent: Consent) -> Outcome {
        let status: Status = self.client.get(&within(dossier, "status?digest=false")).await?;
        if let Some(damage) = status.damage.filter(|damage| readmit || damage.barred.is_empty()) {
            let readmitted = damage.barred.iter().map(|it| format!("{it} will be a member again."));
            self.console.say(std::iter::once(damage.message.clone()).chain(readmitted))?;
            self.console.ask("Accept the loss?", "nothing was changed", consent)?;
        }
        let path = within(&status.dossier, "accept-loss");
        let accepted: Damage = self.client.post(&path, &AcceptLoss { readmit }).await?;
        self.console.report(&accepted, |_| {
            let folder = self.home.path().join("dossiers");
            vec![format!("The loss is accepted. What was damaged is kept in {}.", folder.display())]
        })
    }
}
