//! What must hold whatever frames a replica is sent. The seeded tests and the fuzzer both use this.

use std::{cell::RefCell, rc::Rc};

use anyhow::{Result, ensure};
use tideline_core::{Founding, Key, Role};
use tideline_core_tests::signer_named;
use tideline_sync::{Incoming, Message, Opening};

use crate::{
    Link,
    fleet::Fleet,
    laptop::{Home, Laptop},
    story::tells_outsiders_nothing_new,
};

/// Ann, who has news and has removed Out; and Bob, who has forked and has other news.
pub struct Target {
    homes: [Home; 2],
    dossier: tideline_core::OpId,
    /// All that honest peers said when they synced with Ann, from which to make hostile frames.
    pub frames: Vec<Vec<u8>>,
}

impl Target {
    /// Sets the scene.
    pub fn new() -> Result<Self> {
        let mut ann = Laptop::found(Founding::sole(key("ann"), [1; 32]), signer_named("ann"))?;
        for name in ["bob", "mal", "out"] {
            ann.act(0, |view, by| view.plan_grant(by, key(name), Role::Admin))?;
        }
        let (dossier, old) = (ann.dossier().id(), ann.home());
        ann.act(0, |view, by| view.plan_removal(by, key("out"), None))?;
        ann.splice(0, 0, &"secret ".repeat(200), 0)?;
        let mut target = Self { homes: [ann.home(), old.clone()], dossier, frames: Vec::new() };

        let mut fleet = Fleet::new(ann);
        let said = Rc::new(RefCell::new(Vec::new()));
        let record = said.clone();
        fleet.tap = Box::new(move |_, _, message| {
            record.borrow_mut().push(message.encode());
            Ok(())
        });
        for (name, text) in [("bob", "one"), ("bob", "fork"), ("out", "late")] {
            fleet.start(signer_named(name), old.clone());
            fleet.laptop(key(name))?.splice(0, 0, text, 0)?;
            if name == "bob" {
                target.homes[1] = fleet.laptop(key(name))?.home();
            }
            fleet.connect(key(name), key("ann"), Opening::Requested, Link::OFFICE)?;
            fleet.run(3000)?;
        }
        target.frames = said.take();
        Ok(target)
    }

    /// Sends Ann frames from a member, or from the removed. She must tell an outsider nothing new,
    /// and then agree with Bob as soon as if nothing had been sent, with the hostile stream still open.
    pub fn send(&self, is_member: bool, frames: &[&[u8]]) -> Result<()> {
        let ann = key("ann");
        let bob = key("bob");
        let hostile = key(if is_member { "mal" } else { "out" });
        let mut fleet =
            Fleet::new(Laptop::start(signer_named("ann"), self.dossier, self.homes[0].clone(), 0));
        fleet.start(signer_named("bob"), self.homes[1].clone());
        let replica = &mut fleet.laptop(ann)?.replica;
        replica.attach(hostile, Opening::Woken, 0, 0);
        for (now, frame) in (0..).step_by(300).zip(frames) {
            if let Ok(message) = Message::decode(frame) {
                ensure!(
                    Message::decode(&message.encode()) == Ok(message),
                    "a frame changes in passing"
                );
            }
            if let Ok(frame) = Incoming::check(self.dossier, frame) {
                replica.handle_frame(hostile, frame, now).ok();
            }
            replica.handle_timeout(now);
            while let Some(answer) = replica.poll_message(hostile, now) {
                tells_outsiders_nothing_new(replica, hostile, &answer)?;
            }
            replica.progress(hostile);
        }
        fleet.now = 300 * frames.len() as u64;
        fleet.connect(ann, bob, Opening::Chosen, Link::OFFICE)?;
        fleet.run(3000)?;
        let digests =
            [ann, bob].map(|who| fleet.laptops()[&who].dossier().now().essentials_digest());
        ensure!(digests[0] == digests[1], "hostile frames kept two honest peers apart");
        Ok(())
    }
}

fn key(name: &str) -> Key {
    signer_named(name).key()
}
