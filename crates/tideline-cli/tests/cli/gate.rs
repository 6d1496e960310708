//! Every way out of a laptop, in every state in which it may not have a removal in mind.
//!
//! Ann removes the admin Mal, who has meanwhile let Pup in. Ben holds an exhibit that neither of them has
//! fetched, and then writes a secret. Each way is tried on an office of its own, since the first try
//! could open or close the gate for the next.

use std::fs;

use anyhow::{Context, Result};
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{colleague, copy_folder, damage::ruin, founder, moving_steps::id_of};

const SECRET: &str = "Secret.";

/// How things stand at Ben's laptop.
#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// Nobody has been removed, so every way must deliver.
    Open,
    /// The removal waits at the hub, and no peer of his has visited it.
    Unvisited,
    /// The same after a crash, so that he must load the dossier to learn which hubs it has.
    Unloaded,
    /// He had the removal, and is restored from before it. The hub has lost its parcels.
    Restored,
    /// He had the removal, and its block is ruined.
    Damaged,
    /// The dossier has moved, and the removal from the new one waits at the hub.
    Moved,
    /// The removal missed the move, and he has it in the old dossier.
    Barred,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    /// They sync with his running peer.
    Answer,
    /// He syncs with theirs, by a command with no peer of its own.
    Call,
    Exhibit,
    Parcel,
    /// He gives a bundle to Cy, who has heard nothing else, and they sync with her.
    Bundle,
}

const WAYS: [Way; 5] = [Way::Answer, Way::Call, Way::Exhibit, Way::Parcel, Way::Bundle];

struct Office<'a> {
    sandbox: &'a Sandbox,
    hub: HubProcess,
    /// The id of the dossier in use.
    id: String,
    ann: Laptop<'a>,
    ben: Laptop<'a>,
    cy: Laptop<'a>,
    /// Mal and Pup.
    outcasts: [Laptop<'a>; 2],
}

impl<'a> Office<'a> {
    fn new(sandbox: &'a Sandbox, state: State, way: Way) -> Result<Self> {
        let (hub, ann) = (HubProcess::start(sandbox, "hub")?, founder(sandbox)?);
        let ben = colleague(sandbox, &ann, "Ben", "admin")?;
        let cy = colleague(sandbox, &ann, "Cy", "editor")?;
        let mal = colleague(sandbox, &ann, "Mal", "admin")?;
        let mut id = id_of(&ann)?;
        ben.receive(&id, &ann)?;
        if matches!(state, State::Moved | State::Barred) {
            let old = std::mem::replace(&mut id, ben.field("move d --yes", "dossier")?);
            [&ann, &mal].iter().try_for_each(|it| it.receive(&id, &ben))?;
            if state == State::Barred {
                ann.run(&format!("revoke {old} Mal --yes"))?;
                ann.run(&format!("bundle write {old} missed"))?;
            }
        }
        let pup = Laptop::new(sandbox, "Pup")?;
        mal.run(&format!("grant {id} {} --role editor", pup.key))?;
        ben.receive(&id, &mal)?;
        fs::write(sandbox.path().join("deed"), SECRET)?;
        ben.run(&format!("attach {id} deed"))?;
        [&cy, &mal, &pup].iter().try_for_each(|it| it.receive(&id, &ben))?;

        // Whoever knew of the hub would hear of the removal there, and ask for nothing.
        let lister = if state == State::Barred { &ben } else { &ann };
        lister.run(&format!("hubs {id} --add {}", hub.address()))?;
        let visitors = [lister, &ben, &mal, &pup];
        for laptop in &visitors[..if way == Way::Parcel { 4 } else { 2 }] {
            laptop.receive(&id, lister)?;
            laptop.run(&format!("sync {id}"))?;
        }
        Ok(Self { sandbox, hub, id, ann, ben, cy, outcasts: [mal, pup] })
    }

    fn enter(mut self, state: State) -> Result<Self> {
        let Self { sandbox, id, ann, ben, .. } = &mut self;
        let remove = || ann.run(&format!("revoke {id} Mal --yes"));
        match state {
            State::Open => {}
            State::Unvisited | State::Unloaded | State::Moved => {
                remove()?;
                ann.run(&format!("sync {id}"))?;
            }
            State::Restored => {
                let backup = sandbox.path().join("backup");
                copy_folder(ben.home(), &backup)?;
                remove()?;
                ben.receive(id, ann)?;
                copy_folder(&backup, ben.home())?;
                self.hub = wiped(sandbox, self.hub)?;
            }
            State::Damaged => {
                remove()?;
                ben.receive(id, ann)?;
                ruin(ben, 0)?;
            }
            State::Barred => _ = ben.run("bundle read missed")?,
        }
        if state == State::Unloaded {
            self.ben.up()?;
        }
        self.ben.run(&format!("edit {} notes --at 0 --insert {SECRET}", self.id))?;
        drop(self.ben.take_process());
        Ok(self)
    }

    /// Whether Mal gets the secret, and whether Pup does. Any of their requests may be refused.
    fn delivers(mut self, state: State, way: Way) -> Result<Vec<bool>> {
        let Self { sandbox, id, ben, cy, outcasts, .. } = &mut self;
        match way {
            Way::Answer => ben.up()?,
            Way::Call => outcasts.iter_mut().try_for_each(Laptop::up)?,
            Way::Exhibit => ben.run("new other").and_then(|_| ben.up())?,
            Way::Parcel => _ = ben.run(&format!("sync {id}")),
            Way::Bundle => {
                _ = cy.receive(id, ben);
                cy.up()?;
            }
        }
        let gets_secret = |outcast: &Laptop| {
            _ = match way {
                Way::Answer => outcast.sync(id, ben),
                Way::Call if state != State::Restored => ben.sync(id, outcast),
                Way::Call => ben.run(&format!("sync {id} --with {}", outcast.address()?)),
                Way::Bundle => outcast.sync(id, cy),
                Way::Parcel => {
                    _ = [outcast, ben].map(|it| it.run(&format!("sync {id}")));
                    outcast.run(&format!("sync {id}"))
                }
                Way::Exhibit => {
                    // That tells them where he is, and does not touch the dossier.
                    ben.invite("other", outcast, "reader")?;
                    _ = outcast.run(&format!("fetch {id} deed {}.fetched", outcast.name));
                    return Ok(sandbox.path().join(format!("{}.fetched", outcast.name)).exists());
                }
            };
            let copy = crate::copy_of_dossier(sandbox, outcast, id)?;
            Ok(holds_secret(&copy)? || outcast.run(&format!("cat {id} notes"))?.contains(SECRET))
        };
        outcasts.iter().map(gets_secret).collect()
    }
}

/// Whether the secret is anywhere in a copy, shown or not.
fn holds_secret(copy: &tideline_core::Dossier) -> Result<bool> {
    let packs = copy.graph().packs(&mut Default::default(), &copy.graph().whole())?;
    Ok(packs.concat().windows(SECRET.len()).any(|it| it == SECRET.as_bytes()))
}

/// The same hub, started again without its mailboxes.
pub fn wiped(sandbox: &Sandbox, hub: HubProcess) -> Result<HubProcess> {
    drop(hub);
    for name in ["mailboxes.db", "mailboxes.db-wal", "mailboxes.db-shm"] {
        _ = fs::remove_file(sandbox.path().join("hub").join(name));
    }
    HubProcess::start(sandbox, "hub")
}

fn check(state: State, ways: &[Way]) -> Result<()> {
    let mut wrong = Vec::new();
    for &way in ways {
        let sandbox = Sandbox::new()?;
        let played =
            Office::new(&sandbox, state, way).and_then(|it| it.enter(state)?.delivers(state, way));
        let delivered = played.with_context(|| format!("{way:?}"))?;
        wrong.extend((delivered != [state == State::Open; 2]).then_some((way, delivered)));
    }
    assert!(wrong.is_empty(), "whether Mal and Pup got the secret: {wrong:?}");
    Ok(())
}

#[test]
fn every_way_delivers_to_members() -> Result<()> {
    check(State::Open, &WAYS)
}

#[test]
fn nothing_leaves_while_a_removal_waits_at_the_hub() -> Result<()> {
    check(State::Unvisited, &WAYS)
}

#[test]
fn nothing_leaves_a_dossier_that_must_be_loaded_to_name_its_hubs() -> Result<()> {
    check(State::Unloaded, &WAYS)
}

/// Its user may still choose to hand out a bundle.
#[test]
fn nothing_leaves_a_restored_home_unasked() -> Result<()> {
    check(State::Restored, &[Way::Answer, Way::Call, Way::Exhibit, Way::Parcel])
}

#[test]
fn nothing_leaves_a_copy_that_has_lost_the_removal() -> Result<()> {
    check(State::Damaged, &WAYS)
}

#[test]
fn nothing_leaves_a_moved_dossier_while_a_removal_waits_at_the_hub() -> Result<()> {
    check(State::Moved, &WAYS)
}

#[test]
fn nothing_leaves_for_someone_whose_removal_missed_the_move() -> Result<()> {
    check(State::Barred, &WAYS)
}

#[test]
fn a_dead_hub_keeps_no_colleague_out() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let office = Office::new(&sandbox, State::Open, Way::Answer)?.enter(State::Open)?;
    office.hub.pause()?;
    assert_eq!(office.delivers(State::Open, Way::Answer)?, [true; 2]);
    Ok(())
}
