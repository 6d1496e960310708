//! Commands that change permissions. Each shows what it would change before it signs.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use indicatif::HumanDuration;
use serde::Serialize;
use serde_json::json;
use tideline_api::{
    self as api, Change, Consequences, Dismissal, Granted, Intention, Kind, LastSeen, Members,
    Naming, People, Problem, Profile, Prospect, Refreshed, Removal, Revoked, Signed, Standing,
    Work, count,
};

use super::{Context, Outcome};
use crate::{
    arguments::{Consent, Grant, Revoke},
    client::within,
    console::table,
};

impl Context {
    pub async fn members(&self, dossier: &str) -> Outcome {
        if self.console.json {
            let members: Members = self.client.get(&within(dossier, "members")).await?;
            return self.console.report(&members, |_| Vec::new());
        }
        let People { people, quorum } = self.client.get(&within(dossier, "people")).await?;
        let row = |Profile { person, standing, is_trustee, is_you }| {
            let mark = |is: bool, word: &str| if is { word } else { "" }.to_owned();
            [
                person.to_string(),
                standing.to_string(),
                mark(is_trustee, "trustee"),
                mark(is_you, "you"),
            ]
        };
        self.console.say(table(people.into_iter().map(row).collect()))?;
        let quorum = count(quorum, "trustee");
        self.console.say([format!("Admins are listed senior first. The quorum is {quorum}.")])
    }

    pub async fn name(&self, dossier: &str, who: String, name: String) -> Outcome {
        self.sign(&within(dossier, "name"), &Naming { who, name }).await
    }

    pub async fn grant(&mut self, Grant { dossier, key, role, name, consent }: Grant) -> Outcome {
        let request = api::Grant { who: key, role: role.into(), name };
        let mut verb = "grant".into();
        if !self.console.json {
            let consequences = self.preview(&dossier, &Intention::Grant(request.clone())).await?;
            self.console.say(describe(&consequences))?;
            // Only a demotion takes anything away.
            if !consequences.revoked.is_empty() && self.console.is_attended() {
                self.ask_to_sign(consent).await?;
                verb = as_shown("grant", &consequences, consent);
            }
        }
        let granted: Granted = self.client.post(&within(&dossier, &verb), &request).await?;
        self.explain_ticket(&granted.ticket);
        self.console.report(&granted, |Granted { signed, ticket }| {
            let advice = "If they are new, they can run this while your `tideline up` is running:";
            vec![format!("{} {advice}", saved(signed)), format!("  tideline join {ticket}")]
        })
    }

    pub async fn revoke(&mut self, revoke: Revoke) -> Outcome {
        let Revoke { dossier, who, since, everywhere, consent } = revoke;
        let Some((dossier, who)) = dossier.zip(who) else {
            return self.revoke_everywhere(everywhere.unwrap_or_default(), consent).await;
        };
        let request = api::Revoke { who, since };
        self.refresh(&dossier).await?;
        let act = Intention::Revoke(request.clone());
        let path = self.agree_to(&dossier, "revoke", act, consent).await?;
        let revoked = self.client.post(&path, &request).await?;
        self.console.report(&revoked, |revoked| vec![removed(revoked)])
    }

    /// One dossier that refuses must not leave the person in all the others.
    async fn revoke_everywhere(&mut self, who: String, consent: Consent) -> Outcome {
        let Dismissal { key, dossiers } =
            self.client.post("/api/preview-dismissal", &json!({ "who": who })).await?;
        for it in &dossiers {
            let refusal = it.problem.iter().map(|problem| format!("Not possible: {problem}."));
            let lines = it.consequences.iter().flat_map(describe).chain(refusal);
            self.console.say([format!("In {}:", it.dossier)])?;
            self.console.say(lines.map(|line| format!("  {line}")))?;
        }
        self.ask_to_sign(consent).await?;
        let request = api::Revoke { who: key, since: None };
        let mut done = std::collections::BTreeMap::new();
        let mut failures = Vec::new();
        for Prospect { dossier, consequences, .. } in dossiers {
            let shown = consequences.filter(|_| !self.console.json);
            let verb = shown.map_or("revoke".into(), |shown| as_shown("revoke", &shown, consent));
            self.refresh(&dossier.id).await?;
            match self.client.post::<Revoked>(&within(&dossier.id, &verb), &request).await {
                Ok(revoked) => {
                    self.console.say([format!("{dossier}: {}", removed(&revoked))])?;
                    done.insert(dossier.id, revoked);
                }
                Err(problem) => failures.push(format!("{dossier}: {problem}")),
            }
        }
        self.console.report(&json!({ "revoked": done }), |_| Vec::new())?;
        if failures.is_empty() {
            return Ok(());
        }
        let cause = format!("they are still a member of {}", failures.join("; "));
        Err(Kind::Conflict.because(cause, "ask an admin of each to remove them"))
    }

    /// Work that has not arrived is about to be excluded, so whoever is at hand is asked for theirs.
    async fn refresh(&self, dossier: &str) -> Outcome {
        self.client.post::<Refreshed>(&within(dossier, "refresh"), &()).await.map(drop)
    }

    /// Shows what an act would change, and fails unless the user agrees. Returns the path that signs
    /// what they agreed to.
    pub async fn agree_to(
        &mut self,
        dossier: &str,
        verb: &str,
        act: Intention,
        consent: Consent,
    ) -> Result<String, Problem> {
        if self.console.json {
            return Ok(within(dossier, verb));
        }
        let consequences = self.preview(dossier, &act).await?;
        self.console.say(describe(&consequences))?;
        self.ask_to_sign(consent).await?;
        Ok(within(dossier, &as_shown(verb, &consequences, consent)))
    }

    pub async fn sign(&self, path: &str, request: &impl Serialize) -> Outcome {
        let signed = self.client.post(path, request).await?;
        self.console.report(&signed, |signed| vec![saved(signed)])
    }

    async fn preview(&self, dossier: &str, act: &Intention) -> Result<Consequences, Problem> {
        self.client.post(&within(dossier, "preview"), act).await
    }

    /// A question may go unanswered for hours, and other commands must not wait for that.
    async fn ask_to_sign(&mut self, consent: Consent) -> Outcome {
        let console = self.console;
        if consent.yes || !console.is_attended() {
            return console.ask_to_sign(consent);
        }
        self.client.release_during(&self.home, || console.ask_to_sign(consent)).await?
    }
}

/// A verb that signs only what was shown, unless the user agreed beforehand to whatever it does.
fn as_shown(verb: &str, shown: &Consequences, consent: Consent) -> String {
    if consent.yes { verb.into() } else { format!("{verb}?shown={}", shown.outline) }
}

fn saved(signed: &Signed) -> String {
    format!("Signed and saved as {:.12}.", signed.op)
}

fn removed(Revoked { signed, removal }: &Revoked) -> String {
    format!("{} They are {}.", saved(signed), Standing::Removed(*removal))
}

fn describe(consequences: &Consequences) -> Vec<String> {
    let Consequences { people, excluded, restored, revoked, .. } = consequences;
    let mut lines = Vec::from_iter(people.iter().map(change));
    lines.extend(excluded.iter().map(|it| work(it, "will be excluded")));
    lines.extend(restored.iter().map(|it| work(it, "will count again")));
    if excluded.is_empty() && !revoked.is_empty() {
        lines.push("No edit that you hold will be excluded.".into());
    }
    lines.extend(revoked.iter().map(unseen));
    lines
}

fn change(Change { person, is_you, before, after }: &Change) -> String {
    let who = if *is_you { "You".into() } else { person.to_string() };
    let verb = if before == after { "stay" } else { "be" };
    match after {
        Some(Standing::Member(role)) => format!("{who} will {verb} a member, as {role}."),
        Some(Standing::Removed(Removal::Final)) => {
            format!("{who} will {verb} removed. That is final: nothing they sign can undo it.")
        }
        Some(Standing::Removed(Removal::Contestable)) => format!(
            "{who} will {verb} removed. That is contestable until a senior or the trustees \
             confirm it."
        ),
        None => format!("{who} will have no seat."),
    }
}

fn work(Work { author, edits, excerpt }: &Work, fate: &str) -> String {
    let excerpt = excerpt.as_ref().map_or(".".into(), |excerpt| format!(": {excerpt}"));
    format!("{} by {author} {fate}{excerpt}", count(*edits, "edit"))
}

fn unseen(LastSeen { person, last_edit_at_s }: &LastSeen) -> String {
    let age = |at_s: u32| {
        let then = UNIX_EPOCH + Duration::from_secs(at_s.into());
        HumanDuration(SystemTime::now().duration_since(then).unwrap_or_default())
    };
    let latest = match last_edit_at_s {
        Some(at_s) => {
            format!("The last edit that you hold by {person} is dated {} ago", age(*at_s))
        }
        None => format!("You hold no edit by {person}"),
    };
    format!("{latest}. Any that you have not received will be excluded; to keep them, sync first.")
}
