//! One conversation with a dossier's locker, on a connection of its own.

use tideline_core::{Key, OpId};
use tideline_mailbox::{
    limits::{LOCKER_FRAME_BYTES, RECIPIENTS, REFUSED},
    locker::{LockerId, Opening, Refusal, Reply, Request, Tending},
    wire::poster_hint,
};
use tideline_net::{Connection, DialError, FrameReceiver, FrameSender, Hub, Motion};

use crate::{Error, Peer, Summary, limits};

/// Why exhibits could not be left at a hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LockerError {
    /// The hub could not be dialled, or its mailbox could not be visited first.
    #[error("it does not answer")]
    NoAnswer,
    /// The hub speaks another version of the protocol.
    #[error("it runs a different version of Tideline, which is {0} than yours")]
    OtherVersion(tideline_net::Age),
    /// The connection failed or stalled in the middle.
    #[error("the transfer was interrupted")]
    Interrupted,
    /// The hub said no.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The hub answered out of turn, or could not prove what it had just been given.
    #[error("it does not keep what it is given")]
    Unsound,
    /// Text would not be sent either.
    #[error("this copy may lack a removal, and sends nothing new for now")]
    Withheld,
    /// The user has no role in the dossier.
    #[error("you are no member of this dossier")]
    NoMember,
    /// The hub refuses the files to a member.
    #[error("a colleague has told it to refuse them to another")]
    ShutOut {
        /// To whom.
        whom: Key,
        /// On whose word.
        by: Key,
    },
    /// The trouble is on this laptop.
    #[error("this laptop cannot read or write its own disk")]
    Disk,
}

impl From<Error> for LockerError {
    fn from(error: Error) -> Self {
        if matches!(error, Error::Store(_)) { Self::Disk } else { Self::Interrupted }
    }
}

/// Who belongs to a dossier, as far as lockers go.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Roster {
    pub members: Vec<Key>,
    /// Whoever else has ever been named.
    pub outsiders: Vec<Key>,
    /// Whether no removal can be missing from that.
    pub is_sure: bool,
}

impl Roster {
    /// Half a first copy has none, and nor has someone who is no member.
    pub fn of(summary: &Summary) -> Option<Self> {
        (summary.complete && summary.role.is_some()).then(|| Self {
            members: summary.members.iter().copied().take(RECIPIENTS).collect(),
            outsiders: summary.named.iter().copied().filter(|&it| !summary.is_member(it)).collect(),
            is_sure: !summary.is_withholding,
        })
    }
}

/// Dropping it ends the connection, and whatever was queued is never sent.
pub(super) struct Session {
    pub locker: LockerId,
    /// What the hub was told.
    pub roster: Roster,
    /// The user's own drawers, and those for which she can give a permit that is lacking.
    pub drawers: Vec<Tending>,
    connection: Connection,
    sender: FrameSender,
    receiver: FrameReceiver,
    motion: Motion,
}

impl Session {
    /// Returns once the hub refuses everyone who is known here to be removed.
    pub async fn open(peer: &Peer, dossier: OpId, hub: &Hub) -> Result<Self, LockerError> {
        let (endpoint, password) =
            peer.0.endpoint.get().zip(hub.password()).ok_or(LockerError::NoAnswer)?;
        peer.clear(dossier).await.ok_or(LockerError::Interrupted)?;
        let roster = peer.locker_roster(dossier).ok_or(LockerError::NoMember)?;
        let connection = endpoint.dial_mailboxes(hub).await.map_err(|error| match error {
            DialError::OtherVersion(age) => LockerError::OtherVersion(age),
            _ => LockerError::NoAnswer,
        })?;
        let (mut sender, mut receiver) =
            connection.open_stream().await.map_err(|_| LockerError::NoAnswer)?;
        let (motion, locker) = (Motion::default(), LockerId::of(dossier));
        sender.report_to(&motion);
        receiver.report_to(&motion);
        let hints = |keys: &[Key]| keys.iter().take(REFUSED).map(|&key| poster_hint(key)).collect();
        let opening = Opening {
            locker,
            members: hints(&roster.members),
            outsiders: hints(&roster.outsiders),
            is_sure: roster.is_sure,
        };
        let mut session =
            Self { locker, roster, drawers: Vec::new(), connection, sender, receiver, motion };
        session.send_frame(password.0.to_vec()).await?;
        session.send_frame(opening.encode()).await?;
        let Reply::Opened(drawers) = session.receive().await? else {
            return Err(LockerError::Unsound);
        };
        session.drawers = drawers;
        Ok(session)
    }

    pub async fn ask(&mut self, request: &Request) -> Result<Reply, LockerError> {
        self.send(request).await?;
        self.receive().await
    }

    pub async fn send(&mut self, request: &Request) -> Result<(), LockerError> {
        self.send_frame(request.encode()).await
    }

    pub async fn receive(&mut self) -> Result<Reply, LockerError> {
        let frame = self
            .motion
            .unless_stalled(limits::EXHIBIT_STALL, self.receiver.receive(LOCKER_FRAME_BYTES));
        let Some(Ok(Some(frame))) = frame.await else { return Err(LockerError::Interrupted) };
        match Reply::decode(&frame).map_err(|_| LockerError::Unsound)? {
            Reply::Refused(refusal) => Err(refusal.into()),
            reply => Ok(reply),
        }
    }

    /// The member at a place that the hub has named.
    pub fn member(&self, place: u32) -> Option<Key> {
        self.roster.members.get(place as usize).copied()
    }

    async fn send_frame(&mut self, frame: Vec<u8>) -> Result<(), LockerError> {
        self.connection.yield_to_others();
        let sent = self.motion.unless_stalled(limits::EXHIBIT_STALL, self.sender.send(frame)).await;
        sent.and_then(Result::ok).ok_or(LockerError::Interrupted)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.connection.close("no longer needed");
    }
}

impl Peer {
    pub(super) fn locker_roster(&self, dossier: OpId) -> Option<Roster> {
        let summary = self.state().summary(dossier)?;
        Roster::of(&summary)
    }
}
