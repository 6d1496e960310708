//! What an import leaves in a document, in text and in formatting.

use tideline_core::{Founding, Signer, Span, Spans};

use super::{whole_texts::Import, *};
use crate::content::{Misplacement, Scope, surveys::Surveys};

const NOTES: &str = "The port sold the pier.† The mayor knew.†\nNobody objected.\nnote a|Deed of sale.\nnote b|Anonymous source.";
const CLAUSES: &str = "Terms follow.\nnumber 0 5|Rent is due.\nnumber 0|The tenant repairs.\nnumber 0|No pets are kept.\nSigned today.";
const TABLE: &str = "row|Item\tRent\nrow|Pier\t400\nrow|Shed\t200\nAfter.";

struct Office {
    dossier: Dossier,
    ann: Signer,
}

/// The style and the text of each line, if it is written as `style|text`.
fn parts(styled: &str) -> impl Iterator<Item = (&str, &str)> {
    styled.split('\n').map(|line| line.split_once('|').unwrap_or(("", line)))
}

fn bare(styled: &str) -> String {
    Vec::from_iter(parts(styled).map(|it| it.1)).join("\n")
}

impl Office {
    /// Two documents that both read so. One format covers each run of lines of one style, as the editor's do.
    fn with(seed: u8, styled: &str) -> Self {
        let ann = Signer::from_seed([1; 32]);
        let dossier = Dossier::create(Founding::sole(ann.key(), [seed; 32]), &ann, 0).unwrap();
        let mut office = Self { dossier, ann };
        office.import(&bare(styled));
        let mut start = 0;
        for run in Vec::from_iter(parts(styled)).chunk_by(|one, next| one.0 == next.0) {
            let length = |it: &(&str, &str)| it.1.chars().count() as u32 + 1;
            let end = start + run.iter().map(length).sum::<u32>();
            if !run[0].0.is_empty() {
                office.format(
                    Attribute::PARAGRAPH,
                    start..end - length(&run[run.len() - 1]) + 1,
                    run[0].0,
                );
            }
            start = end;
        }
        office
    }

    fn roots(&self) -> [Char; 2] {
        ["a", "b"].map(|name| self.dossier.now().document(name).unwrap().root)
    }

    fn format(&mut self, attribute: Attribute, slots: Range<u32>, value: &str) {
        let spans =
            Spans { values: vec![value.into()], spans: vec![Span { attribute, slots, value: 0 }] };
        let roots = self.roots();
        let mut author = self.dossier.author(&self.ann, 0);
        roots.iter().for_each(|&root| author.format(root, &[], &spans).unwrap());
        author.seal().unwrap().commit();
    }

    /// Imports a text into both documents, and makes a third with it.
    fn import(&mut self, text: &str) {
        let names = ["a".into(), "b".into(), format!("c{}", self.dossier.graph().end().0)];
        let documents = BTreeMap::from(names.map(|name| (name, text.to_owned())));
        let (plan, _) =
            Import { documents, replace: false }.plan(&self.dossier, None, self.ann.key()).unwrap();
        let mut author = self.dossier.author(&self.ann, 0);
        author.revise(&plan).unwrap();
        author.seal().unwrap().commit();
    }

    /// The text with the style of each line, and with the other values in brackets where each begins and ends.
    fn styled(&self) -> String {
        let [one, other] = self.roots().map(|root| {
            let (text, spans) = (self.dossier.now().text(root), self.dossier.now().spans(root));
            let mut styled = String::new();
            for (slot, char) in (0..).zip(iter::once('\n').chain(text.chars())) {
                let mut closing = String::new();
                for (attribute, slots, value) in spans.iter().filter(|it| it.1.contains(&slot)) {
                    if attribute != Attribute::PARAGRAPH {
                        styled.extend((slots.start == slot).then(|| format!("[{value}:")));
                        closing.extend((slots.end == slot + 1).then_some(']'));
                    } else if char == '\n' {
                        closing = format!("{value}|");
                    }
                }
                styled.extend((slot > 0).then_some(char).into_iter().chain(closing.chars()));
            }
            styled
        });
        assert_eq!(one, other);
        one
    }
}

#[test]
fn two_insertions_at_one_place_keep_their_order() {
    let cases = [
        ("See clause 4.", "See clause 4.\n5 pounds are due."),
        ("The fee is 400", "The fee is 400. 12 tenants pay it."),
        ("Is is\n", "Shall notice.\n\nIs is\n"),
    ];
    for (seed, (old, new)) in (0..8).flat_map(|seed| cases.map(|case| (seed, case))) {
        let mut office = Office::with(seed, old);
        office.import(new);
        assert_eq!(office.styled(), new);
    }
}

#[test]
fn any_text_is_imported_over_any_other_as_it_is() {
    let pieces =
        ["", " ", "\n", "tide", "Rent", "1", ",", "†", "\t", ". ", "\nrow|", "\nnumber 0|"];
    let text = |seed: usize| {
        let hash = blake3::hash(&seed.to_le_bytes());
        let piece = |&it: &u8| pieces[usize::from(it) % pieces.len()];
        String::from_iter(hash.as_bytes()[..seed % 23].iter().map(piece))
    };
    for seed in 0..600 {
        let (mut office, new) = (Office::with(0, &text(seed)), bare(&text(seed + 1000)));
        office.import(&new);
        assert_eq!(bare(&office.styled()), new);
    }
}

#[test]
fn each_line_keeps_its_own_style() {
    let cases = [
        (NOTES, "objected.\n", "objected.\nThe council met later.\n"),
        (NOTES, "Nobody objected.\n", ""),
        (NOTES, "note a|Deed of sale.\n", ""),
        (NOTES, "Deed of sale.", "Register, 1990"),
        (NOTES, "source.", "source.\nThe end."),
        (CLAUSES, "due.\n", "due.\nnumber 0|The landlord insures.\nnumber 0|Both sign.\n"),
        (CLAUSES, "number 0|No pets are kept.\n", ""),
        (CLAUSES, "Terms follow.\n", ""),
        (CLAUSES, "Terms", "Lease\n\nTerms"),
        (
            CLAUSES,
            "number 0|No pets are kept.\nSigned today.",
            "Signed today.\nnumber 0|No pets are kept.",
        ),
        (TABLE, "row|Shed", "row|Dock\t1\nrow|Shed"),
        (TABLE, "After", "row|Dock\t1\nAfter"),
        (TABLE, "row|Shed\t200\n", ""),
    ];
    for (old, from, to) in cases {
        let (mut office, new) = (Office::with(0, old), old.replace(from, to));
        office.import(&bare(&new));
        assert_eq!(office.styled(), new);
    }
}

#[test]
fn a_sentence_that_is_moved_keeps_its_footnote_and_its_striking() {
    let mut office = Office::with(0, "The port sold the pier.† The mayor never knew.†");
    office.format(Attribute::NOTE, 24..25, "a");
    office.format(Attribute::NOTE, 47..48, "b");
    office.format(Attribute::STRIKE, 36..41, "1");
    office.import("The mayor never knew.† The port sold the pier.†");
    assert_eq!(office.styled(), "The mayor [1:never] knew.[b:†] The port sold the pier.[a:†]");
}

#[test]
fn new_words_are_struck_only_within_what_is_struck() {
    let mut office = Office::with(0, "Pay 400 now. It is late.");
    office.format(Attribute::STRIKE, 5..8, "1");
    office.format(Attribute::STRIKE, 14..25, "1");
    office.import("Pay 400 500 now. It is very late. Sign.");
    assert_eq!(office.styled(), "Pay [1:400] 500 now. [1:It is very late.] Sign.");
}

#[test]
fn a_file_that_may_be_for_either_of_two_namesakes_changes_neither() {
    let Office { mut dossier, ann } = Office::with(0, "Mine.");
    let mut author = dossier.author(&ann, 0);
    author.revise(&[Revision::Make { name: "a".into(), text: "Theirs.".into() }]).unwrap();
    author.seal().unwrap().commit();
    let is_accepted = |names: &[&str]| {
        let documents = names.iter().map(|&name| (name.into(), "New.".into())).collect();
        Import { documents, replace: false }.plan(&dossier, None, ann.key()).is_ok()
    };
    assert!(!is_accepted(&["a", "b"]) && !is_accepted(&["a (2)"]));
    assert!(is_accepted(&["a", "a (2)"]) && is_accepted(&["b"]));
}

#[test]
fn struck_words_stay_struck_when_their_neighbours_or_their_case_change() {
    let mut office = Office::with(0, "It is 400500. He shall not sublet.");
    office.format(Attribute::STRIKE, 7..10, "1");
    office.format(Attribute::STRIKE, 24..27, "1");
    office.import("It is 400600. He SHALL NOT sublet.");
    assert_eq!(office.styled(), "It is [1:400]600. He SHALL [1:NOT] sublet.");
    office.import("It is 450. He cannot sublet.");
    assert_eq!(office.styled(), "It is 450. He cannot sublet.");
}

#[test]
fn a_sentence_that_is_both_moved_and_reworded_keeps_its_striking() {
    let others = "Rent is due in May.\nDisputes go to London.\n";
    let mut office = Office::with(0, &format!("He shall not sublet the café rooms.\n{others}"));
    office.format(Attribute::STRIKE, 10..13, "1");
    office.import(&format!("{others}He shall not sublet the café shop.\n"));
    assert_eq!(office.styled(), format!("{others}He shall [1:not] sublet the café shop.\n"));
}

/// The lines that are marked once a text with some struck words and footnotes has been imported as another.
fn marked_by_import(old: &str, struck: &str, new: &str) -> Vec<String> {
    let mut office = Office::with(0, old);
    let slot = |byte: usize| old[..byte].chars().count() as u32 + 1;
    if !struck.is_empty() {
        let at = old.find(struck).unwrap();
        office.format(Attribute::STRIKE, slot(at)..slot(at + struck.len()), "1");
    }
    for (at, _) in old.match_indices('†') {
        office.format(Attribute::NOTE, slot(at)..slot(at) + 1, &at.to_string());
    }
    office.import(new);
    let listed = Scope::default().list(&office.dossier, &Surveys::default()).listed;
    assert!(
        listed.iter().all(|it| it.misplacement == Some(Misplacement::ImportedFormats)),
        "{listed:?}"
    );
    listed.into_iter().filter(|it| it.document_name == "a").map(|it| it.text).collect()
}

#[test]
fn words_that_may_have_been_struck_or_may_not_are_marked() {
    let cases = [
        (
            "Coming: Ann, Bob Ray\nAbsent: Cy",
            "Bob Ray",
            "Coming: Ann\nAbsent: Bob Ray, Cy",
            "Absent: Bob Ray, Cy",
        ),
        ("Terms.\nNo pets\nEnd.", "No pets", "Terms.\nKeys returned\nEnd.", "Keys returned"),
        (
            "Terms.\nWe colour our grey harbour.\nEnd.",
            "We colour our grey harbour.",
            "Terms.\nI color my gray harbor.\nEnd.",
            "I color my gray harbor.",
        ),
        ("He shall not sublet. End.", "not", "He cannot sublet. End.", "He cannot sublet."),
        (
            "Pets:\nYes\nDogs:\nNo\nCats:\nYes\n",
            "Yes",
            "Cats:\nYes\nDogs:\nNo\nPets:\nYes\n",
            "Yes",
        ),
    ];
    for (old, struck, new, marked) in cases {
        assert!(marked_by_import(old, struck, new).contains(&marked.into()), "{new:?}");
    }
}

#[test]
fn a_footnotes_sign_that_leaves_its_words_is_marked() {
    let swapped = "The deposit† and the rent† are due.";
    assert_eq!(marked_by_import("The rent† and the deposit† are due.", "", swapped), [swapped]);
    let old = "The rent is due.† The keys are kept.\nEnd.";
    assert_eq!(
        marked_by_import(old, "", "The rent is due. The keys† are kept.\nEnd."),
        ["The keys† are kept."]
    );
}

#[test]
fn an_edit_that_leaves_striking_and_footnotes_their_neighbours_is_not_marked() {
    let old = "He shall not sublet the flat.†\nThe rent† is 400 pounds.\nKeys\nLocks\nEnd.";
    for (struck, from, to) in [
        ("not", "flat", "shop"),
        ("not", "rent", "fee"),
        ("400", "400", "500"),
        ("not", "not ", ""),
        ("Locks", "Keys\n", "Keys\nDoors\n"),
        ("not", "End.", "It is not furnished.\nEnd."),
    ] {
        assert_eq!(marked_by_import(old, struck, &old.replace(from, to)), [""; 0], "{to:?}");
    }
    let moved = "The rent† is 400 pounds.\nKeys\nLocks\nHe shall not sublet the flat.†\nEnd.";
    assert_eq!(marked_by_import(old, "not", moved), [""; 0]);
}
