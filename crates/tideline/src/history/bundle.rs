//! The file that carries operations where there is no network. `docs/FORMAT.md` gives its bytes.

use serde::{Deserialize, Serialize};
use tideline_core::{
    Dossier, Key, Malformed, Notice, OpId,
    codec::{Put, Reader},
    graph::{Cut, Name},
};
use tideline_node::Lack;
use utoipa::ToSchema;

pub use crate::content::stranded_backup::StrandedPacks;
use crate::{Kind, Problem, service::Desk};

/// A bundle's first line is this, and then its version.
const MAGIC: &[u8] = b"tideline bundle ";
const VERSION: &[u8] = b"9\n";
/// These are laid out alike. The earlier ones lack some kinds of operation.
const VERSIONS_WITH_EXHIBITS: [&[u8]; 6] = [VERSION, b"8\n", b"7\n", b"6\n", b"5\n", b"4\n"];
/// This version has no exhibits, and so does not say where its history ends.
const VERSION_WITHOUT_EXHIBITS: &[u8] = b"3\n";
/// How many bytes come before the packs: the first line, the id, the extent and the length.
pub const HEAD_BYTES: usize = MAGIC.len() + VERSION.len() + 32 + 1 + 8;

/// How much of a history a bundle says that it holds. This is its maker's word, and is not signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Extent {
    /// All that its maker held.
    Whole,
    /// All but some operations that followed a loss, which its maker had accepted.
    AfterLoss,
    /// What was left of a damaged copy.
    Damaged,
    /// One version, as evidence. Up to 0.4.0, also what somebody else lacked.
    Part,
    /// All that its maker held, who had word of other work that had yet to come.
    Behind,
    /// The part of a first copy with which its maker had chosen to work.
    Half,
    /// All that its maker held, who had been removed and was sent nothing new.
    Stopped,
    /// All that its maker held of a dossier whose work had moved to another.
    Moved,
    /// What somebody else lacked.
    Rest,
}

impl Extent {
    const ALL: [Self; 9] = [
        Self::Whole,
        Self::AfterLoss,
        Self::Damaged,
        Self::Part,
        Self::Behind,
        Self::Half,
        Self::Stopped,
        Self::Moved,
        Self::Rest,
    ];

    /// The work of finding that of a bundle of all that this copy holds now: the gravest that applies.
    pub(crate) fn of(desk: &mut Desk) -> impl FnOnce(&Dossier) -> Self + Send + use<> {
        let (me, lacks, open) = (desk.me(), desk.open.lacks(), &desk.open);
        let (is_damaged, is_complete, has_lost) =
            (open.damage().is_some(), open.is_complete(), open.given_up() > 0);
        let is_barred = open.bars(me);
        move |dossier| {
            let (lacks, permissions) = (lacks(dossier), dossier.permissions());
            if is_damaged {
                Self::Damaged
            } else if !is_complete || lacks.awaited.contains(&Lack::RestOfFirstCopy) {
                Self::Half
            } else if is_barred
                || permissions.roster.role(me).is_none() && permissions.ledger.names(me)
            {
                Self::Stopped
            } else if !lacks.awaited.is_empty() {
                Self::Behind
            } else if dossier.now().sound_pointer().is_some() {
                Self::Moved
            } else if has_lost || lacks.has_given_up {
                Self::AfterLoss
            } else {
                Self::Whole
            }
        }
    }

    /// Whether such a bundle is enough for a first copy.
    pub fn is_complete(self) -> bool {
        !matches!(self, Self::Damaged | Self::Part | Self::Rest | Self::Half)
    }

    /// What its maker must do to get a whole backup, if such a bundle lacks work that nobody chose to
    /// leave out.
    pub fn remedy(self) -> Option<&'static str> {
        match self {
            Self::Whole | Self::AfterLoss | Self::Part | Self::Rest => None,
            Self::Damaged => Some("mend that copy or accept its loss"),
            Self::Behind => Some(
                "let that copy finish syncing (`tideline status` there says what it waits for)",
            ),
            Self::Half => Some("sync that copy directly with a colleague"),
            Self::Stopped => Some("have an admin let its maker back in"),
            Self::Moved => Some("run `tideline follow` to get the new dossier"),
        }
    }

    /// What such a bundle holds, for a sentence that begins "It holds".
    pub fn contents(self) -> &'static str {
        match self {
            Self::Whole => "the whole history",
            Self::AfterLoss => "the history except for work that was lost to damage or given up",
            Self::Damaged => "only part of the history, as the copy that it came from is damaged",
            Self::Part | Self::Rest => "only part of the history",
            Self::Behind => "only part of the history, as the copy that it came from awaits work",
            Self::Half => "only part of the history, as it came from half a first copy",
            Self::Stopped => "the history only until its maker was removed",
            Self::Moved => "the history of a dossier that has moved, and no work in the new one",
        }
    }
}

/// A bundle whose framing is sound. Nothing in it is believed yet.
#[derive(Clone, Debug)]
pub struct Bundle<'a> {
    /// The dossier that it says it is of.
    pub dossier: OpId,
    /// How much of that it says it holds.
    pub extent: Extent,
    /// Its packs.
    pub packs: Vec<&'a [u8]>,
    /// The removals and votes that its maker knew of, with their past. They take effect before any
    /// pack is read, since its text may have been written on word of them.
    pub notices: Vec<Notice>,
    /// The work that its maker was waiting for, each operation with the member who had shown it.
    pub awaited: Vec<(Key, Name)>,
    /// The work that damage has stranded, which can be read and restored but not applied.
    pub stranded: Vec<StrandedPacks>,
}

impl<'a> Bundle<'a> {
    /// Where the exhibits begin in a bundle that starts with these [`HEAD_BYTES`], if it can have any.
    pub fn end_of_history(head: &[u8]) -> Option<u64> {
        after_version_with_exhibits(head.strip_prefix(MAGIC)?)?;
        let length = u64::from_le_bytes(*head.get(..HEAD_BYTES)?.last_chunk()?);
        Some(length.saturating_add(HEAD_BYTES as u64))
    }

    /// Reads the framing of the history. Any exhibits that follow it are left unread.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Problem> {
        let versioned = bytes.strip_prefix(MAGIC).ok_or_else(|| {
            Kind::Invalid.because("that is not a bundle", "`tideline bundle write` makes one")
        })?;
        let (latest, earlier) = (after_version_with_exhibits(versioned), VERSION_WITHOUT_EXHIBITS);
        let body = latest.or(versioned.strip_prefix(earlier)).ok_or_else(|| {
            let is_older = matches!(versioned, [b'1'..=b'2', b'\n', ..]);
            let age = if is_older { "an older" } else { "another" };
            let cause = format!("that bundle is in the format of {age} version of tideline");
            Kind::Invalid.because(cause, "read or verify it with the version that wrote it")
        })?;
        Self::decode_body(Reader::new(body), latest.is_some()).map_err(|error| {
            Kind::Invalid.because(format!("the bundle is damaged: {error}"), "copy it again")
        })
    }

    fn decode_body(mut from: Reader<'a>, has_length: bool) -> Result<Self, Malformed> {
        let dossier = OpId::decode(&mut from)?;
        let extent = Extent::ALL.get(usize::from(from.byte()?));
        let extent = *extent.ok_or(Malformed::Unknown("extent"))?;
        if has_length {
            let length = usize::try_from(u64::from_le_bytes(from.array()?)).unwrap_or(usize::MAX);
            from = Reader::new(from.take(length)?);
        }
        let packs = from.list(usize::MAX, "the packs", |from| from.bytes(usize::MAX, "a pack"))?;
        let notices = match from.rest().is_empty() {
            true => Vec::new(),
            false => from.list(usize::MAX, "the notices", Notice::decode)?,
        };
        let shown =
            |from: &mut Reader| Ok::<_, Malformed>((Key::decode(from)?, Name::decode(from)?));
        let awaited = match from.rest().is_empty() {
            true => Vec::new(),
            false => from.list(usize::MAX, "the awaited work", shown)?,
        };
        let stranded = match from.rest().is_empty() {
            true => Vec::new(),
            false => from.list(usize::MAX, "the stranded work", StrandedPacks::decode)?,
        };
        from.finish()?;
        if !stranded.iter().all(|it| it.is_sound(dossier)) {
            return Err(Malformed::Invalid(
                "its stranded work must be signed by whoever carried it",
            ));
        }
        Ok(Self { dossier, extent, packs, notices, awaited, stranded })
    }

    /// The bytes of the file, to which exhibits can be appended.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [MAGIC, VERSION, &self.dossier.0, &[self.extent as u8], &[0; 8]].concat();
        bytes.put_list(&self.packs, |pack, bytes| bytes.put_bytes(pack));
        let has_more = !self.awaited.is_empty() || !self.stranded.is_empty();
        if !self.notices.is_empty() || has_more {
            bytes.put_list(&self.notices, Notice::encode);
        }
        if has_more {
            bytes.put_list(&self.awaited, |(by, name), bytes| {
                bytes.put(&by.0);
                name.encode(bytes);
            });
        }
        if !self.stranded.is_empty() {
            bytes.put_list(&self.stranded, StrandedPacks::encode);
        }
        let length = (bytes.len() - HEAD_BYTES) as u64;
        bytes[HEAD_BYTES - 8..HEAD_BYTES].copy_from_slice(&length.to_le_bytes());
        bytes
    }
}

/// A bundle of what is in `want` and not in `have`.
pub(crate) fn between(
    dossier: &Dossier,
    have: Cut,
    want: &Cut,
    extent: Extent,
    awaited: Vec<(Key, Name)>,
) -> Result<Vec<u8>, Problem> {
    let is_present = want.covers(&dossier.graph().whole()) || extent == Extent::Damaged;
    pack(dossier, have, want, extent, is_present, awaited)
}

/// Whether a bundle is of a version that may hold removals in its packs, and not list them as notices.
pub(crate) fn may_lack_notices(bytes: &[u8]) -> bool {
    matches!(bytes.strip_prefix(MAGIC), Some([b'3'..=b'5', b'\n', ..]))
}

/// Word of the removals that `packs` would bring to `copy`. Those that cannot be applied bring none.
pub(crate) fn notices_within(mut copy: Dossier, packs: &[&[u8]]) -> Vec<Notice> {
    packs.iter().for_each(|pack| _ = copy.receive(pack));
    let permissions = copy.permissions();
    let entries = permissions.with_past(permissions.urgent(), |_| false);
    entries.into_iter().filter_map(|entry| permissions.notice(entry)).collect()
}

/// A bundle of one version for outsiders. It has no word of any removal that the version lacks.
pub(crate) fn of_version(dossier: &Dossier, version: &Cut) -> Result<Vec<u8>, Problem> {
    pack(dossier, Cut::default(), version, Extent::Part, false, Vec::new())
}

fn pack(
    dossier: &Dossier,
    mut have: Cut,
    want: &Cut,
    extent: Extent,
    has_all_notices: bool,
    awaited: Vec<(Key, Name)>,
) -> Result<Vec<u8>, Problem> {
    let (graph, permissions) = (dossier.graph(), dossier.permissions());
    let is_held = |entry| permissions.op_of(entry).is_some_and(|op| have.contains(graph, op));
    let mut urgent = permissions.urgent();
    urgent.retain(|&it| {
        has_all_notices || permissions.op_of(it).is_some_and(|op| want.contains(graph, op))
    });
    let entries = permissions.with_past(urgent, is_held);
    let notices = entries.into_iter().filter_map(|entry| permissions.notice(entry)).collect();
    let mut packs = Vec::new();
    for stage in graph.stages_through_forks(&have, want) {
        packs.extend(graph.packs(&mut have, &stage)?);
    }
    let packs = packs.iter().map(Vec::as_slice).collect();
    Ok(Bundle { dossier: dossier.id(), extent, packs, notices, awaited, stranded: Vec::new() }
        .encode())
}

fn after_version_with_exhibits(versioned: &[u8]) -> Option<&[u8]> {
    VERSIONS_WITH_EXHIBITS.iter().find_map(|version| versioned.strip_prefix(*version))
}
