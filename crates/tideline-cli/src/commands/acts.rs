//! Commands that change permissions. Each shows what it would change before it signs.

use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;
use tideline_api::{
    self as api, Acted, Consequences, Dismissal, Droppable, Granted, Intention, Kind, Problem,
    Prospect, Refreshed, Signed, Standing, UnorderedAct, WritingAnyway,
};
use tideline_core::Key;

use super::{
    Context, Outcome,
    consequences::{MAY_LAPSE, describe},
};
use crate::{
    arguments::{Consent, Grant, Motions, Revoke, Signing},
    client::within,
};

const IF_STOLEN: &str = "Beware: all that the old key has done stays. If it was stolen, find the \
    thief's first act with `tideline moments`, and add --since OP.";

impl Context {
    pub async fn grant(&mut self, grant: Grant) -> Outcome {
        let Grant { dossier, key, role, name, motions: Motions { drop, uphold }, consent } = grant;
        let is_whole_key = key.parse::<Key>().is_ok() || key.starts_with("tideline://");
        let act = Intention::Grant(api::Grant { who: key, role: role.into(), name, drop, uphold });
        let mut shown = None;
        if !self.console.json || (consent.plain.yes && !is_whole_key) {
            let consequences = self.preview(&dossier, &act, &consent).await?;
            Droppable::refusal(&consequences.droppable).map_or(Ok(()), Err)?;
            self.console.say(describe(&consequences))?;
            let is_routine = is_whole_key && is_plain_invitation(&consequences);
            let must_ask = self.console.is_attended() && !is_routine;
            if must_ask {
                self.ask_to_sign(consent.plain).await?;
            }
            // With nobody to ask, the peer refuses a promotion unless it is given the whole key.
            shown = (consent.plain.yes || must_ask || is_whole_key).then_some(consequences.outline);
        }
        self.report_grant(&self.carry_out(&dossier, act, shown, &consent).await?)
    }

    pub async fn revoke(&mut self, revoke: Revoke) -> Outcome {
        let Revoke { dossier, who, since, everywhere, consent } = revoke;
        let Some((dossier, who)) = dossier.zip(who) else {
            return self.revoke_everywhere(everywhere.unwrap_or_default(), consent).await;
        };
        self.act(&dossier, Intention::Revoke(api::Revoke { who, since }), consent).await
    }

    /// Shows what an act would change, and signs just that if the user agrees.
    pub async fn act(&mut self, dossier: &str, act: Intention, consent: Signing) -> Outcome {
        if !matches!(act, Intention::Grant(_) | Intention::Contest) {
            self.refresh(dossier).await?;
        }
        let mut shown = None;
        if !self.console.json {
            let consequences = self.preview(dossier, &act, &consent).await?;
            Droppable::refusal(&consequences.droppable).map_or(Ok(()), Err)?;
            UnorderedAct::refusal(&consequences.unordered).map_or(Ok(()), Err)?;
            self.console.say(describe(&consequences))?;
            if matches!(act, Intention::ReplaceKey(api::ReplaceKey { since: None, .. })) {
                self.console.say([IF_STOLEN.to_owned()])?;
            }
            self.ask_to_sign(consent.plain).await?;
            shown = Some(consequences.outline);
        }
        if matches!(act, Intention::Grant(_) | Intention::ReplaceKey(_)) {
            return self.report_grant(&self.carry_out(dossier, act, shown, &consent).await?);
        }
        self.console.report(&self.carry_out(dossier, act, shown, &consent).await?, outcome)
    }

    /// Has the peer sign what was shown. If nothing was, it does what the act means now.
    async fn carry_out<T: DeserializeOwned>(
        &self,
        dossier: &str,
        act: Intention,
        shown: Option<String>,
        consent: &Signing,
    ) -> Result<T, Problem> {
        let (verb, request) = match shown {
            Some(shown) => ("sign", json!(api::Consent { act, shown })),
            None => route(&act),
        };
        self.client.post(&(within(dossier, verb) + &consent.query()), &request).await
    }

    fn report_grant(&self, granted: &Granted) -> Outcome {
        self.explain_ticket(&granted.ticket);
        self.console.report(granted, |Granted { acted, ticket }| {
            let advice = "A newcomer can run this while your `tideline up` is running:";
            let invitation = format!("{} {advice}", saved(&acted.signed));
            [acted.meanwhile.clone(), vec![invitation, format!("  tideline join {ticket}")]]
                .concat()
        })
    }

    /// One dossier that refuses must not leave the person in all the others.
    async fn revoke_everywhere(&mut self, who: String, consent: Signing) -> Outcome {
        let Dismissal { who, dossiers, .. } = self
            .client
            .post(&format!("/api/preview-dismissal{}", consent.query()), &json!({ "who": who }))
            .await?;
        for it in &dossiers {
            let refusal = it.problem.iter().map(|problem| format!("Not possible: {problem}."));
            let lines = it.consequences.iter().flat_map(describe).chain(refusal);
            self.console.say([format!("In {}:", it.dossier)])?;
            self.console.say(lines.map(|line| format!("  {line}")))?;
        }
        self.ask_to_sign(consent.plain).await?;
        let act = Intention::Revoke(api::Revoke { who, since: None });
        let mut done = std::collections::BTreeMap::new();
        let (mut failures, mut hints) = (Vec::new(), Vec::new());
        for Prospect { dossier, consequences, problem, .. } in dossiers {
            let (shown, cautions) = consequences.map(|it| (it.outline, it.cautions)).unzip();
            let revoked = match problem {
                Some(problem) => Err(problem),
                None => self.carry_out::<Acted>(&dossier.id, act.clone(), shown, &consent).await,
            };
            match revoked {
                Ok(mut revoked) => {
                    // A program has seen no preview.
                    revoked.cautions.extend(cautions.unwrap_or_default());
                    let lines = [outcome(&revoked), revoked.missing_steps.clone()].concat();
                    self.console.say(lines.iter().map(|it| format!("{dossier}: {it}")))?;
                    done.insert(dossier.id, revoked);
                }
                Err(problem) => {
                    failures.push(format!("{dossier}: {problem}"));
                    if problem.kind == Kind::Conflict && !hints.contains(&problem.hint) {
                        hints.push(problem.hint);
                    }
                }
            }
        }
        self.console.report(&json!({ "revoked": done }), |_| Vec::new())?;
        if failures.is_empty() {
            return Ok(());
        }
        let cause = format!("they may still be a member of {}", failures.join("; "));
        hints.push("ask an admin of each to remove them".into());
        Err(Kind::Conflict.because(cause, hints.join("; or ")))
    }

    pub async fn write_anyway(&self, dossier: &str) -> Outcome {
        let choice = self.client.post(&within(dossier, "write-anyway"), &()).await?;
        self.console.report(&choice, |&WritingAnyway { was_needed }| {
            let outcome = match was_needed {
                true => {
                    "You can write again. If that removal stands, what you write will not count."
                }
                false => "No removal of you is waiting to be applied, so nothing was changed.",
            };
            vec![outcome.into()]
        })
    }

    /// Work that has not arrived is about to be excluded, so whoever is at hand is asked for theirs.
    pub async fn refresh(&self, dossier: &str) -> Outcome {
        self.client.post::<Refreshed>(&within(dossier, "refresh"), &()).await.map(drop)
    }

    pub async fn sign(&self, path: &str, request: &impl Serialize) -> Outcome {
        let signed = self.client.post(path, request).await?;
        self.console.report_saved(&signed, |signed| vec![saved(signed)])
    }

    async fn preview(
        &self,
        dossier: &str,
        act: &Intention,
        consent: &Signing,
    ) -> Result<Consequences, Problem> {
        self.client.post(&(within(dossier, "preview") + &consent.query()), act).await
    }

    /// Fails unless the user agrees to sign what was just shown.
    pub async fn ask_to_sign(&mut self, consent: Consent) -> Outcome {
        self.ask("Sign this?", "nothing was signed", consent).await
    }
}

pub fn saved(signed: &Signed) -> String {
    let caveat = signed.caveat.as_ref().map(|it| format!(" {it}")).unwrap_or_default();
    format!("Signed and saved as {:.12}.{caveat}", signed.op)
}

fn outcome(Acted { signed, removal, may_lapse, meanwhile, .. }: &Acted) -> Vec<String> {
    let standing = removal
        .map(|removal| format!(" They are {}.", Standing::Removed(removal).in_words(*may_lapse)));
    meanwhile
        .iter()
        .cloned()
        .chain([saved(signed) + &standing.unwrap_or_default()])
        .chain(may_lapse.then(|| MAY_LAPSE.into()))
        .collect()
}

/// Where the peer takes an act, and the body of that request.
fn route(act: &Intention) -> (&'static str, serde_json::Value) {
    match act {
        Intention::Grant(request) => ("grant", json!(request)),
        Intention::Revoke(request) => ("revoke", json!(request)),
        Intention::Confirm(request) => ("confirm", json!(request)),
        Intention::Contest => ("contest", json!(null)),
        Intention::VoteOut(request) => ("vote-out", json!(request)),
        Intention::ReplaceKey(request) => ("replace-key", json!(request)),
        Intention::Propose(request) => ("propose", json!(request)),
        Intention::Vote(request) => ("vote", json!(request)),
        Intention::Repair(request) => ("repair", json!(request)),
    }
}

/// The command that takes a step which an alert suggests.
pub fn command_for(dossier: &str, act: &Intention) -> String {
    let (verb, request) = route(act);
    let subject = request["who"].as_str().or(request["op"].as_str());
    let mut words = vec![format!("tideline {verb} {dossier}")];
    words.extend(subject.map(|id| format!("{id:.16}")));
    words.extend(request["since"].as_str().map(|op| format!("--since {op:.16}")));
    words.extend(request["role"].as_str().map(|role| format!("--role {role}")));
    match act {
        Intention::Propose(api::Propose { trustees, quorum, .. }) => {
            words.extend(trustees.iter().map(|key| format!("--trustee {key:.16}")));
            words.extend(quorum.map(|quorum| format!("--quorum {quorum}")));
        }
        Intention::Vote(api::Vote { repair: true, .. }) => words.push("--repair".into()),
        _ => {}
    }
    words.extend(act.named_motions().0.iter().map(|op| format!("--drop {op:.16}")));
    words.join(" ")
}

/// Whether a grant only brings in a new reader or editor, whom nobody could mistake for another.
fn is_plain_invitation(Consequences { subjects, at_once, cautions, .. }: &Consequences) -> bool {
    let admin = Some(Standing::Member(api::Role::Admin));
    cautions.is_empty()
        && subjects.iter().all(|subject| subject.person.warning.is_none())
        && at_once.people.iter().all(|change| change.before.is_none() && change.after != admin)
}
