//! A dossier in which honest people work and one attacks. The honest part grows with the scale too,
//! since some costs are the product of the attacker's bytes and everyone else's.

use anyhow::{Context, Result};
use tideline_core::{
    Act, ActError, Anchor, Author, Char, Dossier, Edit, Founding, Key, Op, OpId, Refusal, Role,
    Signer, View, graph::Cut,
};

use crate::{
    attack::Attack,
    program::{Attacker, Program, unroll},
};

/// The name of the honest people's document.
pub const STORY: &str = "story";
/// Beyond these a program takes too long to try, and smaller ones show the same growth.
const STEPS_PER_SCALE: usize = 12;
const SIZE_PER_SCALE: u64 = 6 << 10;

/// The people of every history.
#[derive(Clone, Copy)]
pub enum Person {
    /// The founder, whose peer is measured.
    Victim,
    /// An admin who is appointed after the honest writing.
    Deputy,
    /// The editor who does that writing.
    Colleague,
    /// An editor who is removed after the attack, and so may read it.
    Leaver,
    Attacker,
}

impl Person {
    pub const HONEST: [Self; 4] = [Self::Victim, Self::Deputy, Self::Colleague, Self::Leaver];

    pub fn seed(self) -> [u8; 32] {
        [self as u8 + 1; 32]
    }

    pub fn signer(self) -> Signer {
        Signer::from_seed(self.seed())
    }

    pub fn key(self) -> Key {
        self.signer().key()
    }
}

/// Signed operations, as they would arrive.
pub struct History {
    /// The replica in which they were signed.
    pub dossier: Dossier,
    pub packs: Vec<Vec<u8>>,
    /// How many of the packs came before the attack.
    pub peaceful_packs: usize,
    /// The id of the honest people's document.
    pub story: OpId,
    /// The id of the attack's last operation, or failing that of the last before it.
    pub last_attack: OpId,
    packed: Cut,
}

impl History {
    /// Runs a program, unless it is too large.
    pub fn of(program: &Program, scale: usize) -> Result<Option<Self>> {
        if unroll(&program.steps, scale).nth(scale * STEPS_PER_SCALE).is_some() {
            return Ok(None);
        }
        let mut history = Self::peaceful(program.attacker, scale)?;
        let mut attack = Attack::new(&history.dossier, scale);
        let start = history.dossier.graph().end();
        if matches!(program.attacker, Attacker::RemovedEditor | Attacker::RemovedAdmin) {
            history.remove(Person::Victim, Person::Attacker, None)?;
        }
        let mut steps = unroll(&program.steps, scale).peekable();
        let mut size = 0;
        while steps.peek().is_some() {
            size += attack.sign_batch(&mut history.dossier, &mut steps)?;
            if size > scale as u64 * SIZE_PER_SCALE {
                return Ok(None);
            }
            history.pack()?;
        }
        let graph = history.dossier.graph();
        history.last_attack = graph.id(Op(graph.end().0 - 1));
        if program.attacker == Attacker::RevokedSince {
            // The attacker's first edit came just before the deputy's appointment.
            history.remove(Person::Deputy, Person::Attacker, Some(Op(start.0 - 2)))?;
        }
        history.remove(Person::Victim, Person::Leaver, None)?;
        Ok(Some(history))
    }

    /// What its authors are charged for it.
    pub fn size(&self) -> u64 {
        let graph = self.dossier.graph();
        graph.pieces(Op(0)..graph.end()).map(|piece| piece.size()).sum()
    }

    /// The bytes of its packs, before any compression.
    pub fn sent_bytes(&self) -> u64 {
        self.packs.iter().map(|pack| pack.len() as u64).sum()
    }

    fn peaceful(attacker: Attacker, scale: usize) -> Result<Self> {
        let founding = Founding::sole(Person::Victim.key(), [7; 32]);
        let dossier = Dossier::create(founding, &Person::Victim.signer(), 0)?;
        let (id, packs, packed) = (dossier.id(), Vec::new(), Cut::default());
        let mut history =
            Self { dossier, packs, peaceful_packs: 0, story: id, last_attack: id, packed };
        let role = match attacker {
            Attacker::Reader => Role::Reader,
            Attacker::Editor | Attacker::RemovedEditor | Attacker::RevokedSince => Role::Editor,
            Attacker::Admin | Attacker::RemovedAdmin => Role::Admin,
        };
        history.appoint(Person::Colleague, Role::Editor)?;
        history.appoint(Person::Leaver, Role::Editor)?;
        history.appoint(Person::Attacker, role)?;
        let root = history.sign(Person::Colleague, |author| write_story(author, scale))?;
        history.story = history.dossier.now().document(STORY).context("the story")?.id;
        if role > Role::Reader {
            history.sign(Person::Attacker, |author| author.insert(Anchor::after(root), "!"))?;
        }
        history.appoint(Person::Deputy, Role::Admin)?;
        history.peaceful_packs = history.packs.len();
        Ok(history)
    }

    fn appoint(&mut self, who: Person, role: Role) -> Result<()> {
        self.act(Person::Victim, |view| view.plan_grant(Person::Victim.key(), who.key(), role))
    }

    fn remove(&mut self, by: Person, who: Person, since: Option<Op>) -> Result<()> {
        self.act(by, |view| view.plan_removal(by.key(), who.key(), since))
    }

    fn act(&mut self, by: Person, plan: impl FnOnce(&View) -> Result<Act, ActError>) -> Result<()> {
        let act = plan(&self.dossier.now())?;
        self.sign(by, |author| author.act(&act)).map(drop)
    }

    fn sign<T>(
        &mut self,
        by: Person,
        write: impl FnOnce(&mut Author) -> Result<T, Refusal>,
    ) -> Result<T> {
        let signer = by.signer();
        let mut author = self.dossier.author(&signer, 0);
        let written = write(&mut author)?;
        author.seal()?.commit();
        self.pack()?;
        Ok(written)
    }

    fn pack(&mut self) -> Result<()> {
        let graph = self.dossier.graph();
        self.packs.extend(graph.packs(&mut self.packed, &graph.whole())?);
        Ok(())
    }
}

/// A paste, with keystrokes and comments scattered through it. Returns the document's root.
fn write_story(author: &mut Author, scale: usize) -> Result<Char, Refusal> {
    let root = author.new_document(STORY)?;
    let paste = author.insert(Anchor::after(root), &"The tide is out. ".repeat(scale / 2))?;
    let chars = root + 1..author.graph().chars_of(paste).end;
    for char in chars.clone().step_by(8) {
        author.insert(Anchor::before(char), "~")?;
    }
    for first in chars.step_by(64) {
        author.edit(&Edit::Comment {
            claimed_at_s: None,
            first,
            last: first,
            text: "Source?".into(),
        })?;
    }
    Ok(root)
}
