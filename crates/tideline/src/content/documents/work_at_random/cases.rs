//! Single stories, each of which once left wrong text with no mark.

use std::collections::BTreeSet;

use super::laptop::Laptop;

const RENT: &str = "The rent is 400 pounds.\n";
const TERM: &str = "The term is five years.\n";
const LAW: &str = "English law applies to this lease.\n";

fn pair(lines: &[&str]) -> [Laptop; 2] {
    let [ann, ben, _] = Laptop::team([7; 32], lines.concat());
    [ann, ben]
}

fn numbered_pair(lines: &[&str]) -> [Laptop; 2] {
    let [ann, ben, _] = Laptop::team_with_numbers([7; 32], lines.concat());
    [ann, ben]
}

fn change(laptop: &mut Laptop, old: &str, new: &str) {
    laptop.edit(laptop.text().find(old).unwrap(), old.len(), new);
}

/// The text after each choice that is offered.
fn outcomes(laptop: &Laptop) -> Vec<String> {
    let cards = laptop.cards();
    let choices = cards.iter().flat_map(|card| (0..card.wordings.len()).map(move |it| (card, it)));
    let outcome = |(card, wording)| {
        let mut chooser = laptop.clone();
        chooser.choose(card, Some(wording));
        chooser.text()
    };
    choices.map(outcome).collect()
}

#[test]
fn a_word_that_an_undo_brings_back_is_marked_if_a_colleague_deleted_it_too() {
    let [mut ann, mut ben] = pair(&[RENT, "Pets are not allowed.\n"]);
    change(&mut ann, "not ", "");
    ann.edit(ann.text().find("allowed").unwrap(), 0, "not ");
    assert!(ann.cards().is_empty());
    change(&mut ben, "not ", "");
    ann.hear(&ben);
    assert_eq!(outcomes(&ann), [ben.text()]);
}

#[test]
fn a_first_line_that_two_people_bring_back_stands_once_whichever_copy_is_chosen() {
    let [mut ann, mut ben] = pair(&[RENT, TERM]);
    change(&mut ann, ".", " net.");
    let hers = ann.text();
    change(&mut ben, RENT, "");
    ann.hear(&ben);
    ben.hear(&ann);
    for laptop in [&mut ann, &mut ben] {
        let card = laptop.cards().remove(0);
        laptop.choose(&card, card.wordings.iter().position(|it| it.text.contains("net")));
    }
    ann.hear(&ben);
    let outcomes = outcomes(&ann);
    assert!(!outcomes.is_empty() && outcomes.iter().all(|it| *it == hers), "{outcomes:?}");
}

#[test]
fn a_deleted_line_that_an_older_file_moves_is_marked() {
    for deleter in 0..2 {
        let mut laptops = pair(&["Terms.\n", RENT, TERM, LAW, "End.\n"]);
        let export = laptops[0].export();
        change(&mut laptops[deleter], RENT, "");
        let [mut ann, ben] = laptops;
        ann.hear(&ben);
        assert!(ann.import_into(&export, ["Terms.\n", TERM, LAW, RENT, "End.\n"].concat()));
        assert!(ann.cards().iter().any(|it| it.text.contains(RENT.trim())), "{}", ann.text());
    }
}

#[test]
fn restoring_a_version_that_had_no_mark_settles_those_that_it_overtakes() {
    let [mut ann, mut ben] = pair(&["Terms.\n", RENT, TERM, LAW]);
    let (first, filed) = (ann.text(), ann.operations());
    change(&mut ann, RENT, "");
    ann.edit(ann.text().len(), 0, RENT);
    change(&mut ben, RENT, "");
    ann.hear(&ben);
    assert!(!ann.cards().is_empty());
    ann.restore_version(filed);
    assert!(ann.text() == first && ann.cards().is_empty());
}

#[test]
fn a_deleted_clause_is_marked_inside_a_far_longer_sentence_however_long_ago_it_was_cut() {
    let [mut ann, mut ben] = pair(&["Terms.\n", LAW, RENT]);
    change(&mut ben, LAW, "");
    change(&mut ann, LAW, "");
    (0..1100).for_each(|_| ann.edit(0, 0, "x"));
    let lead = "Unless the parties have agreed otherwise in writing, and whatever any agent may have said, ";
    let tail =
        ", as it does to each schedule, plan, notice and guarantee that is given under it.\n";
    ann.edit(ann.text().len(), 0, &[lead, LAW.trim_end_matches(['.', '\n']), tail].concat());
    ann.hear(&ben);
    assert!(ann.cards().iter().any(|it| it.text.contains("English law")), "{}", ann.text());
}

#[test]
fn two_people_who_reorder_one_list_in_files_run_no_lines_together() {
    let lines = [
        "Terms:\n",
        "pay the rent;\n",
        "mend the roof; and\n",
        "keep no pets; and\n",
        "insure it all.\n",
    ];
    let [mut ann, mut ben] = pair(&lines);
    ann.import([0, 3, 2, 1, 4].map(|it| lines[it]).concat());
    ben.import([0, 4, 2, 3, 1].map(|it| lines[it]).concat());
    ann.hear(&ben);
    assert!(ann.text().split_inclusive('\n').all(|it| lines.contains(&it)), "{}", ann.text());
}

/// The line that was there keeps its letters, and the new one has its head.
#[test]
fn a_line_that_is_typed_at_the_start_of_a_moved_one_survives_each_choice() {
    const PETS: &str = "No pets may be kept.\n";
    let [mut ann, mut ben] = pair(&["Terms.\n", RENT, TERM, LAW]);
    PETS.char_indices().for_each(|(at, key)| ann.edit("Terms.\n".len() + at, 0, &key.to_string()));
    ann.import(["Terms.\n", PETS, LAW, TERM, RENT].concat());
    change(&mut ben, RENT, "");
    ben.edit(ben.text().len(), 0, RENT);
    ann.hear(&ben);
    let outcomes = outcomes(&ann);
    let is_whole = |line: &str| ["\n", "Terms.\n", PETS, RENT, TERM, LAW].contains(&line);
    assert!(!outcomes.is_empty());
    assert!(outcomes.iter().flat_map(|it| it.split_inclusive('\n')).all(is_whole), "{outcomes:?}");
}

/// Cuts a line, and pastes it above another.
fn move_above(laptop: &mut Laptop, line: &str, other: &str) {
    change(laptop, line, "");
    laptop.edit(laptop.text().find(other).unwrap(), 0, line);
}

/// The text after each way of settling every card by a wording, in any order.
fn endings(laptop: &Laptop) -> BTreeSet<String> {
    let cards = laptop.cards();
    let ending = |(card, wording)| {
        let mut chooser = laptop.clone();
        chooser.choose(card, Some(wording));
        endings(&chooser)
    };
    assert!(cards.iter().all(|it| !it.wordings.is_empty()), "{}", laptop.text());
    let choices = cards.iter().flat_map(|card| (0..card.wordings.len()).map(move |it| (card, it)));
    choices.flat_map(ending).chain(cards.is_empty().then(|| laptop.text())).collect()
}

#[test]
fn changes_to_neighbouring_clauses_are_not_marked_however_those_end() {
    for ending in [" a year.†", " a year", " a year†", " a year, payable to the", " a year,"] {
        let rent = format!("The rent is 400 pounds{ending}\n");
        let [mut ann, mut ben] = numbered_pair(&[&rent, "deposits of 900 pounds are due.\n", LAW]);
        change(&mut ann, "400", "450");
        change(&mut ben, "900", "750");
        ann.hear(&ben);
        assert!(ann.cards().is_empty(), "{}", ann.text());
    }
}

#[test]
fn a_moved_clause_keeps_both_peoples_words_though_the_one_above_its_old_place_is_in_dispute() {
    const INTEREST: &str = "Interest on late sums runs at 4% a year.\n";
    const NOTICE: &str = "Either party may end this lease on 90 days notice.\n";
    let [mut ann, mut ben] = numbered_pair(&[RENT, TERM, INTEREST, NOTICE, LAW]);
    move_above(&mut ann, NOTICE, TERM);
    change(&mut ann, "Either party", "The Tenant");
    change(&mut ann, "late", "overdue");
    change(&mut ben, "90", "60");
    change(&mut ben, "4%", "5%");
    ann.hear(&ben);
    let notice = "The Tenant may end this lease on 60 days notice.\n";
    let interests = [INTEREST.replace("late", "overdue"), INTEREST.replace("4%", "5%")];
    assert_eq!(endings(&ann), interests.map(|it| [RENT, notice, TERM, &it, LAW].concat()).into());
}

#[test]
fn marks_follow_the_style_of_a_long_line_as_it_comes_and_goes() {
    let long = "It is agreed. ".repeat(20) + "The rent is 400 pounds a year\n";
    for lead in ["", "Terms.\n"] {
        let [mut ann, mut ben] = pair(&[lead, &long, "and 900 pounds are due now.\n", LAW]);
        change(&mut ann, "400", "450");
        change(&mut ben, "900", "750");
        ann.hear(&ben);
        for (style, marks) in [("heading 1", 0), ("", 1), ("bullet 0", 0), ("quote", 1), ("row", 0)]
        {
            let earlier = ann.clone();
            ann.style_line(lead.len() as u32, style);
            assert!(ann.cards().len() == marks && ann.updates_survey_of(&earlier), "{style}");
        }
        // The end of the line is then in another, which is no heading.
        ann.style_line(lead.len() as u32, "heading 1");
        let earlier = ann.clone();
        ann.edit(lead.len() + "It is agreed.".len(), 1, "\n");
        assert!(ann.updates_survey_of(&earlier));
    }
}

/// That is also how a choice reads which was made before styles parted sentences.
#[test]
fn a_mark_that_was_settled_stays_so_when_its_lines_become_clauses() {
    let rent = "The rent is 400 pounds for each year\n";
    let [mut ann, mut ben] = pair(&["Terms.\n", rent, "and 900 pounds are due now.\n", LAW]);
    change(&mut ann, "400", "450");
    change(&mut ben, "year", "month");
    ann.hear(&ben);
    let card = ann.cards().remove(0);
    ann.choose(&card, None);
    ann.style_line("Terms.\n".len() as u32, "number 0");
    assert!(ann.cards().is_empty());
}
