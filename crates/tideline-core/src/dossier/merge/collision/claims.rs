//! Changes that crossed a [claim](super::claim_record).
//!
//! A claim and a colleague's change to the text that it names are marked if neither had seen the other, however
//! that text now reads. It is a [loss](super::loss), so no typing can clear it, and a choice that saw both does.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    answers::Answers,
    budget::COMPARISON_STEPS,
    change::{Cells, Change},
    inquiry::Inquiry,
    loss::Losses,
};
use crate::{Char, ClaimKind, Edit, Op, graph::Effect};

impl Inquiry<'_> {
    /// Adds each claim here that a change crossed, with that change. One that cannot be afforded to judge is added too.
    pub fn add_crossed_claims(&self, answers: &mut Answers, losses: &mut Losses) {
        let (stretch, graph) = (self.stretch, &self.stretch.dossier.graph);
        let mut claims = BTreeMap::<_, (Op, Vec<Cells>)>::new();
        for (cells, op) in &stretch.claims {
            claims.entry(graph.id(*op)).or_insert((*op, Vec::new())).1.push(cells.clone());
        }
        if claims.is_empty() {
            return;
        }
        let mut rows = vec![Vec::new(); stretch.branches.len()];
        for row in stretch.rows_in(&self.own).filter(|it| it.counts) {
            rows[row.slot].push(row);
        }
        rows.iter_mut().for_each(|it| it.sort_unstable_by_key(|it| it.seqs().end));
        let authors = rows.iter().filter_map(|it| Some(graph.author(it.first()?.op)));
        let price = BTreeSet::from_iter(authors).len() * COMPARISON_STEPS;
        for (claim, claimed) in claims.into_values() {
            let crossings = self.spend(price).and_then(|()| self.crossings(claim, &claimed, &rows));
            let Some(crossings) = crossings else {
                let place = claimed.iter().flat_map(Cells::clone).find(|it| self.own.contains(it));
                losses.places.extend(place.filter(|&it| !answers.cover([claim; 2], it)));
                continue;
            };
            for (change, cell) in crossings.into_iter().chain(self.choice_across(claim, &claimed)) {
                if !answers.cover([claim, change], cell) {
                    losses.add_crossing([claim, change], cell);
                }
            }
        }
    }

    /// The first choice that kept some claimed text deleted, unaware that it was being typed again. It had nothing to edit there.
    fn choice_across(&self, claim: Op, claimed: &[Cells]) -> Option<(Op, usize)> {
        let (stretch, dossier) = (self.stretch, self.stretch.dossier);
        dossier.claim_of(claim).filter(|it| it.kind == ClaimKind::Apart)?;
        let notes = claimed.iter().flat_map(|cells| {
            let notes = &stretch.notes[stretch.notes.partition_point(|it| it.0 < cells.start)..];
            notes.iter().take_while(|it| it.0 < cells.end)
        });
        let notes =
            Vec::from_iter(notes.filter(|it| self.own.contains(&it.0) && !stretch.is_shown(it.0)));
        self.spend(notes.len() * COMPARISON_STEPS)?;
        let choices = notes.into_iter().filter(|it| {
            matches!(dossier.graph.piece(it.1).effect(), Effect::Edit(Edit::Choose { .. }))
                && dossier.are_concurrent([claim, it.1])
        });
        choices.min_by_key(|it| (it.0, dossier.graph.id(it.1))).map(|it| (it.1, it.0))
    }

    /// Each author's last change that crossed a claim of some cells, with the first cell at which any did. The `rows`
    /// of each branch are in order.
    fn crossings(
        &self,
        claim: Op,
        claimed: &[Cells],
        rows: &[Vec<Change>],
    ) -> Option<Vec<(Op, usize)>> {
        let (stretch, dossier) = (self.stretch, self.stretch.dossier);
        let (graph, sight) = (&dossier.graph, stretch.sight(claim));
        let apart = rows.iter().enumerate().flat_map(|(slot, rows)| {
            let horizon = sight.horizon(slot);
            let later = &rows[rows.partition_point(|it| it.seqs().end <= horizon)..];
            let unseen = later.iter().filter_map(move |it| it.during(horizon..u32::MAX));
            unseen.take_while(|it| !dossier.had_seen(it.op, claim))
        });
        let apart = Vec::from_iter(apart);
        if apart.is_empty() {
            return Some(Vec::new());
        }
        let ranges = &dossier.claim_of(claim)?.ranges;
        self.spend(2 * self.reading_steps() + ranges.len() * COMPARISON_STEPS)?;
        let reach = self.reach_of(claimed, sight.reading().cells);
        // Two people who delete the same text agree, unless the claim says that it may have been written elsewhere.
        let mut is_agreed = vec![false; reach.len()];
        let deletions = rows.iter().flatten().filter(|it| it.deletes);
        for row in deletions.filter(|it| graph.author(it.op) == graph.author(claim)) {
            is_agreed[row.cells.clone()].fill(true);
        }
        let mut knows_all = BTreeMap::new();
        let mut found = BTreeMap::new();
        for row in &apart {
            let knows = |it: &Range<Char>| dossier.had_seen(row.op, graph.origin(it.start).0);
            let may_agree = row.deletes
                && *knows_all
                    .entry(graph.author(row.op))
                    .or_insert_with(|| ranges.iter().all(knows));
            let crosses =
                |it: &usize| reach[*it] && self.own.contains(it) && !(may_agree && is_agreed[*it]);
            let mut cells = row.cells.clone().filter(crosses);
            let Some((first, last)) = cells.clone().next().zip(cells.next_back()) else { continue };
            let (seq, op) = row.at(&(first..last + 1))?.last();
            let known = found.entry(graph.author(op)).or_insert(((seq, graph.id(op), op), first));
            *known = (known.0.max((seq, graph.id(op), op)), known.1.min(first));
        }
        Some(found.into_values().map(|(last, cell)| (last.2, cell)).collect())
    }

    /// For each cell, whether it is `claimed`, or is beside a claimed letter with nothing between them that the
    /// claimant `had`, and no newline.
    fn reach_of(&self, claimed: &[Cells], had: Vec<usize>) -> Vec<bool> {
        let (stretch, all) = (self.stretch, self.stretch.chars.len());
        let (mut is_claimed, mut is_fence) = (vec![false; all], vec![false; all]);
        claimed.iter().for_each(|it| is_claimed[it.clone()].fill(true));
        had.into_iter().for_each(|it| is_fence[it] = true);
        let mut reach = is_claimed.clone();
        let mut spread = |cells: &mut dyn Iterator<Item = usize>| {
            let mut is_open = false;
            for cell in cells.filter(|&it| stretch.dossier.counts_char(stretch.chars[it])) {
                is_open = stretch.letter(cell) != '\n'
                    && (is_claimed[cell] || is_open && !is_fence[cell]);
                reach[cell] |= is_open;
            }
        };
        spread(&mut (0..all));
        spread(&mut (0..all).rev());
        reach
    }
}
