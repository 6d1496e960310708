//! Typing and deleting tokens.

use std::{ops::Range, slice};

use anyhow::{Context, Result, ensure};
use tideline_core::{Char, Edit, Key, Op, Role, graph::Cut};
use tideline_harness::remote::{self, Landmark};

use super::{acts::is_named, token::token};
use crate::{
    run::{Run, stage::Case},
    script::Type,
};

impl Run<'_> {
    pub fn type_token(&mut self, step: &Type) -> Result<()> {
        let Type { dossier, by, mark, base, .. } = step;
        let author = slice::from_ref(by);
        let key = self.stage.key(by);
        let text = token(mark);
        self.pull(dossier, author)?;
        let case = self.stage.case(dossier);
        let view = base.as_ref().map_or(case.world.view(key), |pin| &case.pins[pin]).clone();
        ensure!(view.contains(case.world.graph(), Op(0)), "{by} does not hold `{dossier}`");
        if !is_named(&case.world.seen(&view), by, key, Role::Editor) {
            return Ok(());
        }
        let (left, right) = case.gap(&view, step)?;
        let request = ("edit", remote::typing(left.map(|char| case.landmark(char)), &text));

        let typed = if base.is_none() { self.act_as_user(dossier, by, &request)? } else { None };
        let case = self.desk(dossier, author)?;
        let op = if let Some(op) = typed {
            op
        } else {
            case.judge_intent(key, base.is_some());
            let left = left.unwrap_or(case.world.root());
            let anchor = case.world.dossier().anchor_between(left, right);
            case.world.edit(key, Some(&view), &Edit::Insert { anchor, text })?
        };
        let chars = case.world.graph().chars_of(op);
        case.world.protect(chars.clone());
        case.marks.insert(mark.clone(), chars);
        self.push(author)
    }

    pub fn delete_token(&mut self, dossier: &str, by: &String, mark: &str) -> Result<()> {
        let (author, key) = (slice::from_ref(by), self.stage.key(by));
        self.pull(dossier, author)?;
        let case = self.stage.case(dossier);
        if !is_named(&case.world.seen(case.world.view(key)), by, key, Role::Editor) {
            return Ok(());
        }
        let chars = case.mark(mark)?;
        // A user deletes a selection, which would take any token inside this one with it.
        let shown = case.world.shown(case.world.view(key));
        let from_start = shown.into_iter().skip_while(|&char| char != chars.start);
        let is_one_selection = from_start.take(chars.len()).eq(chars.clone());
        let request = ("edit", remote::deleting(case.landmark(chars.start), chars.len()));
        if !is_one_selection || self.act_as_user(dossier, by, &request)?.is_none() {
            let case = self.desk(dossier, author)?;
            case.judge_intent(key, false);
            case.world.delete(key, chars)?;
        }
        self.push(author)
    }
}

impl Case {
    fn mark(&self, name: &str) -> Result<Range<Char>> {
        self.marks.get(name).cloned().with_context(|| format!("`{name}` was refused when typed"))
    }

    pub fn landmark(&self, char: Char) -> Landmark {
        let (op, chars) = self.world.graph().origin(char);
        Landmark { op: self.world.graph().name(op), offset: char - chars.start }
    }

    /// The characters between which a step types. `None` is an end of the text.
    fn gap(&self, view: &Cut, step: &Type) -> Result<(Option<Char>, Option<Char>)> {
        if let Some(outer) = &step.inside {
            let first = self.mark(outer)?.start;
            let graph = self.world.graph();
            let is_seen = |&char: &Char| view.contains(graph, graph.origin(char).0);
            ensure!(is_seen(&first), "{} has not seen `{outer}`", step.by);
            let mut following = self.world.dossier().now().all_chars(first).flatten();
            return Ok((Some(first), following.find(is_seen)));
        }
        let shown = self.world.shown(view);
        let around = |position: usize| {
            (position.checked_sub(1).map(|before| shown[before]), shown.get(position).copied())
        };
        let wanted = (step.at.unwrap_or(1.0) * shown.len() as f64) as usize;
        let mut gaps = (0..=wanted).rev().map(around);
        let is_free = |&gap: &_| !self.marks.values().any(|token| splits(token, gap));
        Ok(gaps.find(is_free).unwrap_or(around(0)))
    }

    /// Suspects an author who backdates, or who knows that they may not edit.
    pub fn judge_intent(&mut self, who: Key, is_backdating: bool) {
        if is_backdating || !self.belongs(who) {
            self.honesty.suspect(&self.world, who);
        }
    }
}

fn splits(token: &Range<Char>, (left, right): (Option<Char>, Option<Char>)) -> bool {
    left.is_some_and(|left| (token.start..token.end - 1).contains(&left))
        || right.is_some_and(|right| (token.start + 1..token.end).contains(&right))
}
