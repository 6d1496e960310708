//! Several changes with one write to the disk.

use anyhow::{Context, Result};
use tideline_core::{Anchor, Dossier, Role, graph::Cut};
use tideline_sim::disk::Health;
use tideline_sync::{Event, Handled, Incoming, Message, Opening, Replica};

use crate::office::{Office, key};

fn updates(office: &mut Office, name: &str) -> Result<usize> {
    let replica = &mut office.fleet.laptop(key(name))?.replica;
    Ok(std::iter::from_fn(|| replica.poll_event())
        .filter(|it| matches!(it, Event::Updated(_)))
        .count())
}

/// Has ann append each letter, and says whether they were saved.
fn type_together(office: &mut Office, letters: &str) -> Result<bool> {
    let now = office.fleet.now;
    let replica = &mut office.fleet.laptop(key("ann"))?.replica;
    replica.begin_together();
    for letter in letters.chars() {
        let (dossier, root) = (replica.dossier(), replica.dossier().now().documents()[0].root);
        let anchor = dossier.splice(root, dossier.length(root), 0)?.anchor;
        replica.sign(0, now, |author| author.insert(anchor, &letter.to_string()))?;
        assert!(replica.poll_event().is_none() && replica.poll_message(key("bob"), now).is_none());
    }
    Ok(replica.end_together(now).is_ok())
}

#[test]
fn edits_that_are_signed_together_are_all_saved_and_told_or_leave_no_trace() -> Result<()> {
    let mut office = Office::of_editors(&["bob"])?;
    office.connect("ann", "bob")?;
    office.fleet.run(5000)?;
    let (text, disk) = (office.text("ann"), office.peer("ann").replica.disk().clone());

    disk.set_health(Health::Full);
    assert!(!type_together(&mut office, "lost")?);
    assert_eq!((office.text("ann"), updates(&mut office, "ann")?), (text.clone(), 0));

    disk.set_health(Health::Sound);
    assert!(type_together(&mut office, "kept")?);
    assert_eq!(updates(&mut office, "ann")?, 1);
    office.write("ann", "!")?;
    assert!(office.converge(&["ann", "bob"], 1000)?.is_some());
    assert_eq!(office.text("bob"), text + "kept!");
    let (signer, loaded) = (office.peer("ann").signer.clone(), disk.load(office.copy("ann").id()));
    let reloaded = Replica::new(signer, loaded, disk, true, 0);
    assert_eq!(reloaded.dossier().now().digest(), office.copy("bob").now().digest());
    Ok(())
}

/// The frame that brings all that `copy` has beyond `held`.
fn frame(copy: &Dossier, held: &mut Cut) -> Result<Incoming> {
    let bytes = copy.graph().next_pack(held, &copy.graph().whole())?.context("no pack")?;
    Ok(Incoming::check(copy.id(), &Message::Pack { epoch: 0, spare: None, bytes }.encode())?)
}

#[test]
fn members_packs_are_taken_as_one_unless_any_needs_a_closer_look() -> Result<()> {
    let mut office =
        Office::with(&[("bob", Role::Admin), ("cy", Role::Editor), ("mal", Role::Editor)])?;
    let keystrokes = |name: &str| -> Result<[Incoming; 2]> {
        let (mut copy, signer) = (office.copy(name), office.peer(name).signer.clone());
        let (mut held, root) = (copy.graph().whole(), copy.now().documents()[0].root);
        let mut next = || {
            let mut author = copy.author(&signer, 0);
            author.insert(Anchor::after(root), "x")?;
            author.seal()?.commit();
            frame(&copy, &mut held)
        };
        Ok([next()?, next()?])
    };
    let ([bob_1, bob_2], [cy_1, cy_2], [mal_1, _]) =
        (keystrokes("bob")?, keystrokes("cy")?, keystrokes("mal")?);
    let mut held = office.copy("bob").graph().whole();
    office.remove("bob", "cy")?;
    let removal = frame(&office.copy("bob"), &mut held)?;
    office.remove("ann", "mal")?;
    for name in ["bob", "cy", "mal"] {
        office.dial_by_hand(name, "ann", Opening::Accepted)?;
    }
    updates(&mut office, "ann")?;

    let [bob, cy, mal] = ["bob", "cy", "mal"].map(key);
    let (now, text) = (office.fleet.now, office.text("ann"));
    let ann = &mut office.fleet.laptop(key("ann"))?.replica;
    let (end, blocks) = (ann.dossier().graph().end(), ann.disk().blocks());
    for odd in [(cy, &cy_2), (mal, &mal_1), (bob, &removal)] {
        assert!(ann.handle_packs(&[(bob, &bob_1), odd], now).is_none());
        assert_eq!((ann.dossier().graph().end(), ann.disk().blocks()), (end, blocks));
    }
    let outcomes = ann.handle_packs(&[(bob, &bob_1), (cy, &cy_1), (bob, &bob_2), (cy, &cy_1)], now);
    use Handled::{News, NoNews};
    assert!(matches!(outcomes.as_deref(), Some([News, News, News, NoNews])), "{outcomes:?}");
    assert_eq!(ann.disk().blocks(), blocks + 1);
    assert_eq!((updates(&mut office, "ann")?, office.text("ann")), (1, format!("xxx{text}")));
    let counts =
        |with| (office.progress("ann", with).received, office.progress("ann", with).duplicates);
    assert_eq!([counts("bob"), counts("cy")], [(2, 0), (1, 1)]);
    Ok(())
}
