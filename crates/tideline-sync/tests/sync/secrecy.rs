//! What a removed peer hears does not depend on what it may not read.

use anyhow::{Context, Result};
use tideline_sim::worlds::Worlds;
use tideline_sync::{Event, Message};

use crate::office::{Office, key};

/// How many of the answers in some attempts are of a kind.
fn count_answers(worlds: &Worlds, seeds: u64, is_counted: fn(&Message) -> bool) -> Result<usize> {
    let mut count = 0;
    for seed in 0..seeds {
        let said = worlds.compare(seed).with_context(|| format!("seed {seed}"))?;
        count += said
            .iter()
            .flat_map(|it| it.answers.iter().flatten())
            .filter(|it| is_counted(it))
            .count();
    }
    Ok(count)
}

#[test]
fn two_worlds_that_differ_after_a_removal_answer_the_removed_alike() -> Result<()> {
    let says_yes = |answer: &Message| matches!(answer, Message::Holds(_, bits) if bits.iter().any(|&it| it > 0));
    assert!(count_answers(&Worlds::new(1)?, 200, says_yes)? > 200, "he was told next to nothing");
    Ok(())
}

#[test]
fn a_long_readable_past_is_cut_into_the_same_packs_however_it_has_been_compacted() -> Result<()> {
    let is_pack = |answer: &Message| matches!(answer, Message::Pack { .. });
    assert!(count_answers(&Worlds::new(700)?, 2, is_pack)? > 4, "his past was not sent");
    Ok(())
}

#[test]
fn an_outsiders_stream_ends_after_the_same_silence_however_busy_the_dossier() -> Result<()> {
    let lasts = |is_busy: bool| -> Result<u64> {
        let mut office = Office::of_editors(&["bob"])?;
        office.remove("ann", "bob")?;
        office.connect("bob", "ann")?;
        while office.fleet.is_connected(key("ann"), key("bob")) && office.fleet.now < 600_000 {
            if is_busy {
                office.write("ann", "secret")?;
            }
            office.fleet.run(1000)?;
        }
        Ok(office.fleet.now)
    };
    assert_eq!([lasts(false)?, lasts(true)?], [121_000; 2]);
    Ok(())
}

#[test]
fn the_host_is_told_to_drop_what_is_queued_for_someone_who_is_removed() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.connect("bob", "ann")?;
    office.fleet.run(1000)?;
    office.fleet.laptop(key("ann"))?.replica.share_presence(b"here");
    office.remove("ann", "bob")?;
    let ann = &mut office.fleet.laptop(key("ann"))?.replica;
    assert!(std::iter::from_fn(|| ann.poll_event()).any(|it| it == Event::CutOff(key("bob"))));
    let sent = Vec::from_iter(std::iter::from_fn(|| ann.poll_message(key("bob"), 1000)));
    assert!(matches!(&sent[..], [Message::Tips(tips)] if tips.names.is_none()), "{sent:?}");
    Ok(())
}
