//! Waiting for a person or a pipe. Either may take hours, so other commands have the home meanwhile.

use std::{fs, path::Path};

use tideline_api::Problem;

use super::{Context, Outcome};
use crate::arguments::Consent;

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

    /// Runs `wait`, without the home if it `may_wait`.
    pub async fn wait_if<T>(
        &mut self,
        may_wait: bool,
        wait: impl FnOnce() -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        if may_wait { self.client.release_during(&self.home, wait).await? } else { wait() }
    }
}
