//! The checks on a frame that need no replica.

use tideline_core::{Key, Notice, OpId, Pack, Refusal, Signed, VerifiedPack, graph::Name};

use crate::{Hello, Message, SignatureCache, message::tag};

/// A frame that has been decoded, and whose signatures are good. Making one is most of the work of
/// receiving, so a host does it before taking any lock.
#[derive(Debug)]
pub struct Incoming {
    pub(crate) content: Content,
}

#[derive(Debug)]
pub(crate) enum Content {
    Pack { epoch: u32, spare: Option<Key>, pack: VerifiedPack },
    Other(Message),
}

impl Incoming {
    /// Whether a frame claims to be a pack, the only kind that can unpack to far more than its size.
    pub fn is_pack(frame: &[u8]) -> bool {
        frame.first() == Some(&tag::PACK)
    }

    /// Whether a frame is a hello, which may have thousands of signatures to check.
    pub fn is_hello(frame: &[u8]) -> bool {
        frame.first() == Some(&tag::HELLO)
    }

    /// The work of the pack that it is, which bounds its memory, or else 0.
    pub fn work(&self) -> u64 {
        match &self.content {
            Content::Pack { pack, .. } => pack.work(),
            Content::Other(_) => 0,
        }
    }

    /// The notices that it brings.
    pub fn notices(&self) -> &[Notice] {
        match &self.content {
            Content::Other(message) => message.notices(),
            Content::Pack { .. } => &[],
        }
    }

    /// The edits on which the pack that it is builds directly.
    pub fn linked_edits(&self) -> Vec<Name> {
        let Content::Pack { pack, .. } = &self.content else { return Vec::new() };
        let named = |link| if let Signed::Named(name) = link { Some(name) } else { None };
        pack.linked_edits().filter_map(named).collect()
    }

    /// A frame of its notices alone.
    pub fn only_notices(&self) -> Self {
        Self { content: Content::Other(Message::Notices(self.notices().into())) }
    }

    /// Checks a frame about `dossier`. No honest peer sends one that fails.
    pub fn check(dossier: OpId, frame: &[u8]) -> Result<Self, Refusal> {
        Self::check_with(&SignatureCache::default(), dossier, frame)
    }

    /// Gives the answer of [`Incoming::check`], and sooner for notices that `cache` has seen before.
    pub fn check_with(
        cache: &SignatureCache,
        dossier: OpId,
        frame: &[u8],
    ) -> Result<Self, Refusal> {
        let content = match Message::decode(frame)? {
            Message::Pack { epoch, spare, bytes } => {
                let pack = Pack::decode(&bytes)?.with_hubs();
                drop(bytes);
                Content::Pack { epoch, spare, pack: pack.verify()? }
            }
            Message::Notices(notices)
            | Message::NoticesWithBare(notices, _)
            | Message::Hello(Hello { credentials: notices, .. })
                if !cache.verify_all(dossier, &notices) =>
            {
                return Err(Refusal::BadSignature);
            }
            other if other.bare().iter().any(|bare| bare.is_forged(dossier)) => {
                return Err(Refusal::BadSignature);
            }
            Message::NoticesWithBare(notices, mut bare) => {
                bare.iter_mut().for_each(|bare| bare.fill_in_ids(dossier, &notices));
                Content::Other(Message::NoticesWithBare(notices, bare))
            }
            other => Content::Other(other),
        };
        Ok(Self { content })
    }
}
