//! Waiting until the user's exhibits are left at a hub.

use std::io::{self, IsTerminal};

use tideline_api::{Leaving, Problem};
use tokio::time::sleep;

use super::{PROGRESS_INTERVAL, attaching_folders::bar_of};
use crate::{
    client::{Client, within},
    commands::{Context, Outcome},
};

impl Context {
    /// Leaves the user's exhibits, and any that colleagues have asked her for.
    pub async fn leave_exhibits(&mut self, dossier: &str) -> Result<Option<Leaving>, Problem> {
        let (route, bar) =
            (within(dossier, "left-exhibits"), bar_of("Leaving exhibits at a hub", 0));
        let leave = async |client: &Client| {
            // A running peer goes on by itself, so it is enough that one hub has them all.
            let is_running = matches!(client, Client::Running(_));
            let watch = async {
                let mut has_waited = false;
                loop {
                    sleep(PROGRESS_INTERVAL).await;
                    let Some(leaving): Option<Leaving> = client.get(&route).await? else {
                        continue;
                    };
                    bar.update(|state| {
                        state.set_len(state.len().unwrap_or(0).max(leaving.bytes_due))
                    });
                    bar.set_position(bar.length().unwrap_or(0) - leaving.bytes_due);
                    if leaving.is_done && has_waited && is_running {
                        return Ok(Some(leaving));
                    }
                    has_waited |= !leaving.is_done;
                }
            };
            tokio::select! {
                leaving = client.post(&route, &()) => leaving,
                leaving = watch => leaving,
            }
        };
        let leaving = self.request_online(leave).await;
        bar.finish_and_clear();
        leaving
    }

    /// Tells a person where the files are that she has just attached. At a terminal it waits until they are left.
    pub(super) async fn follow_up_attaching(&mut self, dossier: &str) -> Outcome {
        if self.console.json {
            return Ok(());
        }
        let Some(Leaving { is_done, message, .. }) =
            self.client.get(&within(dossier, "left-exhibits")).await?
        else {
            return self.console.say(["Colleagues can fetch from this laptop while it is on."]);
        };
        if is_done {
            return self.console.say([message]);
        } else if !matches!(self.client, Client::Running(_)) {
            return self.console.say([
                message,
                "`tideline sync DOSSIER` sends what is due, and so does `tideline up`.".into(),
            ]);
        } else if !io::stdout().is_terminal() {
            return self.console.say([
                message,
                "This peer is sending what is due, and `tideline sync DOSSIER` waits for that."
                    .into(),
            ]);
        }
        self.console.say(["Sending to the hub. That goes on if you press Ctrl-C."])?;
        let leaving = self.leave_exhibits(dossier).await?;
        self.console.say(leaving.map(|it| it.message))
    }
}
