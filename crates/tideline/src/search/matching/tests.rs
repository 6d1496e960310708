use super::*;
use crate::search::prepared::prepare;

/// Where the words are together in a document, and where apart, in code points.
fn places(text: &str, words: &str) -> [Vec<(usize, usize)>; 2] {
    let bytes = prepare(Source::Typed, text.split('\n'), &[]).unwrap();
    let text = Prepared::decode(&bytes).unwrap();
    let Matches { together, apart } = matches(&text, &Query::new(words), usize::MAX);
    let place = |span| text.unfold(span).map(|it| it.char).into();
    [together, apart].map(|it| it.into_iter().map(place).collect())
}

/// Each match in an exhibit as it is written, after the number of its part.
fn found(source: Source, parts: &[&str], words: &str) -> Vec<String> {
    let bytes = prepare(source, parts.iter().copied(), &[]).unwrap();
    let text = Prepared::decode(&bytes).unwrap();
    let quote = |(span, _): (Span, bool)| {
        let [start, end] = text.unfold(span.clone());
        format!(
            "{} {}",
            text.part_at(span.start),
            text.text[start.byte..end.byte].replace('\n', " ")
        )
    };
    matches(&text, &Query::new(words), usize::MAX).in_order().into_iter().map(quote).collect()
}

#[test]
fn a_search_forgives_case_and_accents_and_keeps_positions_true() {
    let find = |words| places("Café, CAFE\u{301}, cafe in Łódź. O’Neil", words)[0].clone();
    assert_eq!(find("cafè"), [(0, 4), (6, 11), (13, 17)]);
    assert_eq!(find(", "), [(4, 5), (11, 12)]);
    assert_eq!(find("lodz. o'n"), [(21, 30)]);
    assert_eq!(find(""), []);
}

#[test]
fn positions_stay_true_far_into_a_text_that_folds_unevenly() {
    let line = " Œuvre\u{ad}  ﬁn\u{200b}ale\u{301}\t\n\n";
    let (length, [found, _]) = (line.chars().count(), places(&line.repeat(200), "finale"));
    assert_eq!(found, Vec::from_iter((0..200).map(|nth| (nth * length + 9, nth * length + 16))));
}

#[test]
fn the_peer_finds_the_spellings_that_the_editor_does() {
    let cases = include_str!("../../../../../web/tests/spellings.json");
    let cases: Vec<(String, String, bool)> = serde_json::from_str(cases).unwrap();
    for (written, typed, is_found) in cases {
        assert_eq!(
            places(&written, &typed)[0].len(),
            usize::from(is_found),
            "{typed} in {written}"
        );
    }
}

#[test]
fn words_are_found_apart_unless_they_are_quoted() {
    let text = "A purple heron.\nThe heron is purple.\nA heron.\nA pier.";
    let find = |words| places(text, words).map(|it| Vec::from_iter(it.iter().map(|it| it.0)));
    assert_eq!(find(" purple  heron "), [vec![2], vec![29]]);
    assert_eq!(find("heron pier"), [vec![], vec![48]]);
    assert_eq!(find("heron egret"), [[0; 0]; 2]);
    for quoted in ["\"purple heron\"", "“purple heron” ", "« purple heron »", "\"purple heron"]
    {
        assert_eq!(find(quoted), [vec![2], vec![]], "{quoted}");
    }
}

#[test]
fn a_phrase_runs_past_the_numbers_of_lines_and_past_no_other_figure() {
    let text = " 9 I saw the harbour\n\n10\tmaster pay\n400 pounds to the harbour master.";
    let phrases = ["\"harbour master\"", "\"10 master\"", "\"pay pounds\""];
    assert_eq!(phrases.map(|it| places(text, it)[0].len()), [2, 1, 0]);
}

#[test]
fn a_search_passes_over_the_sign_of_a_footnote() {
    for words in ["pier was sold", "sold.", "†"] {
        assert_eq!(places("The pier† was sold†.", words)[0].len(), 1 + usize::from(words == "†"));
    }
}

#[test]
fn a_search_forgives_the_spaces_hyphens_and_ligatures_of_typesetting() {
    let text = "s.\u{a0} 12 in\u{ad}dem\u{200b}nity\nnon\u{2011}\u{fb01}nal";
    for words in ["s. 12", "indemnity non-final", "inal", "non-f"] {
        assert_eq!(places(text, words)[0].len(), 1, "{words}");
    }
}

#[test]
fn each_match_in_a_paragraph_is_a_result_quoted_as_it_is_written() {
    let lines = "Œuvre: Okafor denied it.\nSmith called.\nÓkafor admitted it.";
    let find = |parts, words| found(Source::Paragraphs, parts, words);
    let parts = [lines, "OKAFOR"];
    assert_eq!(find(&parts, "okafor"), ["0 Okafor", "0 Ókafor", "1 OKAFOR"]);
    assert_eq!(find(&parts[..1], "it okafor").len(), 2);
}

#[test]
fn a_phrase_runs_past_the_furniture_of_an_exhibit() {
    use Source::{Pages, Paragraphs};
    for (source, parts) in [
        (Paragraphs, &["11 I saw the harbour\n12 master leave."][..]),
        (Paragraphs, &["11 the harbour", "12", "13 master leave."]),
        (Paragraphs, &["a\nthe harbour\n5 master\nb\nc\nd\ne\n10 f"]),
        (Pages, &["the harbour 11\nmaster left 12"]),
        (Pages, &["11 the harbour 10:02:11\n12 master left 10:02:14"]),
        (Paragraphs, &["24 I saw\n25 the harbour\n\x0cPage 8\n1 master\n2 leave."]),
        (Paragraphs, &["> > the harbour\n> > master"]),
        (Pages, &["Doe v Roe\nthe harbour\nDOE-0001\n- 1 -", "Doe v Roe\nmaster\nDOE-0002\n- 2 -"]),
        (Pages, &["So she said.¹ I saw the harbour\n¹ Smith, at 12.", "master leave."]),
        (
            Pages,
            &[
                "In May,7 as Roe8 says,\nthe harbour\n7 Ibid.\n8 See Roe,\n2019 edition.\n- 3 -",
                "master\n- 4 -",
            ],
        ),
        (Pages, &["See clause 2 here.\n2 We saw9 the harbour\n9 On Monday.", "master left."]),
    ] {
        let found = found(source, parts, "\"harbour master\"");
        let is_right = |it: &String| it.starts_with("0 harbour ") && it.ends_with(" master");
        assert!(matches!(&found[..], [one] if is_right(one)), "{parts:?}: {found:?}");
    }
}

#[test]
fn a_phrase_runs_past_a_footnotes_sign() {
    let pages = ["the harbour*\n* As it was then.", "master left."];
    assert_eq!(
        found(Source::Pages, &pages, "\"harbour master\""),
        ["0 harbour* * As it was then. master"]
    );
}

#[test]
fn a_line_that_only_begins_with_a_figure_is_no_furniture_and_a_footnote_is_still_searched() {
    let find = |parts: &[&str], words| found(Source::Pages, parts, words);
    assert_eq!(find(&["They will pay\n40 men by", "March."], "\"pay march\""), [""; 0]);
    assert_eq!(find(&["I saw it.1\n1 On Monday.", "Then"], "\"on monday\""), ["0 On Monday"]);
    let find =
        |words| found(Source::Paragraphs, &["They will pay\n400 pounds by\n12 March."], words);
    assert_eq!(find("\"pay pounds\""), [""; 0]);
    assert_eq!(find("\"pay 400 pounds\""), ["0 pay 400 pounds"]);
}

#[test]
fn a_pdfs_words_are_found_however_it_breaks_and_spaces_them() {
    let page = "The indem-\nnity, a non-\nfinal one, is C O N F I D E N T I A L. The rapist";
    let find = |words| found(Source::Pages, &[page], words).len();
    assert_eq!(["indemnity", "non-final", "confidential", "herap"].map(find), [1, 1, 1, 0]);
}
