//! An edit's id, and whether it is well formed: both depend on it and its ancestors alone.

use super::{Effect, Graph, IdCache, Links};
use crate::{
    Char, Digest, Edit, Key, Log, Malformed, Op, OpId, Role, Setting, Side, codec::Put,
    error::require, limits, operation::LinkWriter,
};

/// Writes links as ids, which makes the canonical encoding.
struct ById<'a>(&'a Graph, &'a mut IdCache);

impl LinkWriter for ById<'_> {
    fn op(&mut self, op: Op, out: &mut Vec<u8>) {
        out.put(&self.0.cached_id(op, self.1).0);
    }

    fn char(&mut self, char: Char, out: &mut Vec<u8>) {
        let (op, chars) = self.0.origin(char);
        self.op(op, out);
        out.put_number(char - chars.start);
    }

    fn withholds_hubs(&self) -> bool {
        true
    }
}

/// Collects links instead of writing them.
struct Collect<'a> {
    graph: &'a Graph,
    links: Vec<Op>,
}

impl LinkWriter for Collect<'_> {
    fn op(&mut self, op: Op, _: &mut Vec<u8>) {
        self.links.push(op);
    }

    fn char(&mut self, char: Char, _: &mut Vec<u8>) {
        self.links.push(self.graph.origin(char).0);
    }
}

/// Notes whether every link leads to something in the graph, instead of writing them.
struct Exist<'a> {
    graph: &'a Graph,
    do_all: bool,
}

impl LinkWriter for Exist<'_> {
    fn op(&mut self, op: Op, _: &mut Vec<u8>) {
        self.do_all &= op < self.graph.end();
    }

    fn char(&mut self, char: Char, _: &mut Vec<u8>) {
        self.do_all &= char < self.graph.char_count();
    }
}

impl Graph {
    /// Fails if an edit refers to something that is not here. A pack cannot say such a thing, so if
    /// it were signed, its block could never be loaded.
    pub(crate) fn check_references(&self, edit: &Edit) -> Result<(), Malformed> {
        let mut exist = Exist { graph: self, do_all: true };
        edit.encode(&mut exist, &mut Vec::new());
        require(exist.do_all, "an edit can refer only to what exists")
    }

    /// The id of an edit. `out` is left holding its canonical encoding.
    pub(crate) fn edit_id(
        &self,
        links: &Links,
        edit: &Edit,
        cache: &mut IdCache,
        out: &mut Vec<u8>,
    ) -> OpId {
        let writer = &mut ById(self, cache);
        out.clear();
        out.put_byte(Log::Edits as u8);
        out.put(&links.author.0);
        out.put_option(links.prev, |op, out| writer.op(op, out));
        out.put_list(links.claims, |&op, out| writer.op(op, out));
        out.put_option(self.digest_of(links.after.ops), |digest, out| {
            out.put(&digest.0);
            out.put(&links.after.salt);
        });
        edit.encode(writer, out);
        OpId::of(self.ledger.dossier(), out)
    }

    /// The canonical encoding of an edit, of which its id is the hash.
    pub fn encoding(&self, op: Op) -> Option<Vec<u8>> {
        let (piece, author, prev) = (self.piece(op), self.author(op), self.prev(op));
        let links = Links { author, prev, after: piece.salted_after(), claims: piece.claims() };
        let mut encoding = Vec::new();
        self.edit_id(&links, &piece.edit()?, &mut IdCache::default(), &mut encoding);
        Some(encoding)
    }

    /// The digest of a set of links, unless it is empty.
    pub(crate) fn digest_of(&self, ops: &[Op]) -> Option<Digest> {
        (!ops.is_empty()).then(|| Digest::of_set(ops.iter().map(|&op| self.id(op))))
    }

    /// The operations that an edit refers to.
    pub(crate) fn references(&self, edit: &Edit) -> Vec<Op> {
        let mut collect = Collect { graph: self, links: Vec::new() };
        edit.encode(&mut collect, &mut Vec::new());
        collect.links
    }

    pub(crate) fn check_links(&self, links: &Links) -> Result<(), Malformed> {
        if let Some(prev) = links.prev {
            require(
                self.is_edit_by(prev, links.author),
                "`prev` must be an edit by the same author",
            )?;
        }
        if links.claims.len() > limits::CLAIMS {
            return Err(Malformed::TooLarge("the list of grants claimed"));
        }
        let lets_edit = |&claim: &Op| {
            let seat = self.entry_of(claim).and_then(|it| self.ledger.seat(links.author, it));
            seat.is_some_and(|seat| seat.role >= Role::Editor)
        };
        let rule = "an edit can claim only a grant that names its author as an editor or admin";
        require(links.claims.iter().all(lets_edit), rule)?;
        if !links.claims.is_sorted_by(|&earlier, &later| self.id(earlier) < self.id(later)) {
            return Err(Malformed::NotCanonical("the list of grants claimed"));
        }
        // "Only named keys sign." Every later edit reaches the claims of its log's first.
        let is_named = links.prev.is_some() || !links.claims.is_empty();
        require(is_named, "the author of an edit must be named as an editor or admin in its past")
    }

    pub(crate) fn is_edit_by(&self, op: Op, author: Key) -> bool {
        let branch = self.branch(self.position(op).0);
        branch.log == Log::Edits && branch.author == author
    }

    /// Nobody can reword a colleague's suggestion, or pass a colleague's text off as a copy that may be hidden.
    pub(crate) fn check_ownership(&self, author: Key, edit: &Edit) -> Result<(), Malformed> {
        let own = match edit {
            Edit::Suggest(it) => it.replaces.as_slice(),
            Edit::Answer(it) => &it.edits,
            _ => return Ok(()),
        };
        require(own.iter().all(|&op| self.is_edit_by(op, author)), "expected the author's own edit")
    }

    pub(crate) fn check_edit(&self, edit: &Edit) -> Result<(), Malformed> {
        edit.check_size()?;
        match edit {
            Edit::Insert { anchor, text } => {
                require(!text.is_empty(), "an insertion must insert something")?;
                let has_head = !anchor.is_line || text.starts_with('\n');
                require(has_head, "an insertion of lines must begin with a newline")?;
                let inside = anchor.side == Side::After || self.is_text(anchor.char);
                require(inside, "nothing comes before the start of a document")
            }
            Edit::Delete { ranges } => {
                let whole = ranges.iter().all(|range| self.is_within_one_insertion(range));
                require(
                    whole && !ranges.is_empty(),
                    "a deleted range must lie within one insertion",
                )
            }
            Edit::Claim(claim) => {
                let whole = claim.ranges.iter().all(|range| self.is_within_one_insertion(range));
                require(
                    whole && !claim.ranges.is_empty(),
                    "a claimed range must lie within one insertion",
                )
            }
            Edit::NewDocument { .. } => Ok(()),
            Edit::Comment { first, last, .. } => require(
                self.is_text(*first) && self.is_text(*last),
                "a comment must be anchored in text",
            ),
            Edit::Reply { to, .. } => self.check_remark(*to),
            Edit::Moved(moved) | Edit::MovedLines(moved) => {
                let is_placed = (self.is_text(moved.first) || matches!(edit, Edit::MovedLines(_)))
                    && self.is_text(moved.last)
                    && self.is_within_one_insertion(&moved.copy);
                require(is_placed, "a move must be from text, and to text of one insertion")?;
                self.check_edits(&[moved.cut])
            }
            Edit::Restored(run) => {
                let source = run.first..run.last.saturating_add(1);
                let is_placed = source.len() == run.copy.len()
                    && self.is_within_one_insertion(&source)
                    && self.is_within_one_insertion(&run.copy);
                require(is_placed, "a restored run must be from one insertion, and to one")?;
                self.check_edits(&[run.cut])
            }
            Edit::Suggest(it) => {
                let is_over_text = self.is_text(it.first) && self.is_text(it.last);
                require(it.was.is_empty() || is_over_text, "a suggestion can replace only text")?;
                require(
                    it.replaces.is_none_or(|op| self.suggested(op).is_some()),
                    "a suggestion can reword only a suggestion",
                )
            }
            Edit::Answer(it) => {
                let is_linked = self.suggested(it.suggestion).is_some()
                    && it.settles.iter().all(|&op| self.answer(op).is_some());
                require(is_linked, "an answer must name a suggestion, and settle only answers")?;
                self.check_edits(&it.edits)
            }
            Edit::Rely(op) => require(self.answer(*op).is_some(), "expected a link to an answer"),
            Edit::Seen { tips, .. } => self.check_edits(tips),
            Edit::Mark { at, sides: edits } | Edit::Choose { at, marks: edits, .. } => {
                require(self.is_text(*at), "a mark or a choice must be anchored in text")?;
                self.check_edits(edits)
            }
            Edit::Format(format) => {
                let is_format =
                    |op| matches!(self.piece(op).effect(), Effect::Edit(Edit::Format(_)));
                require(format.replaces.is_none_or(is_format), "a format can replace only a format")
            }
            Edit::Set { setting, replaces } => {
                let is_set = |op| matches!(self.piece(op).effect(), Effect::Edit(Edit::Set { .. }));
                require(replaces.is_none_or(is_set), "a setting can replace only a setting")?;
                self.check_setting(setting)
            }
        }
    }

    fn check_setting(&self, setting: &Setting) -> Result<(), Malformed> {
        match *setting {
            Setting::Title(_) | Setting::Hub(..) | Setting::MovedTo(_) => Ok(()),
            Setting::RemovalLost(..) | Setting::GivenUp(_) => Ok(()),
            Setting::WithheldHub(_) | Setting::ExposedHub(..) | Setting::ExposedHubOnLink(..) => {
                Ok(())
            }
            Setting::MovedFrom(_) | Setting::Waived(..) | Setting::HubOnLink(..) => Ok(()),
            Setting::Transcribed(ref record) => require(
                record.size_bytes() <= limits::TRANSCRIPTION_BYTES,
                "a transcription is too long",
            ),
            Setting::PersonName(_, ref name) => require(
                !name.is_empty() && !name.contains(char::is_control),
                "a person's name must be one line of text",
            ),
            Setting::KeyCard(ref card) => card.check_form(),
            Setting::Exhibit { ref attachment, .. } => attachment.check_size(),
            Setting::Unfinished(_, None) => Ok(()),
            Setting::DocumentName(document, _)
            | Setting::DocumentDeleted(document, _)
            | Setting::Unfinished(_, Some(document)) => {
                let is_document =
                    matches!(self.piece(document).effect(), Effect::NewDocument { .. });
                require(is_document, "expected a link to a document")
            }
            Setting::Version(..) | Setting::ProvenVersion(_) => Ok(()),
            Setting::Remark(remark, _) | Setting::ClaimedAuthor(remark, _) => {
                self.check_remark(remark)
            }
            Setting::Resolved(comment, _) => self.check_comment(comment),
        }
    }

    fn check_edits(&self, ops: &[Op]) -> Result<(), Malformed> {
        require(ops.iter().all(|&op| self.entry_of(op).is_none()), "expected a link to an edit")
    }

    fn check_remark(&self, op: Op) -> Result<(), Malformed> {
        match self.piece(op).effect() {
            Effect::Edit(Edit::Reply { .. }) => Ok(()),
            _ => self.check_comment(op),
        }
    }

    fn check_comment(&self, op: Op) -> Result<(), Malformed> {
        let is_comment = matches!(self.piece(op).effect(), Effect::Edit(Edit::Comment { .. }));
        require(is_comment, "expected a link to a comment")
    }

    fn is_within_one_insertion(&self, chars: &std::ops::Range<Char>) -> bool {
        !chars.is_empty()
            && self.is_text(chars.start)
            && chars.end <= self.origin(chars.start).1.end
    }

    pub(crate) fn is_text(&self, char: Char) -> bool {
        !matches!(self.piece(self.origin(char).0).effect(), Effect::NewDocument { .. })
    }
}
