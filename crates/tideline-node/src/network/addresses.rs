//! Where peers were last seen. An address is only ever a hint: dialling proves the key.

use std::{
    collections::{BTreeMap, VecDeque},
    net::{IpAddr, SocketAddr},
};

use rand::seq::IteratorRandom;
use tideline_core::{
    Key, Malformed, Signature, Signer,
    codec::{Put, Reader},
};
use tideline_net::Hub;
use tokio::sync::watch;

use crate::limits;

/// A peer's own word on where it listens, which others can pass on but not alter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Record {
    pub key: Key,
    /// The higher replaces the lower.
    serial: u32,
    addresses: Vec<SocketAddr>,
    /// The hub that its user chose. Those of its dossiers are nobody else's business.
    relay: Option<Hub>,
    signature: Signature,
}

impl Record {
    fn message(serial: u32, addresses: &[SocketAddr], relay: Option<&Hub>) -> Vec<u8> {
        let mut message = b"tideline 3: addresses ".to_vec();
        message.put_number(serial);
        encode_addresses(addresses, &mut message);
        message.put_option(relay, encode_hub);
        message
    }

    pub fn is_genuine(&self) -> bool {
        let message = Self::message(self.serial, &self.addresses, self.relay.as_ref());
        tideline_core::verify(self.key, &message, &self.signature)
    }

    /// Leaves out the forged. Checking them all together takes under half the time.
    pub fn retain_genuine(records: &mut Vec<Self>) {
        let claim = |it: &Self| {
            (it.key, Self::message(it.serial, &it.addresses, it.relay.as_ref()), it.signature)
        };
        if records.len() < 3 || !tideline_core::verify_all(records.iter().map(claim)) {
            records.retain(Self::is_genuine);
        }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.key.0);
        out.put_number(self.serial);
        encode_addresses(&self.addresses, out);
        out.put_option(self.relay.as_ref(), encode_hub);
        out.put(&self.signature);
    }

    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            key: Key::decode(from)?,
            serial: from.number()?,
            addresses: decode_addresses(from)?,
            relay: from.option(decode_hub)?,
            signature: from.array()?,
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct AddressBook {
    /// Each with the edition in which it was learned.
    records: BTreeMap<Key, (Record, u64)>,
    /// How many records have been learned since the peer started.
    edition: watch::Sender<u64>,
    /// From the user, or a connection that worked.
    hints: BTreeMap<Key, Vec<SocketAddr>>,
    /// From colleagues who answered on the local network. Never saved.
    neighbours: BTreeMap<Key, Vec<SocketAddr>>,
    /// The hubs that the user has accepted: their own, and those of the peers whom they joined through.
    relays: BTreeMap<Key, Hub>,
    /// Those who last answered a dial without a hub's help, the latest first.
    answered: VecDeque<Key>,
    pub is_unsaved: bool,
}

impl AddressBook {
    /// Where to try a peer, the likeliest first.
    pub fn of(&self, key: Key) -> Vec<SocketAddr> {
        let recorded = self.record(key).map(|record| &record.addresses);
        let mut addresses = Vec::new();
        let sources = [self.hints.get(&key), recorded, self.neighbours.get(&key)];
        for &address in sources.into_iter().flatten().flatten() {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        addresses
    }

    pub fn knows(&self, key: Key) -> bool {
        self.hints.contains_key(&key)
            || self.records.contains_key(&key)
            || self.neighbours.contains_key(&key)
    }

    pub fn hint(&mut self, key: Key, addresses: &[SocketAddr]) {
        let addresses = &addresses[..addresses.len().min(limits::ADDRESSES)];
        if !addresses.is_empty() && self.hints.get(&key).is_none_or(|known| known != addresses) {
            self.hints.insert(key, addresses.into());
            self.is_unsaved = true;
        }
    }

    pub fn neighbour(&mut self, key: Key, mut addresses: Vec<SocketAddr>) {
        addresses.truncate(limits::ADDRESSES);
        self.neighbours.insert(key, addresses);
    }

    /// The hub that the user has accepted for reaching a peer, or for being reached.
    pub fn accepted_relay(&self, key: Key) -> Option<&Hub> {
        self.relays.get(&key)
    }

    /// The hub that a peer names in its record. Using it shows this peer's address to that hub.
    pub fn recorded_relay(&self, key: Key) -> Option<&Hub> {
        self.record(key)?.relay.as_ref()
    }

    pub fn set_relay(&mut self, key: Key, relay: Option<Hub>) {
        self.is_unsaved |= self.relays.get(&key) != relay.as_ref();
        match relay {
            Some(relay) => self.relays.insert(key, relay),
            None => self.relays.remove(&key),
        };
    }

    pub fn note_answer(&mut self, key: Key) {
        self.is_unsaved |= !self.answered.contains(&key);
        self.answered.retain(|&earlier| earlier != key);
        self.answered.push_front(key);
        self.answered.truncate(limits::REMEMBERED_ANSWERS);
    }

    /// Those who are likely to answer a direct dial, the likeliest first.
    pub fn likely_to_answer(&self) -> impl Iterator<Item = Key> {
        self.neighbours.keys().chain(&self.answered).copied()
    }

    /// Signs a new record of our own, if our addresses have changed.
    pub fn announce(&mut self, signer: &Signer, mut addresses: Vec<SocketAddr>, now_s: u32) {
        addresses.truncate(limits::ADDRESSES);
        let (key, last) = (signer.key(), self.record(signer.key()));
        let relay = self.accepted_relay(key).cloned();
        if last.is_none_or(|last| last.addresses != addresses || last.relay != relay) {
            let serial = last.map_or(0, |last| last.serial.saturating_add(1)).max(now_s);
            let signature = signer.sign(&Record::message(serial, &addresses, relay.as_ref()));
            self.accept(Record { key, serial, addresses, relay, signature });
        }
    }

    pub fn is_news(&self, record: &Record) -> bool {
        self.record(record.key).is_none_or(|known| known.serial < record.serial)
    }

    /// Takes a genuine record, if it is news.
    pub fn accept(&mut self, record: Record) {
        if self.is_news(&record) {
            // The user accepted a peer's choice of hub, so that follows the peer's later choices.
            if self.relays.contains_key(&record.key) {
                self.set_relay(record.key, record.relay.clone());
            }
            self.edition.send_modify(|edition| *edition += 1);
            self.records.insert(record.key, (record, *self.edition.borrow()));
            self.is_unsaved = true;
        }
    }

    /// Whether accepting a record may change which hubs are used, or who is sought there.
    pub fn bears_on_hubs(&self, Record { key, relay, .. }: &Record) -> bool {
        !self.knows(*key)
            || relay.as_ref() != self.recorded_relay(*key)
            || self.relays.contains_key(key)
    }

    pub fn watch(&self) -> watch::Receiver<u64> {
        self.edition.subscribe()
    }

    /// Our own record and those of some `others`; or of these, only what is newer than an edition.
    pub fn sample(
        &self,
        me: Key,
        others: impl Iterator<Item = Key>,
        since: Option<u64>,
    ) -> Vec<Record> {
        let fresh = |key| self.records.get(&key).filter(|(_, learned)| Some(*learned) > since);
        let others = others.filter(|&key| key != me).filter_map(fresh);
        let others = others.choose_multiple(&mut rand::rng(), limits::GOSSIP_RECORDS - 1);
        fresh(me).into_iter().chain(others).map(|(record, _)| record.clone()).collect()
    }

    pub fn record_count(&self) -> usize {
        self.records.len()
    }

    pub fn record(&self, key: Key) -> Option<&Record> {
        self.records.get(&key).map(|(record, _)| record)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_list(&Vec::from_iter(self.records.values()), |(record, _), out| record.encode(out));
        out.put_list(&Vec::from_iter(&self.hints), |(key, addresses), out| {
            out.put(&key.0);
            encode_addresses(addresses, out);
        });
        out.put_list(&Vec::from_iter(&self.relays), |(key, relay), out| {
            out.put(&key.0);
            encode_hub(relay, out);
        });
        out.put_list(&Vec::from_iter(&self.answered), |key, out| out.put(&key.0));
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let from = &mut Reader::new(bytes);
        let records = from.list(usize::MAX, "an address book", Record::decode)?;
        let hint =
            |from: &mut Reader| Ok::<_, Malformed>((Key::decode(from)?, decode_addresses(from)?));
        let hints = from.list(usize::MAX, "an address book", hint)?.into_iter().collect();
        let relay = |from: &mut Reader| Ok::<_, Malformed>((Key::decode(from)?, decode_hub(from)?));
        Ok(Self {
            relays: from.list(usize::MAX, "an address book", relay)?.into_iter().collect(),
            answered: from.list(usize::MAX, "an address book", Key::decode)?.into(),
            records: records.into_iter().map(|record| (record.key, (record, 0))).collect(),
            hints,
            ..Self::default()
        })
    }
}

pub(crate) fn encode_addresses(addresses: &[SocketAddr], out: &mut Vec<u8>) {
    out.put_list(&addresses[..addresses.len().min(limits::ADDRESSES)], |address, out| {
        out.put_byte(address.is_ipv6().into());
        match address.ip() {
            IpAddr::V4(ip) => out.put(&ip.octets()),
            IpAddr::V6(ip) => out.put(&ip.octets()),
        }
        out.put(&address.port().to_be_bytes());
    });
}

pub(crate) fn decode_addresses(from: &mut Reader) -> Result<Vec<SocketAddr>, Malformed> {
    from.list(limits::ADDRESSES, "a list of addresses", |from| {
        let ip = if from.flag()? {
            IpAddr::from(from.array::<16>()?)
        } else {
            IpAddr::from(from.array::<4>()?)
        };
        Ok(SocketAddr::new(ip, u16::from_be_bytes(from.array()?)))
    })
}

pub(crate) fn encode_hub(hub: &Hub, out: &mut Vec<u8>) {
    out.put_bytes(hub.to_string().as_bytes());
}

pub(crate) fn decode_hub(from: &mut Reader) -> Result<Hub, Malformed> {
    from.text(Hub::TEXT_BYTES, "a hub")?.parse().map_err(|_| Malformed::Unknown("hub"))
}
