//! Laptops that can reach each other only through a hub.
//!
//! Each advertises a port at which nothing listens. That leaves it no direct route and no hole to
//! punch, as behind the worst of routers. The tests of real routers are in `testing/netns`.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use iroh_relay::server::{CertConfig, RelayConfig, Server, ServerConfig, TlsConfig};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use serde_json::json;
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{await_agreement, colleague, founder, refusal};

fn up_at_home(laptop: &mut Laptop, flags: &[&str]) -> Result<()> {
    laptop.up_with(|command| command.args(["--advertise", "127.0.0.1:9"]).args(flags))
}

/// A hub that keeps no parcels, so that work cannot pass by its mailbox when its relay has failed.
fn relay_only(sandbox: &Sandbox, name: &str) -> Result<HubProcess> {
    let flags = ["--mailbox-gigabytes", "0"];
    HubProcess::start_on_loopback(sandbox, name, |command| command.args(flags))
}

fn list(admin: &Laptop, dossier: &str, hub: &HubProcess) -> Result<()> {
    admin.run(&format!("hubs {dossier} --add {}", hub.address())).map(drop)
}

/// Has `author` write, and waits until `reader` has that.
fn passes_an_edit(author: &Laptop, reader: &Laptop) -> Result<()> {
    author.run("edit d notes --at 0 --insert 'News. '")?;
    await_agreement(reader, author)
}

fn await_clients(hub: &HubProcess, count: u64) -> Result<()> {
    let began = Instant::now();
    while hub.metric("clients")? != count {
        ensure!(began.elapsed().as_secs() < 60, "the hub never had {count} clients");
        sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// Ann and Dee, both running, who share `d` through these hubs. Dee joined before her first `up`.
fn two_homes<'a>(sandbox: &'a Sandbox, hubs: &[&HubProcess]) -> Result<(Laptop<'a>, Laptop<'a>)> {
    let (mut ann, mut dee) = (founder(sandbox)?, Laptop::new(sandbox, "Dee")?);
    hubs.iter().try_for_each(|hub| list(&ann, "d", hub))?;
    up_at_home(&mut ann, &[])?;
    ann.invite("d", &dee, "editor")?;
    up_at_home(&mut dee, &[])?;
    Ok((ann, dee))
}

#[test]
fn a_new_dossier_lists_two_hubs_of_the_pool_unless_it_is_given_its_own() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, [own, pool @ ..]) =
        (Laptop::new(&sandbox, "Ann")?, [1, 2, 3, 4].map(|it| format!("http://127.0.0.{it}:9/")));
    ann.run(&format!("pool --add {}", pool.join(" --add ")))?;
    assert!(ann.run("pool --add nonsense").is_err());
    assert_eq!(ann.json("pool")?["hubs"], json!(pool));
    ann.run("new spread")?;
    let listed: Vec<String> = serde_json::from_value(ann.json("hubs spread")?["hubs"].take())?;
    assert!(listed.len() == 2 && listed.iter().all(|it| pool.contains(it)), "{listed:?}");
    ann.run(&format!("new apart --hub {own}"))?;
    assert_eq!(ann.json("hubs apart")?["hubs"], json!([own]));
    Ok(())
}

#[test]
fn a_second_hub_does_not_start_on_the_same_home_until_the_first_has_gone() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let first = HubProcess::start(&sandbox, "hub")?;
    let second = HubProcess::start(&sandbox, "hub").err().context("two hubs are running")?;
    assert!(format!("{second:#}").contains("another hub is running on this home"), "{second:#}");
    drop(first);
    HubProcess::start(&sandbox, "hub").map(drop)
}

#[test]
fn two_homes_share_a_dossier_through_its_hub_and_again_once_that_has_restarted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = relay_only(&sandbox, "hub")?;
    let (ann, dee) = two_homes(&sandbox, &[&hub])?;
    assert_eq!(dee.json("hubs d")?, json!({ "hubs": [hub.address()] }));
    passes_an_edit(&dee, &ann)?;
    assert!(hub.metric("sent_bytes_total")? > 0);

    let address = hub.address().to_owned();
    drop(hub);
    let hub = relay_only(&sandbox, "hub")?;
    assert_eq!(hub.address(), address);
    passes_an_edit(&ann, &dee)
}

#[test]
fn a_move_is_followed_through_the_hub_which_the_new_dossier_lists_too() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = relay_only(&sandbox, "hub")?;
    let (ann, dee) = two_homes(&sandbox, &[&hub])?;
    let old = ann.field("status d", "dossier")?;
    let new = ann.field("move d", "dossier")?;
    dee.run(&format!("sync {old} --with {}", ann.key))?;
    assert_eq!(dee.field("follow d", "dossier")?, new);
    assert_eq!(dee.json(&format!("hubs {new}"))?, json!({ "hubs": [hub.address()] }));
    passes_an_edit(&dee, &ann)
}

#[test]
fn when_the_hub_in_use_falls_silent_the_other_takes_over() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [first, second] = ["first", "second"].map(|name| relay_only(&sandbox, name));
    let (first, second) = (first?, second?);
    let (ann, dee) = two_homes(&sandbox, &[&first])?;
    passes_an_edit(&dee, &ann)?;
    list(&ann, "d", &second)?;
    await_clients(&second, 2)?;
    first.pause()?;
    passes_an_edit(&ann, &dee)
}

#[test]
fn someone_with_dossiers_at_two_hubs_is_reached_at_both() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ours, theirs] = ["ours", "theirs"].map(|name| relay_only(&sandbox, name));
    let (ours, theirs) = (ours?, theirs?);
    let (ann, dee) = two_homes(&sandbox, &[&ours])?;
    let cy = Laptop::new(&sandbox, "Cy")?;
    ann.run("new other")?;
    list(&ann, "other", &theirs)?;
    ann.invite("other", &cy, "reader")?;
    passes_an_edit(&ann, &dee)?;
    // Only Ann and Cy ever came: Dee is not told of the other dossier's hub.
    assert_eq!(theirs.metric("connections_total")?, 2);
    Ok(())
}

#[test]
fn a_hub_that_an_admin_removes_is_left() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = ["old", "new"].map(|name| relay_only(&sandbox, name));
    let (old, new) = (old?, new?);
    let (ann, dee) = two_homes(&sandbox, &[&old, &new])?;
    await_clients(&old, 2)?;
    let hubs = ann.json(&format!("hubs d --remove {}", old.listen_address()))?;
    assert_eq!(hubs, json!({ "hubs": [new.address()] }));
    await_clients(&old, 0)?;
    passes_an_edit(&dee, &ann)
}

#[test]
fn but_not_until_a_member_who_was_away_has_heard_of_that() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = ["old", "new"].map(|name| relay_only(&sandbox, name));
    let (old, new) = (old?, new?);
    let (ann, mut dee) = two_homes(&sandbox, &[&old])?;
    dee.down()?;
    ann.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;
    up_at_home(&mut dee, &[])?;
    passes_an_edit(&ann, &dee)?;
    await_clients(&new, 2)?;
    await_clients(&old, 0)
}

#[test]
fn a_hub_that_has_lost_its_disk_is_replaced_and_a_fresh_ticket_brings_a_member_back() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let old = relay_only(&sandbox, "old")?;
    let (ann, dee) = two_homes(&sandbox, &[&old])?;
    let (address, place) = (old.address().to_owned(), old.listen_address().to_string());
    drop(old);
    let new = HubProcess::start_with(&sandbox, "new", |it| it.args(["--listen", &place]))?;
    list(&ann, "d", &new)?;
    assert!(refusal(&ann, &format!("hubs d --remove {place}"))?.contains("more than one"));
    ann.run(&format!("hubs d --remove {address}"))?;
    dee.run(&format!("join {}", ann.field("ticket d", "ticket")?))?;
    passes_an_edit(&ann, &dee)?;
    passes_an_edit(&dee, &ann)
}

#[test]
fn a_relay_that_only_the_inviter_names_is_remembered_by_both() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = relay_only(&sandbox, "hub")?;
    let ann = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let mut dee = Laptop::new(&sandbox, "Dee")?;
    ann.run(&format!("grant d {} --role editor", dee.key))?;
    ben.receive("d", &ann)?;
    up_at_home(&mut ben, &["--relay", hub.address()])?;
    dee.run(&format!("join {}", ben.field("ticket d", "ticket")?))?;
    ben.down()?;
    up_at_home(&mut ben, &[])?;
    up_at_home(&mut dee, &[])?;
    passes_an_edit(&ben, &dee)
}

#[test]
fn a_members_own_relay_is_used_by_others_only_once_that_member_is_an_admin() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [listed, dees] = ["listed", "dees"].map(|name| relay_only(&sandbox, name));
    let (listed, dees) = (listed?, dees?);
    let (ann, mut dee) = two_homes(&sandbox, &[&listed])?;
    dee.down()?;
    up_at_home(&mut dee, &["--relay", dees.address()])?;
    passes_an_edit(&dee, &ann)?;
    // Address records are passed on half a second after a stream opens.
    sleep(Duration::from_secs(2));
    assert_eq!(dees.metric("connections_total")?, 1);
    ann.run(&format!("grant d {} --role admin", dee.key))?;
    await_clients(&dees, 2)
}

/// Starts a plain iroh relay, and returns it with the certificate of its own authority.
async fn relay_with_a_private_authority() -> Result<(Server, String)> {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let (authority, key) =
        (CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?, KeyPair::generate()?);
    let certificate = CertificateParams::new(["127.0.0.1".into()])?.signed_by(&key, &authority)?;
    let server_config =
        rustls::ServerConfig::builder_with_provider(iroh_relay::tls::default_provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![certificate.into()], key.into())?;
    let (mut config, mut relay) = (ServerConfig::default(), RelayConfig::new(([127, 0, 0, 1], 0)));
    relay.tls = Some(TlsConfig::new(([127, 0, 0, 1], 0), CertConfig::Manual { server_config }));
    config.relay = Some(relay);
    Ok((Server::spawn(config).await?, authority.pem()))
}

#[test]
fn a_plain_relay_serves_those_who_trust_its_private_authority() -> Result<()> {
    let (sandbox, runtime) = (Sandbox::new()?, tokio::runtime::Runtime::new()?);
    let (relay, authority) = runtime.block_on(relay_with_a_private_authority())?;
    let trusted = sandbox.path().join("authority.pem");
    std::fs::write(&trusted, authority)?;
    let url = format!("https://{}", relay.https_addr().context("no TLS")?);
    let (mut ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    let flags = ["--advertise", "127.0.0.1:9", "--relay", &url];
    ann.up_with(|command| command.args(flags).env("SSL_CERT_FILE", &trusted))?;
    let join =
        format!("join {}", ann.field(&format!("grant d {} --role editor", dee.key), "ticket")?);

    let complaint = refusal(&dee, &join)?;
    assert!(complaint.contains(&url) && complaint.contains("certificate"), "{complaint}");
    assert!(dee.command(&join)?.env("SSL_CERT_FILE", &trusted).output()?.status.success());
    assert_eq!(dee.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn a_sync_with_an_address_goes_through_the_hub_only_to_a_peer_that_is_at_that_address() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let hub = relay_only(&sandbox, "hub")?;
    let (ann, dee) = two_homes(&sandbox, &[&hub])?;
    dee.run(&format!("sync d --with {}", ann.key))?;
    dee.run(&format!("sync d --with {}@127.0.0.1:9", ann.key))?;
    assert!(
        refusal(&dee, &format!("sync d --with {}@127.0.0.1:8", ann.key))?
            .contains("another address")
    );
    Ok(())
}

#[test]
fn only_an_admin_lists_a_hub_and_only_by_its_whole_address() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    assert!(refusal(&dee, "hubs d --add https://relay.example.org")?.contains("admin"));
    assert!(refusal(&ann, "hubs d --add hub30011@127.0.0.1:1")?.contains("whole"));
    assert!(refusal(&ann, "hubs d --remove 127.0.0.1:1")?.contains("not listed"));

    crate::write_unchecked(&sandbox, &dee, |dossier, signer| {
        let setting = tideline_core::Setting::Hub("http://127.0.0.1:1/".into(), true);
        let edit = dossier.now().set(setting);
        let mut author = dossier.author(signer, 0);
        author.edit(&edit)?;
        Ok(author.seal()?.commit())
    })?;
    ann.receive("d", &dee)?;
    assert_eq!(ann.json("hubs d")?, json!({ "hubs": [] }));
    Ok(())
}
