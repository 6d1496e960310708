//! The text in blocks that follow a lost one is read as their author left it.

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    Attribute, Change, Edit, Op, Pack, Revision, Setting, Side, Spans, StrandedText, Styling,
};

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
        for stranded in
            survivor.dossier.graph().stranded_text(&packs, ann.signer.key(), ann.signer.key())
        {
            match stranded {
                StrandedText::Document { text, .. } => later = text,
                StrandedText::Written { text, .. } => in_notes.extend(text.bytes()),
                StrandedText::Deleted(_)
                | StrandedText::Striking { .. }
                | StrandedText::Formatting { .. }
                | StrandedText::Setting { .. }
                | StrandedText::Remark(_) => {}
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

/// Each slot's formats, leaving out those that are never read from there.
fn looks(text: &str, spans: &Spans) -> Vec<(Attribute, u32, String)> {
    let is_read = |attribute, slot: u32| match attribute {
        Attribute::PARAGRAPH => slot == 0 || text.as_bytes()[slot as usize - 1] == b'\n',
        _ => slot > 0 && !attribute.is_line_record(),
    };
    let all =
        spans.iter().flat_map(|(its, slots, value)| slots.map(move |it| (its, it, value.into())));
    all.filter(|it| is_read(it.0, it.1)).collect()
}

/// What `survivor` reads of all that `ann` has done since they were the same.
fn stranded_since(survivor: &Writer, ann: &Writer) -> Result<Vec<StrandedText>> {
    let (held, all) = (survivor.dossier.graph(), ann.dossier.graph());
    let pack = Pack::decode(&all.block(held.end()..all.end())?.pack)?;
    Ok(held.stranded_text([&pack], ann.signer.key(), ann.signer.key()))
}

#[test]
fn a_stranded_document_has_the_lines_and_the_formatting_that_its_author_saw() -> Result<()> {
    const PIECES: [&str; 7] = ["", "a", "\n", "rent ", "\nThe tenant", "Pay it.\n", "One\ntwo\n"];
    for seed in seeds(200) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let [mut ann] = Writer::team(["ann"], 1, [0; 32])?;
        let survivor = ann.clone();
        ann.sign(&Edit::NewDocument { name: "lease".into() })?;
        for _ in 0..30 {
            let (text, mut spans) = (ann.text(), Spans::default());
            let heads = text.match_indices('\n').map(|it| it.0 as u32 + 1);
            let starts = Vec::from_iter([0].into_iter().chain(heads));
            let line = random.random_range(0..starts.len());
            let at = random.random_range(0..=text.len() as u32);
            let (at, length) = match random.random_bool(0.5) {
                true => (at, random.random_range(0..9).min(text.len() as u32 - at)),
                false => (starts[line], starts.get(line + 1).map_or(0, |it| it - starts[line])),
            };
            let (mut changes, choice) = (Vec::new(), random.random_range(0..3));
            match random.random_range(0..6) {
                0 => spans.set(Attribute::STRIKE, at + 1..at + 1 + length, ["", "1", "1"][choice]),
                1 => {
                    let style = ["", "quote", "number 0"][choice];
                    spans.set(Attribute::PARAGRAPH, starts[line]..starts[line] + 1, style);
                }
                _ => {
                    let insert = PIECES[random.random_range(0..PIECES.len())].into();
                    changes.push(Change {
                        at,
                        delete: if choice == 0 { length } else { 0 },
                        insert,
                    });
                }
            }
            ann.change(&changes, &spans, Styling::ByLine)?;
        }
        let (text, spans) = match stranded_since(&survivor, &ann)?.pop() {
            Some(StrandedText::Document { text, spans, .. }) => (text, spans),
            _ => Default::default(),
        };
        assert_eq!(text, ann.text(), "seed {seed}");
        let seen = ann.dossier.now().spans(ann.root());
        assert_eq!(looks(&text, &spans), looks(&text, &seen), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_stranded_striking_of_older_words_is_read() -> Result<()> {
    let [mut ann] = Writer::team(["ann"], 1, [0; 32])?;
    ann.splice(0, 0, "Rent 400.")?;
    let (survivor, mut spans) = (ann.clone(), Spans::default());
    spans.set(Attribute::STRIKE, 6..9, "1");
    ann.change(&[], &spans, Styling::ByLine)?;
    let [StrandedText::Striking { from, to, is_struck: true }] =
        stranded_since(&survivor, &ann)?[..]
    else {
        panic!("the striking is lost");
    };
    let places = [from, to].map(|(char, side)| (survivor.dossier.position_of(char), side));
    assert_eq!(places, [(5, Side::Before), (7, Side::After)]);
    Ok(())
}

#[test]
fn a_letter_that_is_typed_again_in_the_place_of_a_stranded_one_is_not_taken_for_it() -> Result<()> {
    let [mut ann, ben] = Writer::pair([0; 32])?;
    let mut survivor = ann.clone();
    ann.splice(0, 0, ",")?;
    let start = ann.dossier.graph().end();
    ann.type_word(1, "not sold", false)?;
    let pack = Pack::decode(&ann.dossier.graph().block(start..ann.dossier.graph().end())?.pack)?;
    survivor.type_word(0, "Knot told", false)?;
    let read = survivor.dossier.graph().stranded_text([&pack], ann.signer.key(), ben.signer.key());
    assert!(
        matches!(&read[..], [StrandedText::Written { text, .. }] if text == "not sold"),
        "{read:?}"
    );
    Ok(())
}

#[test]
fn a_format_on_a_colleagues_stranded_text_comes_back_with_that_text() -> Result<()> {
    let [mut ann, mut ben] = Writer::team(["ann", "ben"], 2, [0; 32])?;
    let mut survivor = ann.clone();
    let mut author = ben.dossier.author(&ben.signer, 0);
    author.revise(&[Revision::Make { name: "draft".into(), text: "Pay 400".into() }])?;
    author.seal()?.commit();
    let his = ben.dossier.graph().block(ann.dossier.graph().end()..ben.dossier.graph().end())?.pack;
    ann.dossier.receive(&his)?;
    let draft = ann.dossier.now().document("draft").context("his draft has not arrived")?;
    let mut bold = Spans::default();
    bold.set(Attribute::BOLD, 5..8, "1");
    let mut author = ann.dossier.author(&ann.signer, 0);
    author.format(draft.root, &[], &bold)?;
    author.edit(&Edit::Set {
        setting: Setting::DocumentName(draft.op, "lease".into()),
        replaces: None,
    })?;
    author.seal()?.commit();
    let all = ann.dossier.graph();
    let pack = Pack::decode(&all.block(survivor.dossier.graph().end()..all.end())?.pack)?;

    let of_ben =
        survivor.dossier.graph().stranded_text([&pack], ben.signer.key(), ann.signer.key());
    let [StrandedText::Document { name, spans, .. }] = &of_ben[..] else { panic!("{of_ben:?}") };
    assert_eq!((name.as_str(), spans), ("lease", &bold));

    // Once he has sent his text again, only her changes to it are stranded.
    survivor.dossier.receive(&his)?;
    let of = |who: &Writer| {
        survivor.dossier.graph().stranded_text([&pack], who.signer.key(), ann.signer.key())
    };
    assert_eq!(of(&ben), []);
    assert!(matches!(
        of(&ann)[..],
        [StrandedText::Formatting { .. }, StrandedText::Setting { .. }]
    ));
    Ok(())
}
