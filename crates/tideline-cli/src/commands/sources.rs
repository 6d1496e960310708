//! Commands that fetch all of a person's dossiers, and answer offers of more.

use tideline_api::{
    Kind, count,
    people::{DossierOffer, JoinAll, JoinedAll, NotJoined, OfferAnswer, Offers},
};

use super::{Context, Outcome};
use crate::{client::Client, console::table};

impl Context {
    pub async fn join_all(&mut self, request: JoinAll) -> Outcome {
        let join = async |client: &Client| {
            client
                .with_progress("Fetching the dossiers", client.post("/api/join-all", &request))
                .await
        };
        let joined = self.request_online(join).await?;
        self.report_joined(&joined).await
    }

    async fn report_joined(&self, all: &JoinedAll) -> Outcome {
        for dossier in &all.moved {
            self.warn_of_untrusted_mover(dossier).await;
        }
        if !all.listening.is_empty() {
            self.console.warn(&format!(
                "this key has had another home, which may have known of a removal. So your work in {} waits \
                 until a second colleague or a hub has been heard there, or you name one with --still-a-member",
                count(all.listening.len(), "dossier")
            ));
        }
        self.console.report(all, |all| {
            vec![format!(
                "You have {}.",
                match all.joined.len() {
                    0 => "no dossier from them".into(),
                    some => format!("a complete copy of {}", count(some, "dossier")),
                }
            )]
        })?;
        let describe = |NotJoined { dossier, name, cause }: &NotJoined| {
            format!(
                "{:?} ({dossier:.12}) has not come: {cause}",
                name.as_deref().unwrap_or_default()
            )
        };
        match all.failed.iter().map(describe).reduce(|all, one| format!("{all}; {one}")) {
            None => Ok(()),
            Some(cause) => Err(Kind::Unreachable
                .because(cause, "run this again; a peer that is running goes on trying by itself")),
        }
    }

    pub async fn offers(&mut self, answer: OfferAnswer) -> Outcome {
        let is_answer =
            [&answer.accept, &answer.decline, &answer.forget].iter().any(|it| !it.is_empty());
        let ask = async |client: &Client| client.post::<Offers>("/api/offers/ask", &()).await;
        if !is_answer {
            let offers = self.request_online(ask).await?;
            return self.console.report(&offers, describe);
        }
        // A peer that is opened for one request has heard no offers yet.
        let answer_them = async |client: &Client| {
            if !(answer.accept.is_empty() && answer.decline.is_empty()) {
                ask(client).await?;
            }
            client.with_progress("Fetching", client.post("/api/offers", &answer)).await
        };
        let joined: JoinedAll = self.request_online(answer_them).await?;
        match answer.accept.is_empty() {
            true => self.console.report(&joined, |_| vec!["Done.".into()]),
            false => self.report_joined(&joined).await,
        }
    }
}

fn describe(Offers { offers, sources }: &Offers) -> Vec<String> {
    let row = |DossierOffer { dossier, name, operations, from, has_namesake }: &DossierOffer| {
        [
            format!("{dossier:.12}"),
            name.clone().unwrap_or_default(),
            count(*operations, "operation"),
            format!("from {from}"),
            if *has_namesake { "beware: one of yours has that name" } else { "" }.into(),
        ]
    };
    let mut lines = table(offers.iter().map(row).collect());
    lines.push(
        match (offers.is_empty(), sources.is_empty()) {
            (false, _) => {
                "Nothing of these is stored until you run `tideline offers --accept DOSSIER`."
            }
            (true, false) => "Nothing is on offer.",
            (true, true) => "Nobody is asked for offers. `tideline join --all PEER` begins that.",
        }
        .into(),
    );
    lines.extend(sources.iter().map(|it| match &it.trouble {
        Some(trouble) => format!("Asked {} at {}: {trouble}.", it.person, it.person.key),
        None => format!("Asked {} at {}.", it.person, it.person.key),
    }));
    lines
}
