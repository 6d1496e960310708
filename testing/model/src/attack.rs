//! What a removed person can try, and the honest histories that they try it on.

use std::collections::BTreeSet;

use rand::Rng;

use crate::{
    draft::{Draft, View},
    graph::CREATE,
    random,
    scenario::{Act, Charter, History, Label, Name, Operation, Role},
};

/// Keys that an attacker makes and controls. They appear in no other history.
pub const PUPPETS: [&str; 2] = ["puppet", "puppet's puppet"];

/// The admins of a quiet dossier, most senior first. The first three found it and are its trustees.
const ADMINS: [&str; 5] = ["ann", "bob", "cy", "dee", "eve"];
const FOUNDERS: usize = 3;
const QUORUM: usize = 2;
const EDITORS: [&str; 2] = ["flo", "gus"];

/// Whom a removal removes, seen from its author.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// An admin who is junior to the remover.
    Junior,
    /// An admin who is senior to the remover, but not the most senior.
    Senior,
    /// The most senior admin.
    Founder,
}

/// An honest history in which one admin was removed and everyone else carried on.
#[derive(Clone, Debug)]
pub struct Ousting {
    /// All that the honest signed.
    pub history: History,
    /// The admin who was removed.
    pub removed: Name,
}

/// Makes an [`Ousting`]. If it is `confirmed`, the others use every means that any rule offers:
/// the other trustees endorse the revocation, and the most senior who remains revokes again. If it
/// was a trustee who was removed, they then adopt a charter without them.
pub fn ousting(seed: u64, target: Target, confirmed: bool) -> Ousting {
    let mut draft = Draft::new(seed, Vec::new());
    let removed = match target {
        Target::Junior => draft.dice.random_range(1..ADMINS.len()),
        Target::Senior => draft.dice.random_range(1..ADMINS.len() - 1),
        Target::Founder => 0,
    };
    let removers = if target == Target::Junior { 0..removed } else { removed + 1..ADMINS.len() };
    let remover = ADMINS[draft.dice.random_range(removers)];
    let removed = ADMINS[removed];
    let mut staff = appoint_staff(&mut draft);
    let view = draft.everything();
    let revocation = draft.removal(removed, &view);
    let motion = draft.force(remover, &view, revocation.clone());
    staff.retain(|&name| name != removed);
    if confirmed {
        let voters = Vec::from_iter(ADMINS[..FOUNDERS].iter().filter(|&&name| name != removed));
        draft.vote(&voters, &motion);
        draft.sign(staff[0], &draft.everything(), revocation);
        if voters.len() < FOUNDERS {
            let charter = Charter {
                follows: draft.operations[CREATE].id.clone(),
                trustees: staff[..FOUNDERS].iter().map(|&name| name.to_owned()).collect(),
                quorum: QUORUM,
                upholds: vec![motion],
                drops: Vec::new(),
            };
            let charter = draft.force(staff[0], &draft.everything(), Act::Charter(charter));
            draft.vote(&voters, &charter);
            // The first voter has now seen it adopted, and says so.
            draft.vote(&voters[..1], &charter);
        }
    }
    work(&mut draft, &staff);
    Ousting { history: draft.finish(format!("ousting-{seed}")), removed: removed.to_owned() }
}

/// Founds the dossier and fills it, with work between the appointments. Returns all its members.
fn appoint_staff(draft: &mut Draft) -> Vec<&'static str> {
    let mut staff = ADMINS[..FOUNDERS].to_vec();
    draft.create(&staff, &staff, QUORUM);
    let admins = ADMINS[FOUNDERS..].iter().map(|&name| (name, Role::Admin));
    for (who, role) in admins.chain(EDITORS.map(|name| (name, Role::Editor))) {
        let author = draft.pick(&staff[..staff.len().min(ADMINS.len())]);
        draft.sign(author, &draft.everything(), Act::grant(who, role));
        staff.push(who);
        work(draft, &staff);
    }
    staff
}

fn work(draft: &mut Draft, staff: &[&str]) {
    for _ in 0..draft.dice.random_range(1..=3) {
        let author = draft.pick(staff);
        draft.sign(author, &draft.everything(), Act::Edit);
    }
}

/// Adds up to eight operations by an attacker and their [`PUPPETS`], backdated and forked at will:
/// edits, appointments of each other, revocations of everyone else, charters and endorsements.
pub fn attack(seed: u64, history: &History, attacker: &str) -> History {
    let mut draft = Draft::new(seed, history.operations.clone());
    let friends = [attacker, PUPPETS[0], PUPPETS[1]];
    let foes = cast(history);
    for _ in 0..draft.dice.random_range(1..=8) {
        let author = draft.pick(&[attacker, attacker, attacker, PUPPETS[0], PUPPETS[1]]);
        let view = attackers_view(&mut draft, history.operations.len());
        let act = random::act(&mut draft, &view, &friends, &foes);
        draft.sign(author, &view, act);
    }
    draft.finish(format!("{}, attacked by {attacker} with seed {seed}", history.name))
}

/// Adds what a thoughtful attacker would sign. Backdated to just after their appointment, they
/// revoke everyone who revoked them or endorsed anything, keeping nothing, and then edit.
pub fn revenge(history: &History, attacker: &str) -> History {
    let mut draft = Draft::new(0, history.operations.clone());
    let appoints = |x: &&Operation| matches!(&x.act, Act::Grant { who, .. } if who == attacker);
    let appointment = history.operations.iter().find(appoints).or(history.operations.first());
    let view = draft.view_from(appointment.map(|grant| grant.id.clone()));
    let opposes = |x: &&Operation| matches!(x.act, Act::Revoke { .. } | Act::Endorse { .. });
    for foe in history.operations.iter().filter(opposes) {
        draft.sign(attacker, &view, Act::Revoke { who: foe.by.clone(), keep: Vec::new() });
    }
    draft.sign(attacker, &view, Act::Edit);
    draft.finish(format!("{}, avenged by {attacker}", history.name))
}

/// Usually backdated, and often including the attack so far, so that its steps add up.
fn attackers_view(draft: &mut Draft, honest_length: usize) -> View {
    let mut view =
        if draft.dice.random_bool(0.2) { draft.everything() } else { draft.backdated_view() };
    if draft.dice.random_bool(0.7) {
        view.extend(draft.operations[honest_length..].iter().map(|step| step.id.clone()));
    }
    draft.view_from(view)
}

/// Adds edits, grants and revocations by people who hold the whole attack, but perhaps not the
/// removal that voids it. The attack is all that follows the operations of `honest`.
pub fn build_unaware(seed: u64, honest: &History, attacked: &History, attacker: &str) -> History {
    let mut draft = Draft::new(seed, attacked.operations.clone());
    let mut people = cast(honest);
    people.retain(|&name| name != attacker);
    for _ in 0..if people.is_empty() { 0 } else { draft.dice.random_range(1..=6) } {
        let author = draft.pick(&people);
        let view = attackers_view(&mut draft, honest.operations.len());
        // A vote or a charter is no accident: software shows what it would change, and asks.
        let act = match random::act(&mut draft, &view, &people, &people) {
            Act::Endorse { .. } | Act::Charter(_) => Act::Edit,
            act => act,
        };
        draft.sign(author, &view, act);
    }
    draft.finish(format!("{}, built upon", attacked.name))
}

/// The same history had some operations never been signed: what linked to one of them links to
/// what it linked to. They must be nobody else's links, other than by `after`.
pub fn without(history: &History, unsigned: &BTreeSet<Label>) -> History {
    let mut operations = history.operations.clone();
    for gone in history.operations.iter().rev().filter(|x| unsigned.contains(&x.id)) {
        operations.retain(|operation| operation.id != gone.id);
        for Operation { after, .. } in operations.iter_mut().filter(|x| x.after.contains(&gone.id))
        {
            after.retain(|link| *link != gone.id);
            after.extend(gone.links().cloned());
        }
    }
    History { name: history.name.clone(), operations }
}

/// Everyone who signs or is named in a history.
fn cast(history: &History) -> Vec<&str> {
    let mut cast = BTreeSet::new();
    for operation in &history.operations {
        cast.insert(operation.by.as_str());
        match &operation.act {
            Act::Create(founding) => cast.extend(founding.admins.iter().map(String::as_str)),
            Act::Grant { who, .. } => cast.extend([who.as_str()]),
            _ => {}
        }
    }
    cast.into_iter().collect()
}
