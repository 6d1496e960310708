//! A peer that lacks an optional ability, or has some that are unknown here.

use anyhow::Result;
use tideline_sync::{Abilities, Message, Opening, Tips};

use crate::office::{Office, key};

/// All that Ann says to Bob, who has listed these abilities, when she moves her cursor and then `acts`.
fn said_to_bob(
    abilities: Abilities,
    acts: impl FnOnce(&mut Office) -> Result<()>,
) -> Result<Vec<Message>> {
    let mut office = Office::of_editors(&["bob", "cy"])?;
    let (mut now, mut said) = (office.fleet.now, Vec::new());
    for (on, with, opening) in
        [("bob", "ann", Opening::Requested), ("ann", "bob", Opening::Accepted)]
    {
        office.fleet.laptop(key(on))?.replica.attach(key(with), opening, 1, now);
    }
    let mut talk = |office: &mut Office| -> Result<()> {
        for _ in 0..20 {
            now += 50;
            for (from, to) in [("bob", "ann"), ("ann", "bob")] {
                office.fleet.laptop(key(from))?.replica.handle_timeout(now);
                while let Some(message) =
                    office.fleet.laptop(key(from))?.replica.poll_message(key(to), now)
                {
                    let message = match message {
                        Message::Tips(tips) if from == "bob" => {
                            Message::Tips(Tips { abilities, ..tips })
                        }
                        other => other,
                    };
                    let replica = &mut office.fleet.laptop(key(to))?.replica;
                    let frame =
                        tideline_sync::Incoming::check(replica.dossier().id(), &message.encode())?;
                    replica.handle_frame(key(from), frame, now)?;
                    said.extend((from == "ann").then_some(message));
                }
            }
        }
        Ok(())
    };
    talk(&mut office)?;
    office.fleet.laptop(key("ann"))?.replica.share_presence(b"here");
    acts(&mut office)?;
    talk(&mut office)?;
    let is_out = |who| office.peer("ann").dossier().roster().role(key(who)).is_none();
    assert_eq!(office.text("bob").contains("News."), !is_out("bob"));
    assert_eq!(office.standing("bob", "cy"), office.standing("ann", "cy"));
    Ok(said)
}

#[test]
fn an_ability_is_used_only_if_both_have_it_and_none_bears_on_a_removal() -> Result<()> {
    let unknown = !Abilities::OURS.0;
    for abilities in [0, Abilities::OURS.0, unknown, u32::MAX].map(Abilities) {
        for subject in ["cy", "bob"] {
            let said = said_to_bob(abilities, |office| {
                office.remove("ann", subject)?;
                office.write("ann", "News.")
            })?;
            let has_cursor = said.iter().any(|it| matches!(it, Message::Presence(_)));
            assert!(
                has_cursor == abilities.has(Abilities::CURSORS) || subject == "bob" && !has_cursor
            );
        }
    }
    Ok(())
}
