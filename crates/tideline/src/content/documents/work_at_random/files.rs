//! Every way in which Ann can edit a small file, while Ben changes one line of its document.

use super::laptop::Laptop;

const LABELS: [&str; 3] = ["Pets", "Smoking", "Guests"];

/// The text once both have met, unless it has a mark.
fn merged(
    hers: &Laptop,
    before: &Laptop,
    (at, delete, insert): (usize, usize, &str),
) -> Option<String> {
    let mut ben = before.clone();
    ben.edit(at, delete, insert);
    ben.hear(hers);
    ben.cards().is_empty().then(|| ben.text())
}

/// Each sequence of so many numbers below three.
fn sequences(length: u32) -> impl Iterator<Item = Vec<usize>> + Clone {
    (0..3_usize.pow(length))
        .map(move |it| (0..length).map(|place| it / 3_usize.pow(place) % 3).collect())
}

/// Ben adds a word to one answer. Unmarked, it must be under its own label, and that answer must be as it was.
fn edit_forms(colon: &str, answers: [&str; 3]) {
    let form = |rows: &[(usize, usize)], his: Option<usize>| {
        let row = |&(label, answer): &(usize, usize)| {
            let word = if his == Some(label) { "Ben says " } else { "" };
            format!("{}{colon}\n{word}{}\n", LABELS[label], answers[answer])
        };
        String::from_iter(rows.iter().map(row))
    };
    let orders = sequences(3).filter(|it| (0..3).all(|label| it.contains(&label)));
    let news = orders.flat_map(|order| {
        sequences(3).map(move |given| Vec::from_iter(order.iter().copied().zip(given)))
    });
    let (mut marked, mut all, mut wrong) = (0, 0, Vec::new());
    for (nth, given) in sequences(3).enumerate() {
        let old = Vec::from_iter((0..3).zip(given));
        let [ann, ben, _] = Laptop::team([nth as u8; 32], form(&old, None));
        for new in news.clone().skip(nth % 7).step_by(7) {
            let mut ann = ann.clone();
            ann.import(form(&new, None));
            for (label, row) in old.iter().enumerate() {
                let at = form(&old[..=label], None).len() - answers[row.1].len() - 1;
                let text = merged(&ann, &ben, (at, 0, "Ben says "));
                let is_right =
                    |text: &String| new.contains(row) && *text == form(&new, Some(label));
                wrong.extend(
                    text.clone().filter(|it| !is_right(it)).map(|it| (form(&old, None), it)),
                );
                marked += usize::from(text.is_none());
                all += 1;
            }
        }
    }
    println!("{answers:?}: of {all}, {marked} are marked and {} wrong", wrong.len());
    assert_eq!(wrong.first(), None, "his change is under another label");
}

#[test]
fn a_change_to_an_answer_comes_under_no_other_label_unmarked() {
    edit_forms(":", ["Yes", "No", "Not allowed"]);
}

#[test]
fn nor_does_one_to_a_figure() {
    edit_forms("", ["300", "400", "400 pounds"]);
}

#[test]
fn nor_does_one_to_an_answer_of_several_lines() {
    edit_forms("", ["Yes", "Not\nallowed", "Ask\nus"]);
}

#[test]
fn nor_does_one_to_a_whole_sentence() {
    edit_forms("?", ["Yes.", "That is not allowed here.", "Please ask at the desk first."]);
}

/// Ann rewords, adds or deletes a line in a file. Ben rewords another, or another sentence of the same.
#[test]
fn a_plain_edit_of_a_file_beside_a_colleagues_edit_elsewhere_gets_no_mark() {
    let texts = [
        "The rent is due monthly. It is paid in advance.\nThe tenant keeps no pets.\n\nThe keys are returned.\nNotice is in writing.\n",
        "Rent\twire\t400\nOil\tcash\t120\nGas\twire\t80\nTax\tcard\t95\n",
    ];
    for text in texts {
        let [ann, ben, _] = Laptop::team([0; 32], text.into());
        let sentences =
            text.split_inclusive(['.', '\n']).map(str::trim).filter(|it| !it.is_empty());
        for (hers, his) in
            sentences.clone().flat_map(|hers| sentences.clone().map(move |his| (hers, his)))
        {
            let reworded = |it: &str| format!("{}x{}", &it[..2], &it[2..]);
            let (line, added) =
                (format!("\n{hers}\n"), format!("\n{hers}\nCosts follow the event.\n"));
            let files = [(hers, reworded(hers)), (&line, "\n".into()), (&line, added)];
            for (old, new) in files.iter().filter(|_| hers != his) {
                let (mut ann, file) = (ann.clone(), text.replace(old, new));
                ann.import(file.clone());
                let merged = merged(&ann, &ben, (text.find(his).unwrap() + 2, 0, "x"));
                assert_eq!(merged, Some(file.replace(his, &reworded(his))));
            }
        }
    }
}

#[test]
fn a_change_to_an_answer_of_several_words_is_marked_if_that_answer_passes_to_another_label() {
    let old = "Pets:\nYes\nSmoking:\nNot allowed\n";
    let [mut ann, ben, _] = Laptop::team([0; 32], old.into());
    ann.import("Pets:\nNot allowed\nSmoking:\nNo\n".into());
    assert_eq!(merged(&ann, &ben, (old.len() - 1, 0, " indoors")), None);
}

#[test]
fn a_deleted_figure_comes_back_with_a_mark_or_not_at_all_however_a_file_orders_its_figures() {
    let figures = ["8346", "6699", "2738"];
    for joint in ["\n- ", "\t", ", "] {
        let text = |order: &[usize]| {
            let figures =
                String::from_iter(order.iter().map(|&it| format!("{joint}{}", figures[it])));
            format!("Disputed:{figures}\n\nSigned today.")
        };
        let old = text(&[0, 1, 2]);
        let [ann, ben, _] = Laptop::team([0; 32], old.clone());
        for order in sequences(3).filter(|it| (0..3).all(|nth| it.contains(&nth))) {
            let mut ann = ann.clone();
            ann.import(text(&order));
            for figure in figures {
                let merged = merged(&ann, &ben, (old.find(figure).unwrap(), figure.len(), ""));
                assert!(
                    merged.as_ref().is_none_or(|it| !it.contains(figure)),
                    "{figure} is back: {merged:?}"
                );
            }
        }
    }
}
