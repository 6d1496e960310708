//! Which characters an import keeps, and which it types again.

use super::*;

fn changes<'a>(old: &'a str, new: &'a str) -> Vec<(&'a str, &'a str)> {
    hunks(old, new).into_iter().map(|hunk| (&old[hunk.old], &new[hunk.new])).collect()
}

fn apply(old: &str, new: &str) -> String {
    let (mut result, mut done) = (String::new(), 0);
    for hunk in hunks(old, new) {
        result.extend([&old[done..hunk.old.start], &new[hunk.new]]);
        done = hunk.old.end;
    }
    result + &old[done..]
}

#[test]
fn a_line_whose_last_word_changes_keeps_its_stop_from_a_new_line_below() {
    let changed = changes("File on Monday.\nEnd.", "File on Friday.\nCosts follow.\nEnd.");
    assert_eq!(changed, [("Monday", "Friday"), ("", "Costs follow.\n")]);
    let changed = changes("Pay the rent;", "Pay the fees;\nkeep the keys;");
    assert_eq!(changed, [("rent", "fees"), ("", "\nkeep the keys;")]);
}

#[test]
fn only_the_words_that_differ_are_replaced() {
    let (old, new) = ("Day 1\nThe tide.\nEnd 1", "Day 2\nThe tide.\nEnd 2");
    assert_eq!(changes(old, new), [("1", "2"), ("1", "2")]);
    let (old, new) = ("Ben shall repair the roof for 400.", "Ben may repair the roof for 900.");
    assert_eq!(changes(old, new), [("shall", "may"), ("400", "900")]);
    assert_eq!(changes("租金是四百元。", "租金是九百元。"), [("四", "九")]);
}

#[test]
fn a_short_word_between_two_changes_is_not_typed_again() {
    let (old, new) = ("He shall not terminate it.", "He should not determine it.");
    assert_eq!(changes(old, new), [("shall", "should"), ("terminate", "determine")]);
    assert_eq!(changes("Rent\tOwed", "Cost\tPaid"), [("Rent", "Cost"), ("Owed", "Paid")]);
}

#[test]
fn a_word_that_passes_to_another_line_is_not_typed_again() {
    let (old, new) = ("He shall not\nend it.", "He shall\nnot end it.");
    assert_eq!(changes(old, new), [(" ", "\n"), ("\n", " ")]);
    assert_eq!(changes(new, old), [("\n", " "), (" ", "\n")]);
}

#[test]
fn nor_is_one_that_passes_a_blank_line_or_the_sign_of_a_quotation() {
    for gap in ["\n\n", "\n> ", "\n> > ", "\n>\n> ", "\r\n\r\n"] {
        let texts = [format!("He shall not{gap}end it."), format!("He shall{gap}not end it.")];
        for (old, new) in [(&texts[0], &texts[1]), (&texts[1], &texts[0])] {
            let changes = changes(old, new);
            assert!(changes.iter().all(|it| !it.1.contains("not")), "{changes:?}");
        }
    }
}

#[test]
fn no_word_is_typed_again_when_a_long_text_loses_a_paragraph_and_is_wrapped_anew() {
    let wrapped = |paragraphs: Range<usize>, width: usize| {
        String::from_iter(paragraphs.map(|nth| {
            let words = Vec::from_iter((0..20).map(|it| format!("w{nth}x{it}")));
            Vec::from_iter(words.chunks(width).map(|it| it.join(" "))).join("\n") + ".\n\n"
        }))
    };
    for count in [6, COMPARED_BYTES / 100] {
        let (old, new) = (wrapped(0..count, 7), wrapped(1..count, 9));
        assert!(changes(&old, &new).iter().all(|it| it.1.trim().is_empty()), "{count}");
    }
}

#[test]
fn no_item_is_typed_again_when_a_list_is_renumbered() {
    let items =
        ["It begins in May", "It is furnished", "Keep no dogs", "Mend the roof", "Pay 400 a month"];
    let labels = [
        ["1.", "2.", "3.", "4.", "5."],
        ["i.", "ii.", "iii.", "iv.", "v."],
        ["(a)", "(b)", "(c)", "(d)", "(e)"],
    ];
    for (labels, end) in labels.iter().flat_map(|it| [(it, ".\n"), (it, "\n"), (it, ". ")]) {
        let list = |items: &[&str]| {
            String::from_iter(labels.iter().zip(items).map(|it| format!("{} {}{end}", it.0, it.1)))
        };
        for (one, other) in [(1, 2), (0, 2), (2, 1), (2, 0)] {
            let (old, new) = (list(&items[one..]), list(&items[other..]));
            let changes = changes(&old, &new);
            let is_typed = |word| changes.iter().any(|it| it.1.contains(word));
            assert!(!["dogs", "roof", "400"].into_iter().any(is_typed), "{changes:?}");
        }
    }
}

#[test]
fn an_item_that_is_renumbered_has_its_own_number_replaced() {
    let (old, new) = ("1. Keep no dogs.\n", "1. Pay now.\n2. Keep no dogs.\n");
    assert_eq!(changes(old, new), [("", "1. Pay now.\n"), ("1", "2")]);
}

#[test]
fn a_changed_figure_keeps_the_marks_of_direction_around_it() {
    for old in ["Pay 400< now", "Pay >400< now", "Pay >400< pounds< now", "400<"] {
        let old = old.replace('<', "\u{200e}").replace('>', "\u{200f}");
        let new = old.replace("400", "1,250").replace("pounds", "euros");
        assert_eq!(with_marks_of(&old, new.replace(steers_direction, "")), new);
    }
}

#[test]
fn a_figure_is_replaced_whole() {
    assert_eq!(changes("It cost 1,400.50.", "It cost 1,900.50."), [("1,400.50", "1,900.50")]);
    assert_eq!(changes("By 12/03/2024", "By 12/04/2024"), [("12/03/2024", "12/04/2024")]);
}

#[test]
fn a_rewritten_sentence_is_not_shredded_at_its_spaces() {
    let (old, new) = ("Nobody saw any ship leave", "Three witnesses heard those engines");
    assert_eq!(changes(old, new), [(old, new)]);
}

#[test]
fn the_hunks_of_any_two_texts_turn_one_into_the_other() {
    let pieces = ["", " ", "\n", "tide", "1", ",", "é", "🌊", "潮", ". ", "\r\n"];
    let text = |seed: usize, length: usize| {
        let mut random = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        let mut choices = vec![0; length];
        random.fill(&mut choices);
        String::from_iter(choices.iter().map(|&it| pieces[usize::from(it) % pieces.len()]))
    };
    for seed in 0..2000 {
        let (old, new) = (text(seed, seed % 40), text(seed + 1, seed % 31));
        assert_eq!(apply(&old, &new), new, "from {old:?}");
        let (marked, bare) = (old.replace(',', "\u{200e}"), old.replace(',', ""));
        assert_eq!(with_marks_of(&marked, bare), marked);
        assert_eq!(with_marks_of(&marked, new.clone()).replace(steers_direction, ""), new);
    }
    let [old, new] = [(0, 200_000), (1, 3000)].map(|it| text(it.0, it.1).replace('\n', ""));
    assert!(old.len() > COMPARED_BYTES && apply(&old, &new) == new);
}

/// Fails if any word of `old` is kept as part of a record that begins with another name.
fn assert_each_keeps_to_itself(old: &str, new: &str, joint: &str) {
    assert!(apply(old, new) == new);
    let name_at = |text: &str, at: usize| {
        let start = text[..at].rfind(joint).map_or(0, |it| it + joint.len());
        String::from_iter(text[start..].chars().take_while(|it| it.is_alphanumeric()))
    };
    for kept in Hunk::whole(old, new).without(hunks(old, new)) {
        let words = words(&old[kept.old.clone()]);
        for (at, _) in
            offsets(0, &words).into_iter().zip(&words).filter(|it| if_worded(it.1).is_some())
        {
            let names = (name_at(old, kept.old.start + at), name_at(new, kept.new.start + at));
            assert_eq!(names.0, names.1, "from {old:.900?} to {new:.900?}");
        }
    }
}

#[test]
fn no_record_lends_its_words_to_another_however_they_are_sorted_dropped_and_reworded() {
    let forms = [
        ("Name@ is owed 400 pounds in May.", "\n"),
        ("Name@ is owed 400 pounds in May", ". "),
        ("Name@ is owed 400 pounds in May", ".† "),
        ("name@\t400\tMay\tunpaid", "\n"),
        ("Name@ has lent us money. It is 400 pounds. We pay in May.", "\n"),
        ("Name@ of Leeds\nIt is 400 pounds.\nWe pay in May.", "\n\n"),
        ("Name@ is owed the sum\nof 400 pounds, to be\npaid in May", ".\n"),
    ];
    for (seed, (form, joint)) in (0..300_usize).flat_map(|seed| forms.map(|it| (seed, it))) {
        let spelt = |order: &[usize]| {
            String::from_iter(order.iter().map(|it| form.replace('@', &it.to_string()) + joint))
        };
        let mut order = Vec::from_iter(0..4 + seed % 17);
        let old = spelt(&order);
        order.sort_by_key(|it| *blake3::hash(format!("{seed} {it}").as_bytes()).as_bytes());
        let new = spelt(&order[seed % 3..]).replace("May", ["May", "June"][seed % 2]);
        assert_each_keeps_to_itself(&old, &new, joint);
    }
}

#[test]
fn nor_does_a_line_that_a_sorted_list_has_twice() {
    let list =
        |names: &str| String::from_iter(names.chars().map(|it| format!("{it} is owed 400.\n")));
    assert_each_keeps_to_itself(&list("ZDBZECAA"), &list("AABCDEZZ"), "\n");
}

#[test]
fn nor_does_one_of_a_long_ledger_that_loses_a_third_and_changes_throughout() {
    let ledger = |rows: Range<usize>, month: &str, end: &str| {
        String::from_iter(
            rows.map(|it| format!("Bill{it} is for 400 pounds, to be paid in {month}{end}")),
        )
    };
    let rows = COMPARED_BYTES / 30;
    for end in [".\n", "\n", ". "] {
        let (old, new) = (ledger(0..rows, "May", end), ledger(rows / 3..rows, "June", end));
        assert_each_keeps_to_itself(&old, &new, end);
    }
    let (old, new) = (ledger(0..rows, "May", ", "), ledger(rows / 3..rows, "June", ", "));
    assert!(changes(&old, &new).iter().all(|it| ["", "June"].contains(&it.1)));
    let old = "It is 400 pounds, to be paid in May.\n".repeat(rows + 1);
    assert!(changes(&old, &old.replace("May", "September")).iter().all(|it| it.0 == "May"));
}

#[test]
fn a_figure_that_is_raised_to_what_another_was_is_no_move() {
    let fees = |one, other| {
        format!("On the pier.\nThe fee is {one}.\nThe shed.\nIt is small.\nThe fee is {other}.\n")
    };
    assert_eq!(changes(&fees(400, 500), &fees(500, 600)), [("400", "500"), ("500", "600")]);
}

#[test]
fn a_reworded_passage_that_is_split_or_wrapped_anew_keeps_its_other_words() {
    let cases = [
        (
            "He shall not pay the\nLandlord for the roof.",
            "He shall never pay\nthe Landlord for the roof.",
        ),
        (
            "He shall not pay for it. It leaks.\nEnd here.",
            "He shall never pay for it.\n\nIt leaks.\nEnd here.",
        ),
    ];
    for (old, new) in cases {
        let changes = changes(old, new);
        assert!(changes.iter().all(|it| ["", "never"].contains(&it.1.trim())), "{changes:?}");
    }
}

/// Fails unless a form keeps every label when each answer becomes what the one below it was, and the other way.
fn assert_labels_are_kept(labels: &[String], answers: &[String], [within, between]: [&str; 2]) {
    let form = |answers: &[String]| {
        let rows =
            labels.iter().zip(answers).map(|it| format!("{}{within}{}{between}", it.0, it.1));
        String::from_iter(rows) + "Signed today."
    };
    let (one, other) = (form(answers), form(&answers[1..]));
    let labels = std::collections::HashSet::<&str>::from_iter(labels.iter().map(|it| words(it)[0]));
    for (old, new) in [(&one, &other), (&other, &one)] {
        assert!(apply(old, new) == *new);
        let typed = changes(old, new).into_iter().flat_map(|it| words(it.1));
        let typed = Vec::from_iter(typed.filter(|it| labels.contains(it)).take(3));
        assert!(typed.is_empty(), "{typed:?} from {old:.200?} to {new:.200?}");
    }
}

#[test]
fn an_answer_stays_with_its_label_though_another_comes_to_read_as_it_did() {
    let list = |all: &str| Vec::from_iter(all.split(',').map(String::from));
    let labels = ["Rent:,Deposit:", "Rent,Deposit,Fee", "Q1,Q2,Q3", "Monthly rent:,Cash deposit:"];
    let answers = ["300,400,None,20", "Yes,No,Yes,No", "£1.50,£12000.00,£3,£4"];
    let joints = [["\n", "\n"], ["\n\n", "\n\n"], ["\t", "\t"], [" ", "\n"], ["\r\n", "\r\n"]];
    for (labels, answers) in labels.iter().flat_map(|it| answers.map(|other| (it, other))) {
        for joints in joints {
            assert_labels_are_kept(&list(labels), &list(answers), joints);
        }
    }
}

#[test]
fn so_does_each_of_a_long_form() {
    let rows = COMPARED_BYTES / 12;
    let labels = Vec::from_iter((0..rows).map(|it| format!("Item{it}:")));
    let figures = Vec::from_iter((0..=rows).map(|it| it.to_string()));
    let answers = Vec::from_iter((0..=rows).map(|it| ["Yes", "No"][it % 2].to_string()));
    for answers in [figures, answers] {
        assert_labels_are_kept(&labels, &answers, ["\n", "\n"]);
    }
}

#[test]
fn a_label_that_moves_past_a_column_of_figures_leaves_them_alone() {
    let changed = changes("Total:\n10\n20\n30\nEnd", "10\n20\n30\nTotal:\nEnd");
    assert_eq!(changed, [("Total:\n", ""), ("", "Total:\n")]);
}

#[test]
fn an_amount_with_a_unit_moves_only_with_its_label() {
    let old = "Monthly rent:\n300 pounds\nDeposit:\n400 pounds\nCleaning fee:\n20 pounds\n";
    let new = "Monthly rent:\n400 pounds\nDeposit:\nNone\nCleaning fee:\n20 pounds\n";
    assert_eq!(changes(old, new), [("300", "400"), ("400 pounds", "None")]);
    let new = "Cleaning fee:\n20 pounds\nMonthly rent:\n300 pounds\nDeposit:\n400 pounds\n";
    assert!(moves(old, new).iter().any(|it| &old[it.old.clone()] == "20 pounds\n"));
}

#[test]
fn a_label_outweighs_an_amount_on_its_own_line() {
    let old = "Rent: 300 pounds\nDeposit: 400 pounds\nEnd";
    let new = "Rent: 400 pounds\nDeposit: None\nEnd";
    assert_eq!(changes(old, new), [("300", "400"), ("400 pounds", "None")]);
}
