//! What an endpoint keeps of callers who have gone. That is too little to show in a process's size, so
//! the allocator counts it, and no other test may share this file.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use tideline_cost_fuzzer::allocator::reset_peak;
use tideline_net::{Config, Endpoint};
use tokio::time::sleep;

const CALLERS: usize = 500;
/// iroh keeps a task for a minute for each key that it is told of.
const SETTLING: Duration = Duration::from_secs(70);

/// Has made-up keys each dial and hang up. Says what the process holds once they are long gone.
async fn held_after_a_crowd(listener: &Endpoint, here: SocketAddr) -> Result<usize> {
    for _ in 0..CALLERS {
        let caller = Endpoint::bind(Config::new(rand::random(), here)).await?;
        caller.dial(listener.key(), &[listener.listen_address()]).await?;
        caller.close().await;
    }
    sleep(SETTLING).await;
    Ok(reset_peak())
}

/// Has one key fill what a crowd fills only at a certain pace: the tables of open connections, and the
/// caches of TLS sessions, of which a lobby has one for when it is besieged and one for when it is not.
/// A cache's hash table also doubles once, by 25 kB, after about a thousand sessions have passed through.
async fn fill_tables(listener: &Endpoint, here: SocketAddr) -> Result<()> {
    let (caller, mut open) = (Endpoint::bind(Config::new([1; 32], here)).await?, Vec::new());
    for nth in 0..2700 {
        let outgoing = caller.dial(listener.key(), &[listener.listen_address()]).await?;
        let incoming = listener.accept().await.context("the listener has closed")?;
        // A few stay strangers, and so besiege the lobby for the rest.
        if !(160..180).contains(&nth) {
            incoming.admit();
        }
        open.extend((nth < 340).then_some((outgoing, incoming)));
    }
    caller.close().await;
    Ok(())
}

/// The first crowd fills whatever else is bounded.
#[tokio::test(flavor = "multi_thread")]
async fn an_endpoint_keeps_nothing_of_keys_that_have_long_gone() {
    let measure = async {
        let here = "127.0.0.1:0".parse()?;
        let listener = Endpoint::bind(Config::new(rand::random(), here)).await?;
        fill_tables(&listener, here).await?;
        let answering = listener.clone();
        tokio::spawn(async move { while answering.accept().await.is_some() {} });
        let before = held_after_a_crowd(&listener, here).await?;
        anyhow::Ok(held_after_a_crowd(&listener, here).await?.saturating_sub(before) / CALLERS)
    };
    let kept_bytes = measure.await.expect("the endpoint could not be measured");
    assert!(kept_bytes < 32, "it keeps {kept_bytes} bytes for each key");
}
