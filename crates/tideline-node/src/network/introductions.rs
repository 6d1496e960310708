//! What a member shows on a local network, so that colleagues who were away when she was let in answer her.

use std::collections::{BTreeMap, VecDeque};

use tideline_core::{
    Action, Key, Notice, OpId, Role,
    codec::{Put, Reader},
};

use crate::{Summary, limits};

/// The end of a chain of grants, as much as fits.
pub(super) fn introduction(grants: &[Notice]) -> Vec<u8> {
    let encode = |count: usize| {
        let mut out = Vec::new();
        out.put_list(&grants[grants.len() - count..], Notice::encode);
        out
    };
    let ends = (1..=grants.len()).map(encode);
    ends.take_while(|bytes| bytes.len() <= tideline_net::INTRODUCTION_BYTES)
        .last()
        .unwrap_or_default()
}

/// The introductions that have been believed, latest first. Each is judged again whenever it is used.
#[derive(Default)]
pub(super) struct Newcomers(BTreeMap<OpId, VecDeque<Vec<Notice>>>);

impl Newcomers {
    pub fn hear(&mut self, summary: &Summary, introduction: &[u8]) {
        let (grants, known) = (decode(introduction), self.0.entry(summary.id).or_default());
        if newcomer(summary, &grants).is_some()
            && !known.contains(&grants)
            && Notice::verify_all(summary.id, &grants)
        {
            known.push_front(grants);
            known.truncate(limits::NEWCOMERS);
        }
    }

    /// Those who would not be dialled but for their introductions.
    pub fn of(&self, summary: &Summary) -> impl Iterator<Item = Key> {
        self.0.get(&summary.id).into_iter().flatten().filter_map(|it| newcomer(summary, it))
    }
}

fn decode(introduction: &[u8]) -> Vec<Notice> {
    Reader::new(introduction).list(usize::MAX, "grants", Notice::decode).unwrap_or_default()
}

fn newcomer(summary: &Summary, grants: &[Notice]) -> Option<Key> {
    let is_spent = |grant: &Notice| summary.spent_grants.contains(&grant.permission.id(summary.id));
    grants.last()?.permission.who().filter(|&who| !summary.dials(who))?;
    invited_by(grants, &summary.admins, is_spent)
}

/// Whom some grants seat, if they lead there from one of `admins` and none `is_spent`. So a removed
/// person gains nothing by his old grant, nor by any that he or his puppets sign.
fn invited_by(
    grants: &[Notice],
    admins: &[Key],
    is_spent: impl Fn(&Notice) -> bool,
) -> Option<Key> {
    let newcomer = grants.last()?.permission.who()?;
    let (mut holder, mut least_role) = (newcomer, Role::Reader);
    for grant @ Notice { permission, .. } in grants.iter().rev() {
        let Action::Grant { who, role, .. } = permission.action else { return None };
        if who != holder || role < least_role || is_spent(grant) {
            return None;
        } else if admins.contains(&permission.author) {
            return Some(newcomer);
        }
        (holder, least_role) = (permission.author, Role::Admin);
    }
    None
}

#[cfg(test)]
mod tests {
    use tideline_core::{Permission, Proof};

    use super::*;

    const SITTING: u8 = 1;
    const REMOVED: u8 = 2;

    fn invited(chain: &[(u8, u8, Role)]) -> Option<u8> {
        let grant = |&(by, who, role): &(u8, u8, Role)| {
            let action = Action::Grant { who: Key([who; 32]), role, waives: Vec::new() };
            let permission = Permission {
                author: Key([by; 32]),
                prev: Some(OpId([by; 32])),
                basis: vec![OpId([by; 32])],
                after: None,
                action,
            };
            Notice { permission, proof: Proof { signature: [0; 64], claimed_at_s: 0 } }
        };
        let shown = decode(&introduction(&Vec::from_iter(chain.iter().map(grant))));
        let is_spent = |it: &Notice| it.permission.who() == Some(Key([REMOVED; 32]));
        Some(invited_by(&shown, &[Key([SITTING; 32])], is_spent)?.0[0])
    }

    #[test]
    fn only_a_sitting_admins_invitation_makes_a_newcomer() {
        assert_eq!(invited(&[(SITTING, 7, Role::Reader)]), Some(7));
        assert_eq!(invited(&[(SITTING, 7, Role::Admin), (7, 8, Role::Editor)]), Some(8));
        assert_eq!(invited(&[(SITTING, 7, Role::Editor), (7, 8, Role::Editor)]), None);
        assert_eq!(invited(&[(SITTING, 7, Role::Admin), (6, 8, Role::Editor)]), None);
        assert_eq!(invited(&[(SITTING, REMOVED, Role::Admin)]), None);
        assert_eq!(invited(&[(SITTING, REMOVED, Role::Admin), (REMOVED, 8, Role::Editor)]), None);
    }

    #[test]
    #[should_panic(expected = "she is not answered")] // Known bug.
    fn a_newcomer_is_answered_however_many_new_admins_lie_between() {
        let admins = [(SITTING, 5, Role::Admin), (5, 6, Role::Admin), (6, 7, Role::Admin)];
        let chain = [&admins[..], &[(7, 8, Role::Editor)]].concat();
        assert_eq!(invited(&chain), Some(8), "she is not answered");
    }
}
