//! A removed person learns nothing of what was written since, even by guessing it.

use anyhow::Result;
use tideline_core::{After, Edit, Links, Op};
use tideline_harness::Sandbox;

use super::intruder::Intruder;
use crate::{colleague, copy_of, founder};

#[test]
fn a_removed_editor_can_neither_guess_a_later_keystroke_nor_have_a_guess_confirmed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "reader")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    ann.up()?;
    ann.run(&format!("revoke d {} --yes", mal.key))?;
    for (at, letter) in "Jane".chars().enumerate() {
        ann.run(&format!("edit d notes --at {at} --insert {letter}"))?;
    }
    mal.sync("d", &ann)?;
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    let truth = copy_of(&sandbox, &ann)?;
    let end = truth.graph().end().0;
    let names = Vec::from_iter((end - 5..end).map(|op| truth.graph().name(Op(op))));

    // Those are the revocation and the four keystrokes. A member is told of them all.
    assert_eq!(Intruder::on(&sandbox, &bob)?.client(&ann)?.probe(&names)?, [true; 5]);
    assert_eq!(intruder.client(&ann)?.probe(&names)?, [true, false, false, false, false]);

    // He knows the first keystroke's letter, place and links, and lacks only its salt.
    let author = ann.key.parse()?;
    let next = intruder.dossier.now().next_links(author);
    let anchor = intruder.dossier.splice(intruder.start.char, 0, 0)?.anchor;
    let after = After::unsalted(&next.after);
    let links = Links { author, prev: next.last_edit, after, claims: &next.claims };
    let keystroke = Edit::Insert { anchor, text: "J".into() };
    let mut draft = intruder.dossier.draft();
    let salt = truth.graph().piece(Op(end - 4)).salted_after().salt;
    let unaided = draft.edit(links, &keystroke)?;
    let with_her_salt =
        draft.edit(Links { after: After { salt, ..after }, ..links }, &keystroke)?;
    assert_eq!(draft.graph().name(with_her_salt), names[1]);
    assert_ne!(draft.graph().name(unaided), names[1]);
    Ok(())
}
