//! What someone has just watched arrive. People who type in one sentence together cross by a
//! keystroke all the time, and see the result at once, so that is no reason for a mark.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tideline_core::{Char, Dossier, Op, graph::Piece};

/// Keystrokes that crossed within this time were typed together. On a slow link, the last of a
/// burst reaches a colleague seconds after it was typed.
const TOGETHER: Duration = Duration::from_secs(8);
/// More operations than this at one time are a catch-up, which nobody can follow.
const WATCHED_OPS: u32 = 256;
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
    /// Notes where the dossier ends now, at a time in Unix seconds. Work that was done apart starts
    /// the watch afresh when it arrives, so that no keystroke clears the marks that it leaves.
    pub fn note(&mut self, (now, now_s): (Instant, u32), dossier: &Dossier, root: Char) {
        let (graph, end) = (dossier.graph(), dossier.graph().end());
        // A wrong clock can only leave more marks, and an editor who lies could simply choose.
        let is_old = |piece: Piece| {
            let branch = graph.branch(piece.branch());
            let signed = graph.proof(branch.op_at(branch.seqs.end - 1));
            piece.chars().next().is_some_and(|chars| dossier.root_of(chars.start) == root)
                && signed.is_none_or(|it| {
                    u64::from(it.claimed_at_s.abs_diff(now_s)) > TOGETHER.as_secs()
                })
        };
        let was_apart = self.ends.back().is_some_and(|&(_, last)| {
            end.0.abs_diff(last.0) > WATCHED_OPS || graph.pieces(last..end).any(is_old)
        });
        self.ends.retain(|&(then, _)| !was_apart && now.duration_since(then) <= TOGETHER);
        self.ends.push_back((now, end));
    }

    /// Notes that no colleague is connected, so that whatever is typed now is typed apart.
    pub fn note_solitude(&mut self) {
        self.ends.clear();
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

#[cfg(test)]
mod tests {
    use tideline_core::{Anchor, Founding, Signer};

    use super::*;

    const NOW_S: u32 = 1_000_000;

    /// Whether so many keystrokes that were signed so long ago count as watched when they arrive.
    fn are_watched(keystrokes: u32, age_s: u32) -> bool {
        let ann = Signer::from_seed([1; 32]);
        let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0).unwrap();
        let mut author = dossier.author(&ann, 0);
        let root = author.new_document("notes").unwrap();
        let first = author.seal().unwrap().commit().added.end;
        let (mut watching, now) = (Watching::default(), (Instant::now(), NOW_S));
        watching.note(now, &dossier, root);

        let mut author = dossier.author(&ann, NOW_S - age_s);
        (0..keystrokes).for_each(|_| _ = author.insert(Anchor::after(root), "a").unwrap());
        author.seal().unwrap().commit();
        watching.note(now, &dossier, root);
        watching.since() == Some(first)
    }

    #[test]
    fn work_that_was_done_apart_is_not_taken_for_keystrokes_that_crossed() {
        assert!(are_watched(3, 1));
        assert!(!are_watched(3, 60));
        assert!(!are_watched(1000, 1));
    }
}
