//! What is read in each kind of file.
#![allow(clippy::unwrap_used, reason = "a failure here is that of a test")]

use std::io::{Cursor, Write};

use tideline_reader::{Reading, limits};
use zip::{ZipWriter, write::SimpleFileOptions};

const HIDDEN: &str = "<w:vanish/>";

fn read(file: impl Into<Vec<u8>>) -> Reading {
    tideline_reader::read(file.into(), |it| Some((String::from_utf8(it.into()).ok()?, false)))
}

fn sample(name: &str) -> Reading {
    read(std::fs::read(format!("{}/tests/samples/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap())
}

fn zipped(files: &[(&str, &[u8])]) -> Vec<u8> {
    let mut archive = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, bytes) in files {
        archive.start_file(*name, SimpleFileOptions::default()).unwrap();
        archive.write_all(bytes).unwrap();
    }
    archive.finish().unwrap().into_inner()
}

fn run(text: &str, properties: &str) -> String {
    format!("<w:r><w:rPr>{properties}</w:rPr><w:t>{text}</w:t></w:r>")
}

fn word(paragraph: &str) -> Vec<u8> {
    let xml = format!("<w:document><w:body><w:p>{paragraph}</w:p></w:body></w:document>");
    zipped(&[("word/document.xml", xml.as_bytes())])
}

#[test]
fn a_word_file_is_read_with_its_watermark_choices_boxes_and_hidden_text() {
    let plain = |text| run(text, "");
    let drawing = |content: &str| format!("<w:r><w:pict>{content}</w:pict></w:r>");
    let boxed = |text| {
        drawing(&format!(
            "<v:textbox><w:txbxContent><w:p>{}</w:p></w:txbxContent></v:textbox>",
            plain(text)
        ))
    };
    let form =
        |content| format!("<w:r><w:fldChar><w:ffData>{content}</w:ffData></w:fldChar></w:r>");
    let ruby = |guide, base| {
        format!(
            "<w:r><w:ruby><w:rt>{}</w:rt><w:rubyBase>{}</w:rubyBase></w:ruby></w:r>",
            plain(guide),
            plain(base)
        )
    };
    let list = r#"<w:ddList><w:result w:val="1"/><w:listEntry w:val="England"/><w:listEntry w:val="Scotland"/></w:ddList>"#;
    let hidden =
        [plain("Do "), run("no", HIDDEN), run("t ", HIDDEN), plain("pay 4"), run("0", HIDDEN)];
    for (content, expected) in [
        (drawing(r#"<v:shape><v:textpath string="PRIVILEGED"/></v:shape>"#), &["PRIVILEGED"][..]),
        (plain("Law of ") + &form(list), &["Law of Scotland"]),
        (form("<w:checkBox><w:checked/></w:checkBox>") + &plain(" Pets"), &["☒ Pets"]),
        (plain("400") + &boxed("12 March") + &plain(" pounds"), &["400 pounds", "12 March"]),
        (format!("{}<w:del>{}</w:del>", plain("400"), boxed("1")), &["400", "1\u{336}"]),
        (hidden.concat(), &["Do pay 4", "[hidden] not", "[hidden] 0"]),
        (ruby("とう", "東") + &ruby("きょう", "京"), &["東京", "とうきょう"]),
        (
            plain("A &amp; B &#163;5 ") + &run("m", r#"<w:rFonts w:ascii="Symbol"/>"#),
            &["A & B £5 μ"],
        ),
    ] {
        assert_eq!(Vec::from_iter(read(word(&content)).parts.iter().map(|it| it.trim())), expected);
    }
}

#[test]
fn a_tracked_insertion_is_underlined() {
    let docx =
        word(&format!("{}<w:ins>{}</w:ins>{}", run("Is ", ""), run("no ", ""), run("fee", "")));
    let odt = r#"<office:document-content><office:text><text:tracked-changes>
        <text:changed-region text:id="c"><text:insertion/></text:changed-region></text:tracked-changes>
        <text:p>Is <text:change-start text:change-id="c"/>no <text:change-end text:change-id="c"/>fee</text:p>
        </office:text></office:document-content>"#;
    let kind = b"application/vnd.oasis.opendocument.text";
    let odt = zipped(&[("mimetype", kind), ("content.xml", odt.as_bytes())]);
    for file in [docx, odt, "<p>Is <ins>no </ins>fee</p>".into()] {
        assert_eq!(read(file).parts.concat().trim(), "Is n\u{332}o\u{332} fee");
    }
}

#[test]
fn escaped_letters_are_read_in_json_and_xml_and_nowhere_else() {
    for (file, words, is_whole) in [
        (
            r#"{"a": "Ren\u00e9\npaid \ud83d\udcb0 C:\\u00e9"}"#,
            r#"{"a": "René paid 💰 C:\u00e9"}"#,
            true,
        ),
        ("[1, \"\\u00e9\"]\n[\"\\u00e8", "[1, \"é\"]\n[\"è", true),
        (r#"[{"a": "\u00e9\ud83d", b}]"#, r#"[{"a": "é\ud83d", b}]"#, false),
        (
            "<a b='&#xE9;'>Ren&#233; &amp;lt; &egrave; & co</a>",
            "<a b='é'>René &lt; è & co</a>",
            true,
        ),
        ("<a><![CDATA[&#233;]]>&#233;&notary;</a>", "<a><![CDATA[&#233;]]>é&notary;</a>", false),
        (r"[10:02] See C:\new &#233;", r"[10:02] See C:\new &#233;", true),
    ] {
        let reading = read(file);
        assert_eq!((&*reading.parts.concat(), reading.gap.is_none()), (words, is_whole));
    }
}

/// LibreOffice and Chromium have saved one page in these forms.
#[test]
fn a_deed_reads_alike_in_each_form() {
    let struck = "4\u{336}0\u{336}0\u{336}900 crowns¹";
    for (name, figure) in
        [("deed.odt", struck), ("deed.pdf", "400900 crowns¹"), ("deed.doc", "400900 crowns1")]
    {
        let text = sample(name).parts.join(" ");
        for words in [
            figure,
            "Herr Müller for the final indemnity",
            "חוזה השכירות נחתם",
            "توقيع عقد",
            "賃貸借契約書",
        ] {
            assert!(text.contains(words), "{name} lacks {words}: {text}");
        }
    }
    assert!(sample("deed.doc").gap.unwrap().contains("struck out"));
}

#[test]
fn a_spreadsheets_figures_are_read_as_they_show_and_as_they_are_stored() {
    let Reading { parts, labels, gap, .. } = sample("fees.xlsx");
    let rows = [
        "Okafor | $45,000.00 [45000] | 12/03/2024 [2024-03-12] | 12.5% [0.125]",
        "Lindqvist | 0.3 | v\u{336}o\u{336}i\u{336}d\u{336}",
    ];
    assert_eq!((&parts[2..4], gap), (&rows.map(String::from)[..], None));
    assert!(labels.contains(&(2, "Fees, row 2".into())) && parts.contains(&"Paid in cash".into()));
    assert_eq!(sample("corners.xlsx").parts, ["Sheet", "one", "two"]);
    assert!(sample("fees.xls").parts[2].starts_with("Okafor | 45000 | 2024-03-12"));
}

#[test]
fn an_archive_and_a_message_of_outlook_are_read_with_what_is_in_them() {
    let mut message = cfb::CompoundFile::create(Cursor::new(Vec::new())).unwrap();
    let wide = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    message.create_storage("/__attach_version1.0_#00000000").unwrap();
    for (path, bytes) in [
        ("/__properties_version1.0", Vec::new()),
        ("/__substg1.0_0037001F", wide("The pier")),
        ("/__substg1.0_1000001F", wide("It is sold.")),
        ("/__attach_version1.0_#00000000/__substg1.0_3707001F", wide("deed.docx")),
        ("/__attach_version1.0_#00000000/__substg1.0_37010102", word(&run("For 400.", ""))),
    ] {
        message.create_stream(path).unwrap().write_all(&bytes).unwrap();
    }
    let reading = read(zipped(&[("a.msg", message.into_inner().get_ref()), ("b.gif", b"GIF89a")]));
    assert_eq!(
        reading.parts,
        ["a.msg", "The pier", "It is sold.", "deed.docx", "For 400.", "b.gif"]
    );
    assert!(reading.labels.contains(&(4, "a.msg, deed.docx".into())));
    assert_eq!(reading.gap.unwrap(), "has a file that is a picture");
}

#[test]
fn a_text_that_is_past_the_limit_is_read_as_far_as_that_and_says_so() {
    let reading = read(format!("Amber.\n\n{}", "é".repeat(limits::TEXT_BYTES / 2)));
    assert!(reading.parts[0] == "Amber." && reading.parts[1].len() > limits::TEXT_BYTES - 100);
    assert_eq!(reading.gap.unwrap(), "is so long that only its start was read");
}
