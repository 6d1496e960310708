//! Two laptops that share a history, and differ.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tideline_core::{After, Anchor, Edit, Key, Links, Log, Op, Role, graph::Cut};
use tideline_core_tests::{secret_named, trace::Trace};
use tideline_lab::{
    bench::Newsroom,
    world::{Bulk, Prose, World},
};

/// How many people's old work a scattered difference holds.
const STRAGGLERS: usize = 100;
/// How many authors forked long ago.
const FORKERS: usize = 10;
/// How many forks of a flood are signed at a time, so that no block is too heavy.
const FORKS_A_BLOCK: usize = 2000;

/// What the difference looks like. It is always split between the two sides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// Half the authors type on each side, and one side removes someone who types on the other
    Recent,
    /// A hundred people each wrote a little, offline, at moments all through the history
    Scattered,
    /// One author restored a backup, and went on from the same point on both sides
    Restored,
    /// Ten authors each left their log near its start, by a different branch on each side
    ForkedLongAgo,
    /// Every different operation is a fork of its own, by one member
    Flood,
    /// Both sides already hold half of such a flood, and the difference is recent
    AfterFlood,
}

/// A world, and what two laptops hold of it.
pub struct Case {
    /// Everything.
    pub world: World,
    /// Whose laptops they are. The first one dials.
    pub laptops: [Key; 2],
    /// What both hold.
    pub shared: Cut,
    /// What each holds.
    pub sides: [Cut; 2],
}

impl Case {
    /// Adds a difference of about so many operations to a newsroom's history.
    pub fn new(newsroom: &Newsroom, shape: Shape, difference: usize) -> Result<Self> {
        let mut room = newsroom.clone();
        let stragglers = match shape {
            Shape::Scattered => invite_stragglers(&mut room)?,
            _ => Vec::new(),
        };
        if shape == Shape::AfterFlood {
            flood(&mut room, 0..difference / 2)?;
        }
        room.share();
        let shared = room.world.graph().whole();
        let mut write_side = |side: usize| -> Result<Cut> {
            let (start, half) = (room.world.graph().end(), difference / 2);
            match shape {
                Shape::Recent | Shape::AfterFlood => type_recently(&mut room, side, half)?,
                Shape::Scattered => straggle(&mut room, &shared, &stragglers, side, half)?,
                Shape::Restored => restore(&mut room, &shared, side, half)?,
                Shape::ForkedLongAgo => fork_long_ago(&mut room, side, half)?,
                Shape::Flood => flood(&mut room, side * half..(side + 1) * half)?,
            }
            let graph = room.world.graph();
            let mut held = graph.cut_of((start.0..graph.end().0).map(Op));
            held.merge(&shared);
            room.world.prove(&held).map(|()| held)
        };
        let sides = [write_side(0)?, write_side(1)?];
        Ok(Self { laptops: room.laptops, world: room.world, shared, sides })
    }

    /// A recorded editing session, of which the laptop that dials lacks the last tenth.
    pub fn of_trace(path: &Path) -> Result<Self> {
        let trace = Trace::read(path)?;
        let dossier = trace.sign()?;
        let root = dossier.now().documents().first().context("the document is gone")?.root;
        let mut world = World::of(dossier, root);
        let laptops = ["founder", "agent 0"].map(|name| world.enrol(secret_named(name)));
        let (graph, whole) = (world.graph(), world.graph().whole());
        let is_true = trace.end_content.is_none_or(|text| text == world.text(&whole));
        ensure!(is_true, "the session ends in other text than it says");
        let parting = graph.seams()[graph.seams().len() * 9 / 10];
        let shared = graph.cut_of((0..parting.0).map(Op));
        Ok(Self { world, laptops, sides: [shared.clone(), whole], shared })
    }

    /// Makes the home of one side's laptop, with all that it holds.
    pub fn write_home(&mut self, side: usize, home: &Path) -> Result<()> {
        self.world.set_view(self.laptops[side], self.sides[side].clone());
        self.world.write_home(self.laptops[side], &Cut::default(), home)?;
        crate::write_snapshot(home)
    }

    /// How many operations only one side holds.
    pub fn difference(&self) -> usize {
        self.world.graph().whole().count_beyond(self.world.graph(), &self.shared)
    }
}

fn type_recently(room: &mut Newsroom, side: usize, ops: usize) -> Result<()> {
    let authors = Vec::from_iter(room.authors.iter().copied().skip(side).step_by(2));
    room.write(&authors, Bulk { ops, ..room.typing })?;
    if side == 0 {
        room.world.pool(&authors);
        room.world.revoke(room.founder(), room.authors[5])?;
    }
    Ok(())
}

/// Seats people by grants that follow none of the history. Returns each with their grant.
fn invite_stragglers(room: &mut Newsroom) -> Result<Vec<(Key, Op)>> {
    let (founder, graph) = (room.founder(), room.world.graph());
    let early = graph.history([log_of(&room.world, founder, Log::Permissions, 1, 1)?]);
    room.world.set_view(founder, early);
    let invite = |number| {
        let straggler = room.recruit(&format!("straggler {number}"));
        Ok((straggler, room.world.grant(founder, straggler, Role::Editor)?))
    };
    (0..STRAGGLERS).map(invite).collect()
}

fn straggle(
    room: &mut Newsroom,
    shared: &Cut,
    stragglers: &[(Key, Op)],
    side: usize,
    ops: usize,
) -> Result<()> {
    let history = shared.count(room.world.graph());
    for (number, &(author, grant)) in stragglers.iter().enumerate().skip(side).step_by(2) {
        let last_seen = Op((history * number / STRAGGLERS) as u32);
        let text = Prose::new(number as u64).take((2 * ops).div_ceil(STRAGGLERS));
        let anchor = Anchor::after(room.world.root());
        let mut draft = room.world.dossier_mut().draft();
        let after = After::unsalted(std::slice::from_ref(&last_seen));
        draft.type_text(Links { author, prev: None, after, claims: &[grant] }, anchor, &text)?;
        draft.defer_proofs().commit();
    }
    Ok(())
}

/// The branches differ in length, so that the longer can be mistaken for being ahead.
fn restore(room: &mut Newsroom, shared: &Cut, side: usize, ops: usize) -> Result<()> {
    let author = room.authors[1];
    room.world.set_view(author, shared.clone());
    room.write(&[author], Bulk { ops: ops * [6, 4][side] / 5, ..room.typing })
}

fn fork_long_ago(room: &mut Newsroom, side: usize, ops: usize) -> Result<()> {
    for (number, &author) in room.authors[1..=FORKERS].iter().enumerate() {
        let prev = log_of(&room.world, author, Log::Edits, 1, 10)?;
        let text = format!("{side}{}", Prose::new(number as u64).take(ops / FORKERS - 1));
        let anchor = Anchor::after(room.world.root());
        let mut draft = room.world.dossier_mut().draft();
        draft.type_text(Links::following(author, prev), anchor, &text)?;
        draft.defer_proofs().commit();
    }
    Ok(())
}

/// Forks from all along one author's log, a word each.
fn flood(room: &mut Newsroom, numbers: std::ops::Range<usize>) -> Result<()> {
    let (author, world) = (room.authors[2], &mut room.world);
    for block in Vec::from_iter(numbers).chunks(FORKS_A_BLOCK) {
        let place = |number: &usize| log_of(world, author, Log::Edits, number % 997, 1000);
        let prevs = block.iter().map(place).collect::<Result<Vec<_>>>()?;
        let anchor = Anchor::after(world.root());
        let mut draft = world.dossier_mut().draft();
        for (number, prev) in block.iter().zip(prevs) {
            let text = format!("fork {number} ");
            draft.edit(Links::following(author, prev), &Edit::Insert { anchor, text })?;
        }
        draft.defer_proofs().commit();
        world.prove(&world.graph().whole())?;
    }
    Ok(())
}

/// The operation so many parts of the way along the first branch of a log.
fn log_of(world: &World, author: Key, log: Log, parts: usize, of: usize) -> Result<Op> {
    let first =
        world.graph().branches_of(author, log).first().context("the history is too short")?;
    let branch = world.graph().branch(*first);
    Ok(branch.op_at(((branch.seqs.len() - 1) * parts / of) as u32))
}
