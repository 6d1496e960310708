//! Scripted steps that bring about, on purpose, what it takes to test each promise.
//!
//! Each step waits for what it needs, and never for a fixed time. Nothing here judges: a step that
//! cannot be taken ends the run with an error, and the checker says whether each promise was tested.

use std::{
    collections::BTreeSet,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand_chacha::ChaCha8Rng;
use tideline_model::scenario::Role;
use tideline_netem::{Link, Network};

use super::{
    api::Api, ballast, cast::Part, charters, exhibits::attachment, laptop::Laptop,
    misfortune::Victim,
};
use crate::record::{Event, Fault, Key, Reading, Request};

/// The founders, most senior first, and two colleagues, by their places in the cast.
const ANN: usize = 0;
const BOB: usize = 1;
const CAT: usize = 2;
const DEE: usize = 3;
const EVE: usize = 4;

const PATIENCE: Duration = Duration::from_secs(90);
const GLANCE: Duration = Duration::from_millis(100);

/// The ballast would take minutes to cross this line.
const THIN_LINE: Link = Link::new(80, 100_000, 40, 0.0);

const PRICE: &str = "The port sold the pier for ten. ";
const BUYER: &str = "The buyer was the mayor's son. ";
const DENIAL: &str = "Both of them have denied it. ";

pub struct Drill<'a> {
    network: &'a Network,
    victims: &'a [Victim<'a>],
    /// The places of those who are expected to agree.
    members: Vec<usize>,
    dice: ChaCha8Rng,
}

/// The steps.
impl<'a> Drill<'a> {
    pub fn new(network: &'a Network, victims: &'a [Victim<'a>], dice: ChaCha8Rng) -> Self {
        let is_invited = |&it: &usize| victims[it].laptop.person().part != Part::Stranger;
        Self { network, victims, members: (0..victims.len()).filter(is_invited).collect(), dice }
    }

    /// Two people change one sentence while apart, and link overlapping words. One moves a sentence
    /// that the other changes. One of the collisions is then settled.
    pub fn write_prose(&mut self) -> Result<()> {
        for sentence in [DENIAL, BUYER, PRICE] {
            self.sign(ANN, Request::Paste(0, sentence.into()))?;
        }
        self.agree()?;
        self.cut_off(&[DEE])?;
        self.sign(DEE, Request::Paste(PRICE.len() + 4, "real ".into()))?;
        self.sign(DEE, Request::Paste(4, "old ".into()))?;
        self.sign(DEE, Request::Link(0, 12, "https://example.org/port".into()))?;
        self.sign(ANN, Request::Cut(PRICE.len(), BUYER.len()))?;
        self.sign(ANN, Request::Paste(PRICE.len() + DENIAL.len(), BUYER.into()))?;
        self.sign(ANN, Request::Paste(18, "new ".into()))?;
        self.sign(ANN, Request::Link(4, 26, "https://example.org/sale".into()))?;
        self.network.heal();
        let marked = self.agree()?.collisions.first().context("no sentence is marked")?.id.clone();
        self.sign(BOB, Request::Choose(marked))?;
        self.agree().map(drop)
    }

    /// Brings about what a storm often fails to: a sync that brings work, new trustees, word of a removal that
    /// outruns its past, and a removal that lasts, against which its subject strikes back once it is final.
    pub fn part_with_the_leaver(&mut self, has_snapshots: bool) -> Result<()> {
        let (leaver, api) = (self.victims.len() - 1, self.api(ANN)?);
        let key = self.key(leaver);
        // She can ask only for a file that her copy lists.
        self.sign(ANN, attachment("lease".into(), 20_000))?;
        self.sync_after_an_absence()?;
        self.readmit(DEE, Role::Admin)?;
        self.sign(BOB, Request::Propose([ANN, BOB, DEE].map(|it| self.key(it)).into()))?;
        self.agree()?;
        self.sign(ANN, charters::awaited_vote(&api).context("Ann is asked for no vote")?)?;
        let revisions = if has_snapshots { ballast::FOR_A_SNAPSHOT } else { ballast::FOR_A_DELAY };
        let ballast = ballast::write(self.laptop(ANN), &api, revisions)?;
        self.readmit(leaver, Role::Admin)?;

        self.members.retain(|&it| it != leaver);
        self.cut_off(&[leaver])?;
        self.sign(leaver, Request::Insert(0, '8'))?;
        self.sign(leaver, Request::Revoke(self.key(EVE)))?;
        self.network.set_link(self.victims[ANN].host, THIN_LINE);
        ballast::deliver(&api, &ballast)?;
        self.sign(ANN, Request::Revoke(key.clone()))?;
        self.watch(BOB, "word of the removal", |it| !it.access.members.contains_key(&key))?;
        self.network.set_isolated(self.victims[ANN].host, true);
        self.network.set_link(self.victims[ANN].host, Link::OFFICE);
        self.until_steady(BOB)?;
        self.network.set_isolated(self.victims[ANN].host, false);
        self.confirm_and_hear_out(leaver)?;
        [BOB, CAT].into_iter().try_for_each(|it| self.laptop(it).fetch_all(&self.api(it)?))?;
        if has_snapshots { self.await_snapshots(&self.members) } else { Ok(()) }
    }

    pub fn test_each_promise(&mut self) -> Result<()> {
        self.lose_power()?;
        self.sync_after_an_absence()?;
        self.restore_a_backup()?;
        self.lose_a_log()?;
        self.waive_a_removal_and_load_snapshots()?;
        self.contest_amid_a_change_of_trustees()?;
        self.remove_the_outcast_in_mid_edit()
    }

    /// Bob chooses between two colleagues' links, and so signs an address that he never asked for.
    pub fn settle_rival_links(&mut self) -> Result<()> {
        let earlier = self.agree()?.collisions;
        self.cut_off(&[EVE])?;
        self.sign(EVE, Request::Link(0, 2, "https://example.org/pier".into()))?;
        self.sign(ANN, Request::Link(0, 2, "https://example.org/mayor".into()))?;
        self.network.heal();
        let rivals = self.agree()?.collisions.into_iter().find(|it| !earlier.contains(it));
        self.sign(BOB, Request::Choose(rivals.context("the rival links are not marked")?.id))?;
        self.agree().map(drop)
    }

    /// Ann removes Eve, loses her log and the proofs before anyone has heard, and types on. So does Bob.
    pub fn lose_a_removal(&mut self) -> Result<()> {
        self.cut_off(&[ANN])?;
        self.sign(ANN, Request::Revoke(self.key(EVE)))?;
        self.victims[ANN].lose_proofs()?;
        self.crash(ANN, Fault::LostLog)?;
        self.network.heal();
        self.agree()?;
        self.sign(ANN, Request::Insert(0, 'a'))?;
        self.sign(BOB, Request::Insert(0, 'b'))
    }

    /// Ann's laptop loses power while it has the only copy of an edit and of a file.
    fn lose_power(&mut self) -> Result<()> {
        self.cut_off(&[ANN])?;
        self.sign(ANN, attachment("contract".into(), 300_000))?;
        self.sign(ANN, Request::Insert(0, '1'))?;
        self.sign(ANN, Request::Delete(1))?;
        self.crash(ANN, Fault::PowerCut)?;
        self.laptop(ANN).list_exhibits(&self.api(ANN)?)?;
        self.network.heal();
        self.agree().map(drop)
    }

    fn sync_after_an_absence(&mut self) -> Result<()> {
        self.cut_off(&[EVE])?;
        self.sign(EVE, Request::Insert(0, '2'))?;
        self.sign(BOB, Request::Insert(0, '3'))?;
        self.read(&[EVE, BOB])?;
        self.network.heal();
        wait_until("Eve has synced", || self.laptop(EVE).sync_with(self.laptop(BOB).person()))?;
        self.read(&[EVE, BOB])?;
        self.agree().map(drop)
    }

    /// Eve types on a restored copy before it has caught up, and so forks.
    fn restore_a_backup(&mut self) -> Result<()> {
        let backed_up = self.victims[EVE].back_up()?;
        self.sign(EVE, Request::Insert(0, '4'))?;
        self.agree()?;
        self.cut_off(&[EVE])?;
        self.victims[EVE].crash(Fault::OldDisk, Some(backed_up), &mut self.dice)?;
        self.victims[EVE].boot(&mut self.dice)?;
        self.sign(EVE, Request::Insert(0, '5'))?;
        self.network.heal();
        self.agree().map(drop)
    }

    fn lose_a_log(&mut self) -> Result<()> {
        self.crash(DEE, Fault::LostLog)?;
        self.agree().map(drop)
    }

    /// Word that Ann has removed Dee outruns the ballast that the removal follows. Bob lets Dee back
    /// in, who types. Later everyone loads a snapshot that counts an edit of Eve's, which Cat's
    /// removal of her has since excluded.
    fn waive_a_removal_and_load_snapshots(&mut self) -> Result<()> {
        let (api, dee) = (self.api(ANN)?, self.key(DEE));
        let ballast = ballast::write(self.laptop(ANN), &api, ballast::FOR_A_SNAPSHOT)?;
        self.agree()?;
        self.network.set_link(self.victims[ANN].host, THIN_LINE);
        ballast::deliver(&api, &ballast)?;
        self.sign(ANN, Request::Revoke(dee.clone()))?;
        self.watch(BOB, "word of the removal", |it| !it.access.members.contains_key(&dee))?;
        self.cut_off(&[ANN])?;
        self.network.set_link(self.victims[ANN].host, Link::OFFICE);
        self.until_steady(BOB)?;
        self.sign(BOB, Request::Grant(dee.clone(), Role::Editor))?;
        self.sign_once_allowed(DEE, Request::Insert(0, '6'))?;

        self.cut_off(&[CAT])?;
        self.sign(CAT, Request::Revoke(self.key(EVE)))?;
        self.sign(EVE, Request::Insert(0, '7'))?;
        let together = Vec::from_iter(self.members.iter().copied().filter(|&it| it != CAT));
        self.await_snapshots(&together)?;
        self.network.heal();
        self.members.retain(|&it| it != EVE);
        self.agree()?;
        together.into_iter().try_for_each(|it| self.crash(it, Fault::Kill))?;
        self.readmit(EVE, Role::Editor)
    }

    /// Bob has voted for new trustees when Cat removes him, so his contest is cast as a charter.
    fn contest_amid_a_change_of_trustees(&mut self) -> Result<()> {
        self.readmit(DEE, Role::Admin)?;
        self.sign(BOB, Request::Propose([ANN, BOB, DEE].map(|it| self.key(it)).into()))?;
        let founding = self.agree()?.charter;
        let bob = self.key(BOB);
        self.sign(CAT, Request::Revoke(bob.clone()))?;
        self.watch(BOB, "his removal", |it| it.roster.removed.contains_key(&bob))?;
        self.sign(BOB, Request::Contest)?;
        self.members.retain(|&it| it != CAT);
        self.agree()?;
        let vote = charters::awaited_vote(&self.api(ANN)?).context("Ann is asked for no vote")?;
        self.sign(ANN, vote)?;
        ensure!(self.agree()?.charter != founding, "the new trustees are not in force");
        Ok(())
    }

    /// The outcast, made an admin, types and strikes back while Ann removes her and Bob confirms it.
    fn remove_the_outcast_in_mid_edit(&mut self) -> Result<()> {
        let outcast = self.victims.len() - 2;
        let key = self.key(outcast);
        self.readmit(outcast, Role::Admin)?;
        self.members.retain(|&it| it != outcast);
        self.cut_off(&[outcast])?;
        self.sign(outcast, Request::Insert(0, '8'))?;
        self.sign(outcast, Request::Revoke(self.key(EVE)))?;
        self.sign(ANN, Request::Revoke(key))?;
        self.confirm_and_hear_out(outcast)
    }

    /// Ann types on, and Bob confirms the removal of someone who is cut off, before that one's work arrives.
    fn confirm_and_hear_out(&mut self, outcast: usize) -> Result<()> {
        self.sign(ANN, Request::Insert(0, '9'))?;
        self.agree()?;
        self.sign(BOB, Request::Confirm(self.key(outcast)))?;
        let known = self.agree()?.log.len();
        self.network.heal();
        wait_until("the outcast's work has reached Ann", || {
            self.laptop(outcast).sync_with(self.laptop(ANN).person())?;
            Ok(self.laptop(ANN).reading()?.is_some_and(|it| it.log.len() > known && it.is_still()))
        })
    }
}

/// What the steps are made of.
impl<'a> Drill<'a> {
    fn laptop(&self, who: usize) -> &'a Laptop<'a> {
        &self.victims[who].laptop
    }

    fn key(&self, who: usize) -> Key {
        self.laptop(who).person().key.clone()
    }

    fn api(&self, who: usize) -> Result<Api> {
        self.laptop(who).api().with_context(|| format!("peer {who} is not running"))
    }

    fn sign(&self, who: usize, request: Request) -> Result<()> {
        let is_signed = self.laptop(who).sign(&self.api(who)?, request.clone())?;
        ensure!(is_signed, "peer {who} refused {request:?}");
        Ok(())
    }

    fn sign_once_allowed(&self, who: usize, request: Request) -> Result<()> {
        let sign = || self.laptop(who).sign(&self.api(who)?, request.clone());
        wait_until(&format!("peer {who} signs {request:?}"), sign)
    }

    fn readmit(&mut self, who: usize, role: Role) -> Result<()> {
        self.sign(ANN, Request::Grant(self.key(who), role))?;
        self.members.push(who);
        self.members.sort_unstable();
        self.members.dedup();
        self.agree().map(drop)
    }

    fn cut_off(&self, some: &[usize]) -> Result<()> {
        let side = |is_cut_off| {
            let victims = self.victims.iter();
            victims
                .filter(move |it| some.contains(&it.laptop.index) == is_cut_off)
                .map(|it| it.host)
        };
        self.network.partition(&[side(true).collect(), side(false).collect()]);
        self.laptop(some[0]).note(Event::Partition(some.iter().map(|&it| self.key(it)).collect()))
    }

    fn crash(&mut self, who: usize, fault: Fault) -> Result<()> {
        self.victims[who].crash(fault, None, &mut self.dice)?;
        self.victims[who].boot(&mut self.dice)
    }

    fn read(&self, some: &[usize]) -> Result<()> {
        some.iter().try_for_each(|&it| self.laptop(it).read().map(drop))
    }

    fn watch(&self, who: usize, what: &str, shows: impl Fn(&Reading) -> bool) -> Result<()> {
        let is_shown = || Ok(self.laptop(who).reading()?.as_ref().is_some_and(&shows));
        wait_until(&format!("peer {who} shows {what}"), is_shown)
    }

    /// Reads someone until two readings running show that nothing has arrived.
    fn until_steady(&self, who: usize) -> Result<()> {
        wait_until("nothing more arrives", || {
            let [first, second] = [self.laptop(who).reading()?, self.laptop(who).reading()?];
            Ok(first.zip(second).is_some_and(|(one, two)| one.log == two.log && two.is_still()))
        })
    }

    /// Waits until the members show one state, and returns Ann's reading of it.
    fn agree(&self) -> Result<Reading> {
        let mut readings = Vec::new();
        wait_until("the members agree", || {
            let taken = self.members.iter().map(|&it| self.laptop(it).reading());
            readings = taken.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect();
            readings.retain(Reading::is_still);
            let states = readings.iter().map(|it| {
                let counted = it.log.iter().filter(|id| !it.excluded.contains(id));
                (&it.status.digest, BTreeSet::from_iter(counted))
            });
            Ok(readings.len() == self.members.len() && BTreeSet::from_iter(states).len() == 1)
        })?;
        Ok(readings.swap_remove(0))
    }

    /// Nobody is read meanwhile, since a snapshot waits for a pause in the user's work.
    fn await_snapshots(&self, some: &[usize]) -> Result<()> {
        wait_until("each has a snapshot", || {
            Ok(some.iter().all(|&it| self.laptop(it).has_snapshot()))
        })
    }
}

fn wait_until(what: &str, is_so: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_within(PATIENCE, what, is_so)
}

pub fn wait_within(
    patience: Duration,
    what: &str,
    mut is_so: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let began = Instant::now();
    while !is_so()? {
        ensure!(began.elapsed() < patience, "it never came about that {what}");
        sleep(GLANCE);
    }
    Ok(())
}
