//! Who is in a dossier, what they should know of that, and changing it.
//!
//! A change goes one way: an `intention` becomes a `plan`, whose `consequences` are shown, and which
//! one of the handlers in `acts` then signs. A yes hands back the `outline` of what was shown.

pub(crate) mod acts;
pub(crate) mod admission;
pub(crate) mod alerts;
pub(crate) mod appointees;
#[cfg(test)]
mod board;
pub(crate) mod cards;
pub(crate) mod cautions;
pub(crate) mod charters;
pub(crate) mod consequences;
pub(crate) mod dead_ends;
pub(crate) mod dismissal;
pub(crate) mod droppable;
pub(crate) mod fates;
pub(crate) mod finality;
mod forgotten_votes;
pub(crate) mod history;
pub(crate) mod intention;
pub(crate) mod invitations;
pub(crate) mod names;
pub(crate) mod next_step;
pub(crate) mod order;
pub(crate) mod other_keys;
mod outcome;
pub(crate) mod outline;
pub(crate) mod own_bars;
pub(crate) mod people;
pub(crate) mod plan;
pub(crate) mod quotas;
pub(crate) mod readmission;
pub(crate) mod remedies;
pub(crate) mod replacement;
pub(crate) mod risks;
pub(crate) mod showing;
pub(crate) mod struck_keys;
pub(crate) mod surroundings;
pub(crate) mod turning_down;
pub(crate) mod unordered;
pub(crate) mod unsettled;
pub(crate) mod voice;
pub(crate) mod waivers;
mod whole_person;
pub(crate) mod writing_anyway;

pub use self::{
    acts::{
        Acted, Agreement, Consent, Granted, confirm, contest, grant, preview, propose, repair,
        replace_key, revoke, sign, vote, vote_out,
    },
    alerts::{Alert, Concern},
    cards::{Card, Means, Offer},
    charters::{Charter, Charters, Proposal, Trustees, charters, trustees},
    consequences::{Change, Consequences, Effects, LastSeen, Work},
    dismissal::{Dismissal, Prospect, preview_dismissal},
    droppable::Droppable,
    fates::Fates,
    history::{CharterFate, CharterMention, Deed, DeedKind, Latest, Overruling, permissions},
    intention::{Grant, Intention, Propose, Repair, ReplaceKey, Revoke, Subject, Vote, VoteOut},
    invitations::{
        Approve, Approved, Invite, Invited, JoinRequest, JoinRequests, approve, invite, requests,
    },
    names::{Fingerprint, IdentityCheck, Naming, fingerprint_of, name, preview_name},
    next_step::{NextStep, StepKind},
    people::{KeysOfPerson, Members, People, Profile, WhichRoster, last_seen, members, people},
    risks::Risks,
    turning_down::{Refuse, TurnedDown, Withdraw, refuse, withdraw},
    unordered::UnorderedAct,
    writing_anyway::{WritingAnyway, write_anyway},
};
