//! Naming a version so that every member can prove just that version to a stranger, for good.
//!
//! A signature proves its author's edits up to it, and a peer lets most signatures go. So the edit that
//! names a version links the last edit of each branch in it, and [carries](Setting::ProvenVersion) the
//! signatures of those.

use super::{Author, Dossier, View};
use crate::{Edit, Key, Log, Op, Proof, Refusal, Setting, graph::Cut};

/// A name for a version, ready to be signed.
#[derive(Clone, Debug)]
pub struct Naming {
    edit: Edit,
    /// What the edit will link as any edit would, and so has in its version too.
    usual_links: Vec<Op>,
    version: Cut,
    /// The last edit of each branch. Its signature is copied, as the replica may let it go meanwhile.
    ends: Vec<(Op, Proof)>,
}

impl Dossier {
    /// Plans for `who` to name what `shown` shows. The [version](Naming::version) may hold more: it
    /// follows their own edits and the latest permissions, and runs on to signatures that are kept.
    pub fn plan_naming(&self, who: Key, shown: &View, name: String) -> Naming {
        let (graph, usual_links) = (self.graph(), self.usual_links(who));
        let edit = self.now().set(Setting::ProvenVersion(name));
        let wanted = [shown.essentials().tips(graph), graph.references(&edit), usual_links.clone()];
        let mut version = Cut::default();
        graph.add_provable_history(&mut version, wanted.concat());
        let logs = version.branches().filter(|&branch| graph.branch(branch).log == Log::Edits);
        let ends = logs.filter_map(|branch| version.last(graph, branch));
        let ends = ends.filter_map(|end| Some((end, *graph.proof(end)?))).collect();
        Naming { edit, usual_links, version, ends }
    }

    fn usual_links(&self, who: Key) -> Vec<Op> {
        let signed = self.last_signed.get(&who).cloned().unwrap_or_default();
        let links = self.now().next_links_after(who, &signed);
        [links.basis, links.waived, links.claims, Vec::from_iter(links.last_edit)].concat()
    }
}

impl Naming {
    /// All that the edit will have in its past.
    pub fn version(&self) -> &Cut {
        &self.version
    }

    /// Whether it still names that version if `who` signs it on `dossier`, which may have grown.
    pub fn is_current(&self, dossier: &Dossier, who: Key) -> bool {
        dossier.usual_links(who) == self.usual_links
    }
}

impl Author<'_> {
    /// Signs a naming that [is current](Naming::is_current).
    pub fn name_version(&mut self, naming: &Naming) -> Result<Op, Refusal> {
        naming.ends.iter().for_each(|&(end, proof)| self.keep_others_proof(end, proof));
        self.put_after(naming.ends.iter().map(|&(end, _)| end).collect());
        self.edit(&naming.edit)
    }
}
