//! Connecting peers: in pairs by `sync`, or all together by `online`.

use std::{slice, time::Duration};

use anyhow::Result;
use tideline_harness::remote::Remote;

use crate::{
    run::{Run, lease::Lease, parallel::in_parallel},
    script::{self, Names},
};

const REDIAL_AFTER: Duration = Duration::from_millis(250);

impl Run<'_> {
    pub fn sync(&mut self, a: &str, b: &str) -> Result<()> {
        let pair = [a.to_owned(), b.to_owned()];
        self.notice_first_copies(&pair)?;
        self.start_clock(&pair)?;
        self.era.wiring.syncing.push(pair.clone());
        self.connect(&pair)?;
        self.dial(&pair);
        Ok(())
    }

    pub fn go_online(&mut self, names: &[String]) -> Result<()> {
        self.make_real(names)?;
        let present = self.era.running(&self.era.online());
        let online = &self.era.wiring.online;
        let newcomers = Vec::from_iter(names.iter().filter(|it| !online.contains(*it)).cloned());
        let arrivals = self.era.remotes(&newcomers);
        let everyone = [self.era.remotes(&self.era.online()), arrivals.clone()].concat();
        self.give_addresses(&newcomers, &everyone)?;

        self.start_clock(names)?;
        self.era.wiring.online.extend(newcomers.iter().cloned());
        self.connect(&newcomers)?;
        in_parallel(self.era.running(&newcomers), |remote| remote.roam())?;
        in_parallel(present.iter().filter(|_| !arrivals.is_empty()), |it| it.introduce(&arrivals))?;
        self.invite_online();
        Ok(())
    }

    pub fn partition(&mut self, sides: &[Names]) {
        self.stage.sides = sides.into();
        self.era.wiring.apply(&self.stage);
        self.era.dialling = Lease::default();
        self.era.wiring.syncing.iter().for_each(|pair| self.dial(pair));
    }

    pub fn set_link(&mut self, step: &script::Link) -> Result<()> {
        for name in step.peers.iter() {
            let link = &mut self.stage.person_mut(name)?.link;
            let round_trip = step.rtt_ms.map(|ms| Duration::from_secs_f64(ms / 1e3));
            link.round_trip = round_trip.unwrap_or(link.round_trip);
            link.down_kbit = step.down_kbit.map_or(link.down_kbit, |kbit| kbit as u64);
            link.up_kbit = step.up_kbit.map_or(link.up_kbit, |kbit| kbit as u64);
            link.loss = step.loss.unwrap_or(link.loss);
        }
        self.era.wiring.apply(&self.stage);
        Ok(())
    }

    /// Hangs up every `sync`. Peers that are online stay so.
    pub fn end_syncs(&mut self) -> Result<()> {
        self.era.dialling = Lease::default();
        let mut names = std::mem::take(&mut self.era.wiring.syncing).concat();
        names.retain(|name| !self.era.wiring.online.contains(name));
        self.era.wiring.apply(&self.stage);
        in_parallel(self.era.running(&names), |remote| remote.disconnect()).map(drop)
    }

    /// Puts back on the open network those of `names` that were there before a fault. Nobody else is
    /// told that they are back.
    pub fn come_back(&mut self, names: &[String]) -> Result<()> {
        let mut online = self.era.online();
        let everyone = self.era.remotes(&self.era.online());
        online.retain(|name| names.contains(name));
        self.give_addresses(&online, &everyone)?;
        in_parallel(self.era.running(&online), |remote| remote.roam())?;
        if !online.is_empty() {
            self.invite_online();
        }
        Ok(())
    }

    /// Tells those of `names` who are owed an address book where their `colleagues` are.
    fn give_addresses(&mut self, names: &[String], colleagues: &[Remote]) -> Result<()> {
        let mut strangers = self.era.running(names);
        strangers.retain(|remote| self.era.machines[&remote.name].is_owed_addresses);
        in_parallel(&strangers, |remote| remote.introduce(colleagues))?;
        for remote in strangers {
            self.era.machine_mut(&remote.name)?.is_owed_addresses = false;
        }
        Ok(())
    }

    /// A member with no copy of a dossier gets a ticket from someone online, as they would by mail.
    fn invite_online(&mut self) {
        self.era.joining = Lease::default();
        let everyone = self.era.remotes(&self.era.online());
        for guest in &everyone {
            self.invite(&self.era.joining, guest, &everyone);
        }
    }

    /// Finds out which dossiers these peers have joined by ticket since the lab last looked.
    fn notice_first_copies(&mut self, names: &[String]) -> Result<()> {
        for dossier in Vec::from_iter(self.stage.cases.keys().cloned()) {
            let mut guests = names.to_vec();
            guests.retain(|name| !self.stage.case(&dossier).is_held_by(self.stage.key(name)));
            self.pull(&dossier, &guests)?;
        }
        Ok(())
    }

    /// Opens the network as it is now wired, after which these peers may come to hold anything.
    fn connect(&mut self, names: &[String]) -> Result<()> {
        self.era.wiring.apply(&self.stage);
        for name in names {
            self.era.machine_mut(name)?.has_secrets = true;
        }
        Ok(())
    }

    fn dial(&self, [a, b]: &[String; 2]) {
        let caller = &self.era.machines[a].remote;
        let callee = &self.era.machines[b].remote;
        let mut common = self.stage.dossiers_of(a);
        common.retain(|dossier| self.stage.case(dossier).is_held_by(callee.key));
        let on_screen = self.stage.on_screen(a).filter(|dossier| common.contains(dossier));
        if let Some(first) = on_screen.as_ref().or(common.first()) {
            let id = self.stage.case(first).id();
            let caller = caller.clone();
            let callee = callee.clone();
            self.persist(&self.era.dialling, move |_| caller.sync(id, &callee));
        }
        self.invite(&self.era.dialling, caller, slice::from_ref(callee));
        self.invite(&self.era.dialling, callee, slice::from_ref(caller));
    }

    /// Has `guest` join each dossier that it lacks and to which one of `hosts` knows it was invited.
    fn invite(&self, lease: &Lease, guest: &Remote, hosts: &[Remote]) {
        let invitations = self.stage.cases.values().filter(|case| case.has_seated(guest.key));
        for case in invitations.filter(|case| !case.is_held_by(guest.key)) {
            let hosts = hosts.iter().filter(|host| case.can_invite(host.key, guest.key));
            let id = case.id();
            let guest = guest.clone();
            let hosts = Vec::from_iter(hosts.cloned());
            if !hosts.is_empty() {
                let first = usize::from(guest.key.0[0]);
                self.persist(lease, move |tries| {
                    guest.join(id, &hosts[(first + tries) % hosts.len()])
                });
            }
        }
    }

    /// Tries until it succeeds, as a user would, and has the next check report each failure.
    /// Whether it ever succeeded is for that check to find.
    fn persist(&self, lease: &Lease, attempt: impl Fn(usize) -> Result<()> + Send + 'static) {
        let retries = self.era.retries.clone();
        lease.spawn(move |tenure| {
            for tries in 0.. {
                let Err(error) = attempt(tries) else { return };
                if !tenure.outlasts(REDIAL_AFTER) {
                    return;
                }
                *retries.lock().entry(format!("{error:#}")).or_default() += 1;
            }
        });
    }
}
