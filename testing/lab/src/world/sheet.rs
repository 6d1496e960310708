//! The text that all the authors of a bulk can see.

use tideline_core::{
    Char, Log, Op,
    graph::{Cut, Effect},
};

use super::{World, page::Page};

pub(super) enum Sheet {
    /// They hold everything, so the world's own text serves and costs nothing to bring up to date.
    Present,
    /// They hold less. These are the characters that they see, which took a walk of the whole text.
    Listed(Vec<Char>),
}

impl Sheet {
    /// The text of a view, and a page on it whose cursor is at the view's latest edit.
    pub fn of(world: &World, view: &Cut) -> (Self, Page) {
        let graph = world.graph();
        let edits = view.branches().filter(|&branch| graph.branch(branch).log == Log::Edits);
        let latest = edits.filter_map(|branch| view.last(graph, branch)).max();
        if world.is_everything(view) {
            return (Self::Present, Self::present_page(world, latest));
        }
        let seen = world.seen(view);
        let touched = latest.and_then(|op| last_touched(world, op));
        let (mut shown, mut cursor) = (Vec::new(), None);
        for char in seen.all_chars(world.root).flatten() {
            shown.extend(seen.shows(char).then_some(char));
            if Some(char) == touched {
                cursor = Some(shown.len() as u32);
            }
        }
        let page = Page::new(shown.len() as u32, cursor.unwrap_or(shown.len() as u32));
        (Self::Listed(shown), page)
    }

    /// A page on [`Sheet::Present`].
    pub fn present_page(world: &World, latest: Option<Op>) -> Page {
        let dossier = world.dossier();
        let length = dossier.length(world.root);
        let after = |char| dossier.position_of(char) + u32::from(dossier.now().shows(char));
        Page::new(length, latest.and_then(|op| last_touched(world, op)).map_or(length, after))
    }

    pub fn char_at(&self, world: &World, position: u32) -> Option<Char> {
        match self {
            Self::Present => world.dossier.char_at(world.root, position),
            Self::Listed(shown) => shown.get(position as usize).copied(),
        }
    }
}

fn last_touched(world: &World, op: Op) -> Option<Char> {
    match world.graph().piece(op).effect() {
        Effect::Typed { chars, .. }
        | Effect::Pasted { chars, .. }
        | Effect::Erased { chars, .. } => chars.last(),
        _ => None,
    }
}
