//! People for the tests that tell a story.

use anyhow::{Context, Result};
use tideline_core::{
    Act, Attribute, Change, Char, Collision, Dossier, Edit, Founding, Op, Revision, RivalFormats,
    Role, Ruling, Signer, Spans, Styling, graph::Cut,
};
use tideline_core_tests::{
    delivery::{deliver, packs},
    signer_named,
};

/// A person with a replica.
#[derive(Clone)]
pub struct Writer {
    pub dossier: Dossier,
    pub signer: Signer,
}

impl Writer {
    /// Ann and Bob, both admins, who share one document with no text.
    pub fn pair(salt: [u8; 32]) -> Result<[Self; 2]> {
        Self::team(["ann", "bob"], 2, salt)
    }

    /// People who hold one document with no text. The first so many are its founding admins.
    pub fn team<const N: usize>(
        names: [&str; N],
        admins: usize,
        salt: [u8; 32],
    ) -> Result<[Self; N]> {
        let signers = names.map(signer_named);
        let admins = signers[..admins].iter().map(Signer::key).collect();
        let founding = Founding::sole(signers[0].key(), salt);
        let signer = signers[0].clone();
        let mut first =
            Self { dossier: Dossier::create(Founding { admins, ..founding }, &signer, 0)?, signer };
        first.sign(&Edit::NewDocument { name: "notes".into() })?;
        Ok(signers.map(|signer| Self { dossier: first.dossier.clone(), signer }))
    }

    pub fn sign(&mut self, edit: &Edit) -> Result<()> {
        let mut author = self.dossier.author(&self.signer, 0);
        author.edit(edit)?;
        author.seal()?.commit();
        Ok(())
    }

    pub fn splice(&mut self, at: u32, delete: u32, insert: &str) -> Result<()> {
        let splice = self.dossier.splice(self.dossier.now().documents()[0].root, at, delete)?;
        let mut author = self.dossier.author(&self.signer, 0);
        author.replace(&splice, insert)?;
        author.seal()?.commit();
        Ok(())
    }

    pub fn root(&self) -> Char {
        self.dossier.now().documents()[0].root
    }

    /// Edits as the program does, which treats whole lines as such.
    pub fn change(&mut self, changes: &[Change], formats: &Spans, styling: Styling) -> Result<()> {
        let rewrite = self.dossier.plan_rewrite(self.root(), changes, formats, styling)?;
        let mut author = self.dossier.author(&self.signer, 0);
        author.revise(&[Revision::Rewrite(rewrite)])?;
        author.seal()?.commit();
        Ok(())
    }

    /// Each line of an ASCII text, after its style.
    pub fn lines(&self) -> Vec<String> {
        let (spans, mut slot) = (self.dossier.now().spans(self.root()), 0);
        let line = |text: &str| {
            let style =
                spans.iter().find(|it| it.0 == Attribute::PARAGRAPH && it.1.contains(&slot));
            slot += text.len() as u32 + 1;
            format!("{}: {text}", style.map_or("", |it| it.2))
        };
        self.text().split('\n').map(line).collect()
    }

    /// Whether there is a collision, an orphan, or a dispute over some line's style.
    pub fn is_marked(&self) -> bool {
        let (dossier, root, text) = (&self.dossier, self.root(), format!("\n{}", self.text()));
        let has_line =
            |it: &RivalFormats| text[it.slots.start as usize..it.slots.end as usize].contains('\n');
        !dossier.orphans(root).is_empty()
            || dossier.rival_formats(root).iter().any(has_line)
            || !dossier.collisions().is_empty()
    }

    /// Types a word a letter at a time, each after the last or each before it.
    pub fn type_word(&mut self, at: u32, word: &str, backward: bool) -> Result<()> {
        let letters = word.split_inclusive(|_| true);
        if backward {
            letters.rev().try_for_each(|letter| self.splice(at, 0, letter))
        } else {
            (at..).zip(letters).try_for_each(|(at, letter)| self.splice(at, 0, letter))
        }
    }

    /// Selects some ASCII text and types over it: the first keystroke deletes it all.
    pub fn type_over(&mut self, old: &str, new: &str) -> Result<()> {
        let at = self.text().find(old).context("no such text")? as u32;
        let (first, rest) = new.split_at(new.len().min(1));
        self.splice(at, old.len() as u32, first)?;
        self.type_word(at + 1, rest, false)
    }

    /// Rubs out some ASCII text a letter at a time, and returns where it was.
    pub fn backspace(&mut self, old: &str) -> Result<u32> {
        let at = self.text().find(old).context("no such text")? as u32;
        (at..at + old.len() as u32).rev().try_for_each(|at| self.splice(at, 1, ""))?;
        Ok(at)
    }

    /// The wordings of each collision, sorted.
    pub fn wordings(&self) -> Vec<Vec<String>> {
        let collisions = self.dossier.collisions().into_iter().map(|collision| {
            let mut texts = Vec::from_iter(collision.wordings.into_iter().map(|it| it.text));
            texts.sort();
            texts
        });
        collisions.collect()
    }

    /// Settles the first collision with this wording, or by leaving it as it is.
    pub fn choose(&mut self, text: Option<&str>) -> Result<Op> {
        let collision = self.dossier.collisions().into_iter().next().context("no collision")?;
        let find = |text| collision.wordings.iter().find(|it| it.text == text);
        let wording = text.map(|text| find(text).context("no such wording")).transpose()?;
        self.rule(&collision, wording.map_or(Ruling::MERGED, Ruling::Wording))
    }

    pub fn rule(&mut self, collision: &Collision, ruling: Ruling) -> Result<Op> {
        let choice = self.dossier.plan_choice(collision, ruling)?;
        let mut author = self.dossier.author(&self.signer, 0);
        let op = author.choose(&choice)?;
        author.seal()?.commit();
        Ok(op)
    }

    /// Settles the first collision with a text that replaces all of it.
    pub fn rewrite(&mut self, text: &str) -> Result<Op> {
        let collision = self.dossier.collisions().into_iter().next().context("no collision")?;
        let present = self.dossier.text_at(collision.root, collision.positions.clone());
        self.rule(&collision, Ruling::Changed(&[(0..present.len(), text)]))
    }

    pub fn unchoose(&mut self, choice: Op) -> Result<()> {
        let reversal = self.dossier.plan_reversal(self.signer.key(), choice).context("refused")?;
        let mut author = self.dossier.author(&self.signer, 0);
        author.reverse(&reversal)?;
        author.seal()?.commit();
        Ok(())
    }

    /// Restores all the excluded passages of a colleague.
    pub fn restore_all(&mut self, of: &Self) -> Result<()> {
        let plan = self.dossier.plan_restoration(&self.dossier.excluded_passages(of.signer.key()));
        let mut author = self.dossier.author(&self.signer, 0);
        author.restore(&plan)?;
        author.seal()?.commit();
        Ok(())
    }

    pub fn hear(&mut self, other: &Self) -> Result<()> {
        let graph = other.dossier.graph();
        deliver(&mut self.dossier, &packs(graph, &mut Cut::default(), &graph.whole()), |_, _| {})
    }

    pub fn text(&self) -> String {
        let view = self.dossier.now();
        view.text(view.documents()[0].root)
    }

    pub fn remove(&mut self, other: &Self) -> Result<()> {
        self.act(&self.dossier.now().plan_removal(self.signer.key(), other.signer.key(), None)?)
    }

    pub fn appoint(&mut self, other: &Self, role: Role) -> Result<()> {
        self.act(&self.dossier.now().plan_grant(self.signer.key(), other.signer.key(), role)?)
    }

    pub fn act(&mut self, act: &Act) -> Result<()> {
        let mut author = self.dossier.author(&self.signer, 0);
        author.act(act)?;
        author.seal()?.commit();
        Ok(())
    }
}
