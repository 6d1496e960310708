//! Where peers were last seen. An address is only ever a hint: dialling proves the key.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
};

use rand::seq::IteratorRandom;
use tideline_core::{
    Key, Malformed, Signature, Signer,
    codec::{Put, Reader},
};
use tokio::sync::watch;

use crate::limits;

/// A peer's own word on where it listens, which others can pass on but not alter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Record {
    pub key: Key,
    /// The higher replaces the lower.
    serial: u32,
    addresses: Vec<SocketAddr>,
    signature: Signature,
}

impl Record {
    fn message(serial: u32, addresses: &[SocketAddr]) -> Vec<u8> {
        let mut message = b"tideline 1: addresses ".to_vec();
        message.put_number(serial);
        encode_addresses(addresses, &mut message);
        message
    }

    pub fn is_genuine(&self) -> bool {
        tideline_core::verify(
            self.key,
            &Self::message(self.serial, &self.addresses),
            &self.signature,
        )
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.key.0);
        out.put_number(self.serial);
        encode_addresses(&self.addresses, out);
        out.put(&self.signature);
    }

    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            key: Key::decode(from)?,
            serial: from.number()?,
            addresses: decode_addresses(from)?,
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
    /// From the user, a ticket, or a connection that worked.
    hints: BTreeMap<Key, Vec<SocketAddr>>,
    /// From colleagues who answered on the local network. Never saved.
    neighbours: BTreeMap<Key, Vec<SocketAddr>>,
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

    /// Signs a new record of our own, if our addresses have changed.
    pub fn announce(&mut self, signer: &Signer, mut addresses: Vec<SocketAddr>, now_s: u32) {
        addresses.truncate(limits::ADDRESSES);
        let (key, last) = (signer.key(), self.record(signer.key()));
        if last.is_none_or(|last| last.addresses != addresses) {
            let serial = last.map_or(0, |last| last.serial.saturating_add(1)).max(now_s);
            let signature = signer.sign(&Record::message(serial, &addresses));
            self.accept(Record { key, serial, addresses, signature });
        }
    }

    pub fn is_news(&self, record: &Record) -> bool {
        self.record(record.key).is_none_or(|known| known.serial < record.serial)
    }

    /// Takes a genuine record, if it is news.
    pub fn accept(&mut self, record: Record) {
        if self.is_news(&record) {
            self.edition.send_modify(|edition| *edition += 1);
            self.records.insert(record.key, (record, *self.edition.borrow()));
            self.is_unsaved = true;
        }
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

    fn record(&self, key: Key) -> Option<&Record> {
        self.records.get(&key).map(|(record, _)| record)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_list(&Vec::from_iter(self.records.values()), |(record, _), out| record.encode(out));
        out.put_list(&Vec::from_iter(&self.hints), |(key, addresses), out| {
            out.put(&key.0);
            encode_addresses(addresses, out);
        });
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let from = &mut Reader::new(bytes);
        let records = from.list(usize::MAX, "an address book", Record::decode)?;
        let hint =
            |from: &mut Reader| Ok::<_, Malformed>((Key::decode(from)?, decode_addresses(from)?));
        let hints = from.list(usize::MAX, "an address book", hint)?.into_iter().collect();
        Ok(Self {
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
