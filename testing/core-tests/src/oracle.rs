//! Compares a replica with the naive model.
//!
//! The model is told only what each operation says: its author, links and content. It is told
//! nothing that the engine has worked out.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tideline_core::{
    Action, Char, Edit, Growth, Key, Op, OpId, Setting, Side, TextChange, View,
    graph::{Effect, Graph},
};
use tideline_model::{
    rule::Decision,
    scenario::{Act, Charter, Founding, History, Label, Operation},
    text::{Anchor, CharacterId, Format, Text},
};

use crate::judge::{outcome, role};

/// Fails unless a version has the model's verdicts, roster, names and text.
pub fn check(view: &View) -> Result<()> {
    let graph = view.graph();
    let history = History {
        name: String::new(),
        operations: operations(view).map(|op| scenario(graph, op)).collect(),
    };
    let model = tideline_model::graph::Graph::new(&history)?;
    let decision = tideline_model::rule::decide(&model);
    let expected = decision.outcome();
    let found = outcome(view, operations(view).map(|op| (label(graph, op), op)), name);
    ensure!(found == expected, "the engine has {found:?}, and the model {expected:?}");
    ensure!(view.excluded_count() == expected.excluded.len(), "the excluded are miscounted");
    check_names(view, &decision)?;
    check_text(view)
}

/// Of the edits that name a person and that an admin seat covers, the one at the end of the longest
/// chain of replacements is in force, and then the one with the highest id.
fn check_names(view: &View, decision: &Decision) -> Result<()> {
    let graph = view.graph();
    let replaced = |&op: &Op| match graph.piece(op).edit() {
        Some(Edit::Set { replaces, .. }) => replaces,
        _ => None,
    };
    let mut given = BTreeMap::<Key, BTreeSet<_>>::new();
    for (index, op) in operations(view).enumerate() {
        if let Some(Edit::Set { setting: Setting::PersonName(who, name), .. }) =
            graph.piece(op).edit()
        {
            let chain = std::iter::successors(Some(op), replaced).count();
            let candidate = decision.is_by_admin(index).then_some((chain, graph.id(op), name));
            given.entry(who).or_default().extend(candidate);
        }
    }
    for (who, names) in given {
        let (found, expected) = (view.person_name(who), names.last().map(|it| it.2.as_str()));
        ensure!(found == expected, "the engine calls {who} {found:?}, and the model {expected:?}");
    }
    Ok(())
}

/// Fails unless a version shows the model's text and formatting, granted its own verdicts.
pub fn check_text(view: &View) -> Result<()> {
    let graph = view.graph();
    let counted = BTreeSet::from_iter(
        operations(view).filter(|&op| view.counts(op)).map(|op| graph.id(op).0),
    );
    for (root, text) in texts(view)? {
        let found = view.text(root);
        let expected = text.render(|id| counted.contains(id));
        ensure!(found == expected, "the engine shows {found:?}, and the model {expected:?}");

        let (spans, expected) = (view.spans(root), text.attributes(|id| counted.contains(id)));
        let mut found = vec![BTreeMap::new(); expected.len()];
        for (attribute, slots, value) in spans.iter() {
            for slot in slots {
                let values = found.get_mut(slot as usize).context("a span is beyond the text")?;
                values.insert(attribute.number(), value);
            }
        }
        ensure!(found == expected, "the engine formats {found:?}, and the model {expected:?}");
    }
    Ok(())
}

fn operations(view: &View) -> impl Iterator<Item = Op> {
    (0..view.graph().end().0).map(Op).filter(|&op| view.holds(op))
}

/// Hexadecimal sorts as the bytes do, so such labels break ties of rank as the real ids would.
fn label(graph: &Graph, op: Op) -> Label {
    graph.id(op).to_string()
}

fn name(key: Key) -> String {
    key.to_string()
}

fn scenario(graph: &Graph, op: Op) -> Operation {
    let piece = graph.piece(op);
    let act = match piece.effect() {
        Effect::Permission { entry, kept_edits } => match &graph.ledger().get(entry).action {
            Action::Create(founding) => Act::Create(Founding {
                admins: founding.admins.iter().copied().map(name).collect(),
                trustees: founding.trustees.iter().copied().map(name).collect(),
                quorum: founding.quorum as usize,
            }),
            Action::Grant { who, role: given, waives } => {
                let waives = waives.iter().map(OpId::to_string).collect();
                Act::Grant { who: name(*who), role: role(*given), waives }
            }
            Action::Revoke { who, keep, .. } => {
                let kept_edits = kept_edits.iter().map(|&edit| label(graph, edit));
                let keep = keep.iter().map(OpId::to_string).chain(kept_edits).collect();
                Act::Revoke { who: name(*who), keep }
            }
            Action::Charter(charter) => Act::Charter(Charter {
                follows: charter.follows.to_string(),
                trustees: charter.trustees.iter().copied().map(name).collect(),
                quorum: charter.quorum as usize,
                drops: charter.drops.iter().map(OpId::to_string).collect(),
                upholds: charter.upholds.iter().map(OpId::to_string).collect(),
            }),
            Action::Endorse { motion } => Act::Endorse { motion: motion.to_string() },
        },
        _ => Act::Edit,
    };
    Operation {
        id: label(graph, op),
        by: name(graph.author(op)),
        prev: graph.prev(op).map(|prev| label(graph, prev)),
        after: piece.links().into_iter().map(|link| label(graph, link)).collect(),
        act,
    }
}

/// The model's tree for each document, by root.
fn texts(view: &View) -> Result<BTreeMap<Char, Text>> {
    let graph = view.graph();
    let character = |char: Char| -> CharacterId {
        let (op, chars) = graph.origin(char);
        (graph.id(op).0, char - chars.start)
    };
    let mut texts = BTreeMap::<Char, Text>::new();
    let mut roots = BTreeMap::<Char, Char>::new();
    for op in operations(view) {
        let (id, made) = (graph.id(op).0, graph.chars_of(op));
        match graph.piece(op).edit() {
            Some(Edit::NewDocument { .. }) => {
                roots.insert(made.start, made.start);
                texts.entry(made.start).or_default();
            }
            Some(Edit::Insert { anchor, text }) => {
                let root = *roots.get(&anchor.char).context("an anchor is not in the version")?;
                let is_line = anchor.is_line;
                let anchor = match anchor.side {
                    _ if anchor.char == root => Anchor::Root,
                    Side::Before => Anchor::LeftOf(character(anchor.char)),
                    Side::After => Anchor::RightOf(character(anchor.char)),
                };
                texts.entry(root).or_default().insert_as(is_line, id, anchor, &text);
                roots.extend(made.map(|char| (char, root)));
            }
            Some(Edit::Delete { ranges }) => {
                for char in ranges.into_iter().flatten() {
                    let root =
                        *roots.get(&char).context("a deleted character is not in the version")?;
                    texts.entry(root).or_default().delete(id, character(char));
                }
            }
            Some(Edit::Format(format)) => {
                let root = *roots.get(&format.first).context("a format is not in the version")?;
                let replaced = |&op: &Op| match graph.piece(op).edit() {
                    Some(Edit::Format(format)) => format.replaces,
                    _ => None,
                };
                let below_root = |char| (char != root).then(|| character(char));
                texts.entry(root).or_default().format(Format {
                    operation: id,
                    chain: std::iter::successors(Some(op), replaced).count(),
                    attribute: format.attribute.number(),
                    value: format.value,
                    first: below_root(format.first),
                    last: below_root(format.last),
                    grows: !matches!(format.growth, Growth::None | Growth::Heads),
                    is_for_heads: format.growth == Growth::Heads,
                    until: match format.growth {
                        Growth::Until(next) => Some(character(next)),
                        _ => None,
                    },
                });
            }
            _ => {}
        }
    }
    Ok(texts)
}

/// What an editor would show that learnt of the documents only through their changes.
#[derive(Clone, Debug, Default)]
pub struct Screen(BTreeMap<OpId, Vec<char>>);

impl Screen {
    /// Applies a batch's changes, and fails unless they lead to the texts of `view`.
    pub fn follow(&mut self, changes: &[TextChange], view: &View) -> Result<()> {
        for change in changes {
            let text = self.0.entry(change.document).or_default();
            let replaced = change.at as usize..change.at as usize + change.delete as usize;
            ensure!(replaced.end <= text.len(), "{change:?} is beyond the end of the text");
            text.splice(replaced, change.insert.chars());
        }
        let graph = view.graph();
        for piece in graph.pieces(Op(0)..graph.end()) {
            if let Effect::NewDocument { root, .. } = piece.effect() {
                let shown = self.0.get(&graph.id(piece.first())).into_iter().flatten();
                let (shown, text) = (String::from_iter(shown), view.text(root));
                ensure!(shown == text, "the changes lead to {shown:?}, but the text is {text:?}");
            }
        }
        Ok(())
    }
}
