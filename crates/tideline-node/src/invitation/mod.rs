//! Invitation by one link.
//!
//! An admin sends a [`Link`], which holds a ticket and a secret. The invitee signs a note that proves
//! their key and their knowledge of the secret. They hand it to the admin's peer, or leave it in a
//! slot at a hub. The admin compares fingerprints with them, signs an ordinary grant, and answers
//! with a note of their own. The link itself grants nothing, and it is the admin's peer that makes
//! it expire and work only once.

mod invitee;
mod inviter;
mod link;
mod note;

pub use invitee::Decision;
pub(crate) use inviter::tend_invitations;
pub use inviter::{Checked, Invitation, LinkState};
pub use link::Link;
