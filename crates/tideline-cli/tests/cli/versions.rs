//! Meeting a colleague whose program is of another protocol. An endpoint with that program's names stands in for it.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use iroh::{
    Endpoint, EndpointAddr, RelayMode, SecretKey,
    endpoint::{ConnectOptions, presets},
};
use serde_json::Value;
use tideline_harness::{Laptop, Sandbox};
use tokio::runtime::Runtime;

use crate::{founder, refusal};

const RELEASED: &[&str] = &["tideline/9"];
const NEXT: &[&str] = &["tideline/11", "tideline/newer-than/10", "tideline/older"];
const BENS_SEED: [u8; 32] = [7; 32];

/// Has Ben answer calls with these names, and returns his endpoint and its address.
fn start_ben(runtime: &Runtime, names: &[&str]) -> Result<(Endpoint, String)> {
    let builder = Endpoint::builder(presets::Minimal)
        .secret_key(SecretKey::from_bytes(&BENS_SEED))
        .alpns(names.iter().map(|it| it.as_bytes().into()).collect())
        .relay_mode(RelayMode::Disabled)
        .clear_ip_transports()
        .bind_addr("127.0.0.1:0")?;
    let ben = runtime.block_on(builder.bind())?;
    let address = format!("{}@{}", ben.id(), ben.bound_sockets().first().context("no socket")?);
    let listener = ben.clone();
    runtime.spawn(async move {
        while let Some(call) = listener.accept().await {
            _ = call.await;
        }
    });
    Ok((ben, address))
}

fn with_ben_as_editor(sandbox: &Sandbox) -> Result<Laptop<'_>> {
    let mut ann = founder(sandbox)?;
    let key = SecretKey::from_bytes(&BENS_SEED).public();
    ann.run(&format!("grant d {key} --role editor --name Ben"))?;
    ann.up()?;
    Ok(ann)
}

fn other_programs(laptop: &Laptop) -> Result<Value> {
    Ok(laptop.json("status d")?["other_programs"].take())
}

#[test]
fn a_caller_is_told_whose_program_must_be_upgraded() -> Result<()> {
    for (names, age, step) in [
        (RELEASED, "older", "Ask Ben to upgrade"),
        (NEXT, "newer", "Upgrade Tideline on this computer"),
    ] {
        let (sandbox, runtime) = (Sandbox::new()?, Runtime::new()?);
        let (ann, (_ben, address)) = (with_ben_as_editor(&sandbox)?, start_ben(&runtime, names)?);
        let complaint = refusal(&ann, &format!("sync d --with {address}"))?;
        assert!(complaint.contains(&format!("which is {age} than this one")), "{complaint}");
        let status = ann.run("status d")?;
        assert!(status.contains(&format!("Ben’s Tideline is {age} than yours")), "{status}");
        assert!(status.contains(step), "{status}");
    }
    Ok(())
}

#[test]
fn so_is_a_listener_until_that_colleague_calls_with_its_own_protocol() -> Result<()> {
    let (sandbox, runtime) = (Sandbox::new()?, Runtime::new()?);
    let (ann, (ben, _)) = (with_ben_as_editor(&sandbox)?, start_ben(&runtime, &[])?);
    let address = ann.address()?;
    let (key, socket) = address.split_once('@').context("no socket")?;
    let anns = EndpointAddr::new(key.parse()?).with_ip_addr(socket.parse()?);
    let call = |names: [&str; 3]| {
        let others = names[1..].iter().map(|it| it.as_bytes().into()).collect();
        let options = ConnectOptions::new().with_additional_alpns(others);
        let begun = ben.connect_with_opts(anns.clone(), names[0].as_bytes(), options);
        runtime.block_on(async { anyhow::Ok(begun.await?.await?) })
    };

    let refused = call(["tideline/11", "tideline/newer-than/11", "tideline/older"])?;
    assert_eq!(refused.alpn(), b"tideline/older");
    runtime.block_on(refused.closed());
    let others = other_programs(&ann)?;
    assert_eq!(
        (&others[0]["person"]["name"], &others[0]["is_newer"]),
        (&"Ben".into(), &true.into())
    );

    // A later program may go on speaking this protocol too.
    let accepted = call(["tideline/11", "tideline/10", "tideline/older"])?;
    assert_eq!(accepted.alpn(), b"tideline/10");
    let began = Instant::now();
    while !other_programs(&ann)?.is_null() {
        ensure!(began.elapsed().as_secs() < 60, "Ben's program is still named");
    }
    Ok(())
}
