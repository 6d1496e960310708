//! Holding a plan's outcome against what was asked for, whichever way the plan was arrived at.

use std::collections::BTreeSet;

use tideline_core::{Key, Moment, Op, Preview, rule::Entry};

use super::{consequences::Change, intention::Intention, plan::Plan};
use crate::{Kind, Person, Problem};

impl Plan<'_> {
    /// Fails if a removal would leave its subject in, or keep work that it was asked to exclude.
    pub(super) fn check_outcome(
        &self,
        intention: &Intention,
        since: Option<&Moment>,
    ) -> Result<(), Problem> {
        use Intention::{ReplaceKey, Revoke, VoteOut};
        let (Some(who), Revoke(_) | VoteOut(_) | ReplaceKey(_)) = (self.removed, intention) else {
            return Ok(());
        };
        // Previews judge the whole ledger again, and saves wait for that.
        if since.is_none() && self.after.permissions().roster.role(who).is_none() {
            return Ok(());
        }
        let (at_once, with_quorum) = self.previews()?;
        let outcome = with_quorum.unwrap_or(at_once);
        if let Some(since) = since {
            self.require_later_work_excluded(who, since, &outcome)?;
            self.require_anothers_act_excluded(who, since.op, &outcome)?;
        }
        let Some(role) = outcome.roster.role(who) else { return Ok(()) };
        let person = Person::of(&self.before.now(), who);
        Err(Kind::Conflict.because(
            format!("nothing was signed, since {person} would still be a member, as {role}"),
            "ask a more senior admin, or the trustees, to remove them",
        ))
    }

    /// Everyone whose role a removal changes, besides its subject. Not every signer has seen a preview.
    pub(super) fn others_affected(&self) -> Vec<Change> {
        let Some(subject) = self.removed else { return Vec::new() };
        let (view, after) = (self.before.now(), self.after.permissions());
        let before = view.permissions().roster;
        let members = before.members().chain(after.roster.members()).map(|(who, _)| who);
        let along = self.carried_along();
        let is_affected = |&who: &Key| {
            who != subject && !along.contains(&who) && before.role(who) != after.roster.role(who)
        };
        let affected = BTreeSet::from_iter(members.filter(is_affected));
        affected.into_iter().map(|who| Change::of(&view, after, self.me(), who)).collect()
    }

    /// Nobody's revocation reaches back before their own appointment, unless the trustees carry it.
    fn require_later_work_excluded(
        &self,
        who: Key,
        since: &Moment,
        outcome: &Preview,
    ) -> Result<(), Problem> {
        match self.before.now().excludes_all_since(self.me(), who, since, outcome) {
            true => Ok(()),
            false => Err(Kind::Conflict.because(
                "nothing was signed, since you cannot exclude work from before your own appointment",
                "remove them without --since, and ask a more senior admin, or the trustees with \
                 `vote-out --since`, to exclude it",
            )),
        }
    }

    /// An act that `who` did not sign goes only if its author's seat does. But a grant or revocation of
    /// `who`, like an act of the user's own, only marks where a stretch of their work begins.
    fn require_anothers_act_excluded(
        &self,
        who: Key,
        since: Op,
        outcome: &Preview,
    ) -> Result<(), Problem> {
        let (view, graph) = (self.before.now(), self.before.graph());
        let (ledger, author) = (view.ledger(), graph.author(since));
        let stays = match graph.entry_of(since) {
            Some(entry) => {
                ledger.get(entry).who().is_some_and(|it| it != who)
                    && outcome.applied_roster.stands(entry)
            }
            None => {
                let (branch, seq) = graph.position(since);
                let mut excluded = outcome.excluded.iter();
                view.counts(since) && !excluded.any(|it| it.0 == branch && it.1.contains(&seq))
            }
        };
        if author == who || author == self.me() || !stays {
            return Ok(());
        }
        let [subject, signer] = [who, author].map(|it| Person::of(&view, it));
        let mut grants = ledger.seats_of(author).iter().map(|seat| seat.grant);
        let hint = match grants.find(|&it| it != Entry::CREATE && ledger.get(it).author == who) {
            Some(grant) => format!(
                "name the grant by which {subject} let them in, with --since {:.16}",
                ledger.id(grant)
            ),
            None => format!("name an act of {subject}, which `tideline moments` lists"),
        };
        let cause =
            format!("nothing was signed, since that act is by {signer}, and would still count");
        Err(Kind::Conflict.because(cause, hint))
    }
}
