//! Permission operations that have come **bare**: whole, but without the edits that they link.
//!
//! A notice does not say which edits those are, so it can never be applied by itself. The operation
//! can, as soon as anyone has brought them. So a removal outlives its author's disk, unless what it
//! links was only there too. It is kept with the notices, for as long as it is one of them.

use tideline_core::{
    Key, Log, Malformed, OpId, Pack, Refusal, Signed, VerifiedPack,
    codec::{Put, Reader},
};

use crate::{
    Access, Disk, Event, Millis, Replica, Violation, limits,
    replica::{NotTaken, Origin},
};

#[derive(Debug)]
pub(crate) struct BareOperation {
    id: OpId,
    encoded: Vec<u8>,
    pack: VerifiedPack,
    /// The edits whose signatures it carries, but for some that have come. It is not read until all have.
    awaited: Vec<Signed>,
}

impl<D: Disk> Replica<D> {
    /// Takes a bare operation from a member who is its author.
    pub(crate) fn handle_bare(
        &mut self,
        peer: Key,
        id: OpId,
        pack: Vec<u8>,
        now: Millis,
    ) -> Result<(), Violation> {
        if self.access(peer) == Access::Member
            && self.author_of_notice(id) == Some(peer)
            && self.hold_bare(id, pack)?
        {
            self.events.push_back(Event::NoticesChanged);
            self.release_held(now);
        }
        Ok(())
    }

    /// Applies those that now have their past, and forgets those that are notices no longer.
    pub(crate) fn release_bare(&mut self, now: Millis) {
        for mut bare in std::mem::take(&mut self.bare) {
            let Some(sender) = self.author_of_notice(bare.id) else { continue };
            while bare.awaited.pop_if(|it| it.locate(self.dossier.graph()).is_some()).is_some() {}
            let delivery = Origin::Peer { sender, needed: true }.into();
            let must_wait = !bare.awaited.is_empty()
                || matches!(
                    self.take(&bare.pack, delivery, &|| false, now),
                    Err(NotTaken::Refused(Refusal::MissingAncestor)
                        | NotTaken::Declined(_)
                        | NotTaken::Disk(_))
                );
            self.bare.extend(must_wait.then_some(bare));
        }
    }

    /// Appends those that wait, for [`Replica::recall_bare`].
    pub(crate) fn encode_bare(&self, out: &mut Vec<u8>) {
        out.put_list(&self.bare, |bare, out| {
            out.put(&bare.id.0);
            out.put_bytes(&bare.encoded);
        });
    }

    /// Holds again those that were kept, if they can be read and their signatures are good.
    pub(crate) fn recall_bare(&mut self, from: &mut Reader, now: Millis) {
        let kept = from.list(limits::BARE_HELD, "bare operations", |from| {
            Ok::<_, Malformed>((OpId::decode(from)?, from.bytes(usize::MAX, "a pack")?))
        });
        for (id, pack) in kept.unwrap_or_default() {
            _ = self.hold_bare(id, pack.into());
        }
        self.release_bare(now);
    }

    /// Says whether it is new, and there was room.
    fn hold_bare(&mut self, id: OpId, encoded: Vec<u8>) -> Result<bool, Refusal> {
        if self.bare.len() >= limits::BARE_HELD || self.bare.iter().any(|it| it.id == id) {
            return Ok(false);
        }
        let pack = Pack::decode(&encoded)?.verify()?;
        if pack.operations() != 1 {
            return Err(Malformed::Invalid("a bare operation comes alone").into());
        }
        let is_edit = |it: &Signed| matches!(it, Signed::Named(name) if name.log == Log::Edits);
        let awaited = pack.signed().filter(is_edit).collect();
        self.bare.push(BareOperation { id, encoded, pack, awaited });
        Ok(true)
    }

    fn author_of_notice(&self, id: OpId) -> Option<Key> {
        let permissions = self.dossier.permissions();
        let entry = permissions.ledger.find(id).filter(|&it| permissions.op_of(it).is_none())?;
        Some(permissions.ledger.get(entry).author)
    }
}
