//! The contenders, by name.

use std::{str::FromStr, sync::Arc};

use anyhow::{Error, Result, bail};
use noq_proto::congestion::{Bbr3Config, ControllerFactory, CubicConfig, NewRenoConfig};

use crate::{shipped, westwood};

/// A controller and its first window, written like `cubic:128` for 128 KiB.
#[derive(Clone)]
pub struct Contender {
    pub name: String,
    pub factory: Arc<dyn ControllerFactory + Send + Sync>,
}

impl FromStr for Contender {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let (kind, kib) = name.split_once(':').unwrap_or((name, "12"));
        let window = kib.parse::<u64>()? << 10;
        let cubic = Arc::new(CubicConfig::default().initial_window(window).clone());
        let mut reno = NewRenoConfig::default();
        reno.initial_window(window);
        let factory: Arc<dyn ControllerFactory + Send + Sync> = match kind {
            "cubic" => cubic,
            "filtered" => Arc::new(shipped::Factory(Arc::new(move || window as u32))),
            "reno" => Arc::new(reno),
            "gentle-reno" => Arc::new(reno.loss_reduction_factor(0.95).clone()),
            "bbr" => Arc::new(Bbr3Config::default().initial_window(window).clone()),
            "westwood" => Arc::new(westwood::Factory),
            _ => bail!("the controllers are cubic, filtered, reno, gentle-reno, bbr and westwood"),
        };
        Ok(Self { name: name.into(), factory })
    }
}
