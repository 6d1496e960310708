//! Waiting for a person, a pipe or the network. Any may take hours, so other commands have the home meanwhile.

use std::{fs, path::Path, time::Duration};

use tideline_api::Problem;
use tokio::time::sleep;

use super::{Context, Outcome};
use crate::{arguments::Consent, client::Client, home};

/// How long a command may be online before it gives way to another. Each further try has this much
/// longer, so that a slow transfer ends however often it is interrupted. It is more than a `sync`
/// gives a slow second hub.
const ONLINE_TURN: Duration = Duration::from_secs(8);

impl Context {
    /// Fails, saying `otherwise`, unless the user answers yes to `question`.
    pub async fn ask(&mut self, question: &str, otherwise: &str, consent: Consent) -> Outcome {
        let console = self.console;
        let may_wait = !consent.yes && console.is_attended();
        self.wait_if(may_wait, || console.ask(question, otherwise, consent)).await
    }

    /// Runs `read`, which reads from a `path` that may be a pipe.
    pub async fn read_input<T>(
        &mut self,
        path: &Path,
        read: impl FnOnce() -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        self.wait_if(fs::metadata(path).is_ok_and(|it| !it.is_file()), read).await
    }

    /// Makes a request that waits for the network, and that does no harm if it is broken off and
    /// repeated. With no peer running, that is done whenever it keeps another command waiting.
    pub async fn request_online<T>(
        &mut self,
        request: impl AsyncFn(&Client) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let mut turn = ONLINE_TURN;
        while matches!(self.client, Client::Own { .. }) {
            let is_in_the_way = async {
                sleep(turn).await;
                home::await_claim(&self.home).await;
            };
            tokio::select! {
                outcome = request(&self.client) => return outcome,
                () = is_in_the_way => turn += ONLINE_TURN,
            }
            self.client.release_during(&self.home, || home::let_claimants_in(&self.home)).await?;
        }
        request(&self.client).await
    }

    /// Runs `wait`, without the home if it `may_wait`.
    pub async fn wait_if<T>(
        &mut self,
        may_wait: bool,
        wait: impl FnOnce() -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        if may_wait { self.client.release_during(&self.home, wait).await? } else { wait() }
    }
}
