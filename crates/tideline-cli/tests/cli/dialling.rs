//! Finding the right peer without a hub, and saying plainly why it was not found.

use std::{net::UdpSocket, time::Instant};

use anyhow::{Context, Result};
use iroh::{RelayMode, endpoint::presets};
use serde_json::{Value, json};
use tideline_core::{Deed, Role, Signer};
use tideline_disk_faults::{Disk, copy_home};
use tideline_harness::{Laptop, Sandbox};

use crate::{await_agreement, colleague, founder, refusal, write_unchecked};

#[test]
fn whoever_has_joined_still_knows_the_inviter_after_a_power_cut() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, mut dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    let disk = Disk::new(dee.home(), &sandbox.path().join("control"))?;
    ann.up()?;
    dee.up_with(|command| disk.attach(command))?;
    ann.invite("d", &dee, "editor")?;
    drop(dee.take_process());
    disk.cut_power()?;

    ann.run("edit d notes --at 0 --insert 'News. '")?;
    dee.up_with(|roaming| roaming)?;
    await_agreement(&dee, &ann)
}

#[test]
fn a_sync_fails_if_only_a_copy_of_the_home_at_another_address_answers() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mut copy = Laptop::new(&sandbox, "Copy")?;
    copy_home(dee.home(), copy.home())?;
    dee.run("edit d notes --at 0 --insert 'Only here. '")?;
    [&mut ann, &mut dee, &mut copy].into_iter().try_for_each(Laptop::up)?;
    copy.sync("d", &ann)?;

    dee.process()?.pause()?;
    let complaint = refusal(&ann, &format!("sync d --with {}", dee.address()?))?;
    assert!(complaint.contains("another address"), "{complaint}");
    dee.process()?.resume()?;
    ann.sync("d", &dee)?;
    assert_eq!(ann.run("cat d notes")?, "Only here. The tide");
    Ok(())
}

#[test]
fn a_peer_or_a_ticket_of_an_earlier_version_is_named_as_such() -> Result<()> {
    is_named_as_another_version(b"tideline/4")
}

#[test]
fn so_is_a_peer_that_may_not_know_every_kind_of_setting() -> Result<()> {
    is_named_as_another_version(b"tideline/5")
}

#[test]
fn so_is_a_peer_that_would_number_clauses_otherwise() -> Result<()> {
    is_named_as_another_version(b"tideline/7")
}

fn is_named_as_another_version(protocol: &[u8]) -> Result<()> {
    let (sandbox, runtime) = (Sandbox::new()?, tokio::runtime::Runtime::new()?);
    let ann = founder(&sandbox)?;
    let old = iroh::Endpoint::builder(presets::Minimal)
        .alpns(vec![protocol.into()])
        .relay_mode(RelayMode::Disabled)
        .clear_ip_transports()
        .bind_addr("127.0.0.1:0")?;
    let old = runtime.block_on(old.bind())?;
    let address = format!("{}@{}", old.id(), old.bound_sockets().first().context("no socket")?);
    runtime.spawn(async move {
        while let Some(call) = old.accept().await {
            _ = call.await;
        }
    });
    for line in [&format!("sync d --with {address}"), "join tideline1c0ffee"] {
        let complaint = refusal(&ann, line)?;
        assert!(complaint.contains("different version"), "{complaint}");
    }
    Ok(())
}

/// Dialled a few at a time, with eight seconds for each, 299 closed laptops take over a minute.
#[test]
fn the_one_member_of_300_who_can_be_dialled_is_found_before_the_first_dials_have_failed()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let absent = Vec::from_iter((0..298_u16).map(|nth| {
        Signer::from_seed(std::array::from_fn(|index| nth.to_le_bytes()[index % 2])).key()
    }));
    write_unchecked(&sandbox, &ann, |dossier, signer| {
        let mut author = dossier.author(signer, 0);
        absent
            .iter()
            .try_for_each(|&key| author.deed(&Deed::Grant(key, Role::Editor)).map(drop))?;
        Ok(author.seal()?.commit())
    })?;
    let mut reader = colleague(&sandbox, &ann, "Reader", "reader")?;
    ann.run("edit d notes --at 0 --insert 'News. '")?;
    reader.up()?;
    ann.up()?;

    let silent = UdpSocket::bind("127.0.0.1:0")?;
    let (nowhere, there) = (silent.local_addr()?, reader.process()?.listen_address());
    let mut peers = Vec::from_iter(
        absent.iter().map(|key| json!({"key": key.to_string(), "address": nowhere})),
    );
    peers.push(json!({"key": reader.key, "address": there}));
    let began = Instant::now();
    ann.process()?.api().post::<Value>("/network", &json!({"peers": peers, "roaming": true}))?;
    await_agreement(&reader, &ann)?;
    assert!(began.elapsed().as_secs() < 8, "it took {:?}", began.elapsed());
    Ok(())
}
