//! Giving moved lines their formatting back, when they were cut and pasted as plain text.

use crate::{
    Attribute, Author, Char, Edit, Format, Growth, Op, Refusal,
    dossier::{
        formatting::{Layers, OF_WORDS},
        merge::collision::Trail,
        merge::lines::{LEAD, continuation_of},
    },
    graph::Effect,
};

impl Author<'_> {
    /// Gives the lines that the edits from `first` on have moved the styles, emphases, links and footnotes that
    /// they had. It is for a caller who knows only the text. The number at which a list starts stays with the list.
    pub fn restyle_moved_lines(&mut self, first: Op) -> Result<(), Refusal> {
        let notes =
            Vec::from_iter(self.graph().pieces(first..self.graph().end()).map(|it| it.first()));
        for note in notes {
            let Some((root, formats)) = self.formats_of_source(note) else { continue };
            self.sign_formats(root, formats)?;
        }
        Ok(())
    }

    /// The document that an operation says lines were moved to, and the formats that their copy lacks.
    fn formats_of_source(&self, note: Op) -> Option<(Char, Vec<Format>)> {
        let (dossier, graph) = (self.dossier(), self.graph());
        let Effect::Edit(Edit::MovedLines(moved)) = graph.piece(note).effect() else { return None };
        let (paste, insertion) = graph.origin(moved.copy.start);
        let Effect::Pasted { anchor, .. } = graph.piece(paste).effect() else { return None };
        // Lines that are added above the first hang from a newline of this draft, which hangs from placed text.
        let mut anchors = std::iter::successors(Some(anchor.char), |&it| {
            match graph.piece(graph.origin(it).0).effect() {
                Effect::Typed { anchor, .. } | Effect::Pasted { anchor, .. } => Some(anchor.char),
                _ => None,
            }
        });
        let root = dossier.root_of(anchors.find(|&it| self.is_placed(it))?);

        let (mut trail, mut layers) = (Trail::new(dossier), Layers::new(dossier));
        let deleted = trail.deleted_by(moved.cut)?;
        let mut pairs = trail.pairs(note, &deleted)?;
        if insertion.start < moved.copy.start {
            pairs.insert(
                0,
                (
                    self.head_of_source(&mut layers, moved.first, pairs.first()?.0),
                    moved.copy.start - 1,
                ),
            );
        }
        let mut formats = Vec::<Format>::new();
        for attribute in [Attribute::PARAGRAPH, Attribute::NOTE].into_iter().chain(OF_WORDS) {
            for &(original, copy) in &pairs {
                let is_head = dossier.letter(original) == '\n';
                let value = match layers.value_at(attribute, original) {
                    _ if is_head != (attribute == Attribute::PARAGRAPH) => continue,
                    style if is_head && style.starts_with("number ") => continuation_of(style),
                    "" => continue,
                    value => value,
                };
                match formats.last_mut() {
                    Some(it)
                        if !is_head
                            && (it.attribute, it.last + 1, &*it.value)
                                == (attribute, copy, value) =>
                    {
                        it.last = copy
                    }
                    _ => formats.push(Format {
                        first: copy,
                        last: copy,
                        growth: Growth::None,
                        attribute,
                        value: value.into(),
                        replaces: None,
                    }),
                }
            }
        }
        Some((root, formats))
    }

    /// The head that styled a line, given the one that its note names and its first letter. A first line's may be
    /// the hidden newline before it.
    fn head_of_source(&self, layers: &mut Layers, named: Char, first: Char) -> Char {
        let dossier = self.dossier();
        let earlier = std::iter::successors(Some(first), |&it| Some(dossier.text.previous(it)));
        let mut between =
            earlier.skip(1).take_while(|&it| it != named && named == dossier.root_of(first));
        between
            .find(|&it| dossier.letter(it) == '\n' && layers.value_at(Attribute::SEAM, it) == LEAD)
            .unwrap_or(named)
    }
}
