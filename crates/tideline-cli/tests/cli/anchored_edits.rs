//! An edit that counts from an earlier one lands on the characters that were sent, or is refused.

use anyhow::Result;
use serde_json::{Value, json};
use tideline_harness::{Laptop, Sandbox};

use crate::founder;

fn edit(ann: &Laptop, document: &str, mut request: Value) -> Result<Value> {
    request["document"] = document.into();
    ann.process()?.api().post("/dossiers/d/edit", &request)
}

fn from(receipt: &Value, offset: usize) -> Value {
    json!({"name": receipt["name"], "offset": offset})
}

#[test]
fn an_offset_counts_in_the_text_that_was_sent() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    let long = format!("Fee 900{}\nTax 900\n", " and so on".repeat(40_000));
    let texts = ["900\n", "\n900", "Fee 900\nTax 900", "\nFee 900\n\nTax 900\n", &long];
    let stretches = [(0, 0), (2, 0), (3, 0), (4, 0), (7, 0), (2, 3), (4, 4), (0, 11), (11, 0)];
    for (nth, (text, (at, delete))) in
        texts.iter().flat_map(|text| stretches.map(|it| (text, it))).enumerate()
    {
        let (name, mut expected) = (nth.to_string(), String::from("One\nTwo\nEnd"));
        edit(&ann, &name, json!({"at": 0, "insert": expected}))?;
        let receipt = edit(&ann, &name, json!({"at": at, "delete": delete, "insert": text}))?;
        for (offset, _) in text.match_indices("900") {
            let from = from(&receipt, offset);
            edit(&ann, &name, json!({"from": from, "at": 0, "delete": 3, "insert": "750"}))?;
        }
        expected.replace_range(at..at + delete, &text.replace("900", "750"));
        let found = ann.process()?.api().get_bytes(&format!("/dossiers/d/documents/{name}"))?;
        assert!(found == expected.as_bytes(), "{text:.30?} at {at}, in place of {delete}");
    }
    Ok(())
}

#[test]
fn a_deletion_takes_no_other_words_in_place_of_its_own() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    edit(&ann, "x", json!({"at": 0, "insert": "It was denied."}))?;
    let receipt = edit(&ann, "x", json!({"at": 0, "insert": "Fee 900 [to come] "}))?;
    let replace = |offset, at: u32, delete: u32, insert: &str| {
        let from = from(&receipt, offset);
        edit(&ann, "x", json!({"from": from, "at": at, "delete": delete, "insert": insert}))
    };
    edit(&ann, "x", json!({"at": 9, "delete": 3}))?;
    assert!(replace(8, 0, 9, "paid").is_err(), "a part of its stretch has gone");

    replace(0, 4, 3, "1500")?;
    assert!(replace(0, 4, 3, "1500").is_err(), "it is repeated");
    assert!(replace(4, 0, 3, "1500").is_err(), "its first character has gone");
    replace(0, 4, 4, "20")?;
    assert_eq!(ann.run("cat d x")?, "Fee 20 [come] It was denied.");
    Ok(())
}
