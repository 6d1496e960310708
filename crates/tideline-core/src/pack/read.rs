//! Reading a pack's records into a draft.

use std::collections::{BTreeMap, BTreeSet};

use super::{LaneStart, Pack, ShortWitness, confinement::Confinement, scout::scout, tag, work};
use crate::{
    After, Anchor, Batch, Char, Draft, Edit, Key, Links, Malformed, Op, OpId, Permission, Proof,
    Refusal, Salt,
    codec::Reader,
    error::require,
    graph::{BranchId, Cut, Graph},
    limits,
    operation::LinkReader,
};

impl Pack {
    /// Adds the pack's operations to `draft`, and seals it with the pack's signatures.
    pub(crate) fn read_into<'a>(
        &self,
        mut draft: Draft<'a>,
        view: Option<&Cut>,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<Batch<'a>, Refusal> {
        // A short name may have found the wrong fork. Anything can then go wrong, through no fault of
        // the sender's, and the cure is that for a missing ancestor: a pack that is not lean.
        let proofs = self.read_proven(&mut draft, view, is_interrupted);
        proofs.and_then(|proofs| draft.seal(|_, op| proofs.get(&op).copied())).map_err(|refusal| {
            if self.has_short_names() && refusal != Refusal::Interrupted {
                Refusal::MissingAncestor
            } else {
                refusal
            }
        })
    }

    /// Adds the pack's operations to `draft`, and returns the pack's signatures of them.
    pub(crate) fn read_proven(
        &self,
        draft: &mut Draft,
        view: Option<&Cut>,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<BTreeMap<Op, Proof>, Refusal> {
        // What a short name finds depends on the forks that lie outside a view.
        if view.is_some() && self.has_short_names() {
            return Err(Refusal::MissingAncestor);
        }
        let signed = BTreeSet::from_iter(self.witnesses.iter().map(|it| (it.author, it.id)));
        let mut confinement = view.map(Confinement::to);
        self.read_records(draft, Some(&signed), confinement.as_mut(), is_interrupted)?;
        let graph = draft.graph();
        let mut proofs = BTreeMap::new();
        for witness in &self.witnesses {
            let op = graph.locate(&witness.name()).ok_or(Refusal::Unproven)?;
            if graph.id(op) != witness.id || graph.author(op) != witness.author {
                return Err(Refusal::Unproven);
            }
            proofs.insert(op, witness.proof);
        }
        proofs.extend(ShortWitness::verify_all(&self.short_witnesses, graph, is_interrupted)?);
        confinement.map_or(Ok(()), |it| it.check(graph, &self.lanes, &proofs))?;
        Ok(proofs)
    }

    fn read_records(
        &self,
        draft: &mut Draft,
        signed: Option<&BTreeSet<(Key, OpId)>>,
        mut confinement: Option<&mut Confinement>,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<(), Refusal> {
        let mut reading = Reading {
            signed,
            needs_hubs: self.needs_hubs,
            work_left: self.work,
            draft,
            lanes: Lanes { starts: &self.lanes, heads: vec![None; self.lanes.len()] },
            typed: &self.typed,
            operations_left: self.operations,
        };
        let from = &mut Reader::new(&self.records);
        let mut unscouted_bytes = self.records.len();
        while !from.rest().is_empty() {
            if is_interrupted() {
                return Err(Refusal::Interrupted);
            }
            if from.rest().len() <= unscouted_bytes {
                unscouted_bytes = scout(reading.draft.graph(), &reading.lanes.heads, from.rest());
            }
            let branches = reading.draft.graph().branches().len();
            let (prev, last) = reading.record(from)?;
            if let Some(confinement) = &mut confinement {
                confinement.note_record(reading.draft.graph(), prev, last)?;
            }
            let new_branches = reading.draft.graph().branches().len() - branches;
            reading.spend(new_branches as u64 * work::BRANCH)?;
        }
        let whole = reading.operations_left == 0 && reading.typed.is_empty();
        Ok(require(whole, "a pack holds less than its header says")?)
    }
}

impl Draft<'_> {
    /// Adds a pack's operations and ignores its signatures, so whoever seals the draft must supply
    /// them. After a refusal, some of the operations may have been added.
    pub fn add_unproven(&mut self, pack: &Pack) -> Result<(), Refusal> {
        pack.read_records(self, None, None, &|| false)
    }
}

/// How far a lane has come.
#[derive(Clone, Copy)]
pub(super) struct Head {
    op: Op,
    pub branch: BranchId,
    pub seq: u32,
}

struct Lanes<'a> {
    starts: &'a [LaneStart],
    /// Looked up on first use, since a lane may start at an operation of this very pack.
    heads: Vec<Option<Head>>,
}

impl Lanes<'_> {
    fn index(&self, from: &mut Reader) -> Result<usize, Malformed> {
        let lane = from.number()? as usize;
        require(lane < self.starts.len(), "a record names a lane that the pack lacks")?;
        Ok(lane)
    }

    fn head(&mut self, graph: &Graph, lane: usize) -> Result<Option<Head>, Refusal> {
        let start = &self.starts[lane];
        if self.heads[lane].is_none() && !matches!(start, LaneStart::Empty(_)) {
            self.advance(graph, lane, start.locate(graph).ok_or(Refusal::MissingAncestor)?);
        }
        Ok(self.heads[lane])
    }

    fn advance(&mut self, graph: &Graph, lane: usize, op: Op) {
        let (branch, seq) = graph.position(op);
        self.heads[lane] = Some(Head { op, branch, seq });
    }

    /// The author and `prev` of the next edit along a lane.
    fn next_place(&mut self, graph: &Graph, lane: usize) -> Result<(Key, Option<Op>), Refusal> {
        match (self.head(graph, lane)?, self.starts[lane]) {
            (Some(head), _) => Ok((graph.branch(head.branch).author, Some(head.op))),
            (None, LaneStart::Empty(author)) => Ok((author, None)),
            (None, _) => Err(Refusal::MissingAncestor),
        }
    }
}

/// Turns a pack's links into handles.
struct Resolver<'a, 'b> {
    graph: &'a Graph,
    lanes: &'a mut Lanes<'b>,
}

impl Resolver<'_, '_> {
    /// Reads a link as a branch, and a seq on the way to its tip.
    fn place(&mut self, from: &mut Reader) -> Result<(BranchId, u32), Refusal> {
        let lane = self.lanes.index(from)?;
        let head = self.lanes.head(self.graph, lane)?;
        let back = from.number()?;
        let place = head.and_then(|head| Some((head.branch, head.seq.checked_sub(back)?)));
        Ok(place.ok_or(Malformed::Invalid("a link goes back past the start of its log"))?)
    }

    fn ops(&mut self, from: &mut Reader) -> Result<Vec<Op>, Refusal> {
        from.list(limits::LINKS, "a set of links", |from| self.op(from))
    }

    fn char_in(&self, op: Op, from: &mut Reader) -> Result<Char, Malformed> {
        let mut chars = self.graph.chars_of(op);
        let offset = if chars.len() > 1 { from.number()? } else { 0 };
        chars.nth(offset as usize).ok_or(NO_SUCH_CHARACTER)
    }
}

const NO_SUCH_CHARACTER: Malformed =
    Malformed::Invalid("an anchor names a character that does not exist");

impl LinkReader for Resolver<'_, '_> {
    fn op(&mut self, from: &mut Reader) -> Result<Op, Refusal> {
        self.place(from).map(|(branch, seq)| self.graph.op_on_path(branch, seq))
    }

    fn char(&mut self, from: &mut Reader) -> Result<Char, Refusal> {
        let op = self.op(from)?;
        Ok(self.char_in(op, from)?)
    }
}

/// One pack on its way into a draft. The slices shrink as records use them up.
struct Reading<'a, 'b> {
    draft: &'a mut Draft<'b>,
    lanes: Lanes<'a>,
    typed: &'a str,
    /// The authors and ids that the pack has signatures for, unless those are being ignored.
    signed: Option<&'a BTreeSet<(Key, OpId)>>,
    operations_left: usize,
    needs_hubs: bool,
    work_left: u64,
}

impl<'a> Reading<'a, '_> {
    /// Returns the `prev` of the record's first operation, and its last operation.
    fn record(&mut self, from: &mut Reader) -> Result<(Option<Op>, Op), Refusal> {
        let tag = from.byte()?;
        if tag == tag::PERMISSION {
            return self.permission(from).map(|op| (self.draft.graph().prev(op), op));
        } else if tag & !(tag::HAS_AFTER | tag::HAS_CLAIMS) >= tag::PERMISSION {
            return Err(Malformed::Unknown("kind of record").into());
        }
        let lane = self.lanes.index(from)?;
        let (author, prev) = self.lanes.next_place(self.draft.graph(), lane)?;
        let (ops, salt) = if tag & tag::HAS_AFTER == 0 {
            (Vec::new(), Salt::default())
        } else {
            (self.some_ops(from)?, from.array()?)
        };
        let claims = if tag & tag::HAS_CLAIMS == 0 { Vec::new() } else { self.some_ops(from)? };
        let links = Links { author, prev, after: After { ops: &ops, salt }, claims: &claims };
        let last = match tag & tag::KIND {
            tag::TYPING => self.typing(links, from)?,
            tag::ERASING => self.erasing(links, from)?,
            _ => {
                let edit = Edit::decode(&mut self.resolver(), from)?;
                self.begin(1)?;
                let end = self.draft.graph().end();
                let op = self.draft.edit(links, &edit)?;
                let is_withheld =
                    matches!(edit, Edit::Set { setting: crate::Setting::WithheldHub(_), .. });
                require(
                    !(is_withheld && self.needs_hubs && op >= end),
                    "it leaves out a hub's address, as evidence does, so a member must sync before reading it",
                )?;
                self.spend(self.draft.graph().piece(op).work())?;
                op
            }
        };
        self.lanes.advance(self.draft.graph(), lane, last);
        Ok((prev, last))
    }

    fn permission(&mut self, from: &mut Reader) -> Result<Op, Refusal> {
        let permission = Permission::decode(from)?;
        let after = self.resolver().ops(from)?;
        let kept_edits = self.resolver().ops(from)?;
        self.begin(1)?;
        // The ledger is the costliest place to add to, so nothing unsigned gets that far.
        let ledger = self.draft.graph().ledger();
        let id = permission.id(ledger.dossier());
        let is_signed = self.signed.is_none_or(|signed| signed.contains(&(permission.author, id)));
        if !is_signed && ledger.find(id).is_none() {
            return Err(Refusal::Unproven);
        }
        let op = self.draft.permission(permission, &after, &kept_edits)?;
        self.spend(self.draft.graph().piece(op).work())?;
        Ok(op)
    }

    fn typing(&mut self, links: Links, from: &mut Reader) -> Result<Op, Refusal> {
        let anchor = Anchor::decode(&mut self.resolver(), from)?;
        let count = from.number()?;
        self.spend(work::of_typing(count, links.count()))?;
        let count = count as usize;
        self.begin(count)?;
        let (start, last) = self.typed.char_indices().nth(count - 1).ok_or(Malformed::Truncated)?;
        let (text, rest) = self.typed.split_at(start + last.len_utf8());
        self.typed = rest;
        self.draft.type_text(links, anchor, text)
    }

    /// Erases along one insertion, or else along the log of whoever typed the characters.
    fn erasing(&mut self, mut links: Links, from: &mut Reader) -> Result<Op, Refusal> {
        let (branch, seq) = self.resolver().place(from)?;
        let source = self.draft.graph().op_on_path(branch, seq);
        let first = self.resolver().char_in(source, from)?;
        let count = from.number()?;
        self.spend(work::of_erasing(count, links.count()))?;
        self.begin(count as usize)?;
        let backward = count > 1 && from.flag()?;
        let pasted = Some(self.draft.graph().chars_of(source)).filter(|chars| chars.len() > 1);

        let mut edit = Edit::Delete { ranges: Vec::new() };
        for step in 0..count {
            let graph = self.draft.graph();
            let stepped = |start: u32| {
                if backward { start.checked_sub(step) } else { start.checked_add(step) }
            };
            let char = match &pasted {
                Some(chars) => stepped(first).filter(|char| chars.contains(char)),
                None => stepped(seq)
                    .filter(|&seq| seq < graph.branch(branch).seqs.end)
                    .and_then(|seq| graph.chars_of(graph.op_on_path(branch, seq)).next()),
            };
            if let Edit::Delete { ranges } = &mut edit {
                ranges.clear();
                ranges.push(char.map(|char| char..char + 1).ok_or(NO_SUCH_CHARACTER)?);
            }
            links = Links::following(links.author, self.draft.edit(links, &edit)?);
        }
        Ok(links.prev.ok_or(Malformed::Truncated)?)
    }

    fn some_ops(&mut self, from: &mut Reader) -> Result<Vec<Op>, Refusal> {
        let ops = self.resolver().ops(from)?;
        if ops.is_empty() {
            Err(Malformed::NotCanonical("an empty set of links").into())
        } else {
            Ok(ops)
        }
    }

    /// Accounts for a record of `count` operations.
    fn begin(&mut self, count: usize) -> Result<(), Malformed> {
        require(count > 0, "a record must hold an operation")?;
        require(count <= self.operations_left, "a pack holds more than its header says")?;
        self.operations_left -= count;
        Ok(())
    }

    fn spend(&mut self, work: u64) -> Result<(), Malformed> {
        require(work <= self.work_left, "a pack takes more work than its header says")?;
        self.work_left -= work;
        Ok(())
    }

    fn resolver(&mut self) -> Resolver<'_, 'a> {
        Resolver { graph: self.draft.graph(), lanes: &mut self.lanes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Dossier, Founding, PackOptions, Signer};

    #[test]
    fn a_short_name_that_finds_the_wrong_fork_is_a_missing_ancestor_and_no_forgery() {
        let ann = Signer::from_seed([1; 32]);
        let mut base = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0).unwrap();
        let mut author = base.author(&ann, 0);
        let root = author.new_document("notes").unwrap();
        author.seal().unwrap().commit();
        let write = |dossier: &mut Dossier, text: &str| {
            let links = Links::following(ann.key(), Op(dossier.graph().end().0 - 1));
            let mut draft = dossier.draft();
            let edit = Edit::Insert { anchor: Anchor::after(root), text: text.into() };
            let op = draft.edit(links, &edit).unwrap();
            draft.seal_as(&ann, 0).unwrap().commit();
            dossier.graph().id(op)
        };
        let mut forks = BTreeMap::new();
        let twins = (0..).find_map(|nth| {
            let mut fork = base.clone();
            let id = write(&mut fork, &format!("fork {nth}"));
            Some((forks.insert([id.0[0], id.0[1]], fork.clone())?, fork))
        });
        let (mut sender, mut receiver) = twins.unwrap();

        let held = sender.graph().whole();
        write(&mut sender, "more");
        let (graph, options) = (sender.graph(), PackOptions::default());
        let lean = PackOptions { signed: Some(&held), ..options };
        let bytes = graph.next_pack_with(&mut held.clone(), &graph.whole(), lean).unwrap().unwrap();
        let pack = Pack::decode(&bytes).unwrap().verify().unwrap();
        assert!(pack.lanes.iter().all(|lane| lane.locate(receiver.graph()).is_some()));
        assert_eq!(receiver.stage(&pack).err(), Some(Refusal::MissingAncestor));
    }
}
