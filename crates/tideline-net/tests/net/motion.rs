//! Slow frames are waited for, and stalled ones are not.

use std::{future::pending, time::Duration};

use anyhow::{Context, Result};
use tideline_net::{Config, Endpoint, Motion};
use tideline_netem::{Link, Network};
use tokio::time::{sleep, timeout};

use crate::{connect, loopback};

#[tokio::test(flavor = "multi_thread")]
async fn a_frame_that_keeps_moving_outlasts_the_patience_of_both_ends() -> Result<()> {
    // The frame takes six seconds, and a step of it a quarter of one.
    let (patience, frame) = (Duration::from_secs(4), vec![7; 375_000]);
    let network = Network::start(1)?;
    let bind = async |name| {
        let host = network.add_host(Link::new(50, 500, 500, 0.0))?;
        let advertise = Some(host.public_address());
        let endpoint = Endpoint::bind(Config { advertise, ..loopback(name) }).await?;
        network.attach(host, endpoint.listen_address());
        anyhow::Ok(endpoint)
    };
    let (ana, ben) = (bind(1).await?, bind(2).await?);
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    to_ana.admit();
    let (sent, received) = (Motion::default(), Motion::default());
    let sending = sent.unless_stalled(patience, async {
        let (mut sender, _) = to_ben.open_stream().await?;
        sender.report_to(&sent);
        sender.send(frame.clone()).await?;
        anyhow::Ok(sender.finish().await?)
    });
    let receiving = received.unless_stalled(patience, async {
        let (_, mut receiver) = to_ana.accept_stream().await?;
        receiver.report_to(&received);
        anyhow::Ok((receiver.receive(frame.len()).await?, receiver))
    });
    let (sending, receiving) = tokio::join!(sending, receiving);
    sending.context("the sender gave up")??;
    assert_eq!(receiving.context("the receiver gave up")??.0, Some(frame));
    Ok(())
}

#[tokio::test]
async fn short_frames_and_a_long_one_that_is_not_read_are_a_stall() -> Result<()> {
    let (ana, ben) = (Endpoint::bind(loopback(1)).await?, Endpoint::bind(loopback(2)).await?);
    let (to_ben, to_ana) = connect(&ana, &ben).await?;
    to_ana.admit();
    let motion = Motion::default();
    let ((mut long, _), (mut short, _)) =
        (to_ben.open_stream().await?, to_ben.open_stream().await?);
    long.report_to(&motion);
    short.report_to(&motion);
    let chatter = async {
        while short.send(vec![1; 100]).await.is_ok() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let work = async { tokio::join!(long.send(vec![7; 5 << 20]), chatter, pending::<()>()) };
    let waiting = motion.unless_stalled(Duration::from_millis(500), work);
    assert!(timeout(Duration::from_secs(60), waiting).await?.is_none());
    Ok(())
}
