//! The ways in which a laptop loses touch with its colleagues, and regains it.

use std::time::Instant;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::town::Town;

/// Why a laptop was out of touch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Absence {
    /// It stays awake with its Wi-Fi off, and then rejoins the same router
    Wifi,
    /// Its lid is closed, and opened behind another router
    Lid,
    /// Its lid is closed, and opened in the same place, where it finds its address unchanged
    Sleep,
    /// Its router's line is down. Nothing on the laptop shows when that is over.
    Line,
    /// Its peer is stopped, and started behind another router
    Restart,
    /// Its peer is restarted with the Wi-Fi off, and then it joins another router
    EarlyStart,
    /// Every hub loses power, and is started again. Only a relayed laptop notices.
    HubReturns,
    /// The hubs take turns to lose power, and the clock starts when one does
    HubDies,
}

impl Absence {
    /// Cuts the laptop off, and then lets `diverge` give both sides their work. Returns the moment
    /// at which the clock starts, if that has come already.
    pub fn begin(
        self,
        town: &mut Town,
        diverge: impl FnOnce(&Town) -> Result<()>,
    ) -> Result<Option<Instant>> {
        match self {
            // Had its Wi-Fi gone first, a laptop with a closed lid would have seen that.
            Self::Line | Self::Lid | Self::Sleep if town.has_line() => {
                town.premises.outer.set_online(false)
            }
            Self::Wifi
            | Self::Lid
            | Self::Sleep
            | Self::Line
            | Self::Restart
            | Self::EarlyStart => {
                town.laptop.place.leave()?;
            }
            Self::HubReturns => town.hubs.iter_mut().for_each(|hub| hub.lose_power()),
            Self::HubDies => {
                ensure!(town.hubs.len() > 1, "for a hub to die, at least two must be listed");
                town.hubs.rotate_left(1);
                town.hubs[0].lose_power();
            }
        }
        let began = Instant::now();
        diverge(town)?;
        match self {
            Self::Lid | Self::Sleep => town.laptop.process()?.pause()?,
            Self::Restart => town.laptop.stop()?,
            Self::EarlyStart => {
                town.laptop.stop().and_then(|()| town.laptop.start(&town.sandbox))?
            }
            Self::Wifi | Self::Line | Self::HubReturns | Self::HubDies => {}
        }
        Ok((self == Self::HubDies).then_some(began))
    }

    /// Ends the absence, and returns the moment at which it did.
    pub fn end(self, town: &mut Town) -> Result<Instant> {
        match self {
            Self::Line if town.has_line() => {
                town.premises.outer.set_online(true);
                Ok(Instant::now())
            }
            Self::Wifi | Self::Line => town.laptop.place.join(&town.premises.inner),
            Self::EarlyStart => town.move_laptop(),
            Self::Lid => {
                let joined = town.move_laptop()?;
                town.laptop.process()?.resume().map(|()| joined)
            }
            Self::Sleep => {
                let restored = Self::Line.end(town)?;
                town.laptop.process()?.resume().map(|()| restored)
            }
            Self::Restart => {
                let joined = town.move_laptop()?;
                town.laptop.start(&town.sandbox).map(|()| joined)
            }
            Self::HubReturns | Self::HubDies => {
                let now = Instant::now();
                town.hubs.iter_mut().try_for_each(|hub| hub.start(&town.sandbox)).map(|()| now)
            }
        }
    }
}
