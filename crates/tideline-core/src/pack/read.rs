//! Reading a pack's records into a draft.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Body, Pack, ShortWitness,
    confinement::Confinement,
    lanes::{ForkedPaths, Head, Lanes},
    scout::Scout,
    tag, work,
};
use crate::{
    After, Anchor, Batch, Char, Draft, Edit, Key, Links, Malformed, Op, OpId, Permission, Proof,
    Refusal, Salt,
    codec::Reader,
    error::require,
    graph::{Cut, Graph, IdCache},
    limits,
    operation::LinkReader,
    rule::Entry,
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
        let read = self.read_whole(&mut draft, view, is_interrupted);
        let seal = |(proofs, body): (BTreeMap<Op, Proof>, _)| {
            Ok(draft.seal(|_, op| proofs.get(&op).copied())?.came_as(body))
        };
        read.and_then(seal).map_err(|refusal| {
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
        Ok(self.read_whole(draft, view, is_interrupted)?.0)
    }

    /// The same, with the pack's body if a block may have that.
    fn read_whole(
        &self,
        draft: &mut Draft,
        view: Option<&Cut>,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<(BTreeMap<Op, Proof>, Option<Body>), Refusal> {
        // What a short name finds depends on the forks that lie outside a view.
        if view.is_some() && self.has_short_names() {
            return Err(Refusal::MissingAncestor);
        }
        let signed = BTreeSet::from_iter(self.witnesses.iter().map(|it| (it.author, it.id)));
        let mut confinement = view.map(Confinement::to);
        let (body, paths) =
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
        proofs.extend(ShortWitness::verify_all(
            &self.short_witnesses,
            graph,
            &paths,
            is_interrupted,
        )?);
        confinement.map_or(Ok(()), |it| it.check(graph, &self.lanes, &proofs))?;
        Ok((proofs, body))
    }

    fn read_records(
        &self,
        draft: &mut Draft,
        signed: Option<&BTreeSet<(Key, OpId)>>,
        mut confinement: Option<&mut Confinement>,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<(Option<Body>, ForkedPaths), Refusal> {
        draft.expect(self.operations.max(self.records.len() / 2));
        let start = draft.graph().mark();
        let mut reading = Reading {
            signed,
            needs_hubs: self.needs_hubs,
            work_left: self.work,
            draft,
            lanes: Lanes::new(&self.lanes),
            typed: &self.typed,
            operations_left: self.operations,
        };
        let from = &mut Reader::new(&self.records);
        let (mut scout, mut unscouted_bytes) = (Scout::new(self.lanes.len()), self.records.len());
        while !from.rest().is_empty() {
            if is_interrupted() {
                return Err(Refusal::Interrupted);
            }
            if from.rest().len() <= unscouted_bytes {
                let (graph, ids) = reading.draft.graph_and_ids();
                unscouted_bytes = scout.look_ahead(graph, ids, &reading.lanes, from.rest());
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
        require(whole, "a pack holds less than its header says")?;

        // Another graph may have to start any branch that this one has extended.
        let graph = reading.draft.graph();
        let started = (graph.branches().len() - start.branches) as u64;
        let of_records = self.work - reading.work_left - started * work::BRANCH;
        let entries = (start.entries..graph.ledger().len()).map(|it| graph.op_of(Entry(it as u32)));
        let ledgers = BTreeSet::from_iter(entries.map(|op| graph.position(op).0)).len() as u64;
        let paths = reading.lanes.forked_paths(graph);
        let body = reading.lanes.for_block(graph).and_then(|(lanes, moved)| {
            let work = of_records + (moved + ledgers) * work::BRANCH;
            (work <= limits::PACK_WORK).then(|| Body {
                operations: self.operations as u32,
                work,
                lanes,
                typed: self.typed.clone(),
                records: self.records.clone(),
            })
        });
        Ok((body, paths))
    }
}

impl Draft<'_> {
    /// Adds a pack's operations and ignores its signatures, so whoever seals the draft must supply
    /// them. After a refusal, some of the operations may have been added.
    pub fn add_unproven(&mut self, pack: &Pack) -> Result<(), Refusal> {
        pack.read_records(self, None, None, &|| false).map(drop)
    }
}

/// Turns a pack's links into handles.
struct Resolver<'a> {
    graph: &'a Graph,
    ids: &'a mut IdCache,
    lanes: &'a mut Lanes,
}

impl Resolver<'_> {
    /// Reads a link as a lane, the head of that, and a seq on the way to the head.
    #[inline]
    fn place(&mut self, from: &mut Reader) -> Result<(usize, Head, u32), Refusal> {
        let lane = self.lanes.index(from)?;
        let head = self.lanes.head(self.graph, self.ids, lane)?;
        let back = from.number()?;
        let place = head.and_then(|head| Some((head, head.seq.checked_sub(back)?)));
        let (head, seq) =
            place.ok_or(Malformed::Invalid("a link goes back past the start of its log"))?;
        self.lanes.note_link(lane, seq);
        Ok((lane, head, seq))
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

impl LinkReader for Resolver<'_> {
    fn op(&mut self, from: &mut Reader) -> Result<Op, Refusal> {
        let (_, head, seq) = self.place(from)?;
        Ok(if seq == head.seq { head.op } else { self.graph.op_on_path(head.branch, seq) })
    }

    fn char(&mut self, from: &mut Reader) -> Result<Char, Refusal> {
        let op = self.op(from)?;
        Ok(self.char_in(op, from)?)
    }
}

/// One pack on its way into a draft. The slices shrink as records use them up.
struct Reading<'a, 'b> {
    draft: &'a mut Draft<'b>,
    lanes: Lanes,
    typed: &'a str,
    /// The authors and ids that the pack has signatures for, unless those are being ignored.
    signed: Option<&'a BTreeSet<(Key, OpId)>>,
    operations_left: usize,
    needs_hubs: bool,
    work_left: u64,
}

impl Reading<'_, '_> {
    /// Returns the `prev` of the record's first operation, and its last operation.
    fn record(&mut self, from: &mut Reader) -> Result<(Option<Op>, Op), Refusal> {
        let tag = from.byte()?;
        if tag == tag::PERMISSION {
            return self.permission(from).map(|op| (self.draft.graph().prev(op), op));
        } else if tag & !(tag::HAS_AFTER | tag::HAS_CLAIMS) >= tag::PERMISSION {
            return Err(Malformed::Unknown("kind of record").into());
        }
        let lane = self.lanes.index(from)?;
        let (graph, ids) = self.draft.graph_and_ids();
        let (author, prev) = self.lanes.next_place(graph, ids, lane)?;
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
        let (lane, Head { branch, .. }, seq) = self.resolver().place(from)?;
        let source = self.draft.graph().op_on_path(branch, seq);
        let first = self.resolver().char_in(source, from)?;
        let count = from.number()?;
        self.spend(work::of_erasing(count, links.count()))?;
        self.begin(count as usize)?;
        let backward = count > 1 && from.flag()?;
        let pasted = Some(self.draft.graph().chars_of(source)).filter(|chars| chars.len() > 1);
        if pasted.is_none() && !backward {
            self.lanes.note_link(lane, seq.saturating_add(count - 1));
        }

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

    fn resolver(&mut self) -> Resolver<'_> {
        let (graph, ids) = self.draft.graph_and_ids();
        Resolver { graph, ids, lanes: &mut self.lanes }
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
        // Its witness fits the twin that came first, but its lane has a full name.
        let options = PackOptions {
            has_short_witnesses: true,
            short_witnesses_from: 0,
            ..PackOptions::default()
        };
        let bytes = sender.graph().next_pack_with(&mut base.graph().whole(), &held, options);
        let pack = Pack::decode(&bytes.unwrap().unwrap()).unwrap().verify().unwrap();
        assert_eq!(pack.short_witnesses.len(), 1);
        assert_eq!(receiver.clone().stage(&pack).err(), None);

        write(&mut sender, "more");
        let (graph, options) = (sender.graph(), PackOptions::default());
        let lean = PackOptions { signed: Some(&held), ..options };
        let bytes = graph.next_pack_with(&mut held.clone(), &graph.whole(), lean).unwrap().unwrap();
        let pack = Pack::decode(&bytes).unwrap().verify().unwrap();
        assert!(pack.lanes.iter().all(|lane| lane.locate(receiver.graph()).is_some()));
        assert_eq!(receiver.stage(&pack).err(), Some(Refusal::MissingAncestor));
    }
}
