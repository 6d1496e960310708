//! Not taking the word of a hub that has just lost its disk, while another hub is silent.
//!
//! A removal that was left at both is then only at the silent one. So no text is posted until that hub
//! has been heard, or every other admin has posted here again, since a poster leaves word of removals first.
//! The silent hub may be gone for good, so the wait has [a limit](limits::WIPE_DOUBTED_S).

use std::collections::BTreeSet;

use tideline_core::{
    Key, Malformed, OpId, Role,
    codec::{Put, Reader},
};
use tideline_sync::{Disk, Replica};

use crate::{
    label::{Label, encode_keys},
    limits,
    mailbox::colleagues,
    sealer::{Received, Unsealed},
};

/// A hub's loss of its disk, since which the dossier's other hubs have not all been heard.
#[derive(Clone, Debug, Default)]
pub(crate) struct Wipe {
    /// When it first held up a post, in Unix seconds.
    held_since_s: Option<u32>,
    /// Whose parcels have been read since.
    posters: BTreeSet<Key>,
    /// The removals of which the user has since left word. It is not saved.
    pub announced: Vec<OpId>,
}

impl Wipe {
    pub fn note_parcel(&mut self, parcel: &Received) {
        if self.posters.len() < limits::RECIPIENTS {
            self.posters.extend(parcel.contents.as_ref().map(|_| parcel.poster));
        }
        if let Some(Unsealed { label: Label::Notices { removals, .. }, .. }) = &parcel.contents
            && parcel.is_receipt()
        {
            self.announced.clone_from(removals);
        }
    }

    /// Whether text must still wait for the silent hub, at this time in Unix seconds.
    pub fn holds_up_text<D: Disk>(&mut self, replica: &Replica<D>, now_s: u32) -> bool {
        let roster = replica.dossier().permissions().roster;
        let is_awaited =
            |key| roster.role(key) == Some(Role::Admin) && !self.posters.contains(&key);
        colleagues(replica).any(is_awaited)
            && self.held_since_s.get_or_insert(now_s).abs_diff(now_s) < limits::WIPE_DOUBTED_S
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_option(self.held_since_s, |at_s, out| out.put_number(at_s));
        encode_keys(&Vec::from_iter(self.posters.iter().copied()), out);
    }

    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let held_since_s = from.option(Reader::number)?;
        let posters = from.list(limits::RECIPIENTS, "a mailbox's posters", Key::decode)?;
        Ok(Self { held_since_s, posters: BTreeSet::from_iter(posters), announced: Vec::new() })
    }
}
