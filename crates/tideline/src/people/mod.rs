//! What belongs to a person or to her cooperative, and not to one dossier.
//!
//! 1. Every grant, vote and charter follows a person's yes. No clerk or office can seat anyone.
//! 2. Cards and strikes never decide who is served or what counts. Each dossier's roster alone does.
//! 3. A steward revokes only the very key that is struck.
//! 4. No home keeps another device's secret.
//!
//! | Modules | Are |
//! |---|---|
//! | `enquiries` | What peers ask each other |
//! | `sources`, `fetching`, `following`, `recovery` | Where a person's dossiers come from |
//! | `devices`, `device_phrase`, `linking`, `loss` | Her computers |
//! | `staff`, `onboarding` | Letting many people in |
//! | `strikes`, `steward`, `cooperative` | Removing keys that have been struck |
//! | `office`, `rolls`, `reporting`, `muster`, `offboarding`, `audit` | Saying where that has been done |

mod audit;
mod cooperative;
mod device_phrase;
mod devices;
mod enquiries;
mod fetching;
mod following;
mod linking;
mod loss;
mod muster;
mod offboarding;
mod office;
mod onboarding;
mod recovery;
mod reporting;
mod rolls;
mod sources;
mod staff;
mod steward;
mod strikes;

use std::{collections::BTreeMap, sync::Mutex};

use tideline_core::Key;
use tideline_store::{Home, record};
use tokio::sync::watch;

pub use self::{
    audit::{Audit, AuditFilter, AuditedSeat, audit},
    cooperative::{ChangeStewardship, Stewardship, change_stewardship, stewardship},
    devices::{Device, DeviceSetup, Devices, SetUpDevices, devices, set_up_devices},
    fetching::{JoinAll, JoinedAll, NotJoined, join_all},
    linking::Homecoming,
    loss::{LoseDevice, LostDevice, LostFrom, lose_device},
    muster::Steward,
    offboarding::{Offboard, Offboarded, offboard},
    office::{BecomeOffice, OfficeOpened, become_office},
    onboarding::{AdmitCard, Newcomer, Onboard, Onboarded, Placed, Skipped, admit_card, onboard},
    recovery::{Recover, recover},
    rolls::{Receipt, SeatState},
    sources::{DossierOffer, OfferAnswer, Offers, Source, answer_offers, ask_sources, offers},
};
use crate::{Problem, Service, kept::Kept};

/// What a peer's requests and tasks share about these.
pub(crate) struct Affairs {
    sources: Kept<sources::Sources>,
    card: Kept<devices::OwnCard>,
    strikes: Kept<strikes::Strikes>,
    cooperative: Kept<cooperative::Cooperative>,
    office: Kept<office::Office>,
    /// Tells of a change to any of those.
    changes: watch::Sender<()>,
    /// What each source last said. It is never saved.
    heard: Mutex<BTreeMap<Key, sources::Heard>>,
    archive: office::Archive,
    /// Nothing waits for a change to it.
    muster: Kept<muster::Muster>,
}

impl Affairs {
    pub fn new(home: &Home) -> Self {
        let changes = watch::Sender::new(());
        Self {
            sources: Kept::new(home, record::SOURCES, &changes),
            card: Kept::new(home, record::KEY_CARD, &changes),
            strikes: Kept::new(home, record::STRIKES, &changes),
            cooperative: Kept::new(home, record::COOPERATIVE, &changes),
            office: Kept::new(home, record::OFFICE, &changes),
            changes,
            heard: Mutex::default(),
            archive: office::Archive::default(),
            muster: Kept::new(home, record::MUSTER, &watch::Sender::new(())),
        }
    }

    /// A sentence for each of those that the disk has lost, and that only the user can give again.
    pub fn losses(&self) -> Vec<String> {
        let all = [
            (
                self.strikes.is_lost(),
                "its reports of lost keys",
                "Report again any lost computer that is still a member",
            ),
            (
                self.cooperative.is_lost(),
                "its settings as a steward",
                "Run `tideline steward` again, with any dossiers that were unlisted",
            ),
            (self.office.is_lost(), "its settings as an office", "Run `tideline office` again"),
            (self.card.is_lost(), "your card", "Run `tideline join --all` again"),
            (
                self.sources.is_lost(),
                "the list of those who offer you dossiers",
                "Run `tideline join --all` again",
            ),
        ];
        let sentence = |(_, what, step)| {
            format!(
                "This computer's disk has lost {what}. {step}. Then `tideline accept-loss` ends this notice."
            )
        };
        all.into_iter().filter(|it| it.0).map(sentence).collect()
    }

    /// Goes on without those.
    pub async fn accept_losses(&self) -> Result<(), Problem> {
        self.strikes.accept_loss().await?;
        self.cooperative.accept_loss().await?;
        self.office.accept_loss().await?;
        self.card.accept_loss().await?;
        self.sources.accept_loss().await
    }
}

/// Waits for a change to these affairs, or to the people of any dossier.
struct Changes([watch::Receiver<()>; 2]);

impl Changes {
    async fn next(&mut self) {
        let [affairs, rosters] = &mut self.0;
        tokio::select! {
            _ = affairs.changed() => {}
            _ = rosters.changed() => {}
        }
        // Others may be about to follow, and are dealt with together.
        tokio::time::sleep(enquiries::SETTLING).await;
        self.0.iter_mut().for_each(watch::Receiver::mark_unchanged);
    }
}

impl Service {
    /// Answers other peers' enquiries and makes its own, until this peer shuts down.
    pub(crate) fn tend_affairs(&self) {
        self.update_welcome();
        let (service, enquiries) = (self.clone(), self.peer.enquiries());
        tokio::spawn(async move {
            tokio::select! {
                () = service.peer.went_offline() => {}
                () = service.answer_enquiries(enquiries) => {}
                never = service.follow_sources() => match never {},
                never = service.keep_stewarding() => match never {},
                never = service.keep_telling_of_losses() => match never {},
                never = service.keep_reporting() => match never {},
            }
        });
    }

    /// Says who may ask questions though no dossier here names them: the user's own devices and offices, and
    /// at an office its staff and clerks.
    fn update_welcome(&self) {
        let (office, cooperative) = (self.affairs.office.get(), self.affairs.cooperative.get());
        let offices = cooperative.own_offices().map(|it| it.key());
        let devices = self.own_card().into_iter().flat_map(|card| card.keys().to_vec());
        self.peer.welcome(office.callers().chain(offices).chain(devices).collect());
    }

    fn changes(&self) -> Changes {
        Changes([self.affairs.changes.subscribe(), self.peer.watch_rosters()])
    }
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
