//! Choices that were made while the items of a list were read as one sentence.
//!
//! Up to version 0.3, a line that ends in ":" or ";" could run on into the next. Up to 0.4 so could a
//! [clause](super::clauses), or a sentence that ends in a footnote's sign. Whoever kept such a list as it read
//! named it by the fingerprint of all its lines, and has settled each of them.

use super::{
    excerpt::Excerpt,
    inquiry::{Inquiry, fingerprint_of},
    reader::Reader,
    sentence::{SIGN, ends_item, ran_on},
    stretch::Stretch,
};
use crate::{Edit, graph::Effect, limits};

impl Inquiry<'_> {
    /// Whether such a choice had seen all that has been done to it.
    pub fn was_chosen_with_its_list(&self, reader: &mut Reader) -> bool {
        // Few sentences are items, or follow one, and that is told without reading any more.
        let (stretch, before) = (self.stretch, self.surroundings.start..self.cells.start);
        let before = String::from_iter(
            before.filter(|&it| stretch.is_shown(it)).map(|it| stretch.letter(it)),
        );
        let follows_item = before.contains('\n')
            && [":", ";", "and", " or"].iter().any(|it| before.trim_end().ends_with(it));
        let has_sign = before.contains(SIGN) || self.text.last() == Some(&SIGN);
        let lacks_stop = self.text.last() != Some(&'.') || !before.trim_end().ends_with('.');
        let may_be_clause =
            lacks_stop && stretch.dossier.has_styles(stretch.dossier.root_of(self.first()));
        (follows_item || ends_item(self.text) || has_sign || may_be_clause)
            && self.find_choice_of_list(reader).is_some()
    }

    fn find_choice_of_list(&self, reader: &mut Reader) -> Option<()> {
        let (dossier, first) = (self.stretch.dossier, self.first());
        let (root, at) = (dossier.root_of(first), dossier.position_of(first));
        let list_in = |excerpt: &Excerpt| {
            let own = excerpt.at(&(at..at)).find(|&it| excerpt.positions(it).start == at)?;
            let joins = |it: &usize| {
                ran_on(
                    &excerpt.letters,
                    [&excerpt.sentences[it - 1], &excerpt.sentences[*it]],
                    true,
                )
            };
            let earlier = (1..=own).rev().take(limits::LIST_ITEMS).take_while(joins).count();
            let later = (own + 1..excerpt.sentences.len())
                .take(limits::LIST_ITEMS)
                .take_while(joins)
                .count();
            (earlier + later > 0).then_some(own - earlier..own + 1 + later)
        };
        list_in(&Excerpt::around(dossier, root, &(at..at), 1, reader)?)?;
        self.look_further();
        let excerpt = Excerpt::around(dossier, root, &(at..at), limits::LIST_ITEMS + 1, reader)?;
        let list = list_in(&excerpt)?;
        let stretch = Stretch::read(dossier, root, excerpt.surroundings(&list), reader)?;
        let changes = self.stretch.contributions(&self.cells);
        for &(_, op) in &stretch.notes {
            let Effect::Edit(Edit::Choose { text, .. }) = dossier.graph.piece(op).effect() else {
                continue;
            };
            if self.stretch.sight(op).is_current(&changes) {
                self.spend(stretch.counted_chars / limits::STEPS_PER_CHAR)?;
                let reading = stretch.sight(op).reading();
                let (letters, sentences) = (&reading.letters, &reading.sentences);
                let mut lists = [false, true].into_iter().flat_map(|joins_items| {
                    sentences.chunk_by(move |one, next| ran_on(letters, [one, next], joins_items))
                });
                if lists.any(|it| {
                    it.len() > 1
                        && fingerprint_of(&reading.letters[it[0].start..it[it.len() - 1].end])
                            == *text
                }) {
                    return Some(());
                }
            }
        }
        None
    }
}
