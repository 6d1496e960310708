//! What a hub answers on a laptop's link.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use iroh_base::SecretKey;
use tideline_core::Key;
use tideline_hub::{Config, Server};
use tideline_mailbox::{
    Reply, Request,
    wire::{Audience, Collect, MailboxId, Page, Parcel, Refusal, WrappedKey, poster_hint},
};
use tideline_net::{
    HubState, LoneLink, Unserved,
    desk::{self, Lane},
};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

const MAILBOX: MailboxId = MailboxId([1; 32]);

fn config() -> Config {
    Config::new([0; 32], ([127, 0, 0, 1], 0).into())
}

fn key(name: u8) -> Key {
    Key(*SecretKey::from_bytes(&[name; 32]).public().as_bytes())
}

fn link(hub: &Server, name: u8, sought: impl IntoIterator<Item = u8>) -> LoneLink {
    let sought = sought.into_iter().filter(|&it| it != name).map(|it| key(it).0);
    LoneLink::open(hub.address().clone(), &[name; 32], sought.collect())
}

async fn until(is_so: impl Fn() -> bool) -> Result<()> {
    let waiting = async {
        while !is_so() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    Ok(timeout(Duration::from_secs(30), waiting).await?)
}

/// A request to list the mailbox, after leaving bodies of these sizes for the first laptop.
fn exchange(label: u8, sizes: &[usize], has_key: bool) -> Request {
    let parcel = |&bytes: &usize| Parcel {
        key: [7; 32],
        label: vec![label],
        body_hash: [0; 32],
        signature: [0; 64],
        body: vec![label; bytes],
    };
    let key = WrappedKey { id: [7; 32], audience: Audience::new([key(1)]), wraps: vec![[0; 80]] };
    Request::Exchange {
        mailbox: MAILBOX,
        keys: Vec::from_iter(has_key.then_some(key)),
        parcels: sizes.iter().map(parcel).collect(),
        slip: None,
        is_urgent: false,
        collect: Collect::default(),
    }
}

async fn ask(link: &LoneLink, request: &Request) -> Result<Reply> {
    Ok(Reply::decode(&link.ask_desk(Lane::Rest, request.encode()).reply(drop).await?)?)
}

async fn list(link: &LoneLink) -> Result<Page> {
    let Reply::Page(page) = ask(link, &exchange(0, &[], false)).await? else { bail!("no page") };
    Ok(page)
}

#[tokio::test]
async fn the_hub_tells_of_someone_only_to_those_whom_she_seeks() -> Result<()> {
    let hub = Server::start(config()).await?;
    let (ann, ben, mal) = (link(&hub, 1, [2]), link(&hub, 2, [1]), link(&hub, 3, [1]));
    until(|| !ann.present().is_empty()).await?;
    let roll = desk::hint(&key(1).0).to_be_bytes().to_vec();
    ann.ask_desk(Lane::Roll, Vec::new()).reply(drop).await?;
    assert_eq!(ben.ask_desk(Lane::Roll, roll.clone()).reply(drop).await?, [1]);
    assert_eq!(mal.ask_desk(Lane::Roll, roll).reply(drop).await?, [0]);
    Ok(())
}

/// One that counted as broken would end its visit, and three such open a gate.
#[tokio::test]
async fn a_request_that_goes_with_a_link_for_which_there_is_no_room_is_referred() -> Result<()> {
    let hub = Server::start(Config { links: 1, ..config() }).await?;
    let ann = link(&hub, 1, []);
    until(|| ann.state() == HubState::Connected).await?;
    let ben = link(&hub, 2, []);
    // The end of the connection can overtake the refusal.
    let asking = async {
        while ben.ask_desk(Lane::Alarms, Vec::new()).reply(drop).await != Err(Unserved::Referred) {}
    };
    Ok(timeout(Duration::from_secs(60), asking).await?)
}

#[tokio::test]
async fn a_newcomer_is_told_when_a_colleague_leaves_who_heard_of_him_and_sent_nothing() -> Result<()>
{
    let hub = Server::start(config()).await?;
    // Each seeks too many to call them.
    let arrive = async |name| {
        let link = link(&hub, name, 1..=20);
        until(|| link.state() == HubState::Connected).await?;
        link.ask_desk(Lane::Roll, Vec::new()).reply(drop).await?;
        anyhow::Ok(link)
    };
    let (ann, ben) = (arrive(1).await?, arrive(2).await?);
    until(|| !ann.present().is_empty() && !ben.present().is_empty()).await?;
    drop(ann);
    until(|| ben.present().is_empty()).await
}

#[tokio::test]
async fn whoever_was_told_of_a_colleague_learns_from_its_first_packet_that_she_has_gone()
-> Result<()> {
    let hub = Server::start(config()).await?;
    let (ann, to_ann) = (link(&hub, 1, 2..=40), SecretKey::from_bytes(&[1; 32]).public());
    // She knows of so many that she is not called when the last comes, and so sends him nothing.
    let crowd = Vec::from_iter((2..40).map(|name| link(&hub, name, [1])));
    until(|| crowd.iter().all(|it| !it.present().is_empty())).await?;
    ann.ask_desk(Lane::Roll, Vec::new()).reply(drop).await?;
    let ben = link(&hub, 40, [1]);
    until(|| !ben.present().is_empty()).await?;
    drop(ann);
    until(|| {
        ben.send(to_ann, &[0x40; 50]);
        ben.present().is_empty()
    })
    .await
}

#[tokio::test]
async fn a_link_and_its_requests_outlast_a_hub_that_is_only_late() -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let hub = runtime.spawn(Server::start(config())).await??;
    let ann = link(&hub, 1, []);
    list(&ann).await?;
    let ((resume, resumed), (stall, stalled)) =
        (std::sync::mpsc::channel::<()>(), oneshot::channel());
    runtime.spawn(async move { (stall.send(()), resumed.recv()) });
    stalled.await?;
    let errand = ann.ask_desk(Lane::Rest, exchange(0, &[], false).encode());
    until(|| ann.state() != HubState::Connected).await?;
    drop(resume);
    let reply = errand.reply(drop).await;
    let (state, metrics) = (ann.state(), hub.metrics());
    runtime.shutdown_background();
    assert!(reply.is_ok() && state == HubState::Connected, "{reply:?}, {state:?}");
    assert!(metrics.contains("tideline_hub_connections_total 1\n"), "{metrics}");
    Ok(())
}

#[tokio::test]
async fn a_newcomer_learns_of_a_whole_crowd_and_wakes_few_of_it() -> Result<()> {
    let hub = Server::start(config()).await?;
    let crowd = Vec::from_iter((1..=100).map(|name| link(&hub, name, 1..=101)));
    for link in &crowd {
        until(|| !link.present().is_empty()).await?;
        link.ask_desk(Lane::Roll, Vec::new()).reply(drop).await?;
    }
    // These seek nobody else, so they are alone until they hear of her.
    let lonely = Vec::from_iter((102..118).map(|name| link(&hub, name, [101])));
    until(|| lonely.iter().all(|it| it.state() == HubState::Connected)).await?;
    let last = link(&hub, 101, 1..118);
    until(|| last.present().len() == 116).await?;
    let woken =
        |links: &[LoneLink]| links.iter().filter(|it| it.present().contains(&key(101).0)).count();
    until(|| woken(&lonely) == 16).await?;
    assert!(woken(&crowd) < 34, "{} were told at once", woken(&crowd));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn posts_that_come_together_outlast_a_restart_and_those_that_were_refused_leave_nothing()
-> Result<()> {
    let folder = tempfile::tempdir()?;
    let config = Config { mailboxes: Some(folder.path().join("mailboxes.db")), ..config() };
    let hub = Server::start(config.clone()).await?;
    let post = async |name: u8| {
        let reply =
            ask(&link(&hub, name, []), &exchange(name, &[20_000], !name.is_multiple_of(3))).await?;
        assert_eq!(reply == Reply::Refused(Refusal::UnknownKey), name.is_multiple_of(3));
        anyhow::Ok(())
    };
    try_join_all((2..100).map(post)).await?;
    hub.stop().await;
    let hub = Server::start(config).await?;
    let page = list(&link(&hub, 1, [])).await?;
    let labels = BTreeSet::from_iter(page.parcels.iter().map(|it| it.parcel.label[0]));
    assert_eq!(labels, (2..100).filter(|name| name % 3 > 0).collect());
    assert_eq!(page.cursor.serial as usize, labels.len());
    Ok(())
}

/// A hub with no file has no readers, so there the writer makes the page after all.
#[tokio::test]
async fn a_post_is_stored_once_or_says_that_it_has_yielded_whoever_makes_its_page() -> Result<()> {
    let folder = tempfile::tempdir()?;
    for mailboxes in [None, Some(folder.path().join("mailboxes.db"))] {
        let hub = Server::start(Config { mailboxes, ..config() }).await?;
        let ann = link(&hub, 1, []);
        let mut post = exchange(9, &[100], true);
        if let Request::Exchange { collect, .. } = &mut post {
            (collect.yields, collect.posters) = (true, vec![poster_hint(key(1))]);
        }
        for has_yielded in [false, true] {
            let Reply::Page(page) = ask(&ann, &post).await? else { bail!("no page") };
            assert_eq!((page.parcels.len(), page.has_yielded), (1, has_yielded));
        }
        hub.stop().await;
    }
    Ok(())
}

#[tokio::test]
async fn a_long_reply_comes_whole_and_one_that_is_too_long_is_referred() -> Result<()> {
    let hub = Server::start(config()).await?;
    let ann = link(&hub, 1, []);
    for _ in 0..20 {
        ask(&ann, &exchange(9, &[60_000], true)).await?;
    }
    let fetch = |count| {
        Request::Fetch { mailbox: MAILBOX, serials: (1..=count).collect(), hashes: Vec::new() }
            .encode()
    };
    let (long, too_long) =
        (ann.ask_desk(Lane::Rest, fetch(17)), ann.ask_desk(Lane::Rest, fetch(20)));
    assert_eq!(Reply::decode(&long.reply(drop).await?)?, Reply::Bodies(vec![vec![9; 60_000]; 17]));
    assert_eq!(too_long.reply(drop).await, Err(Unserved::Referred));
    Ok(())
}
