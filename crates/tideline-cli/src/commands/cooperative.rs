//! Commands for a whole bureau: `onboard`, `steward`, `office`, `offboard` and `audit`.

use std::{collections::BTreeMap, path::Path};

use serde::Serialize;
use tideline_api::{
    Decoded, Problem, count, list,
    people::{
        self, Audit, AuditedSeat, BecomeOffice, ChangeStewardship, Offboarded, OfficeOpened,
        Onboarded, Receipt, SeatState, Skipped, Stewardship,
    },
};

use super::{Context, Outcome, devices::in_words};
use crate::{
    arguments::{Consent, Onboard, Steward},
    client::{Client, segment},
    console::table,
    files::file_problem,
};

impl Context {
    async fn read_text(&mut self, path: &Path) -> Result<String, Problem> {
        let read = || std::fs::read(path).map_err(|error| file_problem(path, &error));
        let bytes = self.read_input(path, read).await?;
        let Decoded { text, is_guess } = Decoded::of(&path.display().to_string(), &bytes)?;
        if is_guess {
            self.console.warn("the file was read as Windows-1252, so check its accented letters");
        }
        Ok(text)
    }

    pub async fn onboard(
        &mut self,
        Onboard { staff, dossiers, team, role, consent }: Onboard,
    ) -> Outcome {
        let (staff, role) = (self.read_text(&staff).await?, role.into());
        let request = people::Onboard { staff, team, role, dossiers, shown: None };
        self.let_in("/api/onboard", |shown| people::Onboard { shown, ..request.clone() }, consent)
            .await
    }

    /// Shows the grants that a `request` asks for, and has just those signed if the user agrees.
    pub async fn let_in<T: Serialize>(
        &mut self,
        path: &str,
        request: impl Fn(Option<String>) -> T,
        consent: Consent,
    ) -> Outcome {
        let mut outcome: Onboarded = self.client.post(path, &request(None)).await?;
        self.console.say(describe_intake(&outcome))?;
        if !outcome.granted.is_empty() {
            self.ask_to_sign(consent).await?;
            outcome = self.client.post(path, &request(Some(outcome.outline))).await?;
        }
        self.console.report(&outcome, |Onboarded { granted, invitation, .. }| {
            let done =
                if granted.is_empty() { "Nothing needed signing." } else { "Signed and saved." };
            vec![
                format!("{done} Each of them can run this while your `tideline up` is running:"),
                format!("  tideline join --all {invitation}"),
            ]
        })
    }

    pub async fn steward(&mut self, request: Steward) -> Outcome {
        let Steward { cooperative, offices, unlisted, listed, off, status } = request;
        let cooperative = match cooperative {
            Some(path) => Some(self.read_text(&path).await?),
            None => None,
        };
        let offices = (!offices.is_empty() || cooperative.is_some()).then_some(offices);
        let on = (!status).then_some(!off);
        let change = ChangeStewardship { on, cooperative, offices, unlist: unlisted, list: listed };
        let stewardship = self.client.post("/api/steward", &change).await?;
        self.console.report(&stewardship, describe_stewardship)
    }

    pub async fn office(&mut self, cooperative: &Path, staff: &Path) -> Outcome {
        let (cooperative, staff) =
            (self.read_text(cooperative).await?, self.read_text(staff).await?);
        let office = self.client.post("/api/office", &BecomeOffice { cooperative, staff }).await?;
        self.console.report(&office, |OfficeOpened { peer, staff }| {
            vec![
                format!("This is the office of {staff} staff, for as long as `tideline up` runs. Its address is:"),
                format!("  {peer}"),
            ]
        })
    }

    pub async fn offboard(&mut self, who: String, report: bool, consent: Consent) -> Outcome {
        let ask = async |client: &Client, report| {
            let request = people::Offboard { who: who.clone(), report };
            client
                .with_progress(
                    "Asking the offices",
                    client.post::<Offboarded>("/api/offboard", &request),
                )
                .await
        };
        if !report && !consent.yes && self.console.is_attended() {
            let Offboarded { fingerprint, .. } =
                self.request_online(async |it| ask(it, true).await).await?;
            self.console.say([
                format!("The fingerprint of the person who is to leave is: {fingerprint}"),
                "Once two clerks have signed, stewards remove those keys everywhere. That cannot be withdrawn.".into(),
            ])?;
            self.ask_to_sign(consent).await?;
        }
        let outcome = self.request_online(async |it| ask(it, report).await).await?;
        self.console.report(&outcome, describe_offboarding)
    }

    pub async fn audit(&self, who: Option<String>, csv: bool) -> Outcome {
        let query = who.map(|who| format!("?who={}", segment(&who))).unwrap_or_default();
        if csv {
            return self
                .console
                .write_text(&self.client.get_bytes(&format!("/api/audit.csv{query}")).await?);
        }
        let audit = self.client.get(&format!("/api/audit{query}")).await?;
        let row = |it: &AuditedSeat| {
            [
                it.title.clone().unwrap_or_else(|| format!("{:.12}", it.dossier)),
                it.name.clone().unwrap_or_default(),
                format!("{:.12}", it.key),
                it.role.to_string(),
                if it.in_staff { "staff" } else { "" }.into(),
                if it.is_struck { "STRUCK" } else { "" }.into(),
                format!("by {:.8}, {} s ago", it.by, it.age_s),
            ]
        };
        self.console.report(&audit, |Audit { seats }| match seats.is_empty() {
            true => vec!["No such seat is known here.".into()],
            false => table(seats.iter().map(row).collect()),
        })
    }
}

fn describe_intake(Onboarded { granted, skipped, people, .. }: &Onboarded) -> Vec<String> {
    let row =
        |it: &people::Newcomer| [it.name.clone(), count(it.keys, "key"), it.fingerprint.clone()];
    let mut lines = table(people.iter().map(row).collect());
    let mut tallies = BTreeMap::<_, [usize; 2]>::new();
    let members = skipped.iter().filter(|it| it.is_member).map(|it| (&it.place, 1));
    for (place, column) in granted.iter().map(|it| (it, 0)).chain(members) {
        tallies.entry((place.title.as_deref().unwrap_or_default(), &place.dossier)).or_default()
            [column] += 1;
    }
    lines.extend(tallies.into_iter().map(|((title, id), [new, members])| {
        format!("In {title:?} ({id:.12}): {new} to be let in, and {members} in already.")
    }));
    lines.extend(skipped.iter().filter(|it| !it.is_member).map(
        |Skipped { place, why, .. }| {
            format!(
                "{} is left out of {:?}, since {why}.",
                place.name,
                place.title.as_deref().unwrap_or_default()
            )
        },
    ));
    lines
}

fn describe_stewardship(
    Stewardship { on, clerks, offices, unlisted, is_clerk }: &Stewardship,
) -> Vec<String> {
    let short =
        |keys: &[String]| list(&Vec::from_iter(keys.iter().map(|it| format!("{it:.8}"))), "and");
    let mut lines = vec![match on {
        true => "Your peer is a steward. Wherever you are an admin, it removes any key that has been reported lost, without asking you.",
        false => "Your peer is no steward. You are only alerted to a key that has been reported lost.",
    }
    .to_owned()];
    lines.extend((!clerks.is_empty()).then(|| {
        format!("So it is with a key that two of these clerks strike: {}.", short(clerks))
    }));
    lines.extend((*on && !offices.is_empty()).then(|| {
        let but = match unlisted.len() {
            0 => String::new(),
            unlisted => format!(", but for {unlisted} unlisted"),
        };
        format!("It tells the offices {} which keys are in those dossiers{but}.", short(offices))
    }));
    lines.extend(is_clerk.then(|| "You are a clerk, and can run `tideline offboard`.".into()));
    lines
}

fn describe_offboarding(outcome: &Offboarded) -> Vec<String> {
    let Offboarded { signatures, is_struck, done, silent, dossiers, .. } = outcome;
    let title = |it: &Receipt| it.name.clone().unwrap_or_else(|| format!("{:.12}", it.dossier));
    let mut worst = BTreeMap::<&str, &Receipt>::new();
    for receipt in dossiers {
        let known = worst.entry(&receipt.dossier).or_insert(receipt);
        *known = std::cmp::max_by_key(*known, receipt, |it| (it.state, it.other_keys.len()));
    }
    let describe = |it: &&Receipt| {
        let short =
            |keys: &[String]| list(&Vec::from_iter(keys.iter().map(|it| format!("{it:.8}"))), "or");
        let alike = dossiers.iter().filter(|other| other.dossier == it.dossier);
        let keys = match alike.filter(|other| other.state == it.state).count() {
            1 => format!("the key {:.8}", it.key),
            keys => format!("each of {keys} keys"),
        };
        let mut line = format!(
            "In {}, {keys} {}, by the word of {:.8} {} s ago.",
            title(it),
            in_words(it.state),
            it.by,
            it.age_s
        );
        line.extend((it.state != SeatState::Final).then(|| format!(" Ask {}.", short(&it.admins))));
        line.extend(
            (!it.other_keys.is_empty())
                .then(|| format!(" They are also in as {}.", it.other_keys.join(" and "))),
        );
        line
    };
    let mut lines = Vec::from_iter(worst.values().map(describe));
    lines.extend(
        silent.iter().map(|it| format!("The office {it:.8} has not answered, or may lack rolls.")),
    );
    lines.extend(outcome.stewards_awaited.iter().map(|it| {
        format!(
            "The steward {:?} ({:.8}) has yet to report on all their dossiers. Their peer must run, with \
             sound copies and no more seats than an office takes.",
            it.name, it.key
        )
    }));
    lines.push(match (is_struck, done) {
        (false, _) => format!(
            "Not done. It has {} of the two that it takes.",
            count(*signatures, "signature")
        ),
        (true, _) if dossiers.iter().any(|it| !it.other_keys.is_empty()) => {
            "Not done. They are still in by other keys: offboard their card, or each of those.".into()
        }
        (true, false) => "Not done. `tideline offboard --report` says how it stands later.".into(),
        (true, true) => format!(
            "Done: they are out of {} for good, and {} reported no other. One with no steward is not known \
             here, nor is a grant that has yet to reach one.",
            count(worst.len(), "dossier"),
            count(outcome.stewards_heard, "steward")
        ),
    });
    lines
}
