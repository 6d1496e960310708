//! Signing what a program says, with links that no honest author would choose.

use std::collections::BTreeMap;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    After, Anchor, Attachment, Attribute, Char, Deed, Digest, Dossier, Draft, Edit, Format, Growth,
    Key, Links, Op, Role, Setting, Signer,
    graph::{Effect, Graph},
    limits,
};

use crate::{
    history::Person,
    program::{EXHIBIT, Pick, Step, Subject},
};

/// A batch ends at about this size, even if the program does not end it.
const BATCH_SIZE: u64 = 1 << 20;

/// The attacker, or a puppet of theirs.
struct Identity {
    signer: Signer,
    /// The `prev` of their next edit.
    last_edit: Option<Op>,
    /// The `prev` of their next permission operation.
    last_permission: Option<Op>,
    edits: Vec<Op>,
    permissions: Vec<Op>,
    /// The grant that first named them.
    first_grant: Op,
    /// The grants that their next edit claims.
    unclaimed: Vec<Op>,
}

/// An attack in progress. Each list begins with what honest people made.
pub struct Attack {
    scale: usize,
    picker: Picker,
    people: Vec<Identity>,
    index_of_key: BTreeMap<Key, usize>,
    /// The index of the person who is signing.
    signing: usize,
    documents: Vec<Op>,
    comments: Vec<Op>,
    remarks: Vec<Op>,
    settings: Vec<Op>,
    formats: Vec<Op>,
    permissions: Vec<Op>,
    charters: Vec<Op>,
    /// The permission operation that the next one has seen.
    basis: Op,
    after: Vec<Op>,
}

impl Attack {
    /// Begins an attack by someone who has seen all of `dossier`, and will see nothing later.
    pub fn new(dossier: &Dossier, scale: usize) -> Self {
        let (view, graph, key) = (dossier.now(), dossier.graph(), Person::Attacker.key());
        let edits = (0..graph.end().0).map(Op).filter(|&op| graph.author(op) == key);
        let grant = graph.op_of(view.ledger().seats_of(key)[0].grant);
        let mut attacker = Identity::new(Person::Attacker.signer(), grant);
        attacker.edits.extend(edits);
        attacker.last_edit = attacker.edits.last().copied();
        let permissions = Vec::from_iter(view.ledger().entries().map(|entry| graph.op_of(entry)));
        let comments = Vec::from_iter(view.threads().iter().map(|thread| thread.op));
        Self {
            scale,
            picker: Picker { dice: ChaCha8Rng::seed_from_u64(0), turn: 0 },
            people: vec![attacker],
            index_of_key: BTreeMap::from([(key, 0)]),
            signing: 0,
            documents: view.documents().iter().map(|document| document.op).collect(),
            remarks: comments.clone(),
            comments,
            settings: Vec::new(),
            formats: Vec::new(),
            basis: permissions[permissions.len() - 1],
            permissions,
            charters: vec![Op(0)],
            after: Vec::new(),
        }
    }

    /// Signs steps up to the end of a pack, and returns their size.
    pub fn sign_batch<'a>(
        &mut self,
        dossier: &mut Dossier,
        steps: &mut impl Iterator<Item = &'a Step>,
    ) -> Result<u64> {
        let (mut draft, mut size) = (dossier.draft(), 0);
        while size < BATCH_SIZE
            && let Some(step) = steps.next().filter(|&step| *step != Step::Send)
        {
            let start = draft.graph().end();
            self.take(step, &mut draft);
            let graph = draft.graph();
            size += graph.pieces(start..graph.end()).map(|piece| piece.size()).sum::<u64>();
        }
        // A revocation carries the signatures of what it links, which may be honest people's.
        let prove = |graph: &Graph, op| {
            let author = graph.author(op);
            let signer = match self.index_of_key.get(&author) {
                Some(&index) => &self.people[index].signer,
                None => &Person::HONEST.into_iter().find(|it| it.key() == author)?.signer(),
            };
            Some(signer.prove(graph.id(op), 0))
        };
        draft.seal(prove)?.commit();
        Ok(size)
    }

    /// Returns `None` if the step is malformed, or there is nothing for it to refer to.
    fn take(&mut self, step: &Step, draft: &mut Draft) -> Option<()> {
        let (graph, picker) = (draft.graph(), &mut self.picker);
        let person = &mut self.people[self.signing];
        match *step {
            Step::Repeat(..) | Step::Send => {}
            Step::Become(who) => self.signing = picker.index(who, self.people.len())?,
            Step::Fork(from) => person.last_edit = Some(picker.among(from, &person.edits)?),
            Step::ForkPermissions(from) => {
                person.last_permission = picker.among(from, &person.permissions);
                self.basis = person.first_grant;
            }
            Step::Link(which, amount) => {
                let ops = (0..amount.at(self.scale).min(limits::LINKS))
                    .filter_map(|_| picker.index(which, graph.end().0 as usize));
                self.after = ops.map(|op| Op(op as u32)).collect();
                self.after.sort_unstable();
                self.after.dedup();
            }
            Step::Grant(..) | Step::Revoke(..) | Step::Charter(..) | Step::Endorse(_) => {
                self.sign_deed(step, draft)?
            }
            Step::Type(place, length) => {
                let anchor = Anchor::after(picker.char(place, graph)?);
                let text = self.letters(length.at(self.scale).min(self.scale));
                self.sign_edit(draft, |draft, links| draft.type_text(links, anchor, &text).ok())?;
            }
            _ => {
                let edit = self.edit(step, graph)?;
                self.sign_edit(draft, |draft, links| draft.edit(links, &edit).ok())?;
            }
        }
        Some(())
    }

    fn edit(&mut self, step: &Step, graph: &Graph) -> Option<Edit> {
        let picker = &mut self.picker;
        Some(match *step {
            Step::Paste(place, length) => Edit::Insert {
                anchor: Anchor::before(picker.char(place, graph)?),
                text: self.letters(length.at(self.scale).min(limits::INSERT_BYTES)),
            },
            Step::Erase(place) => {
                let char = picker.char(place, graph)?;
                Edit::Delete { ranges: Vec::from_iter(Some(char..char + 1)) }
            }
            Step::Delete(place, count) => {
                let count = count.at(self.scale).min(limits::DELETE_RANGES);
                let chars = (0..count).filter_map(|_| picker.char(place, graph));
                Edit::Delete { ranges: chars.map(|char| graph.origin(char).1).collect() }
            }
            Step::Settle(which, count) => {
                let edits = &self.people[self.signing].edits;
                let count = count.at(self.scale).min(limits::SIDES);
                let linked = (0..count).filter_map(|_| picker.among(which, edits)).collect();
                let at = picker.char(which, graph)?;
                match edits.len() % 3 {
                    0 => Edit::Seen { tips: linked, forgotten: Vec::new() },
                    1 => Edit::Mark { at, sides: linked },
                    _ => Edit::Choose { at, marks: linked, text: Default::default() },
                }
            }
            Step::Document(namesake) => Edit::NewDocument { name: self.name(namesake, graph)? },
            Step::Comment(first, last) => Edit::Comment {
                claimed_at_s: None,
                first: picker.char(first, graph)?,
                last: picker.char(last, graph)?,
                text: self.letters(4),
            },
            Step::Format(first, last, replaces) => Edit::Format(Format {
                first: picker.char(first, graph)?,
                last: picker.char(last, graph)?,
                growth: Growth::Until(picker.char(Pick::Random, graph)?),
                attribute: Attribute::LINK,
                replaces: picker.among(replaces, &self.formats),
                value: self.letters(4),
            }),
            Step::Reply(to) => Edit::Reply {
                claimed_at_s: None,
                to: picker.among(to, &self.remarks)?,
                text: self.letters(4),
            },
            Step::Set(subject, replaces) => Edit::Set {
                replaces: replaces.and_then(|pick| picker.among(pick, &self.settings)),
                setting: self.setting(subject)?,
            },
            _ => return None,
        })
    }

    fn setting(&mut self, subject: Subject) -> Option<Setting> {
        let name = self.letters(4);
        let picker = &mut self.picker;
        Some(match subject {
            Subject::Title => Setting::Title(name),
            Subject::PersonName(who) => {
                let people = [Person::Colleague, Person::Victim, Person::Attacker];
                Setting::PersonName(picker.among(who, &people)?.key(), name)
            }
            Subject::DocumentName(which) => {
                Setting::DocumentName(picker.among(which, &self.documents)?, name)
            }
            Subject::DocumentDeleted(which, is_deleted) => {
                Setting::DocumentDeleted(picker.among(which, &self.documents)?, is_deleted)
            }
            Subject::Resolved(which) => {
                Setting::Resolved(picker.among(which, &self.comments)?, picker.dice.random())
            }
            Subject::Exhibit => {
                let (hash, key) = (Digest(picker.dice.random()), [0; 32]);
                let attachment = Box::new(Attachment { hash, key, size_bytes: 1 });
                Setting::Exhibit { attachment, name: EXHIBIT.into(), is_deleted: false }
            }
        })
    }

    fn name(&mut self, namesake: Option<Pick>, graph: &Graph) -> Option<String> {
        let Some(pick) = namesake else { return Some(self.letters(8)) };
        match graph.piece(self.picker.among(pick, &self.documents)?).effect() {
            Effect::NewDocument { name, .. } => Some(name.into()),
            _ => None,
        }
    }

    /// Random, so that forks from one place differ.
    fn letters(&mut self, count: usize) -> String {
        (0..count).map(|_| self.picker.dice.random_range('a'..='z')).collect()
    }

    fn sign_edit(
        &mut self,
        draft: &mut Draft,
        sign: impl FnOnce(&mut Draft, Links) -> Option<Op>,
    ) -> Option<()> {
        let person = &mut self.people[self.signing];
        person.unclaimed.truncate(limits::CLAIMS);
        person.unclaimed.sort_unstable_by_key(|&grant| draft.graph().id(grant));
        let after = After::unsalted(&self.after);
        let (author, prev) = (person.signer.key(), person.last_edit);
        let op = sign(draft, Links { author, prev, after, claims: &person.unclaimed })?;
        person.unclaimed.clear();
        person.last_edit = Some(op);
        person.edits.push(op);
        match draft.graph().piece(op).effect() {
            Effect::NewDocument { .. } => self.documents.push(op),
            Effect::Edit(Edit::Comment { .. }) => {
                self.comments.push(op);
                self.remarks.push(op);
            }
            Effect::Edit(Edit::Reply { .. }) => self.remarks.push(op),
            Effect::Edit(Edit::Set { .. }) => self.settings.push(op),
            Effect::Edit(Edit::Format(_)) => self.formats.push(op),
            _ => {}
        }
        Some(())
    }

    fn sign_deed(&mut self, step: &Step, draft: &mut Draft) -> Option<()> {
        let (picker, people) = (&mut self.picker, &self.people);
        let mut puppet = None;
        let deed = match *step {
            Step::Grant(who, is_admin) => {
                let signer = match who {
                    Some(who) => &people[picker.index(who, people.len())?].signer,
                    None => puppet.insert(Signer::from_seed(picker.dice.random())),
                };
                Deed::Grant(signer.key(), if is_admin { Role::Admin } else { Role::Editor })
            }
            Step::Revoke(who, keep) => match people.get(picker.index(who, people.len() + 1)?) {
                Some(person) => {
                    let keep = keep.and_then(|pick| picker.among(pick, &person.edits));
                    Deed::Revoke(person.signer.key(), Vec::from_iter(keep))
                }
                None => Deed::Revoke(Person::Deputy.key(), Vec::new()),
            },
            Step::Charter(follows, upholds) => Deed::Charter {
                follows: picker.among(follows, &self.charters)?,
                trustees: vec![people[self.signing].signer.key()],
                quorum: 1,
                drops: Vec::new(),
                upholds: Vec::from_iter(upholds.and_then(|it| picker.among(it, &self.permissions))),
            },
            Step::Endorse(motion) => Deed::Endorse(picker.among(motion, &self.permissions)?),
            _ => return None,
        };
        let person = &mut self.people[self.signing];
        let mut basis = vec![self.basis, person.first_grant];
        basis.dedup();
        let (author, prev) = (person.signer.key(), person.last_permission);
        let op = draft.deed(author, prev, &basis, &self.after, &deed).ok()?;
        person.last_permission = Some(op);
        person.permissions.push(op);
        self.permissions.push(op);
        self.charters.extend(matches!(deed, Deed::Charter { .. }).then_some(op));
        self.basis = op;
        if let Some(signer) = puppet {
            self.index_of_key.insert(signer.key(), self.people.len());
            self.people.push(Identity::new(signer, op));
        } else if let Deed::Grant(who, _) = deed {
            let unclaimed = &mut self.people[self.index_of_key[&who]].unclaimed;
            if !unclaimed.contains(&op) {
                unclaimed.push(op);
            }
        }
        Some(())
    }
}

impl Identity {
    fn new(signer: Signer, grant: Op) -> Self {
        Self {
            signer,
            last_edit: None,
            last_permission: None,
            edits: Vec::new(),
            permissions: Vec::new(),
            first_grant: grant,
            unclaimed: vec![grant],
        }
    }
}

/// Carries out picks, the same way each time that a program is run.
struct Picker {
    dice: ChaCha8Rng,
    turn: usize,
}

impl Picker {
    fn index(&mut self, pick: Pick, count: usize) -> Option<usize> {
        let last = count.checked_sub(1)?;
        Some(match pick {
            Pick::First => 0,
            Pick::Last => last,
            Pick::Random => self.dice.random_range(0..count),
            Pick::Next => {
                self.turn += 1;
                self.turn % count
            }
        })
    }

    fn among<T: Copy>(&mut self, pick: Pick, choices: &[T]) -> Option<T> {
        self.index(pick, choices.len()).map(|index| choices[index])
    }

    /// Any character but the root of the honest people's document.
    fn char(&mut self, pick: Pick, graph: &Graph) -> Option<Char> {
        self.index(pick, graph.char_count() as usize - 1).map(|index| index as Char + 1)
    }
}
