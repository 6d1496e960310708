//! Frames, windows and the lobby.

use std::{cell::Cell, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use iroh::{EndpointAddr, PublicKey, endpoint::presets::Minimal};
use tideline_net::{Budget, Config, Connection, Disconnected, Endpoint, FrameSender, StreamError};
use tokio::{net::UdpSocket, time::timeout};

use crate::{carries_a_frame, connect, loopback};

const PROTOCOL: &[u8] = b"tideline/10";
const MIB: usize = 1 << 20;
const MOMENT: Duration = Duration::from_millis(500);

/// The endpoints are returned only to keep them alive.
async fn pair() -> Result<(Connection, Connection, [Endpoint; 2])> {
    let ana = Endpoint::bind(loopback(1)).await?;
    let ben = Endpoint::bind(loopback(2)).await?;
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    Ok((to_ben, to_ana, [ana, ben]))
}

/// Starts a frame that a stranger's window cannot hold, and gives up partway.
async fn send_part_of_a_frame(connection: &Connection) -> Result<FrameSender> {
    let (mut sender, _) = connection.open_stream().await?;
    assert!(timeout(MOMENT, sender.send(vec![1; MIB])).await.is_err());
    Ok(sender)
}

#[tokio::test]
async fn frames_arrive_whole_and_in_order_even_if_reads_are_cancelled() -> Result<()> {
    let (to_ben, to_ana, _endpoints) = pair().await?;
    let frame = |length: usize| (0..length).map(|index| (index % 251) as u8).collect::<Vec<_>>();
    let frames = [0, 1, 70_000, 5 * MIB, 3].map(frame);
    let (mut sender, _) = to_ben.open_stream().await?;
    let copies = frames.clone();
    let sending = tokio::spawn(async move {
        for frame in copies {
            sender.send(frame).await?;
        }
        sender.finish().await
    });
    let (_, mut receiver) = to_ana.accept_stream().await?;
    let mut received = Vec::new();
    loop {
        match timeout(Duration::ZERO, receiver.receive(5 * MIB)).await {
            Ok(Ok(None)) => break,
            Ok(frame) => received.extend(frame?),
            Err(_cancelled) => {}
        }
    }
    assert!(received == frames);
    Ok(sending.await??)
}

#[tokio::test]
async fn unfinished_frames_that_exceed_the_budget_end_their_connection_and_no_other() -> Result<()>
{
    let ben = Endpoint::bind(Config { budget: Budget::new(5 * MIB / 2), ..loopback(2) }).await?;
    let (ana, mal) = (Endpoint::bind(loopback(1)).await?, Endpoint::bind(loopback(3)).await?);
    let ((anas, from_ana), (mals, from_mal)) =
        (connect(&ana, &ben).await?, connect(&mal, &ben).await?);
    let (mut senders, mut receivers) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        let (mut sender, _) = mals.open_stream().await?;
        senders.push(tokio::spawn(async move { sender.send(vec![1; MIB]).await }));
        let mut receiver = from_mal.accept_stream().await?.1;
        // Each frame is read no further than this, and so stays unfinished.
        _ = receiver.peek_if_longer(MIB - 1).await;
        receivers.push(receiver);
    }
    assert!(matches!(timeout(40 * MOMENT, mals.closed()).await?, Disconnected::ByPeer(_)));
    carries_a_frame(&anas, &from_ana).await
}

/// Ben's end of a connection, which is admitted and charged to a budget of this size for what is unread.
async fn metered_pair(budget_bytes: usize) -> Result<(Connection, Connection, [Endpoint; 2])> {
    let ben = Endpoint::bind(Config { budget: Budget::new(budget_bytes), ..loopback(2) }).await?;
    let ana = Endpoint::bind(loopback(1)).await?;
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    to_ana.admit();
    let metered = to_ana.clone();
    tokio::spawn(async move { metered.charge_for_unread().await });
    Ok((to_ben, to_ana, [ana, ben]))
}

#[tokio::test]
async fn bytes_that_nobody_reads_end_their_connection_when_they_exceed_the_budget() -> Result<()> {
    let (to_ben, to_ana, _endpoints) = metered_pair(MIB).await?;
    let (mut sender, _) = to_ben.open_stream().await?;
    sender.send(vec![1; 1]).await?;
    let _unread = to_ana.accept_stream().await?;
    let accepting = async { to_ana.accept_stream().await.map(drop) };
    _ = tokio::join!(timeout(40 * MOMENT, accepting), sender.send(vec![1; 2 * MIB]));
    assert!(matches!(timeout(MOMENT * 40, to_ben.closed()).await?, Disconnected::ByPeer(_)));
    Ok(())
}

/// Each stream is dropped unread, so its bytes are like headers: they came, and were never taken.
#[tokio::test]
async fn bytes_that_are_no_longer_held_do_not_add_up_against_a_connection() -> Result<()> {
    let (to_ben, to_ana, _endpoints) = metered_pair(MIB).await?;
    for _ in 0..12 {
        let (mut sender, _) = to_ben.open_stream().await?;
        sender.send(vec![1; MIB / 8]).await?;
        sender.finish().await?;
        drop(to_ana.accept_stream().await?);
        assert!(timeout(MOMENT / 2, to_ana.accept_stream()).await.is_err());
    }
    carries_a_frame(&to_ben, &to_ana).await
}

#[tokio::test]
async fn a_frame_over_the_limit_is_refused_from_its_length_alone() -> Result<()> {
    let (to_ben, to_ana, _endpoints) = pair().await?;
    let _sender = send_part_of_a_frame(&to_ben).await?;
    let outcome = to_ana.accept_stream().await?.1.receive(MIB - 1).await;
    assert_eq!(outcome, Err(StreamError::TooLarge { length_bytes: MIB, limit_bytes: MIB - 1 }));
    Ok(())
}

#[tokio::test]
async fn a_stream_that_ends_inside_a_frame_is_an_error() -> Result<()> {
    let (to_ben, to_ana, _endpoints) = pair().await?;
    drop(send_part_of_a_frame(&to_ben).await?);
    assert_eq!(to_ana.accept_stream().await?.1.receive(MIB).await, Err(StreamError::Truncated));
    Ok(())
}

#[tokio::test]
async fn only_an_admitted_peer_may_have_us_hold_a_mebibyte() -> Result<()> {
    let (to_ben, to_ana, _endpoints) = pair().await?;
    let (mut sender, _) = to_ben.open_stream().await?;
    let mut sending = Box::pin(sender.send(vec![1; MIB]));
    assert!(timeout(MOMENT, &mut sending).await.is_err());
    assert!(to_ana.traffic().received_bytes < MIB as u64 / 2);
    to_ana.admit();
    Ok(sending.await?)
}

#[tokio::test]
async fn a_stream_that_nobody_reads_does_not_stop_the_others() -> Result<()> {
    let (to_ben, to_ana, _endpoints) = pair().await?;
    to_ana.admit();
    let (mut stalled, _) = to_ben.open_stream().await?;
    assert!(timeout(MOMENT, stalled.send(vec![1; 20 * MIB])).await.is_err());
    let _unread = to_ana.accept_stream().await?;
    carries_a_frame(&to_ben, &to_ana).await
}

#[tokio::test]
async fn a_stream_of_higher_priority_overtakes() -> Result<()> {
    let (to_ben, to_ana, _endpoints) = pair().await?;
    let (mut bulk, _) = to_ana.open_stream().await?;
    let (mut urgent, _) = to_ana.open_stream().await?;
    carries_a_frame(&to_ben, &to_ana).await?;
    urgent.set_priority(1);
    bulk.send(vec![0; MIB]).await?;
    urgent.send(vec![1; 2 * MIB]).await?;
    let (_, mut bulk) = to_ben.accept_stream().await?;
    let (_, mut urgent) = to_ben.accept_stream().await?;
    let first = tokio::select! {
        biased;
        frame = urgent.receive(2 * MIB) => frame?,
        frame = bulk.receive(2 * MIB) => frame?,
    };
    assert_eq!(first.map(|frame| frame[0]), Some(1));
    Ok(())
}

#[tokio::test]
async fn a_crowd_from_one_socket_pushes_out_only_its_own() -> Result<()> {
    let (waiting_to_ben, waiting, [_ana, ben]) = pair().await?;
    let attacker = Endpoint::bind(loopback(3)).await?;
    let (admitted_to_ben, admitted) = connect(&attacker, &ben).await?;
    admitted.admit();
    let mut crowd = Vec::new();
    for _ in 0..200 {
        crowd.push(connect(&attacker, &ben).await?);
    }
    let (oldest, _) = crowd.first().context("no crowd")?;
    assert_eq!(oldest.closed().await, Disconnected::ByPeer("too many strangers".into()));
    carries_a_frame(&waiting_to_ben, &waiting).await?;
    carries_a_frame(&admitted_to_ben, &admitted).await?;

    let newcomer = Endpoint::bind(loopback(4)).await?;
    let (to_ben, to_newcomer) = connect(&newcomer, &ben).await?;
    carries_a_frame(&to_ben, &to_newcomer).await
}

#[tokio::test]
async fn a_crowd_of_strangers_uses_up_the_wide_windows_and_admission_opens_a_narrow_one()
-> Result<()> {
    let (ana, ben) = (Endpoint::bind(loopback(1)).await?, Endpoint::bind(loopback(2)).await?);
    let attacker = Endpoint::bind(loopback(3)).await?;
    let mut crowd = Vec::new();
    for _ in 0..16 {
        crowd.push(connect(&attacker, &ben).await?);
    }
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    let (mut sender, _) = to_ben.open_stream().await?;
    let mut sending = Box::pin(sender.send(vec![1; 100_000]));
    assert!(timeout(MOMENT, &mut sending).await.is_err(), "a stranger filled a wide window");
    to_ana.admit();
    Ok(sending.await?)
}

#[tokio::test]
async fn a_throttled_caller_gets_its_full_window_only_once_the_junk_has_stopped() -> Result<()> {
    let (to_ben, to_ana, _endpoints) = pair().await?;
    to_ana.throttle();
    to_ana.admit_on_probation();
    let (mut sender, _) = to_ben.open_stream().await?;
    let mut sending = Box::pin(sender.send(vec![1; MIB]));
    for _ in 0..5 {
        assert!(timeout(MOMENT, &mut sending).await.is_err(), "junk filled a full window");
        to_ana.throttle();
    }
    Ok(sending.await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_flood_of_strangers_from_one_host_known_and_new_keys_are_answered() -> Result<()> {
    let ana = Endpoint::bind(loopback(1)).await?;
    let anas_key = ana.key();
    let knows = Arc::new(move |key| key == anas_key);
    let ben = Endpoint::bind(Config { knows, ..loopback(2) }).await?;
    let mut answered = 0;
    while answered < 600 {
        let stranger = Endpoint::bind(Config { secret: rand::random(), ..loopback(0) }).await?;
        let Ok(to_ben) = stranger.dial(ben.key(), &ben.addresses()).await else { continue };
        tokio::select! {
            biased;
            _ = ben.accept() => answered += 1,
            _ = to_ben.closed() => anyhow::bail!("only {answered} strangers were answered"),
        }
    }
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    carries_a_frame(&to_ben, &to_ana).await
}

/// A caller who resumes a session names its key in its first packet, whose source may be forged.
#[tokio::test]
async fn a_stranger_who_resumes_a_session_is_not_taken_until_he_has_answered() -> Result<()> {
    // Ben tells of only a dead port, so that Mal finds no way to him but the wire.
    let advertise = Some(([127, 0, 0, 1], 9).into());
    let ben = Endpoint::bind(Config { advertise, ..loopback(2) }).await?;
    let builder = iroh::Endpoint::builder(Minimal).clear_ip_transports();
    let mal = builder.bind_addr("127.0.0.1:0")?.bind().await?;
    let (wire, is_one_way) = (UdpSocket::bind("127.0.0.1:0").await?, Cell::new(false));
    let by_wire =
        EndpointAddr::new(PublicKey::from_bytes(&ben.key())?).with_ip_addr(wire.local_addr()?);
    let forward = async {
        let mut packet = vec![0; 1 << 16];
        loop {
            let (length, from) = wire.recv_from(&mut packet).await?;
            if from != ben.listen_address() {
                wire.send_to(&packet[..length], ben.listen_address()).await?;
            } else if !is_one_way.get() {
                wire.send_to(&packet[..length], mal.bound_sockets()[0]).await?;
            }
        }
    };
    let call_twice = async {
        let to_ben = mal.connect(by_wire.clone(), PROTOCOL).await?;
        let to_mal = ben.accept().await.context("closed")?;
        // Ben's ticket for the next session is sent ahead of his frame.
        to_mal.open_stream().await?.0.send(&b"hello"[..]).await?;
        to_ben.accept_bi().await?;
        is_one_way.set(true);
        tokio::select! {
            _ = timeout(2 * MOMENT, mal.connect(by_wire, PROTOCOL)) => Ok(()),
            _ = ben.accept() => anyhow::bail!("a call was taken on its first packet"),
        }
    };
    tokio::select! {
        failure = forward => failure,
        outcome = call_twice => outcome,
    }
}

#[tokio::test]
async fn an_answer_that_may_be_late_is_sent_though_the_handshake_is_over() -> Result<()> {
    let (ana, ben) = (Endpoint::bind(loopback(1)).await?, Endpoint::bind(loopback(2)).await?);
    let to_ben = ana.dial_asking(ben.key(), &ben.addresses(), b"?").await?;
    let _to_ana = ben.accept().await.context("closed")?;
    ben.next_question().await.context("closed")?.answer_even_if_late(b"!");
    assert_eq!(timeout(20 * MOMENT, to_ben.answer()).await?.as_deref(), Some(&b"!"[..]));
    Ok(())
}

#[tokio::test]
async fn what_arrives_behind_a_lost_packet_is_reported_at_once() -> Result<()> {
    let advertise = Some(([127, 0, 0, 1], 9).into());
    let ana = Endpoint::bind(Config { advertise, ..loopback(1) }).await?;
    let ben = Endpoint::bind(Config { advertise, ..loopback(2) }).await?;
    let (wire, is_sending) = (UdpSocket::bind("127.0.0.1:0").await?, Cell::new(false));
    // Of the frame's packets, two early ones are lost, and the line is cut before they are sent again.
    let forward = async {
        let (mut packet, mut full_packets) = (vec![0; 1 << 16], 0);
        loop {
            let (length, from) = wire.recv_from(&mut packet).await?;
            let is_from_ana = from != ben.listen_address();
            full_packets += u32::from(is_sending.get() && is_from_ana && length > 1000);
            if is_from_ana && matches!(full_packets, 0..=3 | 6..=12) {
                wire.send_to(&packet[..length], ben.listen_address()).await?;
            } else if !is_from_ana && full_packets == 0 {
                wire.send_to(&packet[..length], ana.listen_address()).await?;
            }
        }
    };
    let hear_of_six_packets = async {
        let to_ben = ana.dial(ben.key(), &[wire.local_addr()?]).await?;
        let to_ana = ben.accept().await.context("closed")?;
        carries_a_frame(&to_ana, &to_ben).await?;
        let (mut sender, _) = to_ben.open_stream().await?;
        is_sending.set(true);
        sender.send(vec![1; 16_000]).await?;
        let (_, mut receiver) = to_ana.accept_stream().await?;
        let (mut reported, enough) = (0, tokio::sync::Notify::new());
        let report = |bytes| {
            reported += bytes;
            (reported > 6000).then(|| enough.notify_one());
        };
        tokio::select! {
            () = enough.notified() => Ok(()),
            ended = receiver.receive_reporting(MIB, report) => anyhow::bail!("it ended: {:?}", ended.err()),
        }
    };
    tokio::select! {
        failure = forward => failure,
        outcome = timeout(Duration::from_secs(30), hear_of_six_packets) => outcome?,
    }
}
