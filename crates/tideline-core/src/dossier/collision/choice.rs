//! Reading a collision's wordings, and choosing between them.

use std::collections::BTreeSet;

use super::{Collision, Wording};
use crate::{ActError, Anchor, Author, Char, Dossier, Edit, Key, Op, Refusal, Splice, limits};

/// A plan from [`Dossier::plan_choice`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Choice {
    sides: Vec<Op>,
    landmark: Char,
    splice: Splice,
    text: String,
}

impl Dossier {
    /// What a collision's positions would hold if this wording were chosen. That includes any text
    /// in the middle of them that belongs to no side.
    pub fn text_with(&self, collision: &Collision, wording: &Wording) -> String {
        let dropped = dropped(collision, wording);
        let mut revived = self.revived(wording).map(|it| (self.position_of(it), it)).peekable();
        let mut chars = Vec::new();
        for position in collision.positions.clone() {
            while let Some((_, char)) = revived.next_if(|&(at, _)| at <= position) {
                chars.push(char);
            }
            chars.extend(self.char_at(collision.root, position).filter(|it| !dropped.contains(it)));
        }
        chars.extend(revived.map(|(_, char)| char));
        self.spell(&chars)
    }

    /// Who besides its authors has had a hand in [`Dossier::text_with`] a wording. Without them,
    /// anyone could put words in a colleague's mouth by typing into the middle of a collision.
    pub fn changers(&self, collision: &Collision, wording: &Wording) -> Vec<Key> {
        let typed = BTreeSet::from_iter(&collision.typed);
        let shown = collision.positions.clone().filter_map(|at| self.char_at(collision.root, at));
        let between = shown.filter(|char| !typed.contains(char));
        let writers = between.map(|char| self.graph.author(self.graph.origin(char).0));
        let everyone = BTreeSet::from_iter(writers.chain(wording.editors.iter().copied()));
        everyone.into_iter().filter(|who| !wording.authors.contains(who)).collect()
    }

    /// What settles a collision: in favour of a wording, or with none, by leaving the text as it is.
    ///
    /// Where it can, a choice only deletes the other sides' text. The chosen text then stays its
    /// author's, and any number of people can make the same choice at once. If the wording needs
    /// text that a rival deleted, the whole stretch is written afresh.
    pub fn plan_choice(
        &self,
        collision: &Collision,
        wording: Option<&Wording>,
    ) -> Result<Choice, ActError> {
        let Collision { root, ref positions, landmark, .. } = *collision;
        let (splice, text) = match wording {
            Some(wording) if self.revived(wording).next().is_some() => (
                self.splice(root, positions.start, positions.len() as u32)?,
                self.text_with(collision, wording),
            ),
            _ => {
                let dropped = wording.map(|it| dropped(collision, it)).unwrap_or_default();
                let deleted = self.deletable(dropped);
                (Splice { deleted, anchor: Anchor::after(root) }, String::new())
            }
        };
        Ok(Choice { sides: collision.unsettled.clone(), landmark, splice, text })
    }

    /// The characters of a wording that do not show.
    fn revived(&self, wording: &Wording) -> impl Iterator<Item = Char> {
        wording.chars.iter().copied().filter(|&char| !self.text.shown().contains(char))
    }
}

/// The shown characters that choosing a wording takes away.
fn dropped(collision: &Collision, wording: &Wording) -> BTreeSet<Char> {
    let kept = BTreeSet::from_iter(&wording.chars);
    collision.typed.iter().filter(|char| !kept.contains(char)).copied().collect()
}

impl Author<'_> {
    /// Signs a choice.
    pub fn choose(
        &mut self,
        Choice { sides, landmark, splice, text }: &Choice,
    ) -> Result<(), Refusal> {
        self.replace(splice, "")?;
        for sides in sides.chunks(limits::SETTLED_SIDES) {
            self.edit(&Edit::Settle { sides: sides.into(), at: *landmark })?;
        }
        if text.is_empty() { Ok(()) } else { self.insert(splice.anchor, text).map(drop) }
    }
}
