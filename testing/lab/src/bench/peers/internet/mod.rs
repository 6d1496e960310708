//! Real peers and hubs in network namespaces, behind real routers.

mod hub;
mod member;
mod network;
mod template;

pub use hub::Hub;
pub use member::Member;
pub use network::{Network, Place, Premises, address_book};
pub use template::Template;
