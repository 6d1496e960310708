//! Commands that list people and name them.

use tideline_api::{IdentityCheck, Members, Naming, People, Profile, count};

use super::{
    Context, Outcome,
    consequences::{MAY_LAPSE, identify},
};
use crate::{arguments::Consent, client::within, console::table};

impl Context {
    pub async fn members(&self, dossier: &str) -> Outcome {
        if self.console.json {
            let members: Members = self.client.get(&within(dossier, "members")).await?;
            return self.console.report(&members, |_| Vec::new());
        }
        let People { people: keys, quorum } = self.client.get(&within(dossier, "people")).await?;
        let people = Vec::from_iter(keys.iter().filter(|it| it.same_person_as.is_none()).cloned());
        let row = |Profile { person, standing, may_lapse, is_trustee, is_you, .. }: &Profile| {
            let mark = |is: bool, word: &str| if is { word } else { "" }.to_owned();
            [
                person.to_string(),
                standing.in_words(*may_lapse) + &mark(*may_lapse, "*"),
                mark(*is_trustee, "trustee"),
                mark(*is_you, "you"),
            ]
        };
        for (row, profile) in table(people.iter().map(row).collect()).into_iter().zip(&people) {
            let fingerprint = profile.card_fingerprint.as_ref().unwrap_or(&profile.fingerprint);
            self.console.say([row, format!("    {fingerprint}")])?;
            let chief = &profile.person.key;
            let mut hers = Vec::from_iter(
                keys.iter()
                    .filter(|it| it.same_person_as.as_ref().unwrap_or(&it.person.key) == chief),
            );
            hers.sort_by_key(|it| it.device);
            self.console.say(hers.into_iter().filter_map(
                |Profile { person, standing, device, is_you, .. }| {
                    let this = if *is_you { ", this computer" } else { "" };
                    Some(format!("    device {}: {:.16}, {standing}{this}", (*device)?, person.key))
                },
            ))?;
        }
        self.console.say(people.iter().any(|it| it.may_lapse).then(|| format!("* {MAY_LAPSE}")))?;
        let quorum = count(quorum, "trustee");
        self.console.say([
            format!("Admins are listed senior first. The quorum is {quorum}."),
            "Under each person is their fingerprint, which their own `tideline id` prints.".into(),
        ])
    }

    pub async fn name(&mut self, dossier: &str, mut naming: Naming, consent: Consent) -> Outcome {
        let check: IdentityCheck =
            self.client.post(&within(dossier, "preview-name"), &naming).await?;
        self.console.say(identify(&check))?;
        if check.person.warning.is_some() && self.console.is_attended() {
            self.ask_to_sign(consent).await?;
        }
        naming.who = check.person.key;
        self.sign(&within(dossier, "name"), &naming).await
    }
}
