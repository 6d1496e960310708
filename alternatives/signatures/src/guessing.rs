//! Why an unsigned operation is not proven by the hashes that lead from it to a later signature.

use anyhow::{Context, Result};
use tideline_core::{Anchor, Dossier, Founding, Links, Op, Signer};

#[test]
fn the_hashes_of_later_keystrokes_give_their_text_away() -> Result<()> {
    let ann = Signer::from_seed([1; 32]);
    let secret = "The source is the harbour master.";
    let mut removed = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
    let mut author = removed.author(&ann, 0);
    let root = author.new_document("notes")?;
    let mut prev = author.insert(Anchor::after(root), ">")?;
    author.seal()?.commit();

    let mut anns = removed.clone();
    let mut draft = anns.draft();
    let anchor = Anchor::after(draft.graph().chars_of(prev).start);
    let last = draft.type_text(Links::following(ann.key(), prev), anchor, secret)?;
    let hashes = Vec::from_iter((prev.0 + 1..=last.0).map(|op| draft.graph().id(Op(op))));

    let (mut guesses, mut read) = (removed.draft(), String::new());
    for hash in hashes {
        let anchor = Anchor::after(guesses.graph().chars_of(prev).start);
        let guess = |letter: char| {
            let links = Links::following(ann.key(), prev);
            let op = guesses.type_text(links, anchor, &letter.to_string()).ok()?;
            (guesses.graph().id(op) == hash).then_some((op, letter))
        };
        let (op, letter) = (' '..='~').find_map(guess).context("no guess fits")?;
        prev = op;
        read.push(letter);
    }
    assert_eq!(read, secret);
    Ok(())
}
