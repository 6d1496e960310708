//! One person does one thing, knowing only their own view.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use tideline_core::{Act, ActError, Author, Char, Edit, Key, Op, Refusal, Role, View, graph::Cut};

use super::World;

impl World {
    /// Lets `who` sign operations on their view, or on `base` if they backdate. Nothing checks that
    /// these will count. They are added to the signer's view.
    pub fn sign<T>(
        &mut self,
        who: Key,
        base: Option<&Cut>,
        write: impl FnOnce(&mut Author) -> Result<T, Refusal>,
    ) -> Result<T> {
        let base = self.base(who, base)?.clone();
        // A revocation links only signed operations, and must not look beyond the view for them.
        self.prove(&base)?;
        let links = self.seen(&base).next_links(who);
        let (_, signer) = self.keyring.person(who)?;
        let mut author = self.dossier.author_on(links, signer, self.keyring.clock_s);
        let written = write(&mut author)?;
        let added = author.seal()?.commit().added;
        let mut view = self.graph().cut_of((added.start.0..added.end.0).map(Op));
        view.merge(&base);
        self.deliver(&view, &[who]);
        Ok(written)
    }

    /// Signs the act that `plan` finds on the view of `who` or on `base`, and returns its first
    /// operation.
    pub fn act(
        &mut self,
        who: Key,
        base: Option<&Cut>,
        plan: impl FnOnce(&View) -> Result<Act, ActError>,
    ) -> Result<Op> {
        let act = plan(&self.seen(self.base(who, base)?))?;
        let op = self.sign(who, base, |author| author.act(&act))?.context("the act is empty")?;
        Ok(self.hold(who, op))
    }

    /// Gives someone a role.
    pub fn grant(&mut self, by: Key, who: Key, role: Role) -> Result<Op> {
        self.act(by, None, |view| view.plan_grant(by, who, role))
    }

    /// Removes someone.
    pub fn revoke(&mut self, by: Key, who: Key) -> Result<Op> {
        self.act(by, None, |view| view.plan_removal(by, who, None))
    }

    /// Confirms someone's removal.
    pub fn confirm(&mut self, by: Key, who: Key) -> Result<Op> {
        self.act(by, None, |view| view.plan_confirmation(by, who))
    }

    /// Inserts `text` in one edit, and returns its characters. `position` is given the characters
    /// that the author sees, and says how many of them come first.
    pub fn insert(
        &mut self,
        who: Key,
        base: Option<&Cut>,
        text: &str,
        position: impl FnOnce(&[Char]) -> Result<usize>,
    ) -> Result<Range<Char>> {
        let shown = self.shown(self.base(who, base)?);
        let (before, after) =
            shown.split_at_checked(position(&shown)?).context("the position is beyond the text")?;
        let left = before.last().copied().unwrap_or(self.root);
        let anchor = self.dossier.anchor_between(left, after.first().copied());
        let op = self.edit(who, base, &Edit::Insert { anchor, text: text.into() })?;
        Ok(self.graph().chars_of(op))
    }

    /// Deletes characters that were inserted together, in one edit.
    pub fn delete(&mut self, who: Key, chars: Range<Char>) -> Result<Op> {
        let (insertion, _) = self.graph().origin(chars.start);
        ensure!(self.view(who).contains(self.graph(), insertion), "{who:?} has not seen that text");
        self.edit(who, None, &Edit::Delete { ranges: vec![chars] })
    }

    /// The characters of the document that a view shows, in order.
    pub fn shown(&self, view: &Cut) -> Vec<Char> {
        self.seen(view).shown_chars(self.root).flatten().collect()
    }

    /// Signs any one edit.
    pub fn edit(&mut self, who: Key, base: Option<&Cut>, edit: &Edit) -> Result<Op> {
        let op = self.sign(who, base, |author| author.edit(edit))?;
        Ok(self.hold(who, op))
    }

    /// Someone who repeats what they did before their disk was restored makes an operation that is
    /// not new to the world, yet is new to their view.
    fn hold(&mut self, who: Key, op: Op) -> Op {
        self.deliver(&self.graph().cut_of([op]), &[who]);
        op
    }

    fn base<'a>(&'a self, who: Key, base: Option<&'a Cut>) -> Result<&'a Cut> {
        let base = base.unwrap_or_else(|| self.view(who));
        ensure!(base.contains(self.graph(), Op(0)), "{who:?} does not hold the dossier");
        Ok(base)
    }
}
