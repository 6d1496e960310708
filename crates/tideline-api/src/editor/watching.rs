//! What someone has just watched arrive. People who type in one sentence together cross by a
//! keystroke all the time, and see the result at once, so that is no reason for a mark.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tideline_core::{Char, Dossier, Op};

/// Keystrokes that crossed within this time were typed together. A page sends one keystroke for each
/// round trip, so on a slow link the last of a burst is saved seconds after it was typed.
const TOGETHER: Duration = Duration::from_secs(15);
/// For so long after their last keystroke, someone is taken to be still looking at the result.
const ATTENTION: Duration = Duration::from_millis(2500);
/// Someone who has not typed for this long has stopped, and is looking at the result.
const PAUSE: Duration = Duration::from_millis(600);
/// A keystroke within so many characters of the last belongs to the same burst.
const BURST_CHARS: u32 = 2;
/// So many bursts before the present one are remembered.
const EARLIER_BURSTS: usize = 2;

#[derive(Default)]
pub(super) struct Watching {
    /// Where the dossier ended at each recent moment, for as long as a colleague has been connected.
    ends: VecDeque<(Instant, Op)>,
    /// For each recent burst of typing, when its last keystroke was, and a character beside that. A
    /// page that is behind sends the next burst with no pause, so the last alone would not do.
    bursts: Vec<(Instant, Char)>,
}

impl Watching {
    /// Notes where the dossier ends now. What is typed with nobody connected is typed apart.
    pub fn note(&mut self, now: Instant, end: Op, is_connected: bool) {
        self.ends.push_back((now, end));
        self.ends.retain(|&(then, _)| is_connected && now.duration_since(then) <= TOGETHER);
    }

    pub fn note_keystroke(&mut self, now: Instant, dossier: &Dossier, place: Char) {
        let position = dossier.position_of(place);
        self.bursts.retain(|&(then, earlier)| {
            now.duration_since(then) < ATTENTION
                && dossier.position_of(earlier).abs_diff(position) > BURST_CHARS
        });
        self.bursts.truncate(EARLIER_BURSTS);
        self.bursts.insert(0, (now, place));
    }

    /// The first operation of those that have just been watched arriving.
    pub fn since(&self) -> Option<Op> {
        self.ends.front().map(|&(_, end)| end)
    }

    /// The places where typing has stopped a short while ago.
    pub fn paused_at(&self, now: Instant) -> impl Iterator<Item = Char> {
        let has_paused = move |then| (PAUSE..ATTENTION).contains(&now.duration_since(then));
        self.bursts.iter().filter(move |it| has_paused(it.0)).map(|it| it.1)
    }
}
