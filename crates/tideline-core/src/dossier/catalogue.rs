//! An index of the edits that are not text. It records no verdicts, so none can go stale.

use imbl::{OrdMap, OrdSet};

use crate::{
    Digest, Edit, ExhibitFact, Key, Op, OpId, Role, Setting,
    graph::{Effect, Graph},
    paged::Paged,
};

/// Something that has one value at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Title,
    Unfinished(Key),
    PersonName(Key),
    KeyCard(Key),
    DocumentName(Op),
    DocumentDeleted(Op),
    Resolved(Op),
    /// A digest of the hub's address.
    Hub([u8; 32]),
    /// A digest of the person and the hub's address.
    HubOnLink([u8; 32]),
    MovedTo,
    MovedFrom,
    /// A digest of the person and the revocation.
    Waived([u8; 32]),
    RemovalLost(Key),
    GivenUp(OpId),
    /// Each record is read by itself, so one value in force means nothing here.
    Transcribed,
    /// The id of the attachment. What is shown of it is decided fact by fact.
    Exhibit(Digest),
    OfExhibit(ExhibitFact, Digest),
    /// A digest of the version's name.
    Version([u8; 32]),
    Remark(Op),
    ClaimedAuthor(Op),
}

impl Subject {
    pub fn of(setting: &Setting) -> Self {
        match *setting {
            Setting::Title(_) => Self::Title,
            Setting::Unfinished(who, _) => Self::Unfinished(who),
            Setting::PersonName(who, _) => Self::PersonName(who),
            Setting::KeyCard(ref card) => Self::KeyCard(card.keys()[0]),
            Setting::DocumentName(document, _) => Self::DocumentName(document),
            Setting::DocumentDeleted(document, _) => Self::DocumentDeleted(document),
            Setting::Resolved(comment, _) => Self::Resolved(comment),
            Setting::WithheldHub(hub) if hub.is_on_link => Self::HubOnLink(hub.hash),
            Setting::WithheldHub(hub) => Self::Hub(hub.hash),
            Setting::Hub(ref address, _) | Setting::ExposedHub(ref address, _) => {
                Self::Hub(blake3::hash(address.as_bytes()).into())
            }
            Setting::HubOnLink(who, ref address, _)
            | Setting::ExposedHubOnLink(who, ref address, _) => {
                Self::HubOnLink(blake3::keyed_hash(&who.0, address.as_bytes()).into())
            }
            Setting::Version(ref name, _) | Setting::ProvenVersion(ref name) => {
                Self::Version(blake3::hash(name.as_bytes()).into())
            }
            Setting::Remark(remark, _) => Self::Remark(remark),
            Setting::ClaimedAuthor(remark, _) => Self::ClaimedAuthor(remark),
            Setting::MovedTo(_) => Self::MovedTo,
            Setting::MovedFrom(_) => Self::MovedFrom,
            Setting::Waived(who, id) => Self::Waived(blake3::hash(&[who.0, id.0].concat()).into()),
            Setting::RemovalLost(who, _) => Self::RemovalLost(who),
            Setting::GivenUp(id) => Self::GivenUp(id),
            Setting::Transcribed(_) => Self::Transcribed,
            Setting::Exhibit { ref attachment, .. } => Self::Exhibit(attachment.id()),
        }
    }
}

/// A setting, format or reply, ordered by how long a chain of its kind leads to it and then by id. That
/// respects what each author had seen, and is the same on every replica.
pub(super) type Succession = (u32, OpId, Op);

/// Comes before every [`Succession`].
pub(super) const EARLIEST: Succession = (0, OpId([0; 32]), Op(0));
/// Comes after every [`Succession`].
pub(super) const LATEST: Succession = (u32::MAX, OpId([u8::MAX; 32]), Op(u32::MAX));

/// Whether an operation is indexed by what it says, and so is read again when a snapshot is loaded or a
/// past version is shown. Every kind is listed, so that a new one cannot be forgotten. Snapshots hold
/// the answers, so a change here needs a new version of those.
pub(super) fn is_notable(effect: &Effect) -> bool {
    match effect {
        Effect::NewDocument { .. } | Effect::Permission { .. } => true,
        Effect::Typed { .. } | Effect::Pasted { .. } | Effect::Erased { .. } => false,
        Effect::Edit(edit) => match edit {
            Edit::NewDocument { .. }
            | Edit::Comment { .. }
            | Edit::Reply { .. }
            | Edit::Set { .. }
            | Edit::Suggest(_)
            | Edit::Answer(_)
            | Edit::Rely(_)
            | Edit::Format(_) => true,
            // A snapshot holds the text and the index of collisions whole.
            Edit::Insert { .. }
            | Edit::Delete { .. }
            | Edit::Seen { .. }
            | Edit::Mark { .. }
            | Edit::Choose { .. }
            | Edit::Moved(_)
            | Edit::Restored(_)
            | Edit::MovedLines(_)
            | Edit::Claim(_) => false,
        },
    }
}

/// Each list is in order of arrival.
#[derive(Clone, Debug, Default)]
pub(super) struct Catalogue {
    pub documents: Paged<Op>,
    pub comments: Paged<Op>,
    pub settings: Paged<Op>,
    /// Those of the settings that [need an admin](Setting::needs_admin).
    pub admin_settings: Paged<Op>,
    pub formats: Paged<Op>,
    /// The suggestions, their answers, and the reliances on those.
    pub reviewing: Paged<Op>,
    /// The id of the first wording of each suggestion.
    originals: OrdMap<Op, OpId>,
    /// The documents, the comments, and the first wordings of suggestions.
    pub by_id: OrdMap<OpId, Op>,
    /// Each reply, after the comment that began its thread.
    replies: OrdSet<(Op, Succession)>,
    /// For each setting, format, reply and rewording: the first operation of its chain, and its distance from that.
    chains: OrdMap<Op, (Op, u32)>,
}

impl Catalogue {
    /// Indexes an operation, and says whether it can change the documents listed, a name, a comment or a suggestion.
    pub fn take_in(&mut self, graph: &Graph, op: Op, effect: &Effect) -> bool {
        match effect {
            Effect::NewDocument { .. } => {
                self.documents.push(op);
                self.by_id.insert(graph.id(op), op);
            }
            Effect::Edit(Edit::Comment { .. }) => {
                self.comments.push(op);
                self.by_id.insert(graph.id(op), op);
            }
            Effect::Edit(Edit::Reply { to, .. }) => {
                let comment = self.chain(op, *to);
                self.replies.insert((comment, self.succession(graph, op)));
            }
            Effect::Edit(Edit::Set { setting, replaces }) => {
                if let Some(earlier) = *replaces {
                    self.chain(op, earlier);
                }
                if setting.needs_admin() {
                    // Only a seat that an edit holds can cover it, whatever arrives before or after.
                    let seats = graph.ledger().seats_of(graph.author(op)).iter();
                    let mut as_admin = seats.filter(|seat| seat.role == Role::Admin);
                    if !as_admin.any(|seat| graph.has_claimed(Some(op), graph.op_of(seat.grant))) {
                        return false;
                    }
                    self.admin_settings.push(op);
                }
                self.settings.push(op);
            }
            Effect::Edit(Edit::Format(format)) => {
                if let Some(earlier) = format.replaces {
                    self.chain(op, earlier);
                }
                self.formats.push(op);
                return false;
            }
            Effect::Edit(Edit::Suggest(suggested)) => {
                match suggested.replaces {
                    Some(earlier) => _ = self.chain(op, earlier),
                    None => {
                        self.originals.insert(op, graph.id(op));
                        self.by_id.insert(graph.id(op), op);
                    }
                }
                self.reviewing.push(op);
            }
            Effect::Edit(Edit::Answer(_) | Edit::Rely(_)) => self.reviewing.push(op),
            _ => return false,
        }
        true
    }

    /// The replies to a comment, in order.
    pub fn replies(&self, comment: Op) -> impl Iterator<Item = Op> {
        self.replies.range((comment, EARLIEST)..=(comment, LATEST)).map(|&(_, (.., reply))| reply)
    }

    /// The place of a setting or reply among the others of its subject or thread.
    pub fn succession(&self, graph: &Graph, op: Op) -> Succession {
        (self.chains.get(&op).map_or(0, |&(_, distance)| distance), graph.id(op), op)
    }

    /// The operation with which the chain of `op` begins.
    pub fn first_of_chain(&self, op: Op) -> Op {
        self.chains.get(&op).map_or(op, |&(first, _)| first)
    }

    /// The id of the first wording of a suggestion, which the graph might have to read from the disk.
    pub fn id_of_wording(&self, original: Op) -> OpId {
        self.originals.get(&original).copied().unwrap_or(EARLIEST.1)
    }

    /// Records that `op` follows `earlier`, and returns the first operation of their chain.
    fn chain(&mut self, op: Op, earlier: Op) -> Op {
        let (first, distance) = self.chains.get(&earlier).copied().unwrap_or((earlier, 0));
        self.chains.insert(op, (first, distance + 1));
        first
    }
}
