//! Connecting peers: in pairs by `sync`, or all together by `online`.

use std::{slice, time::Duration};

use anyhow::Result;
use tideline_core::OpId;

use super::{Run, lease::Lease, parallel::in_parallel, remote::Remote};
use crate::script::{self, Names};

const REDIAL_AFTER: Duration = Duration::from_millis(250);

impl Run<'_> {
    pub(super) fn sync(&mut self, a: &str, b: &str) -> Result<()> {
        let pair = [a.to_owned(), b.to_owned()];
        self.start_clock(&pair)?;
        self.era.wiring.syncing.push(pair.clone());
        self.connect(&pair)?;
        self.dial(&pair);
        Ok(())
    }

    pub(super) fn go_online(&mut self, names: &[String]) -> Result<()> {
        self.start_clock(names)?;
        self.era.wiring.online.extend(names.iter().cloned());
        self.connect(names)?;
        self.roam(names)
    }

    pub(super) fn partition(&mut self, sides: &[Names]) {
        self.stage.sides = sides.into();
        self.era.wiring.apply(&self.stage);
        self.era.dialling = Lease::default();
        self.era.wiring.syncing.iter().for_each(|pair| self.dial(pair));
    }

    pub(super) fn set_link(&mut self, step: &script::Link) -> Result<()> {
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
    pub(super) fn end_syncs(&mut self) -> Result<()> {
        self.era.dialling = Lease::default();
        let mut names = std::mem::take(&mut self.era.wiring.syncing).concat();
        names.retain(|name| !self.era.wiring.online.contains(name));
        self.era.wiring.apply(&self.stage);
        in_parallel(self.era.running(&names), |remote| remote.disconnect()).map(drop)
    }

    /// Sets those of `names` that are online looking for partners. A member with no copy of a
    /// dossier gets a ticket from someone online, as they would by mail.
    pub(super) fn roam(&mut self, names: &[String]) -> Result<()> {
        let online = Vec::from_iter(self.era.wiring.online.iter().cloned());
        let mut arrivals = self.era.running(names);
        arrivals.retain(|remote| online.contains(&remote.name));
        if arrivals.is_empty() {
            return Ok(());
        }
        let everyone = Vec::from_iter(online.iter().map(|it| self.era.machines[it].remote.clone()));
        in_parallel(self.era.running(&online), |remote| {
            remote.roam(if names.contains(&remote.name) { &everyone } else { &arrivals })
        })?;
        self.era.joining = Lease::default();
        for guest in &everyone {
            self.invite(&self.era.joining, guest, &everyone);
        }
        Ok(())
    }

    /// Opens the network as it is now wired, after which these peers may come to hold anything.
    fn connect(&mut self, names: &[String]) -> Result<()> {
        self.era.wiring.apply(&self.stage);
        names.iter().try_for_each(|name| self.era.machine_mut(name).map(|it| it.has_secrets = true))
    }

    fn dial(&self, [a, b]: &[String; 2]) {
        let (caller, callee) = (&self.era.machines[a].remote, &self.era.machines[b].remote);
        let mut common = self.stage.dossiers_of(a);
        common.retain(|dossier| self.stage.case(dossier).is_held_by(callee.key));
        let on_screen = self.stage.on_screen(a).filter(|dossier| common.contains(dossier));
        if let Some(first) = on_screen.as_ref().or(common.first()) {
            let (id, caller, callee) =
                (self.stage.case(first).id(), caller.clone(), callee.clone());
            persist(&self.era.dialling, move |_| caller.sync(id, &callee));
        }
        self.invite(&self.era.dialling, caller, slice::from_ref(callee));
        self.invite(&self.era.dialling, callee, slice::from_ref(caller));
    }

    /// Has `guest` join each dossier that it lacks and to which one of `hosts` knows it was invited.
    fn invite(&self, lease: &Lease, guest: &Remote, hosts: &[Remote]) {
        for case in self.stage.cases.values().filter(|case| !case.is_held_by(guest.key)) {
            let hosts = hosts.iter().filter(|host| case.can_invite(host.key, guest.key));
            let (id, guest, hosts): (OpId, _, _) =
                (case.id(), guest.clone(), Vec::from_iter(hosts.cloned()));
            if !hosts.is_empty() {
                let first = usize::from(guest.key.0[0]);
                persist(lease, move |tries| guest.join(id, &hosts[(first + tries) % hosts.len()]));
            }
        }
    }
}

/// Tries until it succeeds, as a user would. Whether it ever did is for a check to find.
fn persist(lease: &Lease, attempt: impl Fn(usize) -> Result<()> + Send + 'static) {
    lease.spawn(move |tenure| {
        (0..).find(|&tries| attempt(tries).is_ok() || !tenure.outlasts(REDIAL_AFTER));
    });
}
