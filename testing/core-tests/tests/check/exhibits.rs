//! Concurrent acts on an exhibit, against a model in which its existence, name and deletion are separate.

use anyhow::Result;
use tideline_core::{Attachment, Digest, View};
use tideline_core_tests::delivery::restore;

use crate::writer::Writer;

const FILE: Attachment = Attachment { hash: Digest([1; 32]), key: [2; 32], size_bytes: 3 };
const ACTS: [Act; 5] =
    [Act::Attach, Act::Rename, Act::Delete, Act::Undelete, Act::UndeleteUnderNewName];

/// The exhibit's name and whether it is deleted, if it exists.
type State = Option<(String, bool)>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Act {
    /// For the first time, or to restore it after an exclusion.
    Attach,
    Rename,
    Delete,
    Undelete,
    UndeleteUnderNewName,
}

impl Act {
    /// What it makes of a state, if it can be done there.
    fn outcome(self, state: &State, new_name: &str) -> State {
        match (self, state) {
            (Self::Attach, None) | (Self::UndeleteUnderNewName, Some((_, true))) => {
                Some((new_name.into(), false))
            }
            (Self::Rename, Some((_, is_deleted))) => Some((new_name.into(), *is_deleted)),
            (Self::Delete, Some((name, _))) => Some((name.clone(), true)),
            (Self::Undelete, Some((name, _))) => Some((name.clone(), false)),
            _ => None,
        }
    }
}

fn state(view: &View) -> State {
    view.exhibits().pop().map(|it| (it.name, it.is_deleted))
}

impl Writer {
    /// Does an act if it can be done, checks what its author then sees, and returns that.
    fn act_on_exhibit(&mut self, act: Act, new_name: &str) -> Result<State> {
        let wanted = act.outcome(&state(&self.dossier.now()), new_name);
        if let Some((name, is_deleted)) = &wanted {
            let edits = self.dossier.now().plan_exhibit(FILE, name, *is_deleted);
            edits.iter().try_for_each(|edit| self.sign(edit))?;
            assert_eq!(state(&self.dossier.now()), wanted, "{act:?}");
        }
        Ok(wanted)
    }
}

/// The states that may follow from concurrent acts that count, given what each left its author seeing.
fn allowed(start: &State, outcomes: &[(String, bool)]) -> Vec<State> {
    let Some((name, was_deleted)) = start else {
        return if outcomes.is_empty() {
            vec![None]
        } else {
            outcomes.iter().cloned().map(Some).collect()
        };
    };
    let is_deleted = was_deleted ^ outcomes.iter().any(|it| it.1 != *was_deleted);
    let mut names = Vec::from_iter(outcomes.iter().map(|it| &it.0).filter(|&it| it != name));
    names.extend(names.is_empty().then_some(name));
    names.into_iter().map(|name| Some((name.clone(), is_deleted))).collect()
}

/// Ann hears of what two colleagues did while apart, and of whose work she has excluded meanwhile.
fn check_pair(earlier: &[Act], acts: [Act; 2], removed: Option<usize>, salt: u8) -> Result<()> {
    let [mut ann, bob, cat] = Writer::team(["ann", "bob", "cat"], 3, [salt; 32])?;
    earlier.iter().try_for_each(|&act| ann.act_on_exhibit(act, "scan").map(drop))?;
    let (start, mut pair, mut outcomes) = (state(&ann.dossier.now()), [bob, cat], Vec::new());
    for (index, writer) in pair.iter_mut().enumerate() {
        writer.hear(&ann)?;
        let outcome = writer.act_on_exhibit(acts[index], &format!("Exhibit {index}"))?;
        outcomes.extend(outcome.filter(|_| removed != Some(index)));
    }
    removed.map_or(Ok(()), |index| ann.remove(&pair[index]))?;
    pair.iter().try_for_each(|writer| ann.hear(writer))?;
    pair[0].hear(&ann)?;

    let (shown, case) = (state(&ann.dossier.now()), (earlier, acts, removed, salt));
    assert!(allowed(&start, &outcomes).contains(&shown), "{case:?} gave {shown:?}");
    let reloaded = restore(&ann.dossier.snapshot(), &ann.dossier)?;
    for view in [pair[0].dossier.now(), reloaded.now(), reloaded.at(reloaded.graph().whole())] {
        assert_eq!(state(&view), shown, "{case:?}");
    }
    ACTS.iter().try_for_each(|&next| ann.clone().act_on_exhibit(next, "Final").map(drop))
}

#[test]
fn every_concurrent_pair_of_acts_keeps_the_effect_of_each_that_counts() -> Result<()> {
    for earlier in [&[][..], &[Act::Attach], &[Act::Attach, Act::Delete]] {
        for acts in ACTS.into_iter().flat_map(|one| ACTS.map(|other| [one, other])) {
            // Ties go by ids, which the salt changes.
            for (salt, removed) in (0..).zip([None, None, None, Some(0), Some(1)]) {
                check_pair(earlier, acts, removed, salt)?;
            }
        }
    }
    Ok(())
}

#[test]
fn no_act_but_a_restoration_adopts_an_excluded_exhibit() -> Result<()> {
    for acts in ACTS.into_iter().flat_map(|one| ACTS.map(|next| [one, next])) {
        let [mut ann, mut bob, mut cat] = Writer::team(["ann", "bob", "cat"], 3, [0; 32])?;
        ann.remove(&bob)?;
        bob.act_on_exhibit(Act::Attach, "invoice")?;
        cat.hear(&bob)?;
        cat.act_on_exhibit(acts[0], "Exhibit 7")?;
        cat.act_on_exhibit(acts[1], "Exhibit 8")?;
        let as_cat_left_it = state(&cat.dossier.now());
        cat.hear(&ann)?;
        assert_eq!(state(&cat.dossier.now()), None, "{acts:?}");
        let offered = cat.dossier.excluded_exhibits().remove(0);
        assert_eq!(Some((offered.name, offered.is_deleted)), as_cat_left_it, "{acts:?}");
        cat.act_on_exhibit(Act::Attach, "invoice")?;
        assert_eq!(cat.dossier.excluded_exhibits(), []);
    }
    Ok(())
}
