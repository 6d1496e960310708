//! `tideline device`: a person's card, and linking and losing her computers.

use std::{path::Path, time::Duration};

use tideline_api::{
    Kind, check_passphrase, count, list,
    people::{
        AdmitCard, Device, DeviceSetup, Devices, Homecoming, LoseDevice, LostDevice, LostFrom,
        SeatState, SetUpDevices,
    },
};
use tideline_store::Home;

use super::{Context, Outcome, sealing};
use crate::{
    arguments::{Consent, DeviceStep},
    client::Client,
    console::{Console, table},
};

/// Puts a phrase's key into an empty home, once `peer` has said that it knows that key.
pub async fn link(
    home: &Home,
    (phrase_file, device, peer): (Option<&Path>, Option<u8>, &str),
    passphrase: Option<&str>,
    console: Console,
) -> Outcome {
    if !home.dossiers()?.is_empty() {
        let hint = "if it is linked already, `tideline join --all` fetches the rest; otherwise give another --home";
        return Err(Kind::Conflict.because("this home has dossiers already", hint));
    }
    passphrase.map(check_passphrase).transpose()?;
    let phrase = sealing::read_phrase(phrase_file, console)?;
    let homecoming = Homecoming::prepare(&phrase, device, peer).await?;
    let recovery = tideline_api::backup::Recovery::of_key(homecoming, passphrase.map(String::from));
    recovery.carry_out(&home.lock(Duration::ZERO)?)?;
    console.say([match passphrase {
        Some(_) => "This computer has its key. `tideline seal` prints a recovery phrase that opens this home.",
        None => "This computer has its key, and no passphrase. `tideline seal` gives it one.",
    }])
}

impl Context {
    pub async fn device(&mut self, step: Option<DeviceStep>) -> Outcome {
        match step {
            None | Some(DeviceStep::Link { .. }) => {
                let devices: Devices = self.client.get("/api/device").await?;
                self.console.report(&devices, describe)
            }
            Some(DeviceStep::Setup { replace }) => {
                let setup =
                    self.client.post("/api/device/setup", &SetUpDevices { replace }).await?;
                self.console.report(&setup, describe_setup)
            }
            Some(DeviceStep::Admit { card, consent }) => {
                self.let_in(
                    "/api/device/admit",
                    |shown| AdmitCard { card: card.clone(), shown },
                    consent,
                )
                .await
            }
            Some(DeviceStep::Lost { phrase_file, device, consent }) => {
                self.lose_device(phrase_file.as_deref(), device, consent).await
            }
        }
    }

    async fn lose_device(
        &mut self,
        file: Option<&Path>,
        device: Option<u8>,
        consent: Consent,
    ) -> Outcome {
        let console = self.console;
        let may_wait = file.is_none_or(|it| !it.is_file());
        let phrase = self.wait_if(may_wait, || sealing::read_phrase(file, console)).await?;
        if console.is_attended() {
            let which = device.map_or("that computer".into(), |it| format!("device {it}"));
            let question = format!("Report {which} lost? Its key can never be used again.");
            self.ask(&question, "nothing was reported", consent).await?;
        }
        let request = LoseDevice { phrase, device };
        let report = async |client: &Client| {
            client
                .with_progress("Telling the admins", client.post("/api/device/lost", &request))
                .await
        };
        let lost = self.request_online(report).await?;
        self.console.report(&lost, describe_loss)
    }
}

fn describe(devices: &Devices) -> Vec<String> {
    let Devices {
        card: Some(card),
        fingerprint: Some(fingerprint),
        keys,
        own_to_admit,
        others_to_admit,
    } = devices
    else {
        return vec!["You have one key, and no card. `tideline device setup` makes one.".into()];
    };
    let row = |Device { device, key, is_this, is_seen, is_lost }: &Device| {
        let state = match (is_this, is_lost, is_seen) {
            (_, true, _) => "lost",
            (true, ..) => "this computer",
            (.., true) => "linked",
            _ => "spare",
        };
        [format!("Device {device}"), key.clone(), state.into()]
    };
    let mut lines = table(keys.iter().map(row).collect());
    lines.extend(["Give admins this card in place of your key:".into(), format!("  {card}")]);
    lines.push(format!("Its fingerprint is: {fingerprint}"));
    lines.extend((!own_to_admit.is_empty()).then(|| {
        format!("`tideline device admit` lets your other keys into {}.", list(own_to_admit, "and"))
    }));
    lines.extend((!others_to_admit.is_empty()).then(|| {
        format!(
            "For {}, ask an admin to run `tideline device admit CARD`.",
            list(others_to_admit, "and")
        )
    }));
    lines
}

fn describe_setup(DeviceSetup { phrase, devices }: &DeviceSetup) -> Vec<String> {
    let words = Vec::from_iter(phrase.split(' '));
    let mut lines =
        vec!["Write down your device phrase, which is shown only now:".into(), String::new()];
    lines.extend(words.chunks(6).map(|row| format!("    {}", row.join(" "))));
    lines.push(String::new());
    lines.push(
        "With it, `tideline device link` makes another computer yours, and `tideline device lost`"
            .into(),
    );
    lines
        .push("removes one. So can anyone else: keep it on paper, and apart from them all.".into());
    lines.push(String::new());
    [lines, describe(devices)].concat()
}

fn describe_loss(LostDevice { key, dossiers, silent }: &LostDevice) -> Vec<String> {
    let left = Vec::from_iter(dossiers.iter().filter(|it| it.state != SeatState::Final));
    let out = count(dossiers.len() - left.len(), "dossier");
    let mut lines =
        vec![format!("The key {key:.12} is reported lost, and is out of {out} for good.")];
    let open = dossiers.iter().filter(|it| it.state != SeatState::Final || it.caveat.is_some());
    lines.extend(open.map(|LostFrom { dossier, name, state, caveat }| {
        format!(
            "In {:?} ({dossier:.12}) it {}.{}",
            name.as_deref().unwrap_or_default(),
            in_words(*state),
            caveat.as_ref().map(|it| format!(" {it}")).unwrap_or_default()
        )
    }));
    if !left.is_empty() {
        lines.push(format!(
            "Admins who have been told see an alert, and their stewards act by themselves. Keep `tideline up` \
             running: {} could not be told yet.",
            count(silent.len(), "peer")
        ));
    }
    lines
}

pub fn in_words(state: SeatState) -> &'static str {
    match state {
        SeatState::Final => "is out for good",
        SeatState::Contestable => "is out, and could contest that",
        SeatState::Member => "is still a member",
        SeatState::Unheard => "may still be a member, since no admin has been heard",
    }
}
