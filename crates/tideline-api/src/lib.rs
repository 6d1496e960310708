//! The local HTTP API of a peer, and the editor that it serves.
//!
//! The work is done by [`tideline`]. This crate gives each of its requests a route, and decides who
//! may use them. The same [`router`] answers the editor, other programs and the command line, which
//! calls it in its own process when no peer is running. A [`Server`] puts it on loopback, behind a token.
//!
//! Wherever a path has `{dossier}`, that is an id, a unique start of one, or a name. The API
//! describes itself at `/openapi.json`.
//!
//! | Modules | Are |
//! |---|---|
//! | `routes`, `failure`, `metrics` | The routes, how they fail, and how they are doing |
//! | `autostart` | Starting at login |
//! | `server`, `lobby`, `guard` | The socket, and who may use it |
//! | `assets`, `entry`, `reentry`, `unlocking`, `stamp`, `detour` | The editor's files, and letting a browser in |

#[macro_use]
mod routing;

mod assets;
mod autostart;
#[cfg(test)]
mod description;
mod detour;
mod entry;
mod failure;
mod guard;
mod lobby;
mod metrics;
mod reentry;
mod routes;
mod server;
mod stamp;
mod unlocking;

pub use autostart::Autostart;
pub use entry::{Destination, Entry};
pub use guard::Access;
pub use reentry::BrowserVisits;
pub use server::{Server, router};
pub use tideline::{
    Kind, NameWarning, Person, Problem, Removal, Role, Service, Signed, Standing, backup,
    content::{
        AcceptUnfinished, Basis, Character, Choose, Collision, Collisions, Decoded, Document,
        DocumentText, Edit, Elsewhere, Excluded, Exported, FolderFile, FolderHasher, FolderImport,
        FolderImported, FolderOwner, FolderVersion, Import, Imported, LaterEdits, Misplacement,
        Passage, PassageCount, PassageFilter, Restored, StrandedKind, StrandedPassage, Unchoose,
        Unfinished, Wording, as_exported, file_name_as_text,
    },
    count,
    damage::{AcceptLoss, Damage},
    dossiers::{Created, Identity, NewDossier, Summary},
    editor::{Answer as SuggestionAnswer, Answered, Stint, Suggest, Suggestion, Suggestions},
    excerpt,
    exhibits::{
        Attached, AttachedMany, Branch, ExcludedExhibit, Exhibit, ExhibitChange, Exhibits,
        ExhibitsRead, Fetched, FetchedMany, Heading, HubCopy, Leaving, LeftOut, Selection,
        check_bundled_exhibits,
    },
    history::{
        BundleRead, Contribution, Explanation, Ground, HeldVersion, LackedRevocation,
        ListedExhibit, Omissions, Verified, bundle,
    },
    hubs::{ChangeHubs, Hubs, parse_hub},
    keep_notes, keychain, list,
    moving::{Follow, Move, MovePreview, Moved, Settled, Settlement},
    network::{Contact, Contacts, Invitation, Progress, Refreshed, SyncWith, Synced},
    news::{DossierNews, News},
    people,
    permissions::{
        Acted, Alert, Approve, Approved, Change, Charter, CharterFate, CharterMention, Charters,
        Concern, Consent, Consequences, Deed, DeedKind, Dismissal, Droppable, Effects, Grant,
        Granted, IdentityCheck, Intention, Invite, Invited, JoinRequest, JoinRequests, LastSeen,
        Means, Members, Naming, NextStep, Offer, People, Profile, Proposal, Propose, Prospect,
        Refuse, Repair, ReplaceKey, Revoke, Risks, StepKind, Subject, Trustees, TurnedDown,
        UnorderedAct, Vote, VoteOut, Withdraw, Work, WritingAnyway,
    },
    reachability::{HubStatus, Isolation, IsolationCause},
    sealing::{Assurance, RecoveryPhrase, Seal, check_passphrase},
    search::{Finding, Findings, Unsearched, Within, read_piped},
    spell,
    status::{Partner, Review, Status, SyncState},
    steers_direction,
    vouching::{Listening, StillAMember, Vouched},
};

use failure::Failure;

/// What a route returns.
type Answer<T> = Result<axum::Json<T>, Failure>;

/// The API's description of itself, in OpenAPI's JSON.
pub const DESCRIPTION: &str = include_str!("../openapi.json");
