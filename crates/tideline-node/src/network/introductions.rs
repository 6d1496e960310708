//! What a member shows to colleagues who have been away, so that they seek her and answer her.
//!
//! One who has not heard of her grant is shown the chain that leads to it. One who takes her for removed is shown the
//! notices that clear her, which his dossier holds like any others. He gives no sign until he believes her.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, OnceLock},
};

use tideline_core::{
    Action, Dossier, Key, Notice, OpId, Role,
    codec::{Put, Reader},
};
use tideline_net::{INTRODUCTION_BYTES, Introduction};

use crate::{Peer, Summary, limits};

/// More than a part takes besides its notices.
const PART_HEADER_BYTES: usize = 40;

/// What this peer shows of one dossier, in parts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OwnIntroduction {
    /// The chain of grants to the latest seat that it holds open.
    pub chain: Vec<Vec<u8>>,
    /// The notices that clear it. They tell of other people too, so only members are shown them.
    pub clearing: Clearing,
}

/// Parts that take a walk of the whole ledger to find. Neither a removal nor each pack of a catch-up
/// should wait for that, so they are found later, in a copy of the dossier.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Clearing {
    parts: Arc<OnceLock<Vec<Vec<u8>>>>,
    /// Those that were last found, which are shown until these are.
    earlier: Arc<OnceLock<Vec<Vec<u8>>>>,
}

impl Clearing {
    pub fn known(parts: Vec<Vec<u8>>) -> Self {
        Self { parts: Arc::new(parts.into()), ..Self::default() }
    }

    pub fn is_known(&self) -> bool {
        self.parts.get().is_some()
    }

    /// Has it show what `earlier` does, until its own parts are found.
    pub fn succeed(&mut self, earlier: &Self) {
        self.earlier = earlier.latest_known().clone();
    }

    fn latest_known(&self) -> &Arc<OnceLock<Vec<Vec<u8>>>> {
        if self.is_known() { &self.parts } else { &self.earlier }
    }

    /// The parts, or until they are found the earlier ones.
    pub fn shown(&self) -> &[Vec<u8>] {
        self.latest_known().get().map_or(&[], Vec::as_slice)
    }

    /// Finds the parts if nobody has yet. The dossier must have the ledger for which this was made.
    pub fn find(&self, dossier: &Dossier, me: Key) {
        self.parts.get_or_init(|| {
            parts(Some(me), &tideline_sync::clearing_notices(dossier.permissions(), me))
        });
    }
}

impl OwnIntroduction {
    pub fn of(dossier: &Dossier, me: Key) -> Self {
        let chain = parts(None, &tideline_sync::latest_grants(dossier, me));
        Self { chain, clearing: Clearing::default() }
    }

    /// All the parts that are known. The last of each kind is put at the end, since it is all that most colleagues lack.
    pub fn for_members(&self) -> Vec<Vec<u8>> {
        let kinds = [self.clearing.shown(), &self.chain].map(|parts| parts.split_last());
        let earlier = kinds.iter().flatten().flat_map(|(_, earlier)| *earlier);
        earlier.chain(kinds.iter().flatten().map(|(last, _)| *last)).cloned().collect()
    }
}

/// Divides notices into parts, in order, of which only the first may be short. Each part names whom they clear, unless they are a chain.
fn parts(cleared: Option<Key>, notices: &[Notice]) -> Vec<Vec<u8>> {
    let (mut parts, mut rest) = (Vec::new(), notices);
    while !rest.is_empty() {
        let room = INTRODUCTION_BYTES - PART_HEADER_BYTES;
        let fitting = rest.iter().rev().scan(room, |room, notice| {
            room.checked_sub(notice.size_bytes()).map(|left| *room = left)
        });
        let (earlier, listed) = rest.split_at(rest.len() - fitting.count().max(1));
        let mut part = Vec::new();
        part.put_option(cleared, |key, out| out.put(&key.0));
        part.put_list(listed, Notice::encode);
        parts.push(part);
        rest = earlier;
    }
    parts.reverse();
    parts
}

fn decode(part: &[u8]) -> Option<(Option<Key>, Vec<Notice>)> {
    let from = &mut Reader::new(part);
    Some((from.option(Key::decode).ok()?, from.list(usize::MAX, "notices", Notice::decode).ok()?))
}

impl Peer {
    /// Believes the part of an introduction if it is a chain that holds. If it is meant to clear someone
    /// who is not dialled, it returns the notices, since only the dossier itself can judge those.
    pub(super) fn hear_introduction(&self, shown: &Introduction) -> Option<(OpId, Vec<Notice>)> {
        let summary = self.state().summary(OpId(shown.dossier))?;
        let (cleared, notices) = decode(&shown.part)?;
        if let Some(who) = cleared {
            return (!summary.dials(who)).then_some((summary.id, notices));
        }
        let is_news = self.state().newcomers.is_news(&summary, &notices);
        if is_news && Notice::verify_all(summary.id, &notices) {
            self.state().newcomers.believe(summary.id, notices);
            self.update_hubs();
        }
        None
    }
}

/// The parts of chains that have been believed, oldest first. Each is judged again whenever it is used.
#[derive(Default)]
pub(crate) struct Newcomers(BTreeMap<OpId, VecDeque<Vec<Notice>>>);

impl Newcomers {
    /// Those who would not be dialled but for their introductions.
    pub fn of(&self, summary: &Summary) -> impl Iterator<Item = Key> {
        self.judge(summary).guests.into_iter().filter(|&who| !summary.dials(who))
    }

    /// Whether some grants would add a guest or an admin, if their signatures are good.
    fn is_news(&self, summary: &Summary, grants: &[Notice]) -> bool {
        let mut seated = self.judge(summary);
        seated.guests.extend(&summary.dialled);
        seated.follow(grants, |grant| is_spent(summary, grant))
    }

    fn believe(&mut self, dossier: OpId, grants: Vec<Notice>) {
        let believed = self.0.entry(dossier).or_default();
        believed.push_back(grants);
        believed.drain(..believed.len().saturating_sub(limits::NEWCOMERS));
    }

    fn judge(&self, summary: &Summary) -> Seated {
        let mut seated = Seated { admins: summary.admins.clone(), guests: Vec::new() };
        for grants in self.0.get(&summary.id).into_iter().flatten() {
            seated.follow(grants, |grant| is_spent(summary, grant));
        }
        seated
    }
}

fn is_spent(summary: &Summary, grant: &Notice) -> bool {
    summary.spent_grants.contains(&grant.permission.id(summary.id))
}

/// The sitting admins, and the people to whom chains of grants lead from them.
struct Seated {
    admins: Vec<Key>,
    guests: Vec<Key>,
}

impl Seated {
    /// Adds whom a part of a chain seats, and says whether that is a change. If she is an admin, the
    /// next part may begin with her.
    fn follow(&mut self, grants: &[Notice], is_spent: impl Fn(&Notice) -> bool) -> bool {
        let Some(who) = invited_by(grants, &self.admins, is_spent) else { return false };
        let appoints =
            |it: &Notice| matches!(it.permission.action, Action::Grant { role: Role::Admin, .. });
        let is_new_admin = grants.last().is_some_and(appoints) && !self.admins.contains(&who);
        let is_new_guest = !self.guests.contains(&who);
        self.admins.extend(is_new_admin.then_some(who));
        self.guests.extend(is_new_guest.then_some(who));
        is_new_admin || is_new_guest
    }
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
    use std::time::Duration;

    use tideline_core::{Deed, Founding, Permission, Proof, Signer};
    use tideline_store::Home;

    use super::*;
    use crate::{OpenDossier, network::neighbours::circles};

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
                salt: None,
                action,
            };
            Notice { permission, proof: Proof { signature: [0; 64], claimed_at_s: 0 } }
        };
        let is_spent = |it: &Notice| it.permission.who() == Some(Key([REMOVED; 32]));
        let mut seated = Seated { admins: vec![Key([SITTING; 32])], guests: Vec::new() };
        for part in parts(None, &Vec::from_iter(chain.iter().map(grant))) {
            assert!(part.len() <= INTRODUCTION_BYTES);
            seated.follow(&decode(&part)?.1, is_spent);
        }
        Some(seated.guests.last()?.0[0])
    }

    /// Bob has removed his senior, Cat, who can still contest that, and so is believed about her guests.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_removed_admins_made_up_guest_is_not_shown_who_has_lost_a_seat() -> anyhow::Result<()>
    {
        let home = tempfile::tempdir()?;
        let peer = Peer::open(Home::open(home.path())?.lock(Duration::from_secs(60))?)?;
        let id = peer.create(Founding::sole(peer.key(), [1; 32]), Vec::new()).await?;
        let [cat, bob, puppet] = [2, 3, 4].map(|seed| Signer::from_seed([seed; 32]));
        for who in [cat.key(), bob.key()] {
            let appoint = Deed::Grant(who, Role::Admin);
            peer.with(id, move |open| open.sign(|it| it.deed(&appoint))).await??;
        }
        let mut cats = peer.with(id, |open| open.dossier().clone()).await?;
        let mut bobs = cats.clone();
        let invitation = cats.now().plan_grant(cat.key(), puppet.key(), Role::Reader)?;
        let removal = bobs.now().plan_removal(bob.key(), cat.key(), None)?;
        for (copy, signer, plan) in [(&mut cats, &cat, invitation), (&mut bobs, &bob, removal)] {
            let mut author = copy.author(signer, 0);
            author.act(&plan)?;
            author.seal()?.commit();
        }
        let notices = tideline_sync::clearing_notices(bobs.permissions(), bob.key());
        let hear = move |open: &mut OpenDossier| {
            open.replica.overhear_notices(notices, open.peer.now());
            open.peer.set_summary(open.summary());
        };
        peer.with(id, hear).await?;
        for part in OwnIntroduction::of(&cats, puppet.key()).chain {
            peer.hear_introduction(&Introduction { dossier: id.0, part });
        }

        let is_shown_removals = |who: &Signer| {
            let mut circles = circles(&peer.state(), peer.key()).into_iter();
            let circle = circles.find(|it| it.colleagues.contains(&who.key().0))?;
            Some(circle.introduction.iter().any(|part| matches!(decode(part), Some((Some(_), _)))))
        };
        // A peer that is online does this by itself.
        peer.with(id, |open| open.clearing_search()()).await?;
        assert_eq!([&bob, &cat, &puppet].map(is_shown_removals), [true, false, false].map(Some));

        let grant = Deed::Grant(Key([9; 32]), Role::Reader);
        peer.with(id, move |open| open.sign(|it| it.deed(&grant))).await??;
        peer.with(id, |_| ()).await?;
        assert_eq!([&bob, &cat, &puppet].map(is_shown_removals), [true, false, false].map(Some));
        Ok(())
    }

    /// A colleague who is answered without them may not ask again for a minute.
    #[tokio::test(flavor = "multi_thread")]
    async fn clearing_notices_are_shown_while_a_dossier_is_closed_and_as_it_is_loaded()
    -> anyhow::Result<()> {
        let home = tempfile::tempdir()?;
        let open_peer = || -> anyhow::Result<Peer> {
            Ok(Peer::open(Home::open(home.path())?.lock(Duration::from_secs(60))?)?)
        };
        let (peer, cat) = (open_peer()?, Signer::from_seed([2; 32]).key());
        let id = peer.create(Founding::sole(peer.key(), [1; 32]), Vec::new()).await?;
        let appoint = Deed::Grant(cat, Role::Admin);
        peer.with(id, move |open| open.sign(|it| it.deed(&appoint))).await??;
        let (copy, me) = (peer.with(id, |open| open.dossier().clone()).await?, peer.key());
        let removal = copy.now().plan_removal(me, cat, None)?;
        peer.with(id, move |open| open.sign(|it| it.act(&removal))).await??;
        peer.shut_down().await;
        drop(peer);

        let peer = open_peer()?;
        let shown = || peer.state().summary(id).map(|it| it.introduction.clearing.shown().len());
        assert_eq!(shown(), Some(1), "closing did not find them");
        peer.with(id, |_| ()).await?;
        assert_eq!(shown(), Some(1), "loading hid them");
        Ok(())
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
    fn a_newcomer_is_answered_however_many_new_admins_lie_between() {
        let admins = [(SITTING, 5, Role::Admin), (5, 6, Role::Admin), (6, 7, Role::Admin)];
        let chain = [&admins[..], &[(7, 8, Role::Editor)]].concat();
        assert_eq!(invited(&chain), Some(8), "she is not answered");
        let admins = (8..200).map(|by| (by, by + 1, Role::Admin));
        let chain = Vec::from_iter([(SITTING, 8, Role::Admin)].into_iter().chain(admins));
        assert_eq!(invited(&chain), Some(200), "she is not answered");
    }
}
