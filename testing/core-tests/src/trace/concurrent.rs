//! Signs the transactions of a concurrent trace in one dossier, each as if on a replica that held
//! only the history of its parents.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use tideline_core::{
    Dossier, Edit, Log, NextLinks, Op, Setting, Signer,
    graph::{Cut, Graph},
};

use super::{Patch, Signers, Transaction, root, ruler::Ruler};

/// Adds the transactions to a dossier that holds the starting text and a grant to each agent.
pub(super) fn replay(
    transactions: &[Transaction],
    dossier: &mut Dossier,
    signers: &Signers,
) -> Result<()> {
    let (mut awaited, children) = family(transactions)?;
    let graph = dossier.graph();
    let start = Version { cut: graph.whole(), heads: vec![Op(graph.end().0 - 1)] };
    let ruler = Ruler::new(dossier, root(dossier)?);
    let mut desk = Desk { dossier, ruler };

    // The ruler pays for each change of branch, so `ready` is a stack: a branch is followed for as
    // long as it can be. A version is kept only until the transaction that starts from it is signed.
    let mut ready = Vec::from_iter((0..awaited.len()).rev().filter(|&index| awaited[index] == 0));
    let mut versions = BTreeMap::<usize, Version>::new();
    while let Some(index) = ready.pop() {
        let Transaction { agent, patches, .. } = &transactions[index];
        let mut version = versions.remove(&index).unwrap_or_else(|| start.clone());
        for patch in patches {
            desk.sign(patch, &signers[agent], &mut version)
                .with_context(|| format!("transaction {index} does not fit the text"))?;
        }
        for &child in children[index].iter().rev() {
            versions.entry(child).or_default().merge(desk.dossier.graph(), &version);
            awaited[child] -= 1;
            if awaited[child] == 0 {
                ready.push(child);
            }
        }
    }
    Ok(())
}

/// For each transaction, how many parents it has, and its children.
fn family(transactions: &[Transaction]) -> Result<(Vec<usize>, Vec<Vec<usize>>)> {
    let (mut parent_counts, mut children) = (Vec::new(), vec![Vec::new(); transactions.len()]);
    for (index, transaction) in transactions.iter().enumerate() {
        let previous = index.checked_sub(1);
        let parents = transaction.parents.as_deref().unwrap_or(previous.as_slice());
        for &parent in parents {
            ensure!(parent < index, "transaction {index} has a parent that is not before it");
            children[parent].push(index);
        }
        parent_counts.push(parents.len());
    }
    Ok((parent_counts, children))
}

/// Some operations, and their whole past.
#[derive(Clone, Default)]
struct Version {
    cut: Cut,
    heads: Vec<Op>,
}

impl Version {
    fn merge(&mut self, graph: &Graph, other: &Self) {
        self.heads.retain(|head| !other.cut.contains(graph, *head) || other.heads.contains(head));
        self.heads.extend(other.heads.iter().filter(|&&head| !self.cut.contains(graph, head)));
        self.cut.merge(&other.cut);
    }

    /// What the signer's next edit links. It continues a branch of theirs that is wholly in this
    /// version, or else begins another, as an agent may be at work on several branches at once.
    fn next_links(&self, graph: &Graph, signer: &Signer) -> NextLinks {
        let mut branches = graph.branches_of(signer.key(), Log::Edits).iter();
        let whole = branches.rfind(|&&id| self.cut.end(id) == graph.branch(id).seqs.end);
        let last_edit = whole.and_then(|&branch| self.cut.last(graph, branch));
        let seats = graph.ledger().seats_of(signer.key()).iter();
        let grants = seats.map(|seat| graph.op_of(seat.grant));
        let claims = if last_edit.is_none() { grants.collect() } else { Vec::new() };
        // A trace records what each patch saw, so that is what it links.
        let after = self.heads.iter().copied().filter(|&head| Some(head) != last_edit).collect();
        NextLinks { last_edit, after, claims, ..NextLinks::default() }
    }
}

/// A dossier, and a ruler that knows all of its characters.
struct Desk<'a> {
    dossier: &'a mut Dossier,
    ruler: Ruler,
}

impl Desk<'_> {
    /// Signs a patch on a version, which grows to hold it.
    fn sign(&mut self, patch: &Patch, signer: &Signer, version: &mut Version) -> Result<()> {
        let Patch(at, delete, insert, _) = patch;
        let graph = self.dossier.graph();
        self.ruler.move_to(graph, &version.cut);
        let splice = self.ruler.splice(self.dossier, *at, *delete);
        let splice = splice.with_context(|| format!("it has no {delete} characters from {at}"))?;
        if *delete == 0 && insert.is_empty() {
            return Ok(());
        }

        let links = version.next_links(graph, signer);
        // Two branches that began with the same patch on the same version would be one branch.
        let distinction = links.last_edit.is_none().then(|| Edit::Set {
            setting: Setting::Title(format!("branch {}", graph.branches().len())),
            replaces: None,
        });
        let mut author = self.dossier.author_on(links, signer, 0);
        if let Some(edit) = distinction {
            author.edit(&edit)?;
        }
        author.replace(&splice, insert)?;
        let last = Op(author.seal()?.commit().added.end.0 - 1);

        self.ruler.take_in(self.dossier);
        version.cut.insert(self.dossier.graph(), last);
        version.heads = vec![last];
        Ok(())
    }
}
