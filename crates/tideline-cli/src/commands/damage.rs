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

    /// Says on standard error if what is about to be read is half a first copy.
    pub async fn warn_of_half_copy(&self, dossier: &str) -> Outcome {
        let status: Status = self.client.get(&within(dossier, "status?digest=false")).await?;
        if !status.complete && status.damage.is_none() {
            self.console.alarm(
                "Only part of this dossier has arrived, so its text may be old or missing.",
                "finish the first copy with `tideline join` or `tideline sync`",
            );
        }
        Ok(())
    }

    pub async fn accept_loss(&mut self, dossier: &str, readmit: bool, consent: Consent) -> Outcome {
        let status: Status = self.client.get(&within(dossier, "status?digest=false")).await?;
        if let Some(Damage { message, barred, .. }) = status.damage {
            let fate = match readmit {
                true => "may be a member again",
                false => {
                    "stays barred here, but colleagues who never had the removal will serve them"
                }
            };
            let fates = barred.iter().map(|person| format!("{person} {fate}."));
            self.console.say(std::iter::once(message).chain(fates))?;
            self.ask("Accept the loss?", "nothing was changed", consent).await?;
        }
        let path = within(&status.dossier, "accept-loss");
        let accepted: Damage = self.client.post(&path, &AcceptLoss { readmit }).await?;
        self.console.report(&accepted, |_| {
            let folder = self.home.path().join("dossiers");
            vec![format!("The loss is accepted. What was damaged is kept in {}.", folder.display())]
        })
    }
}
