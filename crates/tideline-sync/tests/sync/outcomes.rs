//! A sync is not called done while either side is left without counted work.

use anyhow::Result;
use tideline_core::Digest;
use tideline_sim::{Link, disk::Health};
use tideline_sync::{
    CopyState, Decline, End, Incoming, Message, Obstacle, Opening, Outcome, Query, Status, Tips,
    Violation,
};

use crate::office::{Office, key};

/// What Ann, who asks for a sync, and Bob would each first be told.
fn outcomes(office: &mut Office) -> Result<[Outcome; 2]> {
    office.connect("ann", "bob")?;
    let mut outcomes = [Outcome::Underway; 2];
    office.fleet.run_until(10_000, |fleet| {
        for (outcome, (on, with)) in outcomes.iter_mut().zip([("ann", "bob"), ("bob", "ann")]) {
            let progress = fleet.laptops()[&key(on)].replica.progress(key(with));
            if *outcome == Outcome::Underway {
                *outcome = progress.map_or(Outcome::Underway, |progress| progress.outcome);
            }
        }
        !outcomes.contains(&Outcome::Underway)
    })?;
    Ok(outcomes)
}

#[test]
fn a_declined_pack_blocks_a_sync_on_both_sides() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.write("ann", "news")?;
    office.peer("bob").replica.disk().set_health(Health::Full);
    let expected = [Obstacle::DeclinedByThem(Decline::Disk), Obstacle::DeclinedByUs(Decline::Disk)];
    assert_eq!(outcomes(&mut office)?, expected.map(Outcome::Blocked));
    Ok(())
}

#[test]
fn work_stranded_behind_damage_blocks_a_sync_unless_that_sync_mends_it() -> Result<()> {
    for can_be_mended in [false, true] {
        let mut office = Office::of_editors(&["bob"])?;
        office.write("bob", "lost")?;
        if can_be_mended {
            office.sync("bob", "ann")?;
        }
        office.write("bob", " stranded")?;
        let home = office.peer("bob").home();
        home.disk.damage(home.disk.blocks() - 2);
        office.start("bob", home);
        let blocked = [Obstacle::TheirDamage, Obstacle::OurDamage].map(Outcome::Blocked);
        assert_eq!(
            outcomes(&mut office)?,
            if can_be_mended { [Outcome::Done; 2] } else { blocked }
        );
        assert_eq!(office.text("ann"), if can_be_mended { "lost stranded" } else { "" });
    }
    Ok(())
}

/// Bob dials two colleagues on his return, and asks only the first for all that he has missed.
#[test]
fn a_sync_with_someone_who_is_catching_up_from_a_third_ends_while_colleagues_type() -> Result<()> {
    for after in [100, 200, 400, 800] {
        let mut office = Office::of_editors(&["bob", "cy"])?;
        office.type_keys("cy", 'c', 5000)?;
        office.write("bob", "away")?;
        office.connect("ann", "cy")?;
        office.fleet.run(2000)?;
        office.fleet.connect(key("bob"), key("cy"), Opening::Chosen, Link::FIELD)?;
        office.fleet.connect(key("bob"), key("ann"), Opening::Chosen, Link::OFFICE)?;
        office.fleet.run(after)?;
        office.write("ann", "before")?;
        let began = office.fleet.now;
        office.fleet.laptop(key("ann"))?.replica.resync(key("bob"), began);
        while office.progress("ann", "bob").outcome != Outcome::Done {
            assert!(office.fleet.now < began + 10_000, "a sync begun at {after} ms goes on");
            office.write("ann", "x")?;
            office.write("cy", "y")?;
            office.fleet.run(50)?;
        }
        assert!(office.text("bob").contains("before") && office.text("ann").contains("away"));
        assert_eq!(office.text("bob").matches('c').count(), 5000);
    }
    Ok(())
}

/// Bob's side of a stream that Ann opened, spoken by hand.
struct Script(Office);

impl Script {
    fn begin() -> Result<Self> {
        let mut script = Self(Office::of_editors(&["bob"])?);
        script.0.fleet.laptop(key("ann"))?.replica.attach(key("bob"), Opening::Requested, 0, 0);
        Ok(script)
    }

    fn hello(&self) -> Message {
        Message::Hello(self.0.peer("bob").replica.hello())
    }

    /// Tips, and an answer to Ann's, by which each holds all that the other does.
    fn compare(epoch: u32) -> [Message; 2] {
        let names = Some(Query { number: 1, names: Vec::new() });
        [
            Message::Holds(epoch + 1, vec![0xff]),
            Message::Tips(Tips { epoch, pull: true, names, ..Tips::default() }),
        ]
    }

    fn say(&mut self, messages: &[Message]) -> Result<Result<Outcome, Violation>> {
        let ann = &mut self.0.fleet.laptop(key("ann"))?.replica;
        for message in messages {
            let frame = Incoming::check(ann.dossier().id(), &message.encode())?;
            if let Err(violation) = ann.handle_frame(key("bob"), frame, 0) {
                return Ok(Err(violation));
            }
            while ann.poll_message(key("bob"), 0).is_some() {}
        }
        Ok(Ok(self.0.progress("ann", "bob").outcome))
    }
}

#[test]
fn digests_that_differ_twice_running_block_a_sync() -> Result<()> {
    let mut script = Script::begin()?;
    script.say(&[script.hello()])??;
    let status =
        Some(Status { digest: Digest([9; 32]), copy: CopyState::Complete, has_other_news: false });
    for (epoch, expected) in
        [(0, Outcome::Underway), (1, Outcome::Blocked(Obstacle::DigestsDiffer))]
    {
        script.say(&Script::compare(epoch))??;
        let end = End { epoch, status };
        assert_eq!(script.say(&[Message::Flushed(end), Message::Stored(end)])??, expected);
    }
    Ok(())
}

/// Bob's sync is over once he has queued his receipt, and Ann may be stopped before she reads it.
#[test]
fn a_colleague_shows_that_he_holds_the_same_before_his_receipt_comes() -> Result<()> {
    for is_same in [false, true] {
        let mut script = Script::begin()?;
        let has_shown = |it: &Script| it.0.peer("ann").replica.has_shown_the_same(key("bob"));
        script.say(&[script.hello()])??;
        script.say(&Script::compare(0))??;
        assert!(!has_shown(&script));
        let same = script.0.copy("ann").now().essentials_digest();
        let digest = if is_same { same } else { Digest([9; 32]) };
        let status = Some(Status { digest, copy: CopyState::Complete, has_other_news: false });
        script.say(&[Message::Flushed(End { epoch: 0, status })])??;
        assert!(!script.0.progress("ann", "bob").is_in_sync);
        assert_eq!(has_shown(&script), is_same);
    }
    Ok(())
}

#[test]
fn a_message_out_of_phase_closes_the_stream() -> Result<()> {
    let [holds, tips] = Script::compare(0);
    let end = |epoch| End { epoch, status: None };
    let (flushed, stored) = (Message::Flushed(end(0)), Message::Stored(end(0)));
    let hello = Script::begin()?.hello();
    let open = [&hello, &holds, &tips];
    for (before, wrong) in [
        (&[][..], &tips),
        (&[&hello], &hello),
        (&[&hello], &flushed),
        (&[&hello, &tips], &stored),
        (&open, &tips),
        (&open, &Message::Flushed(end(1))),
        (&[&open[..], &[&flushed]].concat(), &flushed),
        (&[&open[..], &[&stored]].concat(), &stored),
    ] {
        let mut script = Script::begin()?;
        script.say(&Vec::from_iter(before.iter().copied().cloned()))??;
        assert_eq!(
            script.say(std::slice::from_ref(wrong))?,
            Err(Violation::OutOfTurn),
            "{wrong:?}"
        );
    }
    Ok(())
}
