//! What a laptop and a hub say to each other. Nothing here can open a parcel.
//!
//! Each request has a stream of its own: the hub's password, a [`Request`], and then a [`Reply`].
//! A dial has the password as its question, and [`Alarms`] as the answer.

mod alarms;
mod parcel;
mod reply;
mod request;
mod spelling;

pub use alarms::{Alarm, Alarms};
pub use parcel::{Audience, KeyId, MailboxId, Parcel, Wrap, WrappedKey};
pub use reply::{Listed, ListedKey, Page, Refusal, Reply};
pub use request::{Collect, Cursor, PosterHint, Request, Serial, SlotId, poster_hint};
pub use spelling::Spelling;
