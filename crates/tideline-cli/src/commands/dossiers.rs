//! Commands that make, list, join and sync dossiers.

use serde_json::json;
use tideline_api::{
    ChangeHubs, Charter, Charters, Created, Damage, Hubs, Identity, Invitation, Kind, Listening,
    NewDossier, Problem, Status, StillAMember, Summary, SyncWith, Synced, Vouched, count,
};
use tideline_node::Ticket;

use super::{Context, Outcome};
use crate::{
    arguments::{Consent, New},
    client::{Client, within},
    console::table,
};

impl Context {
    pub async fn id(&self, name: Option<String>) -> Outcome {
        let identity: Identity = match name {
            Some(name) => self.client.post("/api/identity", &json!({ "name": name })).await?,
            None => self.client.get("/api/identity").await?,
        };
        // The key is alone on standard output, for scripts to take.
        self.console.report(&identity, |identity| vec![identity.key.clone()])?;
        if !self.console.json {
            self.console.warn(&format!("your fingerprint is: {}", identity.fingerprint));
            self.console.warn(&format!("your address, for `join --all`, is: {}", identity.peer));
        }
        Ok(())
    }

    pub async fn list_dossiers(&self) -> Outcome {
        let dossiers: Vec<Summary> = self.client.get("/api/dossiers").await?;
        let row = |summary: &Summary| {
            let (id, name) =
                (format!("{:.12}", summary.id), summary.name.clone().unwrap_or_default());
            if let Some(cause) = &summary.unreadable {
                return [id, name, "unreadable".into(), String::new(), cause.clone()];
            }
            [
                id,
                name,
                summary.role.map_or("not a member".into(), |role| role.to_string()),
                count(summary.operations, "operation"),
                match (summary.damaged, summary.complete) {
                    (true, _) => "damaged",
                    (false, false) if summary.extract => "as a file gave it",
                    (false, false) => "first copy incomplete",
                    (false, true) if summary.moved_to.is_some() => "moved",
                    (false, true) => "",
                }
                .into(),
            ]
        };
        self.console.report(&dossiers, |dossiers| match dossiers.as_slice() {
            [] => vec!["No dossiers yet: try `tideline new` or `tideline join`.".into()],
            dossiers => table(dossiers.iter().map(row).collect()),
        })
    }

    pub async fn create(&self, New { name, admins, trustees, quorum, hubs }: New) -> Outcome {
        let request = NewDossier { name, admins, trustees, quorum, hubs };
        let created: Created = self.client.post("/api/dossiers", &request).await?;
        let charters: Charters = self.client.get(&within(&created.dossier, "charters")).await?;
        let Charter { deciders, weakness, trustees, quorum, .. } = charters.in_force;
        self.console.report(&created, |Created { dossier }| {
            let mut lines = vec![
                format!("Made {:?}, with id {dossier}.", request.name),
                format!("The trustees have the last word on any removal: here, {deciders}."),
            ];
            let remedy = "For work that matters, make the dossier again with a --trustee for each.";
            lines.extend(weakness.map(|weakness| format!("{weakness} {remedy}")));
            // As many must be left as can outvote the lost, and the lost must never be a quorum.
            let bearable = (trustees.len() as u32 - quorum).min(quorum - 1);
            lines.extend((bearable > 0).then(|| {
                format!(
                    "It can survive the loss or theft of {} of theirs. After more, use `tideline move`.",
                    count(bearable, "key")
                )
            }));
            lines
        })
    }

    pub async fn ticket(&self, dossier: &str) -> Outcome {
        let invitation: Invitation = self.client.get(&within(dossier, "ticket")).await?;
        self.explain_ticket(&invitation.ticket);
        self.console.report(&invitation, |invitation| vec![invitation.ticket.clone()])
    }

    pub fn explain_ticket(&self, ticket: &str) {
        let Some(ticket) = ticket.parse::<Ticket>().ok().filter(|it| !it.has_hub()) else { return };
        if ticket.addresses().is_empty() {
            self.console.warn(
                "this ticket has no address and no hub, so it works only where both of you run \
                 `tideline up` on one local network. Start `tideline up`, or list a hub with \
                 `tideline hubs`, and then run `tideline ticket`.",
            );
        }
    }

    pub async fn hubs(&self, dossier: &str, change: ChangeHubs) -> Outcome {
        let none = "No hub is listed, so laptops behind different routers cannot reach each other.";
        self.list_hubs(&within(dossier, "hubs"), change, none).await
    }

    pub async fn pool(&self, change: ChangeHubs) -> Outcome {
        let none = "The pool is empty, so a new dossier lists only the hubs that it is given.";
        self.list_hubs("/api/pool", change, none).await
    }

    async fn list_hubs(&self, path: &str, change: ChangeHubs, none: &str) -> Outcome {
        let hubs: Hubs = match change.add.is_empty() && change.remove.is_empty() {
            true => self.client.get(path).await?,
            false => self.client.post(path, &change).await?,
        };
        self.console.report(&hubs, |Hubs { hubs }| match hubs.is_empty() {
            false => hubs.clone(),
            true => vec![
                none.into(),
                "Run `tideline hub` on a public machine, and give what it prints to --add.".into(),
            ],
        })
    }

    pub async fn sync(&mut self, dossier: &str, with: SyncWith, leaves_exhibits: bool) -> Outcome {
        let leaves_exhibits = leaves_exhibits && with.with.is_none();
        let mut synced = match self.request_sync(dossier, &with).await {
            Err(doubt) if doubt.kind == Kind::Pending && with.with.is_some() => {
                let question =
                    format!("{}. Do you know that they are still a member?", doubt.cause);
                if !self.is_answered_yes(&question).await {
                    return Err(doubt);
                }
                self.request_sync(dossier, &SyncWith { vouch: Some(true), ..with }).await?
            }
            outcome => outcome?,
        };
        if let Some(Damage { message, hint, .. }) = synced.damage {
            let cause = format!(
                "you have all that they could send, but your copy is still damaged. {message}"
            );
            return Err(Kind::Conflict.because(cause, hint));
        }
        if leaves_exhibits && synced.has_files_due {
            synced.exhibits = self.leave_exhibits(dossier).await?;
        }
        self.console.report(&synced, |Synced { digest, caveat, exhibits, .. }| {
            let done = caveat.as_deref().unwrap_or("Both are done.");
            let done = digest.iter().map(|it| format!("{done} Your digest is {it:.16}."));
            done.chain(exhibits.iter().map(|it| it.message.clone())).collect()
        })
    }

    /// Says so if a new copy keeps its work back, and offers a person at a terminal to end that.
    pub async fn explain_listening(&mut self, dossier: &str) -> Outcome {
        let status: Status = self.client.get(&within(dossier, "status?digest=false")).await?;
        let Some(Listening { heard, .. }) = status.listening else { return Ok(()) };
        let wait = "this home may be an old copy that has missed or forgotten a removal, so your work in this \
                    dossier waits until it has heard a second colleague or a hub";
        self.console
            .warn(&format!("{wait}, or you name one with `tideline sync --still-a-member`"));
        if let Some(person) = heard.first()
            && self.is_answered_yes(&format!("Do you know that {person} is still a member?")).await
        {
            let word = StillAMember { who: person.key.clone() };
            self.client.post::<Vouched>(&within(dossier, "still-a-member"), &word).await?;
        }
        Ok(())
    }

    /// Asks what neither `--json` nor `--yes` may answer.
    async fn is_answered_yes(&mut self, question: &str) -> bool {
        self.console.is_attended() && self.ask(question, "", Consent { yes: false }).await.is_ok()
    }

    async fn request_sync(&mut self, dossier: &str, with: &SyncWith) -> Result<Synced, Problem> {
        let path = within(dossier, "sync");
        let sync = async |it: &Client| it.with_progress("Syncing", it.post(&path, with)).await;
        self.request_online(sync).await
    }
}
