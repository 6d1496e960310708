//! Signing a stranded setting or format again, without overwriting what its author had not seen.

use super::Layers;
use crate::{
    Attribute, Char, Dossier, Format, Growth, Op,
    pack::{Outlook, Precedent},
};

/// What can be given again of a stranded format.
#[derive(Clone, Debug, Default)]
pub struct FormatAgain {
    /// Its parts that cover nothing newer.
    pub parts: Vec<Format>,
    /// A newer format that gives some of its other characters a different value.
    pub overtaken_by: Option<Op>,
}

impl Dossier {
    /// Whether the author of a stranded edit is known to have seen a setting of the same subject, or a
    /// format of the same attribute and document.
    pub fn was_in_outlook(&self, outlook: &Outlook, op: Op) -> bool {
        let (graph, is_own) = (&self.graph, self.graph.author(op) == outlook.author);
        let rank = |op| self.catalogue.succession(graph, op);
        let is_recorded = || {
            outlook.tips.values().any(|&tip| graph.reaches(tip, op))
                || outlook.last_own.is_some_and(|it| self.had_seen(it, op))
        };
        match outlook.precedent {
            Precedent::Nothing => false,
            // They replace the foremost that they see, and whatever they give later outranks that.
            Precedent::Held(foremost) => {
                rank(op) <= rank(foremost)
                    && (is_own || self.had_seen(foremost, op) || is_recorded())
            }
            Precedent::Lost if is_own => {
                let proof = graph.next_proven(op).and_then(|it| graph.proof(it));
                proof.map(|it| it.claimed_at_s) <= outlook.signed_at_s
            }
            Precedent::Lost => is_recorded(),
        }
    }

    /// A function that plans to give a stranded format again. Its characters must be the graph's.
    pub fn plan_formats_again(&self) -> impl FnMut(&Format, &Outlook) -> FormatAgain {
        let mut layers = Layers::new(self);
        move |format, outlook| {
            let layer = layers.of(format.attribute, format.first);
            let is_newer = |op: &Op| !self.was_in_outlook(outlook, *op);
            let grows = matches!(format.growth, Growth::Unbounded | Growth::Until(_));
            let root = self.root_of(format.first);
            let next = self.char_at(root, self.position_of(format.last) + 1).filter(|_| grows);
            if !layer
                .formats_over([format.first, next.unwrap_or(format.last)])
                .any(|it| is_newer(&it))
            {
                return FormatAgain { parts: vec![format.clone()], overtaken_by: None };
            }
            let newer_at = |char: Char| (char, layer.format_at(char).filter(is_newer));
            let chars = Vec::from_iter(self.covered_by(format).map(newer_at));
            let growth = if grows { Growth::None } else { format.growth };
            let part = |run: &[(Char, _)]| {
                Some(Format {
                    first: run.first()?.0,
                    last: run.last()?.0,
                    growth,
                    ..format.clone()
                })
            };
            let mut newer = chars.iter().filter_map(|it| it.1);
            FormatAgain {
                parts: chars.split(|it| it.1.is_some()).filter_map(part).collect(),
                overtaken_by: newer.find(|&it| self.value_of(it) != format.value),
            }
        }
    }

    /// The characters that show from a format's first to its last. A line's style may be on a hidden first one.
    fn covered_by(&self, format: &Format) -> impl Iterator<Item = Char> {
        let (view, root) = (self.now(), self.root_of(format.first));
        let is_hidden_head = format.attribute == Attribute::PARAGRAPH && !view.shows(format.first);
        let end = self.position_of(format.last) + u32::from(view.shows(format.last));
        let shown =
            (self.position_of(format.first)..end).filter_map(move |it| self.char_at(root, it));
        is_hidden_head.then_some(format.first).into_iter().chain(shown)
    }
}
