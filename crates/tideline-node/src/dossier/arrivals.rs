//! When the latest operations came, to the second, so that a visit can tell which their authors may yet post.

use std::collections::VecDeque;

use tideline_core::Op;
use tideline_sync::Millis;

use crate::limits;

/// What was loaded with the dossier counts as old.
#[derive(Default)]
pub(super) struct Arrivals {
    /// The end of the graph when it was last looked at.
    end: Option<Op>,
    /// Some times, each with the first operation that came then.
    marks: VecDeque<(Millis, Op)>,
}

impl Arrivals {
    /// Notes that the graph now has this `end`.
    pub fn note(&mut self, end: Op, now: Millis) {
        let start = self.end.replace(end).filter(|&it| it < end);
        if self.marks.back().is_none_or(|&(at, _)| at + 1000 <= now) {
            self.marks.extend(start.map(|it| (now, it)));
        }
        let kept = 2 * limits::MAIL_LONGEST_PATIENCE.as_millis() as Millis;
        self.marks.drain(..self.marks.partition_point(|&(at, _)| at + kept < now));
    }

    /// The first operation that came after `time`, if any did.
    pub fn first_after(&self, time: Millis) -> Option<Op> {
        self.marks.iter().find(|&&(at, _)| at > time).map(|&(_, op)| op)
    }
}
