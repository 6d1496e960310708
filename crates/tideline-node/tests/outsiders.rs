//! Removed peers and far-off members, on real sockets and disks, against peers that are spoken by hand.

use std::{
    net::SocketAddr,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cpu_time::ThreadTime;
use tideline_core::{
    Anchor, Deed, Dossier, Founding, Key, OpId, Role, Setting, Signer, graph::Cut,
};
use tideline_net::{Config, Connection, Endpoint, FrameReceiver, FrameSender};
use tideline_node::{Network, OpenDossier, Peer};
use tideline_sim::worlds::{ANN, OUT, Worlds};
use tideline_store::{Home, blobs::BlobId};
use tideline_sync::{Hello, Message, Notice, Query, Tips, credentials, limits};
use tokio::{net::UdpSocket, sync::mpsc, time::timeout};

/// Only so that a failure ends. Nothing here is timed.
const PATIENCE: Duration = Duration::from_secs(60);
const LOOPBACK: &str = "127.0.0.1:0";
/// How much the transport lets a stream send that has not been read.
const WINDOW_BYTES: u64 = 3 << 20;
/// The number of a query whose answer shows that all before it has been dealt with.
const LAST_QUERY: u32 = 99;

fn signer(nth: u16) -> Signer {
    Signer::from_seed(seed(nth))
}

fn seed(nth: u16) -> [u8; 32] {
    std::array::from_fn(|index| nth.to_le_bytes().get(index).copied().unwrap_or(7))
}

async fn start(home: &Path, seed: [u8; 32]) -> Result<Peer> {
    let home = Home::open(home)?;
    home.seed_or(seed)?;
    let peer = Peer::open(home.lock(PATIENCE)?)?;
    peer.set_roaming(false);
    peer.go_online(Network::on(LOOPBACK.parse()?)).await?;
    Ok(peer)
}

/// A running peer that holds a copy of `dossier`.
async fn start_with(home: &Path, seed: [u8; 32], dossier: &Dossier) -> Result<Peer> {
    let (peer, graph) = (start(home, seed).await?, dossier.graph());
    let packs = graph.packs(&mut Cut::default(), &graph.whole())?;
    peer.expect(dossier.id());
    let import = move |open: &mut OpenDossier| {
        packs.iter().try_for_each(|pack| open.import(pack).map(drop)).map(|()| open.complete())
    };
    peer.with(dossier.id(), import).await??;
    Ok(peer)
}

/// A dossier with one document, founded by the first signer.
fn founded() -> Result<Dossier> {
    let founder = signer(0);
    let mut dossier = Dossier::create(Founding::sole(founder.key(), [3; 32]), &founder, 0)?;
    let mut author = dossier.author(&founder, 0);
    author.new_document("notes")?;
    author.seal()?.commit();
    Ok(dossier)
}

fn sign(dossier: &mut Dossier, by: u16, deed: &Deed) -> Result<()> {
    let by = signer(by);
    let mut author = dossier.author(&by, 0);
    author.deed(deed)?;
    author.seal()?.commit();
    Ok(())
}

async fn write(peer: &Peer, id: OpId, text: String) -> Result<()> {
    let write = move |open: &mut OpenDossier| {
        let root = open.dossier().now().documents()[0].root;
        open.sign(|author| author.insert(Anchor::after(root), &text).map(drop))
    };
    Ok(peer.with(id, write).await??)
}

/// A stream to a peer.
struct Caller {
    sender: FrameSender,
    receiver: FrameReceiver,
    connection: Connection,
    _endpoint: Endpoint,
}

impl Caller {
    async fn dial(seed: [u8; 32], peer: &Peer) -> Result<Self> {
        let endpoint = Endpoint::bind(Config::new(seed, LOOPBACK.parse()?)).await?;
        let connection = endpoint.dial(peer.key().0, &peer.addresses()).await?;
        let (sender, receiver) = connection.open_stream().await?;
        Ok(Self { sender, receiver, connection, _endpoint: endpoint })
    }

    /// Dials as one of the signers, who claims to hold nothing, and reads up to the peer's tips.
    async fn greet(nth: u16, dossier: &Dossier, peer: &Peer, pull: bool) -> Result<(Self, Tips)> {
        let mut caller = Self::dial(seed(nth), peer).await?;
        let credentials = credentials(dossier, signer(nth).key());
        let hello = Hello { dossier: dossier.id(), digest: None, dormant: false, credentials };
        let names = Some(Query { number: 1, names: Vec::new() });
        for message in
            [Message::Hello(hello), Message::Tips(Tips { pull, names, ..Tips::default() })]
        {
            caller.sender.send(message.encode()).await?;
        }
        loop {
            if let Message::Tips(tips) = caller.hear().await?.context("the stream ended")? {
                return Ok((caller, tips));
            }
        }
    }

    /// The next message other than gossip, unless the stream has ended.
    async fn hear(&mut self) -> Result<Option<Message>> {
        while let Ok(Some(frame)) =
            timeout(PATIENCE, self.receiver.receive(limits::FRAME_BYTES)).await?
        {
            if frame.first() != Some(&0x80) {
                return Ok(Some(Message::decode(&frame)?));
            }
        }
        Ok(None)
    }

    /// Every frame, gossip included, up to the answer to a last query.
    async fn hear_all(&mut self) -> Result<Vec<Vec<u8>>> {
        let last = Message::Probe(Query { number: LAST_QUERY, names: Vec::new() });
        self.sender.send(last.encode()).await?;
        let mut frames = Vec::new();
        while frames.last() != Some(&Message::Holds(LAST_QUERY, Vec::new()).encode()) {
            let frame = timeout(PATIENCE, self.receiver.receive(limits::FRAME_BYTES)).await??;
            frames.push(frame.context("the stream ended")?);
        }
        Ok(frames)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn real_peers_in_two_worlds_send_a_removed_peer_the_same_frames() -> Result<()> {
    let worlds = Worlds::new(1)?;
    for seed in 0..4 {
        let (said, homes) = (worlds.compare(seed)?, tempfile::tempdir()?);
        // How long a pause lasts is the host's clock's affair, and a closed stream ends the record.
        let frames = said.iter().filter(|it| it.answers.is_some()).map(|it| &it.frame);
        let frames =
            frames.take_while(|it| !matches!(Message::decode(it), Ok(Message::Declined { .. })));
        let mut heard = Vec::new();
        for world in 0..2 {
            let dossier = worlds.laptop(world).dossier().clone();
            let ann = start_with(&homes.path().join(world.to_string()), ANN, &dossier).await?;
            let (mut out, mut record) = (Caller::dial(OUT, &ann).await?, Vec::new());
            for (nth, frame) in frames.clone().enumerate() {
                out.sender.send(frame.clone()).await?;
                if world == 1 {
                    write(&ann, dossier.id(), "news".into()).await?;
                }
                if nth > 0 {
                    record.extend(out.hear_all().await?);
                }
            }
            heard.push(record);
            ann.shut_down().await;
        }
        assert!(heard[0].len() > 4 && heard[0] == heard[1], "seed {seed}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notice_on_the_lane_cuts_its_subject_off_and_outlasts_a_restart() -> Result<()> {
    let (home, mut dossier) = (tempfile::tempdir()?, founded()?);
    for nth in [1, 2] {
        sign(&mut dossier, 0, &Deed::Grant(signer(nth).key(), Role::Editor))?;
    }
    let bob = start_with(home.path(), seed(1), &dossier).await?;
    let (mut mal, tips) = Caller::greet(2, &dossier, &bob, false).await?;
    assert!(tips.names.is_some(), "Mal is a member so far");

    sign(&mut dossier, 0, &Deed::Revoke(signer(2).key(), Vec::new()))?;
    let last = dossier.graph().ledger().entries().next_back();
    let notice = last.and_then(|entry| Notice::of(dossier.graph(), entry)).context("no notice")?;
    let (ann, _) = Caller::greet(0, &dossier, &bob, false).await?;
    let (mut lane, _) = ann.connection.open_stream().await?;
    let number = ann.receiver.stream_number().to_le_bytes();
    lane.send([&[0x81], &dossier.id().0[..], &number].concat()).await?;
    lane.send(Message::Notices(vec![notice]).encode()).await?;
    while !matches!(
        mal.hear().await?.context("Mal was not told")?,
        Message::Tips(Tips { names: None, .. })
    ) {}

    bob.shut_down().await;
    drop(bob);
    let bob = start(home.path(), seed(1)).await?;
    assert_eq!(Caller::greet(2, &dossier, &bob, false).await?.1.names, None);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_that_wait_for_a_slow_reader_do_not_go_out_once_it_is_removed() -> Result<()> {
    let (home, mut dossier) = (tempfile::tempdir()?, founded()?);
    sign(&mut dossier, 0, &Deed::Grant(signer(1).key(), Role::Editor))?;
    let (ann, id) = (start_with(home.path(), seed(0), &dossier).await?, dossier.id());
    // More than a stream's window, even when compressed.
    let noise = (0..u16::MAX).flat_map(|nth| {
        [nth, !nth]
            .map(|it| tideline_core::Digest::of_set([OpId(seed(it)), OpId(seed(nth))]).to_string())
    });
    write(&ann, id, noise.collect()).await?;
    let (mut mal, _) = Caller::greet(1, &dossier, &ann, true).await?;
    // Once a stream's window is full, no more is sent however long this waits.
    let mut sent = 0;
    while sent < WINDOW_BYTES {
        tokio::time::sleep(Duration::from_millis(50)).await;
        sent = ann.traffic().values().map(|traffic| traffic.sent_bytes).sum();
    }
    let removal = Deed::Revoke(signer(1).key(), Vec::new());
    ann.with(id, move |open| open.sign(|author| author.deed(&removal))).await??;

    let mut read = 0;
    while let Ok(Some(frame)) = timeout(PATIENCE, mal.receiver.receive(limits::FRAME_BYTES)).await?
    {
        if matches!(Message::decode(&frame), Ok(Message::Tips(_))) {
            break;
        }
        read += frame.len() as u64;
    }
    assert!(read <= WINDOW_BYTES, "{read} bytes were read, which is more than had been written");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_hundreds_of_grants_deep_is_heard_and_served() -> Result<()> {
    const DEPTH: u16 = 500;
    let (homes, mut dossier) = (tempfile::tempdir()?, founded()?);
    let founder = start_with(&homes.path().join("founder"), seed(0), &dossier).await?;
    for nth in 0..DEPTH {
        sign(&mut dossier, nth, &Deed::Grant(signer(nth + 1).key(), Role::Admin))?;
    }
    let chain = credentials(&dossier, signer(DEPTH).key());
    let chain_bytes: usize = chain.iter().map(Notice::size_bytes).sum();
    assert!(chain_bytes > limits::HELLO_BYTES, "it fits what a stranger may send");
    let last = start_with(&homes.path().join("last"), seed(DEPTH), &dossier).await?;
    write(&founder, dossier.id(), "news".into()).await?;
    let progress = last.sync(dossier.id(), founder.key(), &founder.addresses(), |_| {}).await?;
    assert!(progress.is_in_sync && progress.received == 1, "{progress:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn someone_contestably_removed_is_dialled_and_someone_finally_removed_is_not() -> Result<()> {
    let (home, mut dossier) = (tempfile::tempdir()?, founded()?);
    sign(&mut dossier, 0, &Deed::Grant(signer(1).key(), Role::Admin))?;
    sign(&mut dossier, 0, &Deed::Grant(signer(2).key(), Role::Editor))?;
    for nth in [2, 0] {
        let act = dossier.now().plan_removal(signer(1).key(), signer(nth).key(), None)?;
        sign(&mut dossier, 1, &act.deeds[0])?;
    }
    let bob = start_with(home.path(), seed(1), &dossier).await?;
    let listen = async |who: Key| -> Result<UdpSocket> {
        let socket = UdpSocket::bind(LOOPBACK.parse::<SocketAddr>()?).await?;
        bob.introduce(who, &[socket.local_addr()?]);
        Ok(socket)
    };
    // The editor is offered first and alone, so a peer that would dial him has had its chance.
    let editor = listen(signer(2).key()).await?;
    bob.set_roaming(true);
    tokio::time::sleep(Duration::from_millis(300)).await;
    let founder = listen(signer(0).key()).await?;
    timeout(PATIENCE, founder.recv(&mut [0; 2048])).await??;
    assert!(editor.try_recv(&mut [0; 2048]).is_err());
    Ok(())
}

/// Has the second signer send `frames(1)`, `frames(2)` and so on as fast as a peer with this dossier
/// answers. Fails if the dossier's thread then works for much more than that signer's share.
async fn flood(dossier: &Dossier, frames: impl Fn(u32) -> Vec<Message>) -> Result<()> {
    let (home, id) = (tempfile::tempdir()?, dossier.id());
    let peer = start_with(home.path(), seed(0), dossier).await?;
    let worked = async || peer.with(id, |_| ThreadTime::now().as_duration()).await;
    let (mut caller, _) = Caller::greet(1, dossier, &peer, false).await?;
    let (before, began) = (worked().await?, Instant::now());
    let (mut spent, mut round) = (Duration::ZERO, 0);
    while spent < Duration::from_secs(1) && began.elapsed() < PATIENCE / 6 {
        round += 1;
        for message in frames(round) {
            caller.sender.send(message.encode()).await?;
        }
        caller.hear_all().await?;
        spent = worked().await? - before;
    }
    // The share is half a second and then a tenth. Asking how much was worked costs a little too.
    let allowed = Duration::from_millis(600) + began.elapsed() / 8;
    println!("{spent:?} of work in {:?}, for {round} rounds", began.elapsed());
    ensure!((Duration::from_millis(100)..allowed).contains(&spent), "{allowed:?} were allowed");
    Ok(())
}

/// A new epoch, in which the sender holds nothing and takes the receiver for no member.
fn new_epoch(epoch: u32) -> Vec<Message> {
    let tips = Message::Tips(Tips { epoch, ..Tips::default() });
    vec![tips, Message::Holds(epoch + 1, Vec::new())]
}

/// A dossier in which the second signer was given this role after many others had come and gone.
fn with_long_history(role: Role) -> Result<Dossier> {
    let mut dossier = founded()?;
    for nth in 100..600 {
        sign(&mut dossier, 0, &Deed::Grant(signer(nth).key(), Role::Editor))?;
        sign(&mut dossier, 0, &Deed::Revoke(signer(nth).key(), Vec::new()))?;
    }
    sign(&mut dossier, 0, &Deed::Grant(signer(1).key(), role))?;
    Ok(dossier)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_peer_pays_for_working_out_what_it_is_told() -> Result<()> {
    let mut dossier = with_long_history(Role::Editor)?;
    sign(&mut dossier, 0, &Deed::Revoke(signer(1).key(), Vec::new()))?;
    let names = Some(Query { number: 1, names: Vec::new() });
    let tips = |epoch| Message::Tips(Tips { epoch, names: names.clone(), ..Tips::default() });
    flood(&dossier, |epoch| vec![tips(epoch)]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_pays_for_working_out_what_it_is_told() -> Result<()> {
    flood(&with_long_history(Role::Reader)?, new_epoch).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_pays_for_all_that_its_smallest_frames_set_going() -> Result<()> {
    flood(&with_long_history(Role::Reader)?, |_| vec![Message::Got(Vec::new()); 500]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_admin_pays_each_time_that_his_notices_are_decided() -> Result<()> {
    let mut dossier = with_long_history(Role::Admin)?;
    let mut his = dossier.clone();
    sign(&mut dossier, 0, &Deed::Revoke(signer(1).key(), Vec::new()))?;
    for nth in 1000..1400 {
        sign(&mut his, 1, &Deed::Grant(signer(nth).key(), Role::Admin))?;
    }
    // There is room for only the first few hundred, so the rest are news each time.
    let graph = his.graph();
    let notices = graph.ledger().entries().skip(dossier.graph().ledger().len() - 1);
    let notices = Message::Notices(notices.filter_map(|it| Notice::of(graph, it)).collect());
    flood(&dossier, |_| vec![notices.clone()]).await
}

/// A member who says that he holds every exhibit, and answers each request for one with the next of
/// `answers`.
async fn hold_falsely(
    endpoint: Endpoint,
    mut answers: impl Iterator<Item = Vec<Vec<u8>>>,
    asked: mpsc::Sender<()>,
) -> Option<()> {
    let mut streams = Vec::new();
    // The fetcher hangs up on a holder whom it has left, and dials again if it comes back.
    loop {
        let connection = endpoint.accept().await?;
        while let Ok((mut sender, mut receiver)) = connection.accept_stream().await {
            let _header = receiver.receive(limits::FRAME_BYTES).await.ok()??;
            if receiver.receive(limits::FRAME_BYTES).await.ok()??[0] == 0 {
                sender.send(vec![1]).await.ok()?;
            } else {
                asked.send(()).await.ok()?;
                for frame in answers.next()? {
                    sender.send(frame).await.ok()?;
                }
            }
            streams.push((sender, receiver));
        }
    }
}

fn film() -> Vec<u8> {
    Vec::from_iter((0..700_000).map(|it| (it % 251) as u8))
}

/// A dossier in which the founder has attached the film, a peer of the second signer that holds it, and
/// its three segments as they are sent.
async fn with_film(homes: &Path) -> Result<(Dossier, Peer, [Vec<u8>; 3])> {
    let mut dossier = founded()?;
    let (id, holders_home) = (dossier.id(), homes.join("holder"));
    for nth in 1..=7 {
        sign(&mut dossier, 0, &Deed::Grant(signer(nth).key(), Role::Reader))?;
    }
    let holder = start_with(&holders_home, seed(1), &dossier).await?;
    let attachment = holder.store_attachment(id, std::io::Cursor::new(film())).await?;
    let (name, had) = ("film".into(), &mut dossier.graph().whole());
    let setting = Setting::Exhibit { attachment: Box::new(attachment), name, is_deleted: false };
    let (edit, founder) = (dossier.now().set(setting), signer(0));
    let mut author = dossier.author(&founder, 0);
    author.edit(&edit)?;
    author.seal()?.commit();
    let pack = dossier.graph().packs(had, &dossier.graph().whole())?.remove(0);
    holder.with(id, move |open| open.import(&pack)).await??;

    let blob = BlobId { hash: attachment.hash.0, size_bytes: attachment.size_bytes };
    let blob = holder.home().blobs(&id.0).open(blob)?.context("it is not held")?;
    let segments = [blob.prove(0)?, blob.prove(1)?, blob.prove(2)?];
    Ok((dossier, holder, segments))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_who_lies_or_stalls_neither_spoils_nor_stops_a_fetch() -> Result<()> {
    let homes = tempfile::tempdir()?;
    let (dossier, holder, [first, second, third]) = with_film(homes.path()).await?;
    let (id, founder) = (dossier.id(), signer(0));
    let flipped = [&second[..second.len() - 1], &[!second[second.len() - 1]]].concat();
    let lies = [flipped, second[..100_000].into(), second[..10].into(), third];
    let scripts = lies.map(|lie| vec![first.clone(), lie]).into_iter().chain([vec![first.clone()]]);
    for (nth, frames) in (2..).zip(scripts) {
        // The liar is the founder, who attached the file, and so is asked first.
        let liar = Endpoint::bind(Config::new(seed(0), LOOPBACK.parse()?)).await?;
        let fetcher = start_with(&homes.path().join(nth.to_string()), seed(nth), &dossier).await?;
        fetcher.introduce(founder.key(), &[liar.listen_address()]);
        fetcher.introduce(holder.key(), &holder.addresses());
        let (asked, mut was_asked) = mpsc::channel(1);
        tokio::spawn(hold_falsely(liar, std::iter::repeat(frames), asked));

        let exhibit = dossier.now().exhibits().remove(0);
        timeout(PATIENCE, fetcher.fetch_exhibit(id, &exhibit)).await??;
        assert!(was_asked.try_recv().is_ok(), "the liar was not asked");
        let mut reader = fetcher.read_attachment(id, &exhibit.attachment).await?;
        let mut copy = Vec::new();
        while let Some(part) = reader.next().await? {
            copy.extend(part);
        }
        assert!(copy == film());
    }
    Ok(())
}

/// Whichever is asked first is slow, and the other then stalls, which alone takes a minute to give up.
#[tokio::test(flavor = "multi_thread")]
async fn a_holder_who_was_slow_once_takes_over_from_one_who_trickles() -> Result<()> {
    let homes = tempfile::tempdir()?;
    let (dossier, _, segments) = with_film(homes.path()).await?;
    let fetcher = start_with(&homes.path().join("fetcher"), seed(2), &dossier).await?;
    let (asked, _was_asked) = mpsc::channel(16);
    for nth in [0, 3] {
        let holder = Endpoint::bind(Config::new(seed(nth), LOOPBACK.parse()?)).await?;
        fetcher.introduce(signer(nth).key(), &[holder.listen_address()]);
        let answers = std::iter::once(Vec::new()).chain(std::iter::repeat(segments.to_vec()));
        tokio::spawn(hold_falsely(holder, answers, asked.clone()));
    }
    let exhibit = dossier.now().exhibits().remove(0);
    let fetching = timeout(PATIENCE, fetcher.fetch_exhibit(dossier.id(), &exhibit));
    Ok(fetching.await.context("the first holder was not asked again")??)
}

/// Says that it holds every exhibit, and meets a challenge with the frames that `answer` makes of it.
async fn prove_with(caller: &Caller, answer: impl Fn([u8; 32]) -> Vec<Vec<u8>>) -> Result<()> {
    loop {
        let (mut sender, mut receiver) = caller.connection.accept_stream().await?;
        let _header = receiver.receive(limits::FRAME_BYTES).await?;
        let request = receiver.receive(limits::FRAME_BYTES).await?.context("no request")?;
        let frames = match request[0] {
            0 => vec![vec![1]],
            _ => answer(*request.last_chunk().context("no challenge")?),
        };
        for frame in frames {
            _ = sender.send(frame).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_is_freed_only_for_a_holder_who_meets_the_challenge_for_every_segment() -> Result<()>
{
    let (mut dossier, home) = (founded()?, tempfile::tempdir()?);
    sign(&mut dossier, 0, &Deed::Grant(signer(1).key(), Role::Reader))?;
    let (ann, id) = (start_with(home.path(), seed(0), &dossier).await?, dossier.id());
    let attachment = ann.store_attachment(id, std::io::Cursor::new(vec![7; 700_000])).await?;
    let blob = BlobId { hash: attachment.hash.0, size_bytes: attachment.size_bytes };
    let blobs = ann.home().blobs(&id.0);
    let file = blobs.open(blob)?.context("it is not held")?;
    let segments = [file.prove(0)?, file.prove(1)?, file.prove(2)?];
    let (mal, _) = Caller::greet(1, &dossier, &ann, false).await?;

    // He keeps answers to another challenge, or only some of the segments, or at last all of them.
    for (is_fresh, kept) in [
        (false, &[0, 1, 2][..]),
        (true, &[]),
        (true, &[0, 1]),
        (true, &[0, 1, 1]),
        (true, &[0, 0, 2]),
        (true, &[0, 1, 2]),
    ] {
        let was_challenged = std::cell::Cell::new(false);
        let answer = |challenge| {
            was_challenged.set(true);
            let key = if is_fresh { challenge } else { [0; 32] };
            let hash = |&nth: &usize| blake3::keyed_hash(&key, &segments[nth]).as_bytes().to_vec();
            kept.iter().map(hash).collect()
        };
        let is_freed = tokio::select! {
            is_freed = ann.free_attachment(id, &attachment) => is_freed?,
            ended = prove_with(&mal, answer) => return ended,
        };
        let is_honest = is_fresh && kept == [0, 1, 2];
        assert!(was_challenged.get() && is_freed == is_honest && blobs.contains(blob) != is_honest);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_is_it_freed_for_answers_that_cannot_be_checked_against_it() -> Result<()> {
    let (mut dossier, home) = (founded()?, tempfile::tempdir()?);
    sign(&mut dossier, 0, &Deed::Grant(signer(1).key(), Role::Reader))?;
    let (ann, id) = (start_with(home.path(), seed(0), &dossier).await?, dossier.id());
    let attachment = ann.store_attachment(id, std::io::Cursor::new(vec![7; 700_000])).await?;
    // With one segment and the hash tree damaged, the sound ones cannot be read until that one is mended.
    let blob = BlobId { hash: attachment.hash.0, size_bytes: attachment.size_bytes };
    let path = home.path().join(format!("blobs/{id}/{blob}"));
    let mut bytes = std::fs::read(&path)?;
    let tree = bytes.len() - 128;
    [0, tree].into_iter().for_each(|at| bytes[at] ^= 1);
    std::fs::write(path, bytes)?;
    let (mal, _) = Caller::greet(1, &dossier, &ann, false).await?;
    tokio::select! {
        is_freed = ann.free_attachment(id, &attachment) => assert!(!is_freed.unwrap_or(false)),
        ended = prove_with(&mal, |_| vec![vec![0; 32]; 3]) => return ended,
    }
    assert!(ann.home().blobs(&id.0).stock().has_damage);
    Ok(())
}

/// To a peer that has just started, a question that was asked before is the same as a recorded one.
#[tokio::test(flavor = "multi_thread")]
async fn a_preview_that_was_asked_for_before_a_restart_is_not_given() -> Result<()> {
    let (home, mut dossier) = (tempfile::tempdir()?, founded()?);
    sign(&mut dossier, 0, &Deed::Grant(signer(1).key(), Role::Reader))?;
    let ask = |address: SocketAddr| {
        let question = [dossier.id().0, [0; 32]].concat();
        async move {
            let endpoint = Endpoint::bind(Config::new(seed(1), LOOPBACK.parse()?)).await?;
            let connection = endpoint.dial_asking(signer(0).key().0, &[address], &question).await?;
            anyhow::Ok((connection, endpoint))
        }
    };
    let recorder = UdpSocket::bind(LOOPBACK.parse::<SocketAddr>()?).await?;
    let early = tokio::spawn(ask(recorder.local_addr()?));
    let (_, caller) = timeout(PATIENCE, recorder.peek_from(&mut [0; 2048])).await??;

    let peer = start_with(home.path(), seed(0), &dossier).await?;
    let address = peer.addresses()[0];
    tokio::spawn(async move {
        let (mut packet, mut has_paused) = ([0; 2048], false);
        while let Ok((length, from)) = recorder.recv_from(&mut packet).await {
            // No answer is given once the handshake is over, which on loopback would be at once.
            if from != caller && !std::mem::replace(&mut has_paused, true) {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            let to = if from == caller { address } else { caller };
            _ = recorder.send_to(&packet[..length], to).await;
        }
    });
    let (early, _endpoint) = timeout(PATIENCE, early).await???;
    assert!(timeout(Duration::from_secs(1), early.answer()).await.ok().flatten().is_none());
    Ok(())
}
