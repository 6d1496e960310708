//! A hub's first answer, which says in one round trip where a removal may be waiting.
//!
//! A post that holds notices of removals is marked urgent, and the hub then draws a new [`Alarm`] for
//! each of its recipients who takes its poster for a member. A laptop remembers the alarm of the last page that it has read. When it
//! dials, it asks in its first packet for its alarms in every mailbox, and those that are unchanged
//! rule out any new removal. Each later alarm is pushed to her, on her link to the hub's relay.

use tideline_core::OpId;

use super::MailboxId;

/// A random number that changes whenever an urgent post is addressed to someone in one mailbox.
/// It is zero before the first.
pub type Alarm = [u8; 8];

/// So much of a mailbox's id tells it from the caller's others.
const PREFIX_BYTES: usize = 8;
const ENTRY_BYTES: usize = PREFIX_BYTES + size_of::<Alarm>();
/// The entry which says that there were too many to list.
const OTHERS: [u8; ENTRY_BYTES] = [0; ENTRY_BYTES];

/// One caller's alarms, in every mailbox that has one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Alarms(Vec<[u8; ENTRY_BYTES]>);

impl FromIterator<(MailboxId, Alarm)> for Alarms {
    fn from_iter<I: IntoIterator<Item = (MailboxId, Alarm)>>(alarms: I) -> Self {
        let entry = |(mailbox, alarm): (MailboxId, Alarm)| {
            let mut entry = [0; ENTRY_BYTES];
            entry[..PREFIX_BYTES].copy_from_slice(&mailbox.0[..PREFIX_BYTES]);
            entry[PREFIX_BYTES..].copy_from_slice(&alarm);
            entry
        };
        Self(alarms.into_iter().map(entry).collect())
    }
}

impl Alarms {
    /// The same, but of the mailboxes that are not listed it rules out nothing.
    pub fn and_others(mut self) -> Self {
        self.0.push(OTHERS);
        self
    }

    /// Whether anything urgent may have been left for a dossier since the page with the alarm `known`.
    pub fn has_news(&self, dossier: OpId, known: Alarm) -> bool {
        let prefix = &MailboxId::of(dossier).0[..PREFIX_BYTES];
        let alarm = self.0.iter().find_map(|entry| entry.strip_prefix(prefix));
        alarm.map_or(self.0.contains(&OTHERS), |alarm| alarm != known)
    }

    /// The answer's bytes.
    pub fn encode(&self) -> &[u8] {
        self.0.as_flattened()
    }

    /// Reads what [`Alarms::encode`] wrote.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (entries, rest) = bytes.as_chunks();
        rest.is_empty().then(|| Self(entries.into()))
    }
}
