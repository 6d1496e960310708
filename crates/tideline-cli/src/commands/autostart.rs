//! `tideline autostart`: starting the peer whenever its user logs in.

use tideline_api::Autostart;
use tideline_store::Home;

use super::Outcome;
use crate::{
    arguments::{Switch, Up},
    console::Console,
};

impl Up {
    /// The options with which to start such a peer again. A relay is remembered without one.
    pub fn lasting_options(&self) -> Vec<String> {
        let Self {
            listen,
            api,
            advertise,
            map_port,
            trust_other_users,
            no_discovery,
            manual,
            is_launched: _,
            at_login: _,
            no_open: _,
            relay: _,
            no_relay: _,
        } = *self;
        // An editor that moved at each login would lose sight of unsaved typing.
        let addresses = [
            ("listen", listen),
            ("api", api.filter(|it| it.port() != 0)),
            ("advertise", advertise),
        ];
        let switches = [
            ("--map-port", map_port),
            ("--trust-other-users", trust_other_users),
            ("--no-discovery", no_discovery),
            ("--manual", manual),
        ];
        let addresses =
            addresses.into_iter().filter_map(|(name, it)| Some(format!("--{name}={}", it?)));
        addresses.chain(switches.into_iter().filter(|it| it.1).map(|it| it.0.into())).collect()
    }
}

pub fn run(home: &Home, switch: Option<Switch>, console: Console) -> Outcome {
    match switch {
        Some(Switch::On(up)) => {
            let mut options = up.lasting_options();
            options.extend(up.relay.map(|it| format!("--relay={it}")));
            options.extend(up.no_relay.then(|| "--no-relay".into()));
            Autostart { is_on: true }.apply_to(home, &options)?;
        }
        Some(Switch::Off) => Autostart { is_on: false }.apply_to(home, &[])?,
        None => {}
    }
    console.report(&Autostart::of(home)?, |now| {
        vec![match now.is_on {
            true => "Your peer starts when you log in. `tideline launch` starts it now.".into(),
            false => {
                "Your peer does not start when you log in. `tideline autostart on` changes that."
                    .into()
            }
        }]
    })
}
