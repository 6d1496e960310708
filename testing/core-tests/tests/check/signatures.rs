//! If checking one by one and checking in a batch ever disagreed, a dossier could fork.

use anyhow::{Context, Result};
use serde_json::Value;
use tideline_core::{Key, Signature, verify, verify_all};
use tideline_core_tests::signer_named;

use crate::shared_data;

/// The Wycheproof case whose only fault is an encoding of R that ZIP-215 allows on purpose.
const NON_CANONICAL_R: u64 = 151;

struct Case {
    key: Vec<u8>,
    message: Vec<u8>,
    signature: Vec<u8>,
    is_valid: bool,
}

fn read(name: &str) -> Result<Option<Value>> {
    let path = shared_data(&format!("ed25519/{name}.json"));
    path.map(|path| Ok(serde_json::from_slice(&std::fs::read(path)?)?)).transpose()
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

fn bytes(field: &Value) -> Result<Vec<u8>> {
    Ok(hex::decode(field.as_str().context("expected hexadecimal")?)?)
}

/// Every case, with the verdict that ZIP-215 requires.
fn cases(cctv: &Value, speccheck: &Value, wycheproof: &Value) -> Result<Vec<Case>> {
    let mut cases = Vec::new();
    for case in items(cctv) {
        // ZIP-215 hashes the bytes as they came, and with a key of small order the hash is moot.
        let has = |wanted| items(&case["flags"]).any(|flag| flag == wanted);
        let is_valid = !has("reencoded_k") || has("low_order_A");
        let message = case["msg"].as_str().context("expected text")?.into();
        cases.push(Case {
            key: bytes(&case["key"])?,
            message,
            signature: bytes(&case["sig"])?,
            is_valid,
        });
    }
    for (number, case) in items(speccheck).enumerate() {
        let [key, message, signature] =
            ["pub_key", "message", "signature"].map(|field| bytes(&case[field]));
        // Cases 6 and 7 have an S beyond the group's order, and 8 a hash of a re-encoded R.
        cases.push(Case {
            key: key?,
            message: message?,
            signature: signature?,
            is_valid: !(6..=8).contains(&number),
        });
    }
    for group in items(&wycheproof["testGroups"]) {
        for case in items(&group["tests"]) {
            let key = bytes(&group["publicKey"]["pk"])?;
            let is_valid = case["result"] == "valid" || case["tcId"] == NON_CANONICAL_R;
            cases.push(Case {
                key,
                message: bytes(&case["msg"])?,
                signature: bytes(&case["sig"])?,
                is_valid,
            });
        }
    }
    Ok(cases)
}

#[test]
fn single_and_batch_verification_agree_on_every_published_edge_case() -> Result<()> {
    let (Some(cctv), Some(speccheck), Some(wycheproof)) =
        (read("cctv")?, read("speccheck")?, read("wycheproof")?)
    else {
        return Ok(());
    };
    let cases = cases(&cctv, &speccheck, &wycheproof)?;
    assert_eq!(cases.len(), 1077);
    let honest = signer_named("ann");
    let company = (honest.key(), b"honest".as_slice(), honest.sign(b"honest"));
    let (mut valid, mut wrong) = (Vec::new(), Vec::new());
    for (number, case) in cases.iter().enumerate() {
        // The format has no room for a signature of another length, so neither check can meet one.
        let Ok(signature) = Signature::try_from(case.signature.as_slice()) else {
            assert!(!case.is_valid);
            continue;
        };
        let item = (Key(case.key.as_slice().try_into()?), case.message.as_slice(), signature);
        let alone = verify(item.0, item.1, &signature);
        assert_eq!(verify_all([item]), alone, "case {number}");
        assert_eq!(verify_all([company, item, item]), alone, "case {number}");
        if alone != case.is_valid {
            wrong.push(number);
        }
        valid.extend(alone.then_some(item));
    }
    assert_eq!(wrong, [0usize; 0], "these verdicts are not those of ZIP-215");
    assert!(verify_all(valid));
    Ok(())
}
