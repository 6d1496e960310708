//! Telling which of the characters at the old place of some moved lines are a part of them.

use std::collections::BTreeMap;

use super::{Inquest, source::Letter};
use crate::{
    Anchor, Attribute, Char, Move, Op, dossier::merge::lines::LEAD, graph::Effect, limits,
};

/// What has been read so far, from the head of the lines.
#[derive(Default)]
struct Walk {
    letters: Vec<Letter>,
    /// The characters that colleagues have typed there, each with that edit.
    typed: BTreeMap<Char, Op>,
    /// The deletions of the last newline, if it is not of these lines. Whoever had not seen one of them was
    /// typing in another line.
    fence: Option<Vec<Op>>,
    /// Those of them that colleagues made apart from the move.
    joinings: Vec<Op>,
    /// Whether it has passed the head of a new line that follows the last of them.
    is_in_new_line: bool,
}

impl Inquest<'_, '_> {
    /// The characters of the lines, and those that colleagues have typed in them and under them.
    pub(super) fn walk(&mut self) -> Option<Vec<Letter>> {
        let (dossier, Move { cut, copy, .. }) = (self.dossier, self.note.moved.clone());
        let ([head, last], address) = (self.note.ends(dossier), |char| dossier.text.address(char));
        let later = &self.counted
            [self.counted.partition_point(|it| address(it.end - 1) <= address(head))..];
        let mut later = later
            .iter()
            .cloned()
            .flatten()
            .skip_while(|&it| address(it) <= address(head))
            .peekable();
        let mut excluded = copy
            .clone()
            .filter(|_| self.note.is_excluded)
            .collect::<Vec<_>>()
            .into_iter()
            .peekable();
        self.trail.spend(excluded.len())?;
        let (mut walk, mut shallowest) = (Walk::default(), None);
        self.add_known(&mut walk, if head == copy.start { self.note.moved.first } else { head })?;
        loop {
            let next = later.peek().copied();
            if let Some(char) =
                excluded.next_if(|&it| next.is_none_or(|next| address(it) < address(next)))
            {
                self.add_known(&mut walk, char)?;
                continue;
            }
            let Some(char) = later.next() else { return Some(walk.letters) };
            let (mut deletions, is_within) =
                (self.trail.deletions_of(char)?, address(char) <= address(last));
            if is_within && deletions.contains(&cut) {
                self.add_known(&mut walk, char)?;
                continue;
            }
            self.trail.spend(self.hearings.steps() * (1 + deletions.len()))?;
            let (typing, is_newline) = (dossier.graph.origin(char).0, dossier.letter(char) == '\n');
            let may_be_theirs = is_within || is_newline || self.may_trail(&walk, char);
            let theirs = if may_be_theirs { self.colleagues_typing(&walk, char)? } else { None };
            if let Some(typing) = theirs {
                deletions.retain(|&it| !self.hearings.include(it));
                // The head of a new line is hidden if that has become the first, which does not join it to these.
                if is_newline && !is_within && !deletions.is_empty() && self.lead_of(char).is_some()
                {
                    return Some(walk.letters);
                }
                // A line that a choice has left beside these does not join them by being dropped.
                let is_head = deletions.is_empty() || self.hearings.have_heard(typing);
                if is_newline && is_head && !is_within {
                    let least = *shallowest.get_or_insert_with(|| self.shallowest(&walk.letters));
                    if least.is_none_or(|least| self.depth(char) <= least) {
                        return Some(walk.letters);
                    }
                    walk.is_in_new_line = true;
                }
                walk.typed.insert(char, typing);
                walk.letters.push(Letter { char, is_newline, typing: Some(typing), deletions });
            } else if self.note.is_excluded {
                if !is_within && deletions.is_empty() {
                    return Some(walk.letters);
                }
            } else if dossier.had_seen(cut, typing) {
                let is_earlier = |&it: &Op| it != cut && dossier.had_seen(cut, it);
                if !deletions.iter().any(|it| is_earlier(it) || self.is_apart(*it)) {
                    return if is_newline { Some(walk.letters) } else { walk.end_in_next_line() };
                }
                if is_newline && !self.pass_hidden_head(&mut walk, char, deletions, is_within)? {
                    return Some(walk.letters);
                }
            }
        }
    }

    /// Passes a newline that the mover knew of, and that is not of these lines. It says whether they may go on.
    fn pass_hidden_head(
        &mut self,
        walk: &mut Walk,
        head: Char,
        deletions: Vec<Op>,
        is_within: bool,
    ) -> Option<bool> {
        let joinings = Vec::from_iter(deletions.iter().copied().filter(|&it| self.is_apart(it)));
        if let Some(lead) = self.lead_of(head) {
            self.trail.spend(walk.letters.len())?;
            if !joinings.is_empty() && (walk.drop_empty_line(&joinings) || self.is_apart(lead)) {
                return Some(false);
            }
            let is_first = walk.letters[0].char == self.dossier.root_of(head);
            if is_within && is_first && walk.letters[1..].iter().all(|it| it.typing.is_some()) {
                walk.letters.clear();
                return self.add_known(walk, head).map(|()| true);
            }
        }
        (walk.fence, walk.joinings) = (Some(deletions), joinings);
        Some(true)
    }

    /// Adds the head, or a character that was moved.
    fn add_known(&mut self, walk: &mut Walk, char: Char) -> Option<()> {
        let is_newline = self.dossier.letter(char) == '\n';
        let mut deletions = self.trail.deletions_of(char)?;
        deletions.retain(|&it| it != self.note.moved.cut && self.is_apart(it));
        // Whoever drops the first line hides the head of the second, which still serves it.
        if is_newline
            && !deletions.is_empty()
            && self.lead_of(char).is_some_and(|it| self.is_apart(it))
        {
            self.trail.spend(walk.letters.len())?;
            walk.drop_empty_line(&std::mem::take(&mut deletions));
        }
        (walk.fence, walk.joinings) = Default::default();
        walk.letters.push(Letter { char, is_newline, typing: None, deletions });
        Some(())
    }

    /// Whether a letter after the last of the lines may have been typed in it. The newline that ended an
    /// excluded copy may be excluded too, so there it must hang from the copy.
    fn may_trail(&self, walk: &Walk, char: Char) -> bool {
        let (copy, (typing, insertion)) = (&self.note.moved.copy, self.dossier.graph.origin(char));
        let is_attached = |anchor: Anchor| {
            copy.contains(&anchor.char)
                || walk.typed.contains_key(&anchor.char)
                || anchor == Anchor::before(copy.end)
        };
        !self.note.is_excluded
            || walk.is_in_new_line
            || insertion.start < char && walk.typed.contains_key(&(char - 1))
            || self.anchor_of(typing).is_some_and(is_attached)
    }

    pub(super) fn anchor_of(&self, typing: Op) -> Option<Anchor> {
        match self.dossier.graph.piece(typing).effect() {
            Effect::Typed { anchor, .. } | Effect::Pasted { anchor, .. } => Some(anchor),
            _ => None,
        }
    }

    /// The edit by which a colleague typed a character in these lines, if one did: apart from the move, or going
    /// on from such words once it had reached them. What an undo has typed again is known by its original.
    fn colleagues_typing(&mut self, walk: &Walk, char: Char) -> Option<Option<Op>> {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        let (typing, insertion) = graph.origin(char);
        if self.is_apart(typing) {
            let has_seen = |ops: &Vec<Op>| ops.iter().any(|&it| dossier.had_seen(typing, it));
            self.trail.spend(walk.fence.as_ref().map_or(0, Vec::len))?;
            return Some(walk.fence.as_ref().is_none_or(has_seen).then_some(typing));
        }
        if insertion.start < char {
            return Some(walk.typed.get(&(char - 1)).copied());
        }
        let (mut own, mut last) = (typing, typing);
        for _ in (0..limits::MOVES_FOLLOWED).filter(|_| walk.fence.is_none()) {
            let Some(parent) = self.continued_by(last)? else { break };
            let earlier = graph.origin(parent).0;
            (own, last) =
                (if own == last && self.is_retyping(last) { earlier } else { own }, earlier);
            if walk.typed.contains_key(&parent) || self.is_apart(last) {
                return Some(Some(own));
            }
        }
        Some(None)
    }

    /// Whether an insertion is by someone who took back a choice, and hangs before a hidden character.
    fn is_retyping(&self, typing: Op) -> bool {
        let graph = &self.dossier.graph;
        self.hearings.undoers.contains(&graph.author(typing))
            && self.anchor_of(typing).is_some_and(|it| {
                it == Anchor::before(it.char) && !self.dossier.text.shown().contains(it.char)
            })
    }

    /// The character from which an insertion hangs, if it was made after the cut by the author of that
    /// character, or by someone who took back a choice; and no choice had removed that.
    fn continued_by(&mut self, typing: Op) -> Option<Option<Char>> {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        self.trail.spend(self.hearings.steps())?;
        let Some(anchor) = self.anchor_of(typing) else { return Some(None) };
        let (author, parent) = (graph.author(typing), graph.origin(anchor.char).0);
        let is_theirs = author == graph.author(parent) || self.hearings.undoers.contains(&author);
        if !is_theirs
            || dossier.had_seen(self.note.moved.cut, parent)
            || self.hearings.include(typing)
        {
            return Some(None);
        }
        let mut deletions = self.trail.deletions_of(anchor.char)?.into_iter();
        let is_cleared =
            deletions.any(|it| self.hearings.include(it) && dossier.had_seen(typing, it));
        Some((!is_cleared).then_some(anchor.char))
    }

    /// The format that makes a hidden newline the head of its document's first line.
    fn lead_of(&mut self, newline: Char) -> Option<Op> {
        self.layers
            .format_at(Attribute::SEAM, newline)
            .filter(|&it| self.dossier.value_of(it) == LEAD)
    }

    /// How deep in a list the line with this head is, from one. It is zero if that is no item.
    fn depth(&mut self, head: Char) -> u8 {
        let mut words = self.layers.value_at(Attribute::PARAGRAPH, head).split(' ');
        let is_item = matches!(words.next(), Some("number" | "bullet"));
        let depth = words.next().filter(|_| is_item);
        let depth = depth.and_then(|it| it.trim_end_matches('.').parse::<u8>().ok());
        depth.map_or(0, |it| it.saturating_add(1))
    }

    /// The least depth of the moved lines, if the last of them is an item. A new line after them that is
    /// deeper than that is a part of them.
    fn shallowest(&mut self, letters: &[Letter]) -> Option<u8> {
        let heads = letters.iter().filter(|it| it.is_newline && it.typing.is_none());
        let depths = Vec::from_iter(heads.map(|it| self.depth(it.char)));
        depths.iter().copied().min().filter(|_| depths.last() > Some(&0))
    }
}

impl Walk {
    /// Notes that some edits have deleted the last line, if nothing of it is left but its head.
    fn drop_empty_line(&mut self, deletions: &[Op]) -> bool {
        let head = self.letters.iter_mut().rfind(|it| it.is_kept()).filter(|it| it.is_newline);
        head.map(|it| it.deletions.extend(deletions)).is_some()
    }

    /// Ends at a word of the next line. If a colleague has deleted the head of that, the last newline here
    /// must be serving in its place.
    fn end_in_next_line(mut self) -> Option<Vec<Letter>> {
        let joinings = std::mem::take(&mut self.joinings);
        let is_parted = joinings.is_empty() || self.drop_empty_line(&joinings);
        is_parted.then_some(self.letters)
    }
}
