//! From a file to readable text, in a process that does nothing else.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use testbed::Opened;
use tideline_lab::output::print_line;

use crate::{rival::Rival, with_automerge::Automerge, with_loro::Loro, with_yrs::Yrs};

pub const TIDELINE: &str = "tideline";

#[derive(Debug, clap::Args)]
pub struct Arguments {
    library: String,
    path: PathBuf,
}

pub fn run(Arguments { library, path }: &Arguments) -> Result<()> {
    print_line(&match library.as_str() {
        Automerge::NAME => open::<Automerge>(path)?,
        Loro::NAME => open::<Loro>(path)?,
        Yrs::NAME => open::<Yrs>(path)?,
        TIDELINE => {
            let load = || testbed::load(path);
            Opened::measure(load, |laptop| testbed::text_of(laptop.dossier()))?.0
        }
        _ => bail!("{library} is not one of the libraries"),
    })
}

fn open<R: Rival>(path: &Path) -> Result<Opened> {
    Ok(Opened::measure(|| R::load(&std::fs::read(path)?), R::text)?.0)
}
