//! Formatting merges, is excluded and is restored as the text is.

use std::ops::Range;

use anyhow::{Context, Result};
use tideline_core::{Attribute, Change, Op, Replaced, Restore, Span, Spans};
use tideline_core_tests::{delivery::copy, office::Office, oracle, paths};

use crate::{seeds, writer::Writer};

#[test]
fn any_order_and_any_exclusion_give_the_formatting_of_the_model() -> Result<()> {
    let (mut spans, mut excluded) = (0, 0);
    for seed in seeds(16) {
        let mut office = Office::run(seed, 20, |_| 0)?;
        office.format_and_run(100).with_context(|| format!("seed {seed}"))?;
        office.settle()?;
        let dossier = &office.laptops[0].dossier;
        let (graph, now) = (dossier.graph(), dossier.now());
        oracle::check(&now).with_context(|| format!("seed {seed}"))?;
        let past = dossier.at(graph.before(Op(graph.end().0 * 2 / 3)));
        oracle::check_text(&past).with_context(|| format!("seed {seed}, in the past"))?;
        assert_eq!(copy(dossier, &graph.whole())?.now().digest(), now.digest(), "seed {seed}");
        paths::check_all(dossier).with_context(|| format!("seed {seed}"))?;
        for laptop in &office.laptops {
            let mut restore = Restore::begin(dossier.id(), laptop.dossier.snapshot())?;
            laptop.disk.iter().try_for_each(|block| restore.feed(&block.pack).map(drop))?;
            for replica in [&laptop.dossier, &laptop.restart()?, &restore.finish()?] {
                assert_eq!(replica.now().digest(), now.digest(), "seed {seed}");
            }
        }
        spans += now.documents().iter().map(|it| now.spans(it.root).spans.len()).sum::<usize>();
        excluded += now.excluded_count();
    }
    assert!(spans > 50 && excluded > 50, "only {spans} spans and {excluded} excluded operations");
    Ok(())
}

fn root(writer: &Writer) -> u32 {
    writer.dossier.now().documents()[0].root
}

fn one_span(attribute: Attribute, slots: Range<u32>, value: &str) -> Spans {
    Spans { values: vec![value.into()], spans: vec![Span { attribute, slots, value: 0 }] }
}

/// Sets an attribute on the first place where `words` are.
fn format(writer: &mut Writer, words: &str, attribute: Attribute, value: &str) -> Result<()> {
    let start = writer.text().find(words).context("no such words")? as u32 + 1;
    let (root, spans) =
        (root(writer), one_span(attribute, start..start + words.len() as u32, value));
    let mut author = writer.dossier.author(&writer.signer, 0);
    author.format(root, &[], &spans)?;
    author.seal()?.commit();
    Ok(())
}

/// The words that have an attribute.
fn words_with(writer: &Writer, attribute: Attribute) -> Vec<String> {
    let (slots, spans) = (format!("^{}", writer.text()), writer.dossier.now().spans(root(writer)));
    let wanted = spans.iter().filter(|span| span.0 == attribute);
    wanted.map(|(_, at, _)| slots[at.start as usize..at.end as usize].into()).collect()
}

fn pair(text: &str) -> Result<[Writer; 2]> {
    let [mut ann, mut dee] = Writer::team(["ann", "dee"], 2, [0; 32])?;
    ann.splice(0, 0, text)?;
    dee.hear(&ann)?;
    Ok([ann, dee])
}

#[test]
fn bold_grows_over_what_is_typed_in_it_or_after_it_and_a_link_does_not() -> Result<()> {
    let [mut ann, mut dee] = pair("the old pier")?;
    format(&mut ann, "old", Attribute::BOLD, "1")?;
    format(&mut ann, "old", Attribute::LINK, "https://example.org")?;
    for (at, text) in [(7, "er"), (5, "-"), (4, "g")] {
        dee.splice(at, 0, text)?;
    }
    ann.hear(&dee)?;
    assert_eq!(ann.text(), "the go-lder pier");
    assert_eq!(words_with(&ann, Attribute::BOLD), ["o-lder"]);
    assert_eq!(words_with(&ann, Attribute::LINK), ["o-ld"]);
    Ok(())
}

#[test]
fn two_people_who_add_to_the_end_at_once_keep_their_own_formatting() -> Result<()> {
    let [mut ann, mut dee] = pair("Notes. ")?;
    ann.splice(7, 0, "Hers")?;
    format(&mut ann, "Hers", Attribute::BOLD, "1")?;
    dee.splice(7, 0, "His")?;
    format(&mut dee, "His", Attribute::ITALIC, "1")?;
    ann.hear(&dee)?;
    assert_eq!(words_with(&ann, Attribute::BOLD), ["Hers"]);
    assert_eq!(words_with(&ann, Attribute::ITALIC), ["His"]);
    Ok(())
}

#[test]
fn formatting_is_in_the_digest_and_goes_with_its_author() -> Result<()> {
    let [mut ann, mut dee] = pair("the old pier")?;
    let plain = ann.dossier.now().digest();
    format(&mut ann, "old pier", Attribute::BOLD, "1")?;
    assert_ne!(ann.dossier.now().digest(), plain);
    dee.hear(&ann)?;
    format(&mut dee, "old pier", Attribute::BOLD, "")?;
    assert_eq!(dee.dossier.now().spans(root(&dee)), Spans::default());
    assert_ne!(dee.dossier.now().digest(), ann.dossier.now().digest());
    format(&mut dee, "the", Attribute::STRIKE, "1")?;

    ann.remove(&dee)?;
    dee.hear(&ann)?;
    assert_eq!(words_with(&dee, Attribute::BOLD), ["old pier"]);
    assert_eq!(words_with(&dee, Attribute::STRIKE), [""; 0]);
    assert_eq!(dee.dossier.now().digest(), ann.dossier.now().digest());
    Ok(())
}

#[test]
fn restored_text_has_the_formatting_that_its_author_gave_it() -> Result<()> {
    let [mut ann, mut dee] = pair("Sold\n")?;
    format(&mut ann, "Sold\n", Attribute::ITALIC, "1")?;
    dee.hear(&ann)?;
    dee.splice(5, 0, "for 900 pounds")?;
    format(&mut dee, "900", Attribute::BOLD, "1")?;
    format(&mut dee, " pounds", Attribute::ITALIC, "")?;
    format(&mut dee, "\n", Attribute::PARAGRAPH, "quote")?;
    let wanted = dee.dossier.now().spans(root(&dee));
    ann.remove(&dee)?;
    ann.hear(&dee)?;

    let plan = ann.dossier.plan_restoration(&ann.dossier.excluded_passages(dee.signer.key()));
    let mut author = ann.dossier.author(&ann.signer, 0);
    author.restore(&plan)?;
    author.seal()?.commit();
    assert_eq!(ann.text(), "Sold\nfor 900 pounds");
    assert_eq!(ann.dossier.now().spans(root(&ann)), wanted);
    Ok(())
}

#[test]
fn a_choice_and_its_undoing_bring_text_back_with_its_formatting() -> Result<()> {
    let [mut ann, mut dee] = pair("Terms\nThe rent is 400 pounds* a year.")?;
    format(&mut ann, "\n", Attribute::PARAGRAPH, "number 0")?;
    format(&mut ann, "400 pounds", Attribute::BOLD, "1")?;
    format(&mut ann, "*", Attribute::NOTE, "net")?;
    dee.hear(&ann)?;
    ann.type_over("\nThe rent is 400 pounds*", " last")?;
    dee.type_over("400", "4000")?;
    format(&mut dee, "4000", Attribute::BOLD, "1")?;
    ann.hear(&dee)?;
    let formatted = |it: &Writer| (it.text(), it.dossier.now().spans(root(it)));
    let merged = formatted(&ann);
    for wording in ann.wordings().remove(0) {
        let choice = ann.choose(Some(&wording))?;
        assert!(!wording.contains("rent") || formatted(&ann) == formatted(&dee));
        ann.unchoose(choice)?;
        assert_eq!(formatted(&ann), merged);
    }
    Ok(())
}

#[test]
fn text_is_formatted_in_the_draft_that_replaces_it() -> Result<()> {
    let [mut ann, _] = pair("one two three four")?;
    let root = root(&ann);
    let changes = [(0, 3, "1"), (8, 5, "3333333")];
    let splices = changes.map(|(at, deleted, _)| ann.dossier.splice(root, at, deleted));
    let replaced =
        changes.map(|(at, deleted, text)| Replaced { at, deleted, inserted: text.len() as u32 });
    let mut author = ann.dossier.author(&ann.signer, 0);
    for (splice, (.., text)) in splices.into_iter().zip(changes) {
        author.replace(&splice?, text)?;
    }
    author.format(root, &replaced, &one_span(Attribute::BOLD, 4..9, "1"))?;
    author.format(root, &replaced, &one_span(Attribute::CODE, 13..17, "1"))?;
    assert!(author.format(root, &replaced, &one_span(Attribute::CODE, 18..20, "1")).is_err());
    author.seal()?.commit();
    assert_eq!(words_with(&ann, Attribute::BOLD), ["wo 33"]);
    assert_eq!(words_with(&ann, Attribute::CODE), ["3 fo"]);
    Ok(())
}

#[test]
fn an_earlier_formatting_is_brought_back_with_its_text() -> Result<()> {
    let [mut ann, _] = pair("the old pier was sold")?;
    let root = root(&ann);
    format(&mut ann, "the", Attribute::BOLD, "1")?;
    format(&mut ann, "pier", Attribute::LINK, "https://example.org")?;
    let (earlier, version) = (ann.dossier.now().spans(root), ann.dossier.graph().whole());
    ann.splice(3, 9, "")?;
    format(&mut ann, "sold", Attribute::BOLD, "1")?;
    let (then, now) = (ann.dossier.at(version), ann.dossier.now());
    let replaced = |deleted, inserted| [tideline_core::Replaced { at: 3, deleted, inserted }];
    assert_eq!(
        then.reformatted(&now, root, &replaced(9, 0)),
        one_span(Attribute::BOLD, 9..13, "1")
    );
    assert_eq!(
        Vec::from_iter(now.reformatted(&then, root, &replaced(0, 9)).iter()),
        [(Attribute::BOLD, 18..22, ""), (Attribute::LINK, 9..13, "https://example.org")]
    );

    let (splice, replaced) =
        (ann.dossier.splice(root, 3, 0)?, [Replaced { at: 3, deleted: 0, inserted: 9 }]);
    let as_change = |it: Replaced| Change {
        at: it.at,
        delete: it.deleted,
        insert: "x".repeat(it.inserted as usize),
    };
    let plan = ann.dossier.plan_formatting(root, &replaced.map(as_change), &earlier);
    let mut author = ann.dossier.author(&ann.signer, 0);
    author.replace(&splice, " old pier")?;
    author.format(root, &replaced, &plan)?;
    author.seal()?.commit();
    assert_eq!(ann.dossier.now().spans(root), earlier);
    assert_eq!(ann.dossier.plan_formatting(root, &[], &earlier), Spans::default());
    Ok(())
}
