//! What someone has just watched arrive. People who type in one sentence together cross by a
//! keystroke all the time, and see the result at once, so that is no reason for a mark.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tideline_core::{Char, Op};

/// Keystrokes that crossed within this time were typed together. A page sends one keystroke for each
/// round trip, so on a slow link the last of a burst is saved seconds after it was typed.
const TOGETHER: Duration = Duration::from_secs(8);
/// For so long after their last keystroke, someone is taken to be still looking at the result.
const ATTENTION: Duration = Duration::from_millis(2500);
/// Someone who has not typed for this long has stopped, and is looking at the result.
const PAUSE: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(super) struct Watching {
    /// Where the dossier ended at each recent moment, for as long as a colleague has been connected.
    ends: VecDeque<(Instant, Op)>,
    /// When the last keystroke was, and a character beside it.
    keystroke: Option<(Instant, Char)>,
}

impl Watching {
    /// Notes where the dossier ends now. What is typed with nobody connected is typed apart.
    pub fn note(&mut self, now: Instant, end: Op, is_connected: bool) {
        self.ends.push_back((now, end));
        self.ends.retain(|&(then, _)| is_connected && now.duration_since(then) <= TOGETHER);
    }

    pub fn note_keystroke(&mut self, now: Instant, place: Char) {
        self.keystroke = Some((now, place));
    }

    /// The first operation of those that have just been watched arriving.
    pub fn since(&self) -> Option<Op> {
        self.ends.front().map(|&(_, end)| end)
    }

    /// The place of the last keystroke, for a short while after the typing has stopped.
    pub fn paused_at(&self, now: Instant) -> Option<Char> {
        let (then, place) = self.keystroke?;
        (PAUSE..ATTENTION).contains(&now.duration_since(then)).then_some(place)
    }
}
