//! Peers in one process, with real sockets and real disks.
#![allow(clippy::unwrap_used)]

use std::{path::PathBuf, time::Duration};

use tempfile::TempDir;
use tideline_core::{
    Anchor, Author, Deed, Founding, OpId, Role, Signer,
    rule::{Removal, Standing},
};
use tideline_net::{Config, Endpoint};
use tideline_node::{Error, Network, OpenDossier, Peer};
use tideline_store::{Home, record};
use tideline_sync::{Hello, Message, limits::HELLO_BYTES};
use tokio::time::{sleep, timeout};

/// Only so that a failure ends. Nothing here is timed.
const PATIENCE: Duration = Duration::from_secs(60);

/// The first byte of a frame of address records.
const GOSSIP: u8 = 0x80;

struct Laptop {
    peer: Peer,
    home: PathBuf,
}

impl Laptop {
    async fn start(home: PathBuf, roaming: bool) -> Self {
        let peer = Peer::open(Home::open(&home).unwrap().lock(PATIENCE).unwrap()).unwrap();
        peer.set_roaming(roaming);
        peer.go_online(Network::on("127.0.0.1:0".parse().unwrap())).await.unwrap();
        Self { peer, home }
    }

    async fn stop(self) -> PathBuf {
        self.peer.shut_down().await;
        self.home
    }

    async fn append(&self, id: OpId, text: &'static str) {
        let append = move |open: &mut OpenDossier| {
            let root = open.dossier().now().documents()[0].root;
            let end = open.dossier().splice(root, open.dossier().length(root), 0).unwrap();
            open.sign(|author| author.replace(&end, text)).unwrap();
        };
        self.peer.with(id, append).await.unwrap();
    }

    async fn sync_with(&self, id: OpId, other: &Self) -> Result<tideline_node::Progress, Error> {
        self.peer.sync(id, other.peer.key(), &other.peer.addresses(), |_| {}).await
    }

    async fn text(&self, id: OpId) -> String {
        self.peer.with(id, |open| text(open)).await.unwrap()
    }

    async fn comes_to_show(&self, id: OpId, token: &'static str) {
        let shown = self.peer.until(id, move |open| text(open).contains(token).then_some(()));
        timeout(PATIENCE, shown).await.unwrap().unwrap();
    }
}

fn text(open: &OpenDossier) -> String {
    let now = open.dossier().now();
    now.documents().iter().map(|document| now.text(document.root)).collect()
}

/// The first laptop makes a dossier, and the others join it as editors.
async fn newsroom(count: usize, roaming: bool) -> (TempDir, OpId, Vec<Laptop>) {
    let homes = tempfile::tempdir().unwrap();
    let mut laptops = Vec::new();
    for index in 0..count {
        laptops.push(Laptop::start(homes.path().join(index.to_string()), roaming).await);
    }
    let founder = &laptops[0].peer;
    let id = founder.create(Founding::sole(founder.key(), [1; 32]), Vec::new()).await.unwrap();
    let editors = Vec::from_iter(laptops[1..].iter().map(|laptop| laptop.peer.key()));
    let begin = move |open: &mut OpenDossier| {
        open.sign(|author| {
            let root = author.new_document("notes")?;
            author.insert(Anchor::after(root), "start")?;
            editors
                .iter()
                .try_for_each(|&key| author.deed(&Deed::Grant(key, Role::Editor)).map(drop))
        })
    };
    founder.with(id, begin).await.unwrap().unwrap();
    for laptop in &laptops[1..] {
        laptop.peer.join(&founder.ticket(id), |_| {}).await.unwrap();
    }
    (homes, id, laptops)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trustee_who_hears_that_a_charter_was_adopted_endorses_it_again_unasked_and_once() {
    let homes = tempfile::tempdir().unwrap();
    let ben = Laptop::start(homes.path().join("ben"), false).await;
    let cat = Laptop::start(homes.path().join("cat"), false).await;
    let ann = Signer::from_seed([9; 32]).key();
    let admins = vec![ben.peer.key(), cat.peer.key(), ann];
    let founding = Founding { salt: [1; 32], trustees: admins.clone(), admins, quorum: 2 };
    let id = ben.peer.create(founding, Vec::new()).await.unwrap();
    let confirm = move |open: &mut OpenDossier, by| {
        let act = open.dossier().now().plan_confirmation(by, ann).unwrap();
        open.sign(|author| author.act(&act)).unwrap();
    };
    let state = move |open: &mut OpenDossier| {
        (open.dossier().roster().standing(ann), open.dossier().graph().ledger().len())
    };

    let [bens, cats] = [ben.peer.key(), cat.peer.key()];
    let remove = move |open: &mut OpenDossier| {
        open.sign(|author| author.deed(&Deed::Revoke(ann, Vec::new()))).unwrap();
        confirm(open, bens);
    };
    ben.peer.with(id, remove).await.unwrap();
    cat.peer.join(&ben.peer.ticket(id), |_| {}).await.unwrap();
    let ben = ben.stop().await;
    cat.peer.with(id, move |open| confirm(open, cats)).await.unwrap();
    let (standing, signed) = cat.peer.with(id, state).await.unwrap();
    assert_eq!(standing, Some(Standing::Removed(Removal::Contestable)));

    // One sync carries the adoption to Ben and his answer back, and a restart adds nothing.
    let settled = (Some(Standing::Removed(Removal::Final)), signed + 1);
    let ben = Laptop::start(ben, false).await;
    cat.sync_with(id, &ben).await.unwrap();
    assert_eq!(cat.peer.with(id, state).await.unwrap(), settled);
    let ben = Laptop::start(ben.stop().await, false).await;
    ben.peer.with(id, |_| ()).await.unwrap();
    assert_eq!(ben.peer.with(id, state).await.unwrap(), settled);
}

#[tokio::test(flavor = "multi_thread")]
async fn members_find_each_other_and_do_without_whoever_invited_them() {
    let (_homes, id, mut laptops) = newsroom(7, true).await;
    while laptops[1..].iter().any(|laptop| laptop.peer.connected().len() < 4) {
        sleep(Duration::from_millis(50)).await;
    }
    laptops.remove(0).stop().await;
    laptops[0].append(id, " alone").await;
    for laptop in &laptops {
        laptop.comes_to_show(id, " alone").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_peer_reconnects_unasked_and_brings_its_offline_work() {
    let (_homes, id, mut laptops) = newsroom(2, true).await;
    let away = Laptop::start(laptops.remove(1).stop().await, false).await;
    away.append(id, " offline").await;
    let home = away.stop().await;
    laptops[0].append(id, " meanwhile").await;

    let back = Laptop::start(home, true).await;
    laptops[0].comes_to_show(id, " offline").await;
    back.comes_to_show(id, " meanwhile").await;
    assert_eq!(back.text(id).await, laptops[0].text(id).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn closed_dossiers_that_agree_stay_closed_until_one_has_news() {
    let (_homes, id, laptops) = newsroom(2, false).await;
    let mut restarted = Vec::new();
    for laptop in laptops {
        restarted.push(Laptop::start(laptop.stop().await, true).await);
    }
    let [ann, dee] = &restarted[..] else { unreachable!() };
    dee.peer.introduce(ann.peer.key(), &ann.peer.addresses());
    while ann.peer.connected().is_empty() {
        sleep(Duration::from_millis(20)).await;
    }
    sleep(Duration::from_millis(300)).await;
    assert!(ann.peer.open_dossiers().is_empty() && dee.peer.open_dossiers().is_empty());

    ann.append(id, " news").await;
    while dee.peer.open_dossiers().is_empty() {
        sleep(Duration::from_millis(20)).await;
    }
    dee.comes_to_show(id, " news").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn syncs_requested_from_both_ends_at_once_both_finish() {
    let (_homes, id, laptops) = newsroom(2, false).await;
    let [ann, dee] = &laptops[..] else { unreachable!() };
    for _ in 0..20 {
        ann.peer.disconnect_all();
        dee.peer.disconnect_all();
        tokio::join!(ann.append(id, "a"), dee.append(id, "d"));
        let (anns, dees) = tokio::join!(ann.sync_with(id, dee), dee.sync_with(id, ann));
        assert!(anns.unwrap().is_caught_up && dees.unwrap().is_caught_up);
        assert_eq!(ann.text(id).await, dee.text(id).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_is_refused_as_if_the_dossier_were_not_there_and_keeps_nothing() {
    let (homes, id, laptops) = newsroom(1, false).await;
    let stranger = Laptop::start(homes.path().join("stranger"), false).await;
    for dossier in [id, OpId([9; 32])] {
        assert!(matches!(stranger.sync_with(dossier, &laptops[0]).await, Err(Error::NotShared)));
    }
    assert!(stranger.peer.summaries().await.unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_block_is_fetched_again_and_the_unsent_edit_after_it_survives() {
    let (_homes, id, mut laptops) = newsroom(2, false).await;
    laptops[0].append(id, " DAMAGED-IN-STORAGE").await;
    laptops[1].comes_to_show(id, "STORAGE").await;
    laptops[1].peer.disconnect_all();
    laptops[1].append(id, " unsent").await;
    let home = laptops.remove(1).stop().await;
    // The store's own tests show that damage comes to this: a block that is no longer given.
    let mut log = Home::open(&home).unwrap().lock(PATIENCE).unwrap().log(&id.0).unwrap();
    let mut positions = Vec::new();
    log.load(|position, _| positions.push(position)).unwrap();
    let lost = positions[positions.len() - 2];
    log.remove(lost..=lost).unwrap();
    drop(log);

    let dee = Laptop::start(home, false).await;
    assert_eq!(dee.text(id).await, "start");
    // They are the unsent edit, and the record of what Dee had seen that came before it.
    assert_eq!(dee.peer.with(id, |open| open.damage().unwrap().stranded).await.unwrap(), 2);
    dee.sync_with(id, &laptops[0]).await.unwrap();
    assert_eq!(dee.text(id).await, "start DAMAGED-IN-STORAGE unsent");
    laptops[0].comes_to_show(id, " unsent").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keystrokes_that_come_one_to_a_pack_and_twice_over_take_little_more_disk_than_their_size() {
    const KEYSTROKES: u64 = 20_000;
    /// The write-ahead log and the blocks that are not yet joined, however many keystrokes there are.
    const FIXED_BYTES: u64 = 3 << 20;
    let (_homes, id, mut laptops) = newsroom(2, false).await;
    let (ann, dee) = (laptops.remove(0), laptops.remove(0));
    dee.peer.disconnect_all();
    let mut copy = dee.peer.with(id, |open| open.dossier().clone()).await.unwrap();
    let anchor = Anchor::after(copy.now().documents()[0].root);
    for _ in 0..KEYSTROKES {
        let mut author = copy.author(dee.peer.signer(), 0);
        author.insert(anchor, "x").unwrap();
        let batch = author.seal().unwrap();
        let pack = batch.blocks().next().unwrap().1.pack;
        batch.commit();
        let twice = move |open: &mut OpenDossier| [(); 2].map(|()| open.import(&pack).unwrap());
        assert_eq!(ann.peer.with(id, twice).await.unwrap(), [true; 2]);
    }
    let log = ann.peer.home().log_path(&id.0);
    let bytes = |path: &std::path::Path| path.metadata().unwrap().len();
    let (file, wal) = (bytes(&log), bytes(&log.with_extension("db-wal")));
    // A keystroke's size is 48 bytes. In a block of its own it takes over 250.
    assert!(file + wal < 48 * KEYSTROKES + FIXED_BYTES, "{file} and {wal} bytes");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_copy_cut_off_after_its_last_operation_is_completed_by_a_closed_dossier() {
    let (_homes, id, mut laptops) = newsroom(2, false).await;
    let dee = laptops.remove(1).stop().await;
    let ann = laptops.remove(0).stop().await;
    let records = Home::open(&dee).unwrap().dossier_records(&id.0);
    records.put(record::INCOMPLETE, &[]).unwrap();

    let ann = Laptop::start(ann, false).await;
    let dee = Laptop::start(dee, false).await;
    assert_eq!(dee.peer.join(&ann.peer.ticket(id), |_| {}).await.unwrap(), id);
    dee.append(id, " at last").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_an_admin_mints_in_secret_leave_nothing_behind() {
    let (_homes, id, laptops) = newsroom(1, false).await;
    let ann = &laptops[0].peer;
    let (secret, listen) = ([5; 32], "127.0.0.1:0".parse().unwrap());
    let puppet = Signer::from_seed(secret).key();
    let mut copy = ann.with(id, |open| open.dossier().clone()).await.unwrap();
    let mut author = copy.author(ann.signer(), 0);
    author.deed(&Deed::Grant(puppet, Role::Reader)).unwrap();
    author.seal().unwrap().commit();
    let credentials = tideline_sync::credentials(&copy, puppet);
    let hello = Message::Hello(Hello { dossier: id, digest: None, dormant: false, credentials });

    let config = Config::new(secret, listen);
    let endpoint = Endpoint::bind(config).await.unwrap();
    let connection = endpoint.dial(ann.key().0, &ann.addresses()).await.unwrap();
    let (mut sender, mut receiver) = connection.open_stream().await.unwrap();
    sender.send(hello.encode()).await.unwrap();
    assert!(!receiver.receive(HELLO_BYTES).await.unwrap().unwrap().is_empty());
    endpoint.close().await;
    while !ann.connected().is_empty() {
        sleep(Duration::from_millis(20)).await;
    }

    assert!(ann.traffic().is_empty());
    ann.shut_down().await;
    let book = ann.home().records().get(record::ADDRESSES).unwrap().unwrap_or_default();
    assert!(!book.windows(32).any(|bytes| bytes == puppet.0));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_roaming_peer_fetches_the_work_at_hand_before_a_removal() {
    let (_homes, id, laptops) = newsroom(2, false).await;
    let [ann, dee] = &laptops[..] else { unreachable!() };
    assert!(ann.peer.refresh(id).await.is_empty());
    ann.peer.set_roaming(true);
    dee.append(id, " late").await;
    // On a busy machine an attempt may run out of time, and then claims nothing.
    let refreshed = async {
        while ann.peer.refresh(id).await != [dee.peer.key()] {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, refreshed).await.unwrap();
    assert_eq!(ann.text(id).await, "start late");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_has_moved_is_found_though_an_idle_connection_leads_to_where_it_was() {
    let (_homes, id, mut laptops) = newsroom(2, false).await;
    let (dee, ann) = (laptops.remove(1).stop().await, laptops.remove(0));
    let secret = Home::open(&dee).unwrap().seed().unwrap();
    let former = Endpoint::bind(Config::new(secret, "127.0.0.1:0".parse().unwrap())).await.unwrap();
    let idle = former.dial(ann.peer.key().0, &ann.peer.addresses()).await.unwrap();

    let dee = Laptop::start(dee, false).await;
    dee.append(id, " elsewhere").await;
    ann.sync_with(id, &dee).await.unwrap();
    assert_eq!(ann.text(id).await, "start elsewhere");
    drop(idle);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sync_whose_dials_go_astray_goes_ahead_when_the_other_peer_calls() {
    let (homes, id, laptops) = newsroom(1, false).await;
    let (ann, dee) = (&laptops[0], Laptop::start(homes.path().join("dee"), false).await);
    let (secret, addresses) = (dee.peer.home().seed().unwrap(), ann.peer.addresses());
    let anns_key = ann.peer.key();
    // Dee once called from elsewhere, as a stranger, on a runtime that then stands still.
    let call_and_freeze = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let config = Config::new(secret, "127.0.0.1:0".parse().unwrap());
        let former = runtime.block_on(Endpoint::bind(config)).unwrap();
        let connection = runtime.block_on(former.dial(anns_key.0, &addresses)).unwrap();
        runtime.block_on(async { sleep(Duration::from_millis(200)).await });
        std::mem::forget((runtime, former, connection));
    };
    std::thread::spawn(call_and_freeze).join().unwrap();
    let grant = Deed::Grant(dee.peer.key(), Role::Editor);
    ann.peer.with(id, move |open| open.sign(|author| author.deed(&grant))).await.unwrap().unwrap();

    let (dialling, calling) = tokio::join!(ann.sync_with(id, &dee), dee.sync_with(id, ann));
    assert!(dialling.is_ok() && calling.is_ok(), "{dialling:?}, {calling:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sync_reaches_the_copy_of_a_home_at_the_address_that_it_was_given() {
    let (homes, id, laptops) = newsroom(2, false).await;
    let [ann, dee] = &laptops[..] else { unreachable!() };
    let home = homes.path().join("twin");
    Home::open(&home).unwrap().seed_or(dee.peer.home().seed().unwrap()).unwrap();
    let twin = Laptop::start(home, false).await;
    ann.peer.disconnect_all();
    twin.sync_with(id, ann).await.unwrap();
    for (round, (copy, text)) in [(dee, " dx"), (&twin, " tx")].repeat(8).into_iter().enumerate() {
        copy.append(id, text).await;
        ann.sync_with(id, copy).await.unwrap();
        assert_eq!(ann.text(id).await.matches('x').count(), round + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dial_that_has_no_answer_turns_to_an_address_that_is_learned_meanwhile() {
    let (_homes, id, laptops) = newsroom(2, false).await;
    let mut restarted = Vec::new();
    for laptop in laptops {
        restarted.push(Laptop::start(laptop.stop().await, false).await);
    }
    let [ann, dee] = &restarted[..] else { unreachable!() };
    let silent = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    dee.peer.introduce(ann.peer.key(), &[silent.local_addr().unwrap()]);
    let introduce = async {
        silent.recv(&mut [0; 2048]).await.unwrap();
        dee.peer.introduce(ann.peer.key(), &ann.peer.addresses());
    };
    let (synced, ()) = tokio::join!(dee.peer.sync(id, ann.peer.key(), &[], |_| {}), introduce);
    synced.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sync_to_an_address_that_is_out_of_date_says_so_and_the_key_alone_still_finds_the_peer() {
    let (_homes, id, laptops) = newsroom(2, false).await;
    let [ann, dee] = &laptops[..] else { unreachable!() };
    dee.append(id, " found").await;
    let silent = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let outcome = ann.peer.sync(id, dee.peer.key(), &[silent.local_addr().unwrap()], |_| {}).await;
    assert!(matches!(outcome, Err(tideline_node::Error::Elsewhere)), "{outcome:?}");
    ann.peer.sync(id, dee.peer.key(), &[], |_| {}).await.unwrap();
    assert_eq!(ann.text(id).await, "start found");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomer_who_meets_a_removed_person_elsewhere_does_not_mention_the_dossier() {
    let (homes, secret, laptops) = newsroom(2, false).await;
    let (ann, out) = (&laptops[0].peer, &laptops[1]);
    let dee = Laptop::start(homes.path().join("dee"), false).await;
    ann.disconnect_all();
    let deeds =
        [Deed::Revoke(out.peer.key(), Vec::new()), Deed::Grant(dee.peer.key(), Role::Editor)];
    let replace = move |open: &mut OpenDossier| {
        open.sign(|author| deeds.iter().try_for_each(|deed| author.deed(deed).map(drop)))
    };
    ann.with(secret, replace).await.unwrap().unwrap();
    dee.peer.join(&ann.ticket(secret), |_| {}).await.unwrap();

    let mut founding = Founding::sole(out.peer.key(), [2; 32]);
    founding.admins.push(dee.peer.key());
    let shared = out.peer.create(founding, Vec::new()).await.unwrap();
    // Each sync opens the streams of other dossiers, and the next gives those time to be answered.
    for _ in 0..20 {
        dee.sync_with(shared, out).await.unwrap();
    }
    let partners = out.peer.with(secret, |open| open.report().peers).await.unwrap();
    assert!(partners.iter().all(|partner| partner.peer != dee.peer.key()));
}

#[tokio::test(flavor = "multi_thread")]
async fn half_a_first_copy_gives_nobody_the_addresses_of_others() {
    let (_homes, id, mut laptops) = newsroom(2, true).await;
    let (ann, secret, listen) = (laptops[0].peer.key(), [5; 32], "127.0.0.1:0".parse().unwrap());
    // For all that half a copy can tell, his removal is in the other half.
    let grant = Deed::Grant(Signer::from_seed(secret).key(), Role::Reader);
    let invite = move |open: &mut OpenDossier| open.sign(|author| author.deed(&grant));
    laptops[0].peer.with(id, invite).await.unwrap().unwrap();
    laptops[1].sync_with(id, &laptops[0]).await.unwrap();
    let has_anns_address = |bytes: &[u8]| bytes.windows(32).any(|bytes| bytes == ann.0);
    let config = Config::new(secret, listen);
    let endpoint = Endpoint::bind(config).await.unwrap();
    let ask = async |dee: &Peer| {
        let connection = endpoint.dial(dee.key().0, &dee.addresses()).await.unwrap();
        // Dee may open a stream at the same moment, and if her key is the lower she closes this one.
        loop {
            let (mut sender, mut receiver) = connection.open_stream().await.unwrap();
            let hello =
                Hello { dossier: id, digest: None, dormant: false, credentials: Vec::new() };
            sender.send(Message::Hello(hello).encode()).await.unwrap();
            _ = sender.send(vec![GOSSIP, true.into(), 0]).await;
            while let Ok(Some(frame)) = receiver.receive(HELLO_BYTES).await {
                if frame[0] == GOSSIP {
                    return frame;
                }
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    while !has_anns_address(&timeout(PATIENCE, ask(&laptops[1].peer)).await.unwrap()) {}

    let dee = laptops.remove(1).stop().await;
    laptops.remove(0).stop().await;
    let records = Home::open(&dee).unwrap().dossier_records(&id.0);
    records.put(record::INCOMPLETE, &[]).unwrap();
    records.remove(record::SUMMARY).unwrap();
    let dee = Laptop::start(dee, true).await;
    assert!(!has_anns_address(&timeout(PATIENCE, ask(&dee.peer)).await.unwrap()));
}

/// Each dial goes to both addresses, and either may answer first.
#[tokio::test(flavor = "multi_thread")]
async fn a_sync_goes_ahead_though_another_key_now_answers_where_the_peer_was() {
    let (_homes, id, mut laptops) = newsroom(3, false).await;
    let mut ann = laptops.remove(0);
    let [dee, other] = &laptops[..] else { unreachable!() };
    for _ in 0..12 {
        ann = Laptop::start(ann.stop().await, false).await;
        _ = ann.peer.sync(id, dee.peer.key(), &other.peer.addresses(), |_| {}).await;
        ann.sync_with(id, dee).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dossier_that_is_never_left_alone_still_gets_a_snapshot() {
    let folder = TempDir::new().unwrap();
    let ann = Laptop::start(folder.path().into(), false).await;
    let id = ann.peer.create(Founding::sole(ann.peer.key(), [7; 32]), Vec::new()).await.unwrap();
    let type_at_length = |author: &mut Author| {
        let root = author.new_document("notes")?;
        (root..root + 250_000)
            .try_for_each(|last| author.insert(Anchor::after(last), "x").map(drop))
    };
    ann.peer.with(id, move |open| open.sign(type_at_length)).await.unwrap().unwrap();
    let keep_busy = async {
        while !ann
            .peer
            .with(id, |open| open.records().contains(record::SNAPSHOT).unwrap())
            .await
            .unwrap()
        {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, keep_busy).await.unwrap();
    ann.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dossier_that_closes_after_a_days_work_renews_its_snapshot_but_not_for_a_line() {
    let folder = TempDir::new().unwrap();
    let mut ann = Laptop::start(folder.path().into(), false).await;
    let id = ann.peer.create(Founding::sole(ann.peer.key(), [7; 32]), Vec::new()).await.unwrap();
    let mut snapshots = Vec::new();
    for keystrokes in [40_000, 100, 3000] {
        let type_at_length = move |author: &mut Author| {
            let root = author.new_document("notes")?;
            (root..root + keystrokes)
                .try_for_each(|last| author.insert(Anchor::after(last), "x").map(drop))
        };
        ann.peer.with(id, move |open| open.sign(type_at_length)).await.unwrap().unwrap();
        ann = Laptop::start(ann.stop().await, false).await;
        let record = |open: &mut OpenDossier| open.records().get(record::SNAPSHOT).unwrap();
        snapshots.push(ann.peer.with(id, record).await.unwrap().unwrap());
    }
    assert!(snapshots[0] == snapshots[1] && snapshots[1] != snapshots[2]);
    ann.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_is_damaged_while_its_dossier_is_open_or_closed_costs_only_time() {
    let folder = TempDir::new().unwrap();
    let mut ann = Laptop::start(folder.path().into(), false).await;
    let id = ann.peer.create(Founding::sole(ann.peer.key(), [7; 32]), Vec::new()).await.unwrap();
    let type_at_length = |author: &mut Author| {
        let root = author.new_document("notes")?;
        (root..root + 40_000).try_for_each(|last| author.insert(Anchor::after(last), "x").map(drop))
    };
    ann.peer.with(id, move |open| open.sign(type_at_length)).await.unwrap().unwrap();
    let old_id = |open: &mut OpenDossier| open.dossier().graph().id(tideline_core::Op(20_000));
    let expected = ann.peer.with(id, old_id).await.unwrap();
    let spoil_the_ids = || {
        let files = std::fs::read_dir(folder.path().join("records")).unwrap();
        let is_pages = |path: &PathBuf| path.extension().is_some_and(|it| it == "pages");
        let pages = files.map(|it| it.unwrap().path()).find(is_pages).unwrap();
        let mut bytes = std::fs::read(&pages).unwrap();
        bytes[20_000..60_000].fill(0);
        std::fs::write(pages, bytes).unwrap();
    };

    let home = ann.stop().await;
    spoil_the_ids();
    ann = Laptop::start(home, false).await;
    assert_eq!(ann.peer.with(id, old_id).await.unwrap(), expected);

    ann = Laptop::start(ann.stop().await, false).await;
    ann.append(id, " saved").await;
    spoil_the_ids();
    let met = ann.peer.with(id, old_id).await;
    assert!(matches!(met, Err(tideline_node::Error::Reloading)), "the loss gave {met:?}");
    assert_eq!(ann.peer.with(id, old_id).await.unwrap(), expected);
    assert!(ann.text(id).await.ends_with("x saved"));
    ann.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn members_who_are_connected_for_one_dossier_agree_in_another_that_has_partners_enough() {
    let (_homes, id, laptops) = newsroom(6, false).await;
    let [ann, bob, partners @ ..] = &laptops[..] else { unreachable!() };
    let admins = vec![ann.peer.key(), bob.peer.key()];
    let founding = Founding { admins, ..Founding::sole(ann.peer.key(), [2; 32]) };
    let memo = ann.peer.create(founding, Vec::new()).await.unwrap();
    bob.peer.join(&ann.peer.ticket(memo), |_| {}).await.unwrap();
    laptops.iter().for_each(|laptop| laptop.peer.disconnect_all());
    while !ann.peer.connected().is_empty() {
        sleep(Duration::from_millis(10)).await;
    }
    for partner in partners {
        ann.sync_with(id, partner).await.unwrap();
    }

    // Nobody else dials, and only the memo lacks partners.
    ann.append(id, " news").await;
    ann.peer.set_roaming(true);
    let before_any_shuffle = Duration::from_secs(40);
    timeout(before_any_shuffle, bob.comes_to_show(id, "news")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn two_members_who_share_hundreds_of_dossiers_agree_in_the_last() {
    let (_homes, id, laptops) = newsroom(2, false).await;
    let [ann, bob] = &laptops[..] else { unreachable!() };
    // More than the streams that any connection has.
    for nth in 0..260_u16 {
        let mut nonce = [2; 32];
        nonce[..2].copy_from_slice(&nth.to_le_bytes());
        let admins = vec![ann.peer.key(), bob.peer.key()];
        let founding = Founding { admins, ..Founding::sole(ann.peer.key(), nonce) };
        let memo = ann.peer.create(founding, Vec::new()).await.unwrap();
        let ticket = ann.peer.ticket(memo);
        let joined = timeout(Duration::from_secs(30), bob.peer.join(&ticket, |_| {})).await;
        assert!(joined.is_ok_and(|it| it.is_ok()), "dossier {nth} was not fetched");
    }
    ann.append(id, " news").await;
    timeout(Duration::from_secs(30), bob.comes_to_show(id, "news")).await.unwrap();
}
