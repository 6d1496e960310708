//! The settings that name a hub. An address is a password, and evidence holds the whole history. So the
//! id of such a setting covers only a hash of the address, which can then be left out of a file.

use super::{Key, Setting, edit::name};
use crate::{
    Malformed,
    codec::{Put, Reader},
};

/// The tag of [`Setting::Hub`].
pub(super) const LISTING: u8 = 24;
/// The tag of [`Setting::HubOnLink`].
pub(super) const ON_LINK: u8 = 25;

/// All that is signed of a setting that names a hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WithheldHub {
    /// Whether it is about someone's link, rather than the list.
    pub is_on_link: bool,
    /// The hash of the address, which for a link is keyed by its holder.
    pub hash: [u8; 32],
    /// Whether the hub is on that list or link.
    pub is_named: bool,
}

impl Setting {
    /// The address of the hub that it lists or drops, and whether it lists it.
    pub fn hub(&self) -> Option<(&str, bool)> {
        match self {
            Self::Hub(address, is_listed) | Self::ExposedHub(address, is_listed) => {
                Some((address, *is_listed))
            }
            _ => None,
        }
    }

    /// What is left of it without its hub's address, if it names a hub.
    pub fn without_hub(&self) -> Option<WithheldHub> {
        let (is_on_link, hash, &is_named) = match self {
            Self::Hub(address, is_named) | Self::ExposedHub(address, is_named) => {
                (false, blake3::hash(address.as_bytes()), is_named)
            }
            Self::HubOnLink(who, address, is_named)
            | Self::ExposedHubOnLink(who, address, is_named) => {
                (true, blake3::keyed_hash(&who.0, address.as_bytes()), is_named)
            }
            Self::WithheldHub(withheld) => return Some(*withheld),
            _ => return None,
        };
        Some(WithheldHub { is_on_link, hash: hash.into(), is_named })
    }

    pub(super) fn encode_hub(&self, withholds: bool, out: &mut Vec<u8>) {
        let Some(WithheldHub { is_on_link, hash, is_named }) = self.without_hub() else { return };
        out.put_byte(if is_on_link { ON_LINK } else { LISTING });
        out.put_byte(is_named.into());
        match self {
            Self::Hub(address, _) if !withholds => {
                out.put_byte(1);
                out.put_bytes(address.as_bytes());
            }
            Self::HubOnLink(who, address, _) if !withholds => {
                out.put_byte(1);
                out.put(&who.0);
                out.put_bytes(address.as_bytes());
            }
            _ => {
                out.put_byte(0);
                out.put(&hash);
            }
        }
    }

    pub(super) fn decode_hub(tag: u8, from: &mut Reader) -> Result<Self, Malformed> {
        let (is_on_link, is_named, has_address) = (tag == ON_LINK, from.flag()?, from.flag()?);
        Ok(match (has_address, is_on_link) {
            (true, false) => Self::Hub(name(from)?, is_named),
            (true, true) => Self::HubOnLink(Key::decode(from)?, name(from)?, is_named),
            (false, _) => {
                Self::WithheldHub(WithheldHub { is_on_link, hash: from.array()?, is_named })
            }
        })
    }
}
