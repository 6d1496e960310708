//! Answering what one client asks of the hub itself, on its link. [`tideline_net::desk`] has the words.
//!
//! Each lane has one request under way, and its reply leaves only as fast as the client reads. So one who
//! never reads holds a reply for each lane, and is charged for those.

use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Context, Poll},
};

use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use iroh_relay::protos::relay::RelayToClientMsg;
use tideline_core::Key;
use tideline_mailbox::Request;
use tideline_net::{
    Charge,
    desk::{self, FromDesk, Lane, ToDesk},
};
use tokio::time::timeout;

use super::{
    clients::Client,
    lease::{Lease, Pools},
    roll,
};
use crate::{
    limits,
    mailbox::{Caller, Clerks},
    metrics::Metrics,
};

/// What all desks share.
pub(crate) struct Office {
    clerks: Arc<Clerks>,
    metrics: Arc<Metrics>,
    leases: Pools,
}

pub(super) struct Desk {
    office: Arc<Office>,
    client: Arc<Client>,
    /// The parts of a request whose last has yet to come.
    parts: Option<(Vec<u8>, Charge)>,
    lanes: [VecDeque<Errand>; Lane::ALL.len()],
}

struct Errand {
    number: u32,
    request_bytes: usize,
    is_begun: bool,
    stage: Stage,
}

enum Stage {
    /// Nothing is done until it is first in its lane.
    Asked(BoxFuture<'static, Result<Bytes, Failure>>),
    /// What is left of the reply.
    Answered(Bytes),
    Failed(Failure),
}

#[derive(Clone, Copy)]
enum Failure {
    Referred,
    /// Nobody can say what was done, or the client has broken the protocol.
    Fatal,
}

/// The client is to be disconnected.
pub(super) struct Dismissed;

impl Desk {
    pub fn new(office: Arc<Office>, client: Arc<Client>) -> Self {
        Self { office, client, parts: None, lanes: Default::default() }
    }

    /// Takes a packet from the client.
    pub fn hear(&mut self, message: ToDesk) -> Result<(), Dismissed> {
        match message {
            ToDesk::More(bytes) => self.add_part(&bytes),
            ToDesk::Withdraw(number) => {
                self.lanes.iter_mut().for_each(|lane| lane.retain(|it| it.number != number));
                Ok(())
            }
            ToDesk::Ask(number, lane, bytes) => {
                self.add_part(&bytes)?;
                let (request, charge) = self.parts.take().ok_or(Dismissed)?;
                let (queue, request_bytes) = (&mut self.lanes[lane as usize], request.len());
                let waiting_bytes: usize = queue.iter().map(|it| it.request_bytes).sum();
                if queue.len() >= desk::LANE_REQUESTS
                    || waiting_bytes + request_bytes > desk::REQUEST_BYTES
                {
                    return Err(Dismissed);
                }
                let (office, client) = (self.office.clone(), self.client.clone());
                // Its state is large, and is not made until its turn.
                let answer = async move {
                    let _charge = charge;
                    Box::pin(office.answer(&client, number, lane, request)).await
                };
                queue.push_back(Errand {
                    number,
                    request_bytes,
                    is_begun: false,
                    stage: Stage::Asked(answer.boxed()),
                });
                Ok(())
            }
        }
    }

    fn add_part(&mut self, bytes: &[u8]) -> Result<(), Dismissed> {
        let (parts, charge) =
            self.parts.get_or_insert_with(|| (Vec::new(), self.client.account.charge(0)));
        parts.extend(bytes);
        charge.set(limits::ERRAND_OVERHEAD_BYTES + parts.capacity());
        (parts.len() <= desk::REQUEST_BYTES).then_some(()).ok_or(Dismissed)
    }

    /// Works on every lane, and gives the most pressing that has anything to send.
    pub fn poll_ready(&mut self, context: &mut Context) -> Option<Lane> {
        let (mut ready, mut is_behind) = (None, false);
        for (lane, queue) in Lane::ALL.into_iter().zip(&mut self.lanes) {
            let Some(Errand { stage, is_begun, .. }) = queue.front_mut() else { continue };
            // Between two short replies, a long one of a lower lane would fill the socket and the line.
            *is_begun |= !is_behind || lane < Lane::Screen;
            is_behind |= matches!(lane, Lane::Word | Lane::Awaited | Lane::Screen);
            if !*is_begun {
                continue;
            }
            if let Stage::Asked(answer) = stage {
                let Poll::Ready(answer) = answer.poll_unpin(context) else { continue };
                *stage = answer.map_or_else(Stage::Failed, Stage::Answered);
            }
            ready.get_or_insert(lane);
        }
        ready
    }

    /// The next packet of a lane that is ready.
    pub fn take_packet(&mut self, lane: Lane) -> Result<RelayToClientMsg, Dismissed> {
        let queue = &mut self.lanes[lane as usize];
        let Errand { number, stage, .. } = queue.front_mut().ok_or(Dismissed)?;
        let message = match stage {
            Stage::Answered(reply) if reply.len() > desk::PART_BYTES => {
                return Ok(packet(&FromDesk::More(*number, reply.split_to(desk::PART_BYTES))));
            }
            Stage::Answered(reply) => FromDesk::End(*number, reply.clone()),
            Stage::Failed(Failure::Referred) => FromDesk::Refer(*number),
            Stage::Failed(Failure::Fatal) | Stage::Asked(_) => return Err(Dismissed),
        };
        queue.pop_front();
        if queue.is_empty() {
            queue.shrink_to_fit();
        }
        Ok(packet(&message))
    }
}

fn packet(message: &FromDesk) -> RelayToClientMsg {
    RelayToClientMsg::Datagrams {
        remote_endpoint_id: desk::key(),
        datagrams: message.encode().into(),
    }
}

impl Office {
    pub fn new(clerks: Arc<Clerks>, metrics: Arc<Metrics>) -> Self {
        Self { clerks, metrics, leases: Pools::new(limits::LEASED_BYTES) }
    }

    async fn answer(
        &self,
        client: &Arc<Client>,
        number: u32,
        lane: Lane,
        frame: Vec<u8>,
    ) -> Result<Bytes, Failure> {
        let (clients, account) = (&self.metrics.clients, &client.account);
        let caller = Caller { key: Key(*client.key.as_bytes()), address: Some(client.source) };
        match lane {
            Lane::Alarms => {
                let mut alarms = std::pin::pin!(self.clerks.alarms(caller));
                let alarms = match timeout(limits::BUSY_NOTICE, &mut alarms).await {
                    Ok(alarms) => alarms,
                    // A laptop waits four seconds for a silent hub, and thirty for one that has answered.
                    Err(_) => {
                        clients.tell(client, packet(&FromDesk::More(number, Bytes::new())));
                        alarms.await
                    }
                };
                alarms.ok_or(Failure::Referred)
            }
            Lane::Roll => {
                let present = roll::answer(clients, client, &frame).await;
                present.map(|it| account.charged(it)).ok_or(Failure::Fatal)
            }
            _ => self.answer_for_mailboxes(client, caller, lane, &frame).await,
        }
    }

    async fn answer_for_mailboxes(
        &self,
        client: &Client,
        caller: Caller,
        lane: Lane,
        frame: &[u8],
    ) -> Result<Bytes, Failure> {
        let (is_pressing, account) = (lane <= Lane::Awaited, &client.account);
        let unleased_bytes = limits::UNLEASED_REPLY_BYTES * if is_pressing { 4 } else { 1 };
        let (pools, mut lease) = ([client.leases.of(lane), self.leases.of(lane)], None);
        loop {
            let request = Request::decode(frame).or(Err(Failure::Referred))?;
            let (is_adding, charge) = (request.is_adding(), account.charge(frame.len()));
            let reply = self.clerks.answer(caller, request, lane, account, charge).await;
            let reply = reply.ok_or(Failure::Fatal)?;
            let bytes = reply.len();
            if is_adding || bytes <= unleased_bytes {
                return Ok(reply);
            } else if bytes > limits::LINK_REPLY_BYTES {
                return Err(Failure::Referred);
            } else if let Some(lease) = lease.or_else(|| Lease::try_take(pools, bytes)) {
                return Ok(lease.cover(reply));
            }
            drop(reply);
            let _wait = self.metrics.line.begin();
            lease = Lease::take(pools, bytes).await;
        }
    }
}
