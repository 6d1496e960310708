//! Input that is oversized, malformed or hostile in shape gets a clear error or is simply borne.

use anyhow::Result;
use tideline_core::{Anchor, Deed, Edit, Key, Links, Malformed, Op, Pack, Refusal, Role, limits};
use tideline_core_tests::{delivery::copy, oracle};

use crate::writer::Writer;

const ROOT: u32 = 0;

#[test]
fn a_malformed_edit_gets_a_clear_error_and_changes_nothing() -> Result<()> {
    let [mut ann, _] = Writer::pair([0; 32])?;
    let insert = |anchor, text: &str| Edit::Insert { anchor, text: text.into() };
    let delete = |range, times| Edit::Delete { ranges: vec![range; times] };
    ann.sign(&insert(Anchor::after(ROOT), "ab"))?;
    ann.sign(&insert(Anchor::after(2), "cd"))?;
    let before = (ann.dossier.graph().end(), ann.dossier.now().digest());
    let cases = [
        (insert(Anchor::after(ROOT), ""), "must insert something"),
        (insert(Anchor::before(ROOT), "x"), "nothing comes before"),
        (insert(Anchor::after(ROOT), &"x".repeat(limits::INSERT_BYTES + 1)), "over the limit"),
        (delete(2..4, 1), "within one insertion"),
        (delete(ROOT..1, 1), "within one insertion"),
        (delete(1..2, 0), "within one insertion"),
        (delete(1..2, limits::DELETE_RANGES + 1), "over the limit"),
        (Edit::NewDocument { name: "x".repeat(limits::NAME_BYTES + 1) }, "over the limit"),
        (
            Edit::Comment { claimed_at_s: None, first: ROOT, last: 1, text: "?".into() },
            "anchored in text",
        ),
        (Edit::Reply { claimed_at_s: None, to: Op(2), text: "?".into() }, "a link to a comment"),
    ];
    for (edit, reason) in cases {
        let error = ann.sign(&edit).expect_err(reason).to_string();
        assert!(error.contains(reason), "{error}");
        assert_eq!((ann.dossier.graph().end(), ann.dossier.now().digest()), before);
    }
    Ok(())
}

#[test]
fn a_grant_to_a_key_for_which_anyone_can_sign_is_refused() -> Result<()> {
    let [mut ann, _] = Writer::pair([0; 32])?;
    let refusal = ann.dossier.author(&ann.signer, 0).deed(&Deed::Grant(Key([0; 32]), Role::Reader));
    assert!(matches!(refusal, Err(Refusal::Malformed(_))));
    Ok(())
}

#[test]
fn an_oversized_pack_or_count_is_refused_before_anything_is_allocated() {
    let too_large = |bytes: &[u8]| matches!(Pack::decode(bytes), Err(Malformed::TooLarge(_)));
    assert!(too_large(&vec![1; limits::PACK_BYTES + 1]));
    for fields_before in 0..5 {
        assert!(too_large(
            &[
                &[tideline_core::pack::VERSION],
                &[0; 4][..fields_before],
                &[0xff, 0xff, 0xff, 0xff, 0x0f]
            ]
            .concat()
        ));
    }
}

#[test]
fn a_signature_by_one_author_proves_nothing_of_anothers() -> Result<()> {
    let [mut ann, mut bob] = Writer::pair([0; 32])?;
    let (anns_last, start) = (Op(1), ann.dossier.graph().whole());
    let mut draft = bob.dossier.draft();
    let forged =
        draft.type_text(Links::following(ann.signer.key(), anns_last), Anchor::after(ROOT), "x")?;
    let id = draft.graph().id(forged);
    draft.seal(|_, _| Some(bob.signer.prove(id, 0)))?.commit();
    let graph = bob.dossier.graph();
    let mut pack = graph.next_pack(&mut start.clone(), &graph.whole())?.expect("there is news");
    assert_eq!(ann.dossier.receive(&pack), Err(Refusal::BadSignature));

    // Bob now owns up to the signature, which makes it a good one, but the edit is still Ann's.
    let key_at =
        pack.windows(32).position(|bytes| bytes == ann.signer.key().0).expect("her key is there");
    pack[key_at..key_at + 32].copy_from_slice(&bob.signer.key().0);
    assert_eq!(ann.dossier.receive(&pack), Err(Refusal::Unproven));
    assert_eq!(ann.text(), "");
    Ok(())
}

#[test]
fn deep_chains_and_crowds_of_siblings_need_no_stack() -> Result<()> {
    const COUNT: u32 = 20_000;
    const STACK_BYTES: usize = 256 << 10;
    let shapes: [fn(u32) -> Anchor; 4] = [
        Anchor::before,
        |last| if last % 2 == 0 { Anchor::before(last) } else { Anchor::after(last) },
        |_| Anchor::before(1),
        |_| Anchor::after(1),
    ];
    let build = move || {
        shapes.into_iter().try_for_each(|shape| {
            let [mut ann, _] = Writer::pair([0; 32])?;
            let mut author = ann.dossier.author(&ann.signer, 0);
            author.insert(Anchor::after(ROOT), "|")?;
            for (last, letter) in (1..=COUNT).zip(('a'..='z').cycle()) {
                author.insert(shape(last), &letter.to_string())?;
            }
            author.seal()?.commit();
            let graph = ann.dossier.graph();
            let replica = copy(&ann.dossier, &graph.history([Op(graph.end().0 - 1)]))?;
            oracle::check_text(&replica.now())
        })
    };
    std::thread::Builder::new().stack_size(STACK_BYTES).spawn(build)?.join().expect("no panic")
}
