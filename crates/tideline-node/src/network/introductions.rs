//! What a newcomer shows on a local network, so that colleagues who were away when she joined answer her.

use std::collections::{BTreeMap, VecDeque};

use tideline_core::{
    Action, Key, Notice, OpId, Role,
    codec::{Put, Reader},
};

use crate::{Summary, limits};

/// The end of the user's chain of grants, as much as fits, if they were let in lately. Most members
/// send none, since it takes ten times the packets of a call.
pub(super) fn introduction(summary: &Summary, now_s: u32) -> Vec<u8> {
    let grants = summary.hello.credentials.get(1..).unwrap_or_default();
    let age_s = |grant: &Notice| u64::from(now_s.saturating_sub(grant.proof.claimed_at_s));
    let is_new = grants.last().is_some_and(|grant| age_s(grant) < limits::NEWCOMER_FOR.as_secs());
    let encode = |count: usize| {
        let mut out = Vec::new();
        out.put_list(&grants[grants.len() - count..], Notice::encode);
        out
    };
    let ends = (1..=grants.len()).filter(|_| is_new).map(encode);
    ends.take_while(|bytes| bytes.len() <= tideline_net::INTRODUCTION_BYTES)
        .last()
        .unwrap_or_default()
}

/// Those who have shown a grant that is not held here, each with the admin who answers for it.
#[derive(Default)]
pub(super) struct Newcomers(BTreeMap<OpId, VecDeque<(Key, Key)>>);

impl Newcomers {
    pub fn hear(&mut self, summary: &Summary, introduction: &[u8]) {
        let grants = Reader::new(introduction).list(usize::MAX, "grants", Notice::decode);
        let (grants, known) = (grants.unwrap_or_default(), self.0.entry(summary.id).or_default());
        if let Some(invited) = invited_by(&grants, &summary.admins, &summary.named)
            && !known.contains(&invited)
            && Notice::verify_all(summary.id, &grants)
        {
            known.push_front(invited);
            known.truncate(limits::NEWCOMERS);
        }
    }

    /// Those who are still unheard of, and whose admin still sits.
    pub fn of(&self, summary: &Summary) -> impl Iterator<Item = Key> {
        let known = self.0.get(&summary.id).into_iter().flatten();
        known
            .filter(|(who, admin)| !summary.names(*who) && summary.admins.contains(admin))
            .map(|it| it.0)
    }
}

/// Whom some grants seat, and the one of `admins` from whom they lead there through nobody who is `named`.
/// So a removed person gains nothing by his old grant, nor by any that he or his puppets sign.
fn invited_by(grants: &[Notice], admins: &[Key], named: &[Key]) -> Option<(Key, Key)> {
    let newcomer = grants.last()?.permission.who()?;
    let (mut holder, mut least_role) = (newcomer, Role::Reader);
    for Notice { permission, .. } in grants.iter().rev() {
        let Action::Grant { who, role, .. } = permission.action else { return None };
        if who != holder || role < least_role || named.contains(&who) {
            return None;
        } else if admins.contains(&permission.author) {
            return Some((newcomer, permission.author));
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
                prev: None,
                basis: Vec::new(),
                after: None,
                action,
            };
            Notice { permission, proof: Proof { signature: [0; 64], claimed_at_s: 0 } }
        };
        let named = [SITTING, REMOVED].map(|name| Key([name; 32]));
        let (who, _) = invited_by(&Vec::from_iter(chain.iter().map(grant)), &named[..1], &named)?;
        Some(who.0[0])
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
}
