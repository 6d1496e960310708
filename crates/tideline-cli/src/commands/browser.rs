//! `tideline open`: letting a browser in to the editor.

use tideline_api::{Destination, Entry};

use super::{Context, Outcome};
use crate::console::Console;

impl Context {
    pub async fn open_editor(&self, dossier: Option<String>) -> Outcome {
        let entry = self.client.post("/api/entry", &Destination { dossier }).await?;
        self.console.report(&entry, directions)?;
        if self.console.json { Ok(()) } else { start_browser(&entry, self.console) }
    }
}

/// The code is kept apart from the address, because a click on an address in a terminal puts all of
/// it in a process's arguments.
pub fn directions(Entry { editor, code, .. }: &Entry) -> Vec<String> {
    vec![
        format!("The editor is at {editor}"),
        format!("If it asks for a code, give it {code} (good once, for ten minutes)."),
    ]
}

pub fn start_browser(entry: &Entry, console: Console) -> Outcome {
    let target = entry.page.as_deref().map_or(entry.editor.as_ref(), |page| page.as_os_str());
    match open::that_detached(target) {
        Ok(()) => Ok(()),
        Err(_) => console.say(["No browser could be started; open that address yourself."]),
    }
}
