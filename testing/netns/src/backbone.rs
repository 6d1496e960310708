//! The delay line between sites. A site is a router or a server, with one TUN device as its uplink.
//!
//! Each site has a thread that reads what it sends and puts it in the receiver's inbox, and a
//! thread that writes what is in its own inbox when it is due. The kernel's `netem` would do the
//! same, but many kernels are built without it.

use std::{
    collections::BTreeMap,
    io,
    net::{Ipv4Addr, Ipv6Addr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Instant,
};

use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tideline_netem::{Link, Queue};
use tun_rs::{DeviceBuilder, InterruptEvent, SyncDevice};

use crate::Namespace;

/// The name of a site's TUN device.
pub(crate) const UPLINK: &str = "wan";
const MTU_BYTES: usize = 1500;
/// What [`Queue`] adds to a payload for its headers, which packets here already have.
const HEADER_BYTES: usize = 28;

/// Every site that was ever attached, by number.
pub(crate) struct Backbone {
    seed: u64,
    sites: RwLock<Vec<Option<Arc<Site>>>>,
}

struct Site {
    link: Link,
    is_online: AtomicBool,
    inbox: Mutex<Inbox>,
    inbox_changed: Condvar,
    stop_reading: InterruptEvent,
}

#[derive(Default)]
struct Inbox {
    /// By when each is due, and then in order of arrival.
    packets: BTreeMap<(Instant, u64), Vec<u8>>,
    arrivals: u64,
    downlink: Queue,
    is_closed: bool,
}

/// A site's attachment to the backbone. Dropping it removes the site.
pub(crate) struct Uplink {
    backbone: Arc<Backbone>,
    site: Arc<Site>,
    number: u16,
}

impl Backbone {
    pub fn new(seed: u64) -> Arc<Self> {
        Arc::new(Self { seed, sites: RwLock::default() })
    }

    /// Gives a namespace the device [`UPLINK`], still without addresses.
    pub fn attach(self: &Arc<Self>, namespace: &Namespace, link: Link) -> Result<Uplink> {
        let open = || DeviceBuilder::new().name(UPLINK).build_sync().context("cannot make a TUN");
        let device = Arc::new(namespace.enter(open)?);
        let site = Arc::new(Site {
            link,
            is_online: AtomicBool::new(true),
            inbox: Mutex::default(),
            inbox_changed: Condvar::new(),
            stop_reading: InterruptEvent::new()?,
        });
        let mut sites = self.sites.write();
        let number = u16::try_from(sites.len()).context("there are too many sites")?;
        sites.push(Some(site.clone()));

        let dice = SmallRng::seed_from_u64(self.seed ^ u64::from(number) << 48);
        let (backbone, sender, outgoing) = (self.clone(), site.clone(), device.clone());
        thread::spawn(move || backbone.carry_from(&sender, &outgoing, dice));
        let receiver = site.clone();
        thread::spawn(move || receiver.deliver_to(&device));
        Ok(Uplink { backbone: self.clone(), site, number })
    }

    /// Runs until the sender is removed.
    fn carry_from(&self, sender: &Site, device: &SyncDevice, mut dice: SmallRng) -> io::Result<()> {
        let (mut buffer, mut uplink) = ([0; MTU_BYTES], Queue::default());
        loop {
            let length = device.recv_intr(&mut buffer, &sender.stop_reading)?;
            let packet = &buffer[..length];
            let Some(receiver) = self.receiver_of(packet) else { continue };
            let (from, to) = (sender.link, receiver.link);
            let is_connected = sender.is_online.load(Relaxed) && receiver.is_online.load(Relaxed);
            if is_connected
                && !dice.random_bool(from.loss.max(to.loss))
                && let Some(sent) =
                    uplink.pass(Instant::now(), payload(packet), from.up_kbit, from.queue_limit())
            {
                receiver.accept(packet, sent, from);
            }
        }
    }

    /// The site that has a packet's destination address: see [`Uplink::ipv4`] and [`Uplink::ipv6`].
    fn receiver_of(&self, packet: &[u8]) -> Option<Arc<Site>> {
        let number = match (packet.first()? >> 4, packet.get(16..20)?, packet.get(24..30)) {
            (4, &[198, 18, high, low], _) => u16::from_be_bytes([high, low]).checked_sub(1)?,
            (6, _, Some(&[0x20, 0x01, 0x0d, 0xb8, high, low])) => u16::from_be_bytes([high, low]),
            _ => return None,
        };
        self.sites.read().get(usize::from(number))?.clone()
    }
}

fn payload(packet: &[u8]) -> usize {
    packet.len().saturating_sub(HEADER_BYTES)
}

impl Site {
    /// Takes a packet that leaves a sender's link at `sent`.
    fn accept(&self, packet: &[u8], sent: Instant, sender: Link) {
        let (link, mut inbox) = (self.link, self.inbox.lock());
        let passed = inbox.downlink.pass(sent, payload(packet), link.down_kbit, link.queue_limit());
        let Some(passed) = passed else { return };
        inbox.arrivals += 1;
        let place = (passed + sender.round_trip.max(link.round_trip) / 2, inbox.arrivals);
        inbox.packets.insert(place, packet.to_vec());
        if inbox.packets.keys().next() == Some(&place) {
            self.inbox_changed.notify_one();
        }
    }

    /// Runs until the site is removed.
    fn deliver_to(&self, device: &SyncDevice) {
        let mut inbox = self.inbox.lock();
        while !inbox.is_closed {
            match inbox.packets.first_entry() {
                None => self.inbox_changed.wait(&mut inbox),
                Some(first) if first.key().0 > Instant::now() => {
                    let due = first.key().0;
                    self.inbox_changed.wait_until(&mut inbox, due);
                }
                Some(first) => {
                    let packet = first.remove();
                    // A packet that the kernel refuses is lost, as on a real network.
                    MutexGuard::unlocked(&mut inbox, || device.send(&packet).ok());
                }
            }
        }
    }
}

impl Uplink {
    /// The site's public address, from the block that RFC 2544 reserves for benchmarks.
    pub fn ipv4(&self) -> Ipv4Addr {
        let [high, low] = (self.number + 1).to_be_bytes();
        Ipv4Addr::new(198, 18, high, low)
    }

    /// An address in the site's own /48, from the block that RFC 3849 reserves for documentation.
    pub fn ipv6(&self, subnet: u16, host: u16) -> Ipv6Addr {
        Ipv6Addr::new(0x2001, 0xdb8, self.number, subnet, 0, 0, 0, host)
    }

    pub fn set_online(&self, is_online: bool) {
        self.site.is_online.store(is_online, Relaxed);
    }
}

impl Drop for Uplink {
    fn drop(&mut self) {
        self.backbone.sites.write()[usize::from(self.number)] = None;
        self.site.inbox.lock().is_closed = true;
        self.site.inbox_changed.notify_one();
        // If this fails, an idle thread stays until the process ends.
        self.site.stop_reading.trigger().ok();
    }
}
