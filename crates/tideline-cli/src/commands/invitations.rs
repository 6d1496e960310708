//! Commands that invite by a link, approve, and join.

use std::{cell::Cell, time::Duration};

use tideline_api::{
    self as api, Approve, Approved, Created, Identity, Invitation, Invited, JoinRequest,
    JoinRequests, Kind, Problem, Refuse, TurnedDown, Withdraw,
};
use tideline_node::Link;

use super::{Context, Outcome};
use crate::{
    arguments::{Consent, Invite, Word},
    client::{Client, within},
};

/// Asking again begins soon, for an admin who is on the telephone, and slows for one who is asleep.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
const SECONDS_A_DAY: f64 = 86_400.0;

impl Context {
    pub async fn invite(&self, Invite { dossier, role, name, days }: Invite) -> Outcome {
        let lifetime_s = Some((days * SECONDS_A_DAY) as u32);
        let request = api::Invite { role: role.into(), name, lifetime_s };
        let invited: Invited = self.client.post(&within(&dossier, "invite"), &request).await?;
        if let Some(Ok(link)) = Link::find(&invited.link) {
            self.explain_ticket(&link.ticket.to_string());
        }
        self.console.report(&invited, |Invited { link }| {
            vec![
                format!("Send this to {}. It works once:", request.name),
                format!("  tideline join {link}"),
                "When they have run it, `tideline requests` shows what to check and approve."
                    .into(),
            ]
        })
    }

    async fn fetch_requests(&mut self, dossier: &str) -> Result<JoinRequests, Problem> {
        self.request_online(async |client| client.get(&within(dossier, "requests")).await).await
    }

    pub async fn requests(&mut self, dossier: &str) -> Outcome {
        let found = self.fetch_requests(dossier).await?;
        self.console.report(&found, |JoinRequests { requests, unanswered, caveat }| {
            let mut lines = Vec::new();
            for request in requests {
                lines.extend(describe(request));
                lines.push(format!("Then: tideline approve {dossier:?} {}", request.key));
                lines.push(format!("If they differ: tideline refuse {dossier:?} {}", request.key));
                lines.push(String::new());
            }
            let (nobody, unused) = match caveat {
                None => ("Nobody is waiting to be approved.", "has not used their link yet"),
                Some(_) => ("No request has been found.", "has not been heard from"),
            };
            lines.extend(requests.is_empty().then(|| nobody.into()));
            lines.extend(unanswered.iter().map(|name| format!("{name} {unused}.")));
            lines.extend(caveat.clone());
            lines
        })
    }

    pub async fn approve(&mut self, dossier: &str, key: String, consent: Consent) -> Outcome {
        let mut shown = None;
        if !self.console.json {
            let JoinRequests { mut requests, .. } = self.fetch_requests(dossier).await?;
            requests.retain(|it| it.key.eq_ignore_ascii_case(&key));
            // A yes that is given beforehand cannot choose among requests, and the peer says so.
            if !consent.yes || requests.len() == 1 {
                shown = Some(self.choose_request(requests, consent).await?);
            }
        }
        let has_begun = Cell::new(false);
        let approve = async |client: &Client| {
            let is_repeat = has_begun.replace(true).then_some(true);
            let request = Approve { key: key.clone(), shown: shown.clone(), is_repeat };
            client.post(&within(dossier, "approve"), &request).await
        };
        let approved = self.request_online(approve).await?;
        self.console.report(&approved, |Approved { caveat, .. }| {
            vec![format!(
                "Approved. {}",
                caveat.as_deref().unwrap_or("Their `join` now goes ahead.")
            )]
        })
    }

    pub async fn refuse(&self, dossier: &str, key: String) -> Outcome {
        let done: TurnedDown =
            self.client.post(&within(dossier, "refuse"), &Refuse { key }).await?;
        let said =
            "Refused. The link is still good for the right person, unless you `withdraw` it.";
        self.console.report(&done, |_| vec![said.into()])
    }

    pub async fn withdraw(&self, dossier: &str, name: String) -> Outcome {
        let done =
            self.client.post(&within(dossier, "withdraw"), &Withdraw { name, key: None }).await?;
        self.console.report(&done, |TurnedDown { links, spared }| {
            let links = api::count(*links, "link");
            let mut lines = vec![format!("Withdrew {links}. Nobody can join with that now.")];
            let waits =
                "Someone waits with another link of that name. To turn them away, run this again.";
            lines.extend(spared.map(|_| waits.into()));
            lines
        })
    }

    /// Shows each of one key's requests in turn, until the user agrees to one.
    async fn choose_request(
        &mut self,
        requests: Vec<JoinRequest>,
        consent: Consent,
    ) -> Result<JoinRequest, Problem> {
        let hint = "`tideline requests` lists the whole keys of those who are";
        let mut refusal = Kind::NotFound.because("that key is not waiting to be approved", hint);
        if requests.len() > 1 {
            self.console.say(["This key has asked with several links. Say yes to one at most."])?;
        }
        for request in requests {
            self.console.say(describe(&request))?;
            match self.ask_to_sign(consent).await {
                Ok(()) => return Ok(request),
                Err(problem) => refusal = problem,
            }
        }
        Err(refusal)
    }

    /// With a link, this waits for the admin's approval, and lets other commands use the home meanwhile.
    pub async fn join(&mut self, ticket: String, Word { still_a_member }: Word) -> Outcome {
        let invitation = Invitation { ticket, still_a_member };
        let (mut pause, mut last_word) = (FIRST_PAUSE, None);
        loop {
            let join = async |client: &Client| {
                let request = client.post("/api/join", &invitation);
                client.with_progress("Fetching the dossier", request).await
            };
            match self.request_online(join).await {
                Err(problem) if problem.kind == Kind::Pending => {
                    if last_word.is_none() {
                        let Identity { fingerprint, .. } = self.client.get("/api/identity").await?;
                        self.console.warn(&format!(
                            "the admin will ask you for these words: {fingerprint}"
                        ));
                    }
                    if last_word.as_ref() != Some(&problem.cause) {
                        self.console.warn(&format!("{}; {}", problem.cause, problem.hint));
                    }
                    last_word = Some(problem.cause);
                }
                joined => {
                    let joined: Created = joined?;
                    self.warn_of_untrusted_mover(&joined.dossier).await;
                    // The copy is complete, whatever becomes of this.
                    _ = self.explain_listening(&joined.dossier).await;
                    return self.console.report(&joined, |Created { dossier }| {
                        vec![format!("Joined {dossier}. Your copy is complete.")]
                    });
                }
            }
            self.client.release_during(&self.home, || std::thread::sleep(pause)).await?;
            pause = LONGEST_PAUSE.min(pause * 5 / 4);
        }
    }
}

fn describe(JoinRequest { words, name, role, caution, .. }: &JoinRequest) -> Vec<String> {
    let mut lines = vec![
        format!("Someone asks to join as {name}, who would be {role}."),
        format!("Have {name} read you their twelve words, in person or on a call. They must be:"),
        format!("  {words}"),
    ];
    lines.extend(caution.clone());
    lines
}
