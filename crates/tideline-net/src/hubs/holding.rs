//! Holding back what a colleague sends through a hub, until iroh has taken up their call.
//!
//! A caller asks for a direct path as soon as its own half of the handshake is done, and QUIC obliges at
//! once. But iroh never learns of a path that was opened before it took up the call, and would go on
//! sending through the hub. Nothing can be read before then either, so the wait costs no time.
//!
//! A hub can forge the beginning of a call, so only what comes through the same hub is held back.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::Waker,
    time::Instant,
};

use bytes::Bytes;

use super::{HubId, is_handshake};
use crate::{Key, limits};

/// A packet that a hub says came from a peer.
#[derive(Debug)]
pub(super) struct Packet {
    pub hub: HubId,
    pub from: Key,
    pub bytes: Bytes,
}

/// A peer, and the hub through which it has called.
type Caller = (HubId, Key);

/// The packets that are held back. Clones are the same.
#[derive(Clone, Debug, Default)]
pub(super) struct Holding(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// By caller, each with the time at which it came.
    held: BTreeMap<Caller, Vec<(Instant, Packet)>>,
    released: VecDeque<Packet>,
    reader: Option<Waker>,
}

/// One caller's packets are held back until this is dropped.
#[derive(Debug)]
pub(crate) struct Hold {
    holding: Holding,
    caller: Caller,
}

impl Holding {
    pub fn hold(&self, caller: Caller) -> Hold {
        self.state().held.entry(caller).or_default();
        Hold { holding: self.clone(), caller }
    }

    /// The next packet that is not held back: one that has been released, or else one that has `arrived`.
    pub fn next(
        &self,
        reader: &Waker,
        mut arrived: impl FnMut() -> Option<Packet>,
    ) -> Option<Packet> {
        let mut state = self.state();
        while state.released.is_empty() {
            let packet = arrived()?;
            let count: usize = state.held.values().map(Vec::len).sum();
            let caller = (packet.hub, packet.from);
            let held = state.held.get_mut(&caller).filter(|_| !is_handshake(&packet.bytes));
            let Some(held) = held else { return Some(packet) };
            // A call that stalls must not end a connection that its caller has already.
            let is_stalled =
                held.first().is_some_and(|(at, _)| at.elapsed() > limits::LONGEST_HOLD);
            held.push((Instant::now(), packet));
            state.reader = Some(reader.clone());
            if is_stalled || count >= limits::HELD_PACKETS {
                state.release(caller);
            }
        }
        state.released.pop_front()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn release(&mut self, caller: Caller) {
        let held = self.held.remove(&caller).unwrap_or_default();
        self.released.extend(held.into_iter().map(|(_, packet)| packet));
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut state = self.holding.state();
        state.release(self.caller);
        state.reader.iter().for_each(Waker::wake_by_ref);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_through_one_hub_holds_back_nothing_that_comes_through_another() {
        let [one, other] = [1, 2].map(|byte| HubId([byte; 32]));
        let (holding, from) = (Holding::default(), [7; 32]);
        let packet = |hub| Packet { hub, from, bytes: Bytes::from_static(&[0x40]) };
        let mut arrived = [one, other].map(packet).into_iter();
        let mut next = || holding.next(Waker::noop(), || arrived.next()).map(|it| it.hub);
        let hold = holding.hold((one, from));
        assert_eq!([next(), next()], [Some(other), None]);
        drop(hold);
        assert_eq!(next(), Some(one));
    }
}
