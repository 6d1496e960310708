//! The text in blocks that follow a lost one is read as their author left it.

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Edit, Op, Pack, StrandedText};

use crate::{seeds, writer::Writer};

/// Types, pastes or deletes somewhere in a document, with letters from `alphabet`.
fn scribble(ann: &mut Writer, name: &str, alphabet: &[u8], random: &mut impl Rng) -> Result<()> {
    let root = ann.dossier.now().document(name).map_or(0, |document| document.root);
    let length = ann.dossier.now().text(root).len() as u32;
    let at = random.random_range(0..=length);
    let delete = random.random_range(0..3).min(length - at);
    let count = [0, 1, 1, 1, 6][random.random_range(0..5)].max(usize::from(delete == 0));
    let letter = |_| char::from(alphabet[random.random_range(0..alphabet.len())]);
    let text = String::from_iter((0..count).map(letter));
    let splice = ann.dossier.splice(root, at, delete)?;
    let mut author = ann.dossier.author(&ann.signer, 0);
    author.replace(&splice, &text)?;
    author.seal()?.commit();
    Ok(())
}

#[test]
fn every_letter_that_was_written_after_a_loss_and_not_deleted_is_read() -> Result<()> {
    const EARLIER: &[u8] = b"abcdefgh";
    const LATER: &[u8] = b"STUVWXYZ";
    for seed in seeds(200) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let [mut ann] = Writer::team(["ann"], 1, [0; 32])?;
        (0..10).try_for_each(|_| scribble(&mut ann, "notes", EARLIER, random))?;
        let mut survivor = ann.clone();
        (0..5).try_for_each(|_| scribble(&mut ann, "notes", EARLIER, random))?;

        // Blocks are joined as they age, so each holds any number of edits.
        let (mut packs, mut start) = (Vec::new(), ann.dossier.graph().end());
        ann.sign(&Edit::NewDocument { name: "later".into() })?;
        for step in (0..60).rev() {
            scribble(&mut ann, ["notes", "later"][random.random_range(0..2)], LATER, random)?;
            if step == 0 || random.random_bool(0.1) {
                let end: Op = ann.dossier.graph().end();
                packs.push(Pack::decode(&ann.dossier.graph().block(start..end)?.pack)?);
                start = end;
            }
        }
        // Half the time she has gone on writing, in the places of the lost edits.
        (0..seed % 2 * 8).try_for_each(|_| scribble(&mut survivor, "notes", EARLIER, random))?;

        let (mut later, mut in_notes) = (String::new(), Vec::new());
        for stranded in survivor.dossier.graph().stranded_text(&packs, ann.signer.key()) {
            match stranded {
                StrandedText::Document { text, .. } => later = text,
                StrandedText::Written { text, .. } => in_notes.extend(text.bytes()),
                StrandedText::Deleted(_)
                | StrandedText::Remark(_)
                | StrandedText::Exhibit { .. } => {}
            }
        }
        let view = ann.dossier.now();
        let text_of = |name| view.document(name).map(|it| view.text(it.root)).unwrap_or_default();
        assert_eq!(later, text_of("later"), "seed {seed}");
        let mut written = Vec::from_iter(text_of("notes").bytes().filter(|it| LATER.contains(it)));
        [&mut written, &mut in_notes].into_iter().for_each(|letters| letters.sort_unstable());
        assert_eq!(in_notes, written, "seed {seed}");
    }
    Ok(())
}
