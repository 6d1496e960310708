//! What every command says of a damaged or half received dossier, and `tideline accept-loss`.

use tideline_api::{AcceptLoss, Damage, Problem, Role, Status};

use super::{Context, Outcome};
use crate::{
    arguments::{Consent, Request},
    client::within,
};

impl Context {
    /// Adds the damage that is known to a command's outcome, which it may well explain.
    pub async fn warn_of_damage(&self, outcome: Outcome) -> Outcome {
        let all: Vec<Damage> = self.client.get("/api/damage").await.unwrap_or_else(|problem| {
            if outcome.is_ok() {
                self.console.warn(&format!("damage could not be checked for: {}", problem.cause));
            }
            Vec::new()
        });
        let Err(mut problem) = outcome else {
            all.iter().for_each(|damage| self.console.alarm(&damage.message, &damage.hint));
            return Ok(());
        };
        let Problem { cause, hint, .. } = &mut problem;
        for Damage { message, .. } in all.iter().filter(|damage| !cause.contains(&damage.message)) {
            *hint = format!("{hint}. {message}");
        }
        Err(problem)
    }

    /// Says on standard error if `request` is about to read half a first copy.
    pub async fn warn_of_half_copy(&self, request: &Request) -> Outcome {
        let Some(dossier) = dossier_read_by(request) else { return Ok(()) };
        let path = within(dossier, "status?digest=false&moves=false");
        let status: Status = self.client.get(&path).await?;
        if status.extract {
            self.console.warn("This is the dossier as a file gave it. Any later work is not here.");
        } else if !status.complete && status.damage.is_none() {
            self.console.alarm(
                "Only part of this dossier has arrived, so its text may be old or missing.",
                "finish the first copy with `tideline join` or `tideline sync`",
            );
        }
        Ok(())
    }

    pub async fn accept_half_copy(&mut self, dossier: &str, consent: Consent) -> Outcome {
        let risk = "The part that has arrived will pass for the whole dossier. It may show old text \
                    and list people who have been removed, and removing someone will exclude, for \
                    everyone, whatever work of theirs has not arrived.";
        self.console.say([risk.to_owned()])?;
        self.ask("Stop waiting for the rest?", "nothing was changed", consent).await?;
        let request = AcceptLoss { readmit: false, half_copy: true };
        let accepted: Damage = self.client.post(&within(dossier, "accept-loss"), &request).await?;
        self.console.report(&accepted, |accepted| vec![accepted.message.clone()])
    }

    pub async fn accept_loss(&mut self, dossier: &str, readmit: bool, consent: Consent) -> Outcome {
        let status: Status = self.client.get(&within(dossier, "status?digest=false")).await?;
        let awaited = status.awaited.filter(|_| status.damage.is_none() && !readmit);
        let is_undamaged = status.damage.is_none() && !readmit;
        if let Some(awaited) = &awaited {
            self.console.say([awaited.clone()])?;
            self.ask("Stop waiting for that?", "nothing was changed", consent).await?;
        } else if let Some(Damage { message, barred, .. }) = status.damage {
            let fate = match readmit {
                true => "may be a member again",
                false if status.role == Some(Role::Admin) => {
                    "stays barred, here and by each colleague who syncs with you, until they are removed again"
                }
                false => {
                    "stays barred here, but colleagues who never had the removal will serve them"
                }
            };
            let fates = barred.iter().map(|person| format!("{person} {fate}."));
            self.console.say(std::iter::once(message).chain(fates))?;
            self.ask("Accept the loss?", "nothing was changed", consent).await?;
        }
        let path = within(&status.dossier, "accept-loss");
        let request = AcceptLoss { readmit, half_copy: false };
        let accepted: Damage = self.client.post(&path, &request).await?;
        self.console.report(&accepted, |_| {
            if is_undamaged {
                return vec![accepted.message.clone()];
            }
            let folder = self.home.path().join("dossiers");
            vec![
                format!("The loss is accepted. What was damaged is kept in {}.", folder.display()),
                "`tideline excluded` shows any text or exhibit that can still be restored.".into(),
            ]
        })
    }
}

/// The dossier whose text, files, history or people a command gives out.
fn dossier_read_by(request: &Request) -> Option<&str> {
    match request {
        Request::List { dossier } => dossier.as_deref(),
        Request::Exhibits(request) => Some(&request.dossier),
        Request::Cat { dossier, .. }
        | Request::Export { dossier, .. }
        | Request::Fetch { dossier, .. }
        | Request::Excluded { dossier, .. }
        | Request::Collisions { dossier }
        | Request::Log { dossier }
        | Request::Why { dossier, .. }
        | Request::Members { dossier }
        | Request::Trustees { dossier }
        | Request::Permissions { dossier } => Some(dossier),
        _ => None,
    }
}
