//! Writing many people's keystrokes into the graph, with honest links and few signatures.

use anyhow::{Result, ensure};
use tideline_core::{
    After, Anchor, Char, Draft, Edit, Key, Links, NextLinks, Op, Refusal, Signer, graph::Cut,
};

use super::World;

/// Edits by one author in a row.
pub(super) enum Stroke {
    /// One operation a character.
    Type(Anchor, String),
    Paste(Anchor, String),
    Erase(Char),
    /// A record or a mark, which real typing signs before it changes a sentence.
    Note(Edit),
}

/// Each author, with what their next edit links.
pub(super) struct Scribe(Vec<(Key, NextLinks)>);

impl Scribe {
    /// Works out everyone's links from their views. An edit names only the permission heads, so these
    /// stay right however the authors pool their edits afterwards.
    pub fn new(world: &World, authors: &[Key]) -> Self {
        let same = |one: &Cut, other: &Cut| one.covers(other) && other.covers(one);
        let mut links = Vec::new();
        for alike in authors.chunk_by(|&one, &other| same(world.view(one), world.view(other))) {
            let seen = world.seen(world.view(alike[0]));
            links.extend(alike.iter().map(|&author| (author, seen.next_links(author))));
        }
        Self(links)
    }

    /// The last edit of the author with this index.
    pub fn last_edit(&self, index: usize) -> Option<Op> {
        self.0[index].1.last_edit
    }

    /// Each author with their last edit.
    pub fn tips(&self) -> impl Iterator<Item = (Key, Op)> {
        self.0.iter().filter_map(|(author, links)| Some((*author, links.last_edit?)))
    }

    /// Adds strokes, each with the index of its author. The world must be sealed afterwards.
    pub fn write(
        &mut self,
        world: &mut World,
        strokes: impl IntoIterator<Item = (usize, Stroke)>,
    ) -> Result<()> {
        let mut draft = world.dossier.draft();
        for (index, stroke) in strokes {
            let ((author, next), start) = (&mut self.0[index], draft.graph().end());
            let (after, claims) = (After::unsalted(&next.after), &next.claims);
            let links = Links { author: *author, prev: next.last_edit, after, claims };
            // Two copies of a home can well sign the same note.
            let may_repeat = matches!(stroke, Stroke::Note(_));
            let last = write_stroke(&mut draft, &world.keyring.person(*author)?.1, links, stroke)?;
            ensure!(
                last >= start || may_repeat,
                "these edits have been made before: use another seed"
            );
            next.last_edit = Some(last);
            next.after.clear();
            next.claims.clear();
        }
        draft.defer_proofs().commit();
        Ok(())
    }
}

fn write_stroke(
    draft: &mut Draft,
    signer: &Signer,
    mut links: Links,
    stroke: Stroke,
) -> Result<Op, Refusal> {
    let (first, typed) = match stroke {
        Stroke::Type(anchor, text) => {
            (Edit::Insert { anchor, text: text.chars().take(1).collect() }, Some((anchor, text)))
        }
        Stroke::Paste(anchor, text) => (Edit::Insert { anchor, text }, None),
        Stroke::Note(edit) => (edit, None),
        Stroke::Erase(char) => {
            let range = char..char + 1;
            (Edit::Delete { ranges: vec![range] }, None)
        }
    };
    links.after.salt = draft.salt(signer, links, &first);
    match typed {
        Some((anchor, text)) => draft.type_text(links, anchor, &text),
        None => draft.edit(links, &first),
    }
}
