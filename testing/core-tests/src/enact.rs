//! Turns a history in the scenario form into real signed operations.
//!
//! The engine gives each author two logs, and has an operation name the grants and permission heads
//! that it relies on. The scenario form has one `prev` and leaves the rest implicit. The links
//! supplied here add nothing to any operation's past, so the outcome must be the same.
//!
//! The scenario form has no limits either. Links that are too many for one operation are handed to
//! unlabelled edits by the creator just before it, which nothing else links and which change no verdict.
//!
//! What the engine refuses as malformed is listed, and so is all that links it, which cannot be signed.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use tideline_core::{
    After, Deed, Dossier, Draft, Edit, Founding, Key, Links, Malformed, Op, Refusal, Role, Signer,
    graph::Graph, limits,
};
use tideline_model::scenario::{self, Act, History, Label, Name, Operation};

use crate::signer_named;

const CREATE: Op = Op(0);

/// Chooses the content of an edit, given what it links. It may refer only to their history.
pub type Content<'a> = dyn FnMut(&Graph, &[Op]) -> Edit + 'a;

/// A history that has been signed.
pub struct Enactment {
    /// A replica with every operation, and the signature on each.
    pub dossier: Dossier,
    /// The operation that each label stands for, in listed order.
    pub labels: Vec<(Label, Op)>,
    /// The labels that stand for none, in listed order.
    pub refused: Vec<Label>,
    /// Everyone who signs or is named.
    pub cast: Cast,
    signed: BTreeMap<Label, Signed>,
}

/// People by key.
#[derive(Default)]
pub struct Cast {
    keys: BTreeMap<Name, Key>,
    people: BTreeMap<Key, (Name, Signer)>,
}

/// What later operations need to know of one that they link.
struct Signed {
    op: Op,
    logs: Logs,
    /// The heads of the permission operations among it and its past.
    basis: Vec<Op>,
}

/// The last operation of each log, on one branch of an author's `prev` links.
#[derive(Clone, Default)]
struct Logs {
    edit: Option<Op>,
    basis_of_edit: Vec<Op>,
    permission: Option<Op>,
}

impl Cast {
    fn key(&mut self, name: &str) -> Key {
        *self.keys.entry(name.to_owned()).or_insert_with(|| {
            let signer = signer_named(name);
            self.people.entry(signer.key()).or_insert((name.to_owned(), signer)).1.key()
        })
    }

    /// What the history calls one of its people.
    pub fn name(&self, key: Key) -> Name {
        self.people[&key].0.clone()
    }
}

impl Enactment {
    /// Signs a history in which each edit makes a document, as that needs no anchor.
    pub fn new(history: &History, salt: [u8; 32]) -> Result<Self> {
        let mut content =
            |graph: &Graph, _: &[Op]| Edit::NewDocument { name: graph.end().0.to_string() };
        Self::with_content(history, salt, &mut content)
    }

    /// Signs a history. The salt changes every id, and so every tie of rank.
    pub fn with_content(history: &History, salt: [u8; 32], content: &mut Content) -> Result<Self> {
        let (create, rest) = history.operations.split_first().context("the history is empty")?;
        let blame = |operation: &Operation| format!("operation {:?}", operation.id);
        let mut enactment = Self::create(create, salt).with_context(|| blame(create))?;
        let mut refused = BTreeSet::new();
        for operation in rest {
            let is_new =
                !enactment.signed.contains_key(&operation.id) && !refused.contains(&operation.id);
            ensure!(is_new, "two operations are labelled {:?}", operation.id);
            let signing = match operation.links().any(|link| refused.contains(link)) {
                true => Err(malformed("an ancestor is malformed")),
                false => enactment.sign(operation, content),
            };
            match signing {
                Err(error) if matches!(error.downcast_ref(), Some(Refusal::Malformed(_))) => {
                    refused.insert(&operation.id);
                    enactment.refused.push(operation.id.clone());
                }
                other => other.with_context(|| blame(operation))?,
            }
        }
        Ok(enactment)
    }

    fn create(create: &Operation, salt: [u8; 32]) -> Result<Self> {
        let Act::Create(founding) = &create.act else {
            bail!("a history must start with a create")
        };
        ensure!(create.links().next().is_none(), "a create has no links");
        let scenario::Founding { admins, trustees, quorum } =
            founding.clone().with_defaults(&create.by);
        ensure!(admins[0] == create.by, "the creator must be the first admin");
        let mut cast = Cast::default();
        let [admins, trustees] =
            [admins, trustees].map(|names| names.iter().map(|name| cast.key(name)).collect());
        let founding = Founding { salt, admins, trustees, quorum: quorum.try_into()? };
        let dossier = Dossier::create(founding, &signer_named(&create.by), 0)?;
        let logs = Logs { permission: Some(CREATE), ..Logs::default() };
        let signed = [(create.id.clone(), Signed { op: CREATE, logs, basis: vec![CREATE] })].into();
        Ok(Self {
            dossier,
            labels: vec![(create.id.clone(), CREATE)],
            refused: Vec::new(),
            cast,
            signed,
        })
    }

    fn sign(&mut self, operation: &Operation, content: &mut Content) -> Result<()> {
        let author = self.cast.key(&operation.by);
        let prev = operation.prev.as_ref().map(|prev| self.logs_of(prev, author));
        let mut logs = prev.transpose()?.unwrap_or_default();
        let linked = operation.links().map(|label| self.find(label)).collect::<Result<Vec<_>>>()?;
        let mut links = BTreeSet::from_iter(linked.iter().map(|link| link.op));
        let mut basis = heads(self.dossier.graph(), linked.iter().flat_map(|link| &link.basis));
        let deed = self.deed(&operation.act)?;
        // An edit must itself name the permission operations by which it has seen its author revoked.
        let graph = self.dossier.graph();
        let revocations = graph.ledger().revocations_of(author).iter().map(|&it| graph.op_of(it));
        let follows_one = |&&head: &&Op| revocations.clone().any(|it| reaches(graph, head, it));
        links.extend(basis.iter().filter(|_| deed.is_none()).filter(follows_one));
        let links = Vec::from_iter(links);

        let mut draft = self.dossier.draft();
        let mut after = bundle(&mut draft, &links)?;
        let mut claims = Vec::new();
        if deed.is_none() {
            claims = new_claims(draft.graph(), author, &logs, &basis);
            while claims.len() > limits::CLAIMS {
                let surplus = claims.split_off(claims.len() - limits::CLAIMS);
                logs.edit = Some(add_blank(&mut draft, author, logs.edit, &[], &surplus)?);
            }
        }
        let op = loop {
            let next = draft.graph().end();
            let op = if let Some(deed) = &deed {
                draft.deed(author, logs.permission, &basis, &after, deed)?
            } else {
                let edit = content(draft.graph(), &links);
                add_edit(&mut draft, author, logs.edit, &after, &claims, &edit)?
            };
            if op == next {
                break op;
            }
            // Two labels can describe the very same bytes, and yet one be kept and the other not. To
            // tell them apart the second also links an edit with no past but the create.
            after.push(add_filler(&mut draft, &[])?);
        };
        let people = &self.cast.people;
        let prove = |graph: &Graph, op| people[&graph.author(op)].1.prove(graph.id(op), 0);
        // Fillers keep their signatures too, so that a pack may end anywhere.
        for added in (draft.added().start.0..draft.added().end.0).map(Op) {
            draft.keep_proof(added, prove(draft.graph(), added));
        }
        draft.seal(|graph, op| Some(prove(graph, op)))?.commit();

        if deed.is_some() {
            logs.permission = Some(op);
            basis = vec![op];
        } else {
            logs.edit = Some(op);
            logs.basis_of_edit = basis.clone();
        }
        self.labels.push((operation.id.clone(), op));
        self.signed.insert(operation.id.clone(), Signed { op, logs, basis });
        Ok(())
    }

    /// What a permission operation does. An edit has no deed.
    fn deed(&mut self, act: &Act) -> Result<Option<Deed>> {
        Ok(Some(match act {
            Act::Create(_) => return Err(malformed("a history has only one create")),
            Act::Edit => return Ok(None),
            Act::Grant { who, role, waives } => {
                // A waiver is no link, so it may name what was refused, which closes no seat anyway.
                let waived = waives.iter().filter_map(|label| self.signed.get(label));
                let waives = waived.map(|it| self.dossier.graph().id(it.op)).collect();
                Deed::WaivingGrant(self.cast.key(who), Role::ALL[*role as usize], waives)
            }
            Act::Charter(charter) => Deed::Charter {
                follows: self.permission(&charter.follows)?,
                upholds: self.permissions(&charter.upholds)?,
                drops: self.permissions(&charter.drops)?,
                trustees: charter.trustees.iter().map(|name| self.cast.key(name)).collect(),
                quorum: charter.quorum.try_into().unwrap_or(u32::MAX),
            },
            Act::Endorse { motion } => Deed::Endorse(self.permission(motion)?),
            Act::Revoke { who, keep } => {
                let who = self.cast.key(who);
                let mut kept = BTreeSet::new();
                for last in keep {
                    let logs = self.logs_of(last, who)?;
                    kept.extend(logs.edit.into_iter().chain(logs.permission));
                }
                let graph = self.dossier.graph();
                // What another kept operation reaches by `prev` is kept without being named.
                let is_too_wide = kept.len() > limits::LINKS;
                let kept =
                    if is_too_wide { graph.cut_of(kept).tips(graph) } else { Vec::from_iter(kept) };
                Deed::Revoke(who, kept)
            }
        }))
    }

    fn find(&self, label: &str) -> Result<&Signed> {
        self.signed
            .get(label)
            .with_context(|| format!("no earlier operation is labelled {label:?}"))
    }

    /// The operation behind a link that the format allows only to a permission operation.
    fn permission(&self, label: &str) -> Result<Op> {
        let op = self.find(label)?.op;
        let entry = self.dossier.graph().entry_of(op);
        entry.map(|_| op).ok_or_else(|| malformed("this link cannot be to an edit"))
    }

    fn permissions(&self, labels: &[Label]) -> Result<Vec<Op>> {
        BTreeSet::from_iter(labels).into_iter().map(|label| self.permission(label)).collect()
    }

    fn logs_of(&self, label: &str, author: Key) -> Result<Logs> {
        let signed = self.find(label)?;
        let is_theirs = self.dossier.graph().author(signed.op) == author;
        is_theirs
            .then(|| signed.logs.clone())
            .ok_or_else(|| malformed("this link is to another's log"))
    }
}

/// The refusal of an operation that the format has no way to write.
fn malformed(rule: &'static str) -> anyhow::Error {
    Refusal::Malformed(Malformed::Invalid(rule)).into()
}

/// Whether one permission operation is another, or has it in its past.
fn reaches(graph: &Graph, later: Op, earlier: Op) -> bool {
    let entries = graph.entry_of(earlier).zip(graph.entry_of(later));
    later == earlier
        || entries.is_some_and(|(earlier, later)| graph.ledger().in_past(earlier, later))
}

fn heads<'a>(graph: &Graph, permissions: impl Iterator<Item = &'a Op>) -> Vec<Op> {
    let heads = graph.ledger().heads(permissions.filter_map(|&op| graph.entry_of(op)));
    heads.into_iter().map(|head| graph.op_of(head)).collect()
}

/// The grants of editor or admin to an edit's author that are in its past and not in that of its `prev`, by id.
fn new_claims(graph: &Graph, author: Key, logs: &Logs, basis: &[Op]) -> Vec<Op> {
    let seats = graph.ledger().seats_of(author).iter().filter(|seat| seat.role >= Role::Editor);
    let grants = seats.map(|seat| graph.op_of(seat.grant));
    let saw = |basis: &[Op], grant| basis.iter().any(|&head| reaches(graph, head, grant));
    let is_new = |&grant: &Op| saw(basis, grant) && !saw(&logs.basis_of_edit, grant);
    let mut claims = Vec::from_iter(grants.filter(is_new));
    claims.sort_unstable_by_key(|&grant| graph.id(grant));
    claims
}

/// An `after` that reaches all of `links` and has room for one more.
fn bundle(draft: &mut Draft, links: &[Op]) -> Result<Vec<Op>> {
    if links.len() < limits::LINKS {
        return Ok(links.to_vec());
    }
    links.chunks(limits::LINKS).map(|some| add_filler(draft, some)).collect()
}

fn add_edit(
    draft: &mut Draft,
    author: Key,
    prev: Option<Op>,
    after: &[Op],
    claims: &[Op],
    edit: &Edit,
) -> Result<Op> {
    let after = Vec::from_iter(after.iter().copied().filter(|&op| Some(op) != prev));
    Ok(draft.edit(Links { author, prev, after: After::unsalted(&after), claims }, edit)?)
}

/// Adds a blank edit by the creator, on a branch of its own.
fn add_filler(draft: &mut Draft, after: &[Op]) -> Result<Op> {
    add_blank(draft, draft.graph().author(CREATE), None, after, &[CREATE])
}

/// Adds an edit that is unlike any other, and is there only for its links.
fn add_blank(
    draft: &mut Draft,
    author: Key,
    prev: Option<Op>,
    after: &[Op],
    claims: &[Op],
) -> Result<Op> {
    let edit = Edit::NewDocument { name: format!("filler {}", draft.graph().end().0) };
    add_edit(draft, author, prev, after, claims, &edit)
}
