//! What a person can ask of their peer, and the local HTTP API that serves it.
//!
//! Each module is one subject: its requests and replies as types, and the handlers that carry them
//! out on a [`Peer`](tideline_node::Peer). Every failure is a [`Problem`], with a cause and a hint.
//! The same [`router`] answers the editor, other programs and the command line, which calls it in
//! its own process when no peer is running. A [`Server`] puts it on loopback, behind a token.
//!
//! Wherever a path has `{dossier}`, that is an id, a unique start of one, or a name. The API
//! describes itself at `/openapi.json`.
//!
//! | Modules | Are |
//! |---|---|
//! | `server`, `lobby`, `guard`, `entry`, `metrics` | The routes, who may use them, and how they are doing |
//! | `dossiers`, `content`, `exhibits`, `permissions`, `history`, `moving`, `network`, `status`, `damage` | The subjects |
//! | `editor` | What only the editor in `web/` needs |
//! | `service`, `lookup`, `sharing`, `terms`, `fingerprint`, `problem` | What every handler works with |

mod caveats;
mod content;
mod damage;
mod deposits;
mod detour;
mod dossiers;
mod editor;
mod entry;
mod exhibits;
mod fingerprint;
mod guard;
mod history;
mod hubs;
pub mod keychain;
mod lobby;
mod lookup;
mod lsof;
mod metrics;
mod moving;
mod network;
mod permissions;
mod problem;
mod queues;
mod reachability;
mod reentry;
mod sealing;
mod server;
mod service;
mod sharing;
mod socket_owner;
mod stamp;
mod status;
mod terms;

pub use content::{
    collisions::{Choose, Collision, Collisions, Unchoose, Wording},
    decoding::Decoded,
    documents::{
        Character, Document, DocumentText, Edit, Import, Imported,
        basis::{Basis, FolderVersion},
        folder::{Exported, FolderFile, FolderImport, FolderImported, FolderOwner},
    },
    excluded::{Excluded, Passage, PassageCount, PassageFilter, Restored},
    misplaced::Misplacement,
    stranded::{StrandedKind, StrandedPassage},
    unfinished::{AcceptUnfinished, Unfinished},
};
pub use damage::{AcceptLoss, Damage};
pub use dossiers::{Created, Identity, NewDossier, Summary};
pub use entry::{Destination, Entry};
pub use exhibits::{
    attaching::Attached,
    backup::{ExhibitsRead, check_bundled_exhibits},
    changes::ExhibitChange,
    contents::Fetched,
    excluded::ExcludedExhibit,
    listing::{Exhibit, Exhibits},
};
pub use guard::Access;
pub use history::{
    bundle,
    transfer::BundleRead,
    verify::{Contribution, HeldVersion, LackedRevocation, ListedExhibit, Omissions, Verified},
    why::{Explanation, Ground},
};
pub use hubs::{ChangeHubs, Hubs, parse_hub};
pub use moving::{
    Follow, Move, MovePreview, Moved,
    settling::{Settled, Settlement},
};
pub use network::{Contact, Contacts, Invitation, Progress, Refreshed, SyncWith, Synced};
pub use permissions::{
    acts::{Acted, Consent, Granted},
    alerts::{Alert, Concern},
    charters::{Charter, Charters, Proposal, Trustees},
    consequences::{Change, Consequences, Effects, LastSeen, Work},
    dismissal::{Dismissal, Prospect},
    droppable::Droppable,
    history::{CharterFate, CharterMention, Deed, DeedKind},
    intention::{Grant, Intention, Propose, Repair, ReplaceKey, Revoke, Subject, Vote, VoteOut},
    invitations::{Approve, Approved, Invite, Invited, JoinRequest, JoinRequests},
    names::{IdentityCheck, Naming},
    next_step::{NextStep, StepKind},
    people::{Members, People, Profile},
    risks::Risks,
    writing_anyway::WritingAnyway,
};
pub use problem::{Kind, Problem};
pub use reachability::{HubStatus, Isolation, IsolationCause};
pub use reentry::BrowserVisits;
pub use sealing::{RecoveryPhrase, Seal, check_passphrase};
pub use server::{Server, description, router};
pub use service::{Service, Signed, spell};
pub use status::{Partner, Review, Status, SyncState};
pub use terms::{
    NameWarning, Person, Removal, Role, Standing, count, excerpt, list, steers_direction,
};

/// What a handler returns.
type Answer<T> = Result<axum::Json<T>, Problem>;
