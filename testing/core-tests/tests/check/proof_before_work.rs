//! What a replica does with a pack that turns out to be false is linear in the pack. Work is counted
//! in reads of the engine's tables, at one size and at four times that.

use anyhow::Result;
use tideline_core::{
    After, Anchor, Deed, Dossier, Key, Links, Op, Refusal, Role, graph::Name, limits, reads,
};
use tideline_core_tests::handwritten::{Handwritten, witness};

use crate::writer::Writer;

const ROOT: u32 = 0;

/// Bob, an admin who has typed one character, and that keystroke.
fn attacker() -> Result<(Writer, Op)> {
    let [_, mut bob] = Writer::pair([0; 32])?;
    bob.splice(0, 0, "x")?;
    let keystroke = Op(bob.dossier.graph().end().0 - 1);
    Ok((bob, keystroke))
}

/// The reads that it takes to refuse a pack of `count` forks from `name`. Its one signature is good,
/// but is for something else.
fn reads_to_refuse(bob: &mut Writer, name: Name, count: u32) -> u64 {
    let mut pack = Handwritten::default();
    for letter in ('\u{100}'..).take(count as usize) {
        let lane = pack.lane_at(name);
        pack.type_text(lane, (lane, 0), &letter.to_string());
    }
    let stolen = witness(bob.dossier.graph(), Op(bob.dossier.graph().end().0 - 1), &bob.signer);
    let pack = pack.encode(limits::PACK_WORK, &[stolen]);
    let before = reads::count();
    assert_eq!(bob.dossier.receive(&pack), Err(Refusal::Unproven));
    reads::count() - before
}

fn assert_linear(reads_at: impl Fn(u32) -> Result<u64>) -> Result<()> {
    let (small, large) = (reads_at(500)?, reads_at(2000)?);
    assert!(large < 5 * small, "{small} reads became {large}");
    Ok(())
}

#[test]
fn keys_that_begin_alike_do_not_lengthen_the_search_for_a_name() -> Result<()> {
    assert_linear(|count| {
        let (mut bob, keystroke) = attacker()?;
        let alike = (0u32..).map(|number| {
            let mut key = Key([0xaa; 32]);
            key.0[4..8].copy_from_slice(&number.to_be_bytes());
            key
        });
        // Nobody can sign for these keys. An attacker would have had to grind them, or leave their
        // edits unproven in the same pack.
        let mut draft = bob.dossier.draft();
        let (admin, mut grant, mut last) = (bob.signer.key(), Op(0), keystroke);
        for author in alike.filter(Key::is_sound).take(count as usize) {
            grant = draft.deed(admin, None, &[grant], &[], &Deed::Grant(author, Role::Editor))?;
            let links = Links { author, prev: None, after: After::NONE, claims: &[grant] };
            last = draft.type_text(links, Anchor::after(ROOT), "y")?;
        }
        draft.type_text(Links::following(admin, keystroke), Anchor::after(ROOT), "z")?;
        draft.seal(|graph, op| Some(bob.signer.prove(graph.id(op), 0)))?.commit();
        let name = bob.dossier.graph().name(last);
        Ok(reads_to_refuse(&mut bob, name, count))
    })
}

#[test]
fn long_forks_do_not_lengthen_the_search_for_a_name() -> Result<()> {
    assert_linear(|count| {
        let (mut bob, keystroke) = attacker()?;
        let mut draft = bob.dossier.draft();
        let mut last = keystroke;
        for number in 0..count {
            let links = Links::following(bob.signer.key(), keystroke);
            last = draft.type_text(links, Anchor::after(ROOT), &letters(number))?;
        }
        draft.seal_as(&bob.signer, 0)?.commit();
        let name = bob.dossier.graph().name(last);
        Ok(reads_to_refuse(&mut bob, name, count))
    })
}

/// A hundred letters, which differ from the first for each number.
fn letters(number: u32) -> String {
    std::iter::repeat_n(char::from_u32(0x100 + number).expect("it is a letter"), 100).collect()
}

#[test]
fn an_unsigned_permission_operation_stops_a_pack_before_it_reaches_the_ledger() -> Result<()> {
    let (mut bob, _) = attacker()?;
    let mut victim: Dossier = bob.dossier.clone();
    let mut have = bob.dossier.graph().whole();
    let mut author = bob.dossier.author(&bob.signer, 0);
    for _ in 0..1000 {
        author.deed(&Deed::Grant(bob.signer.key(), Role::Admin))?;
    }
    author.seal()?.commit();
    let graph = bob.dossier.graph();
    let signed = graph.next_pack(&mut have, &graph.whole())?.expect("there is news");
    let [header, _, body] = tideline_core_tests::hostile::sections(&signed).expect("it is a pack");

    let before = reads::count();
    assert_eq!(victim.receive(&[header, &[0], body].concat()), Err(Refusal::Unproven));
    assert!(reads::count() - before < 100, "{} reads", reads::count() - before);
    Ok(())
}
