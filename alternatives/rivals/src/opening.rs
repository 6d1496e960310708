//! From a file to readable text, and on to a first keystroke, in a process that does nothing else.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use testbed::{Laptop, Opened};
use tideline_lab::output::print_line;

use crate::{
    rival::{KEYSTROKE, Rival},
    with_automerge::Automerge,
    with_diamond_types::DiamondTypes,
    with_loro::Loro,
    with_yrs::Yrs,
};

pub const TIDELINE: &str = "tideline";

#[derive(Debug, clap::Args)]
pub struct Arguments {
    library: String,
    path: PathBuf,
}

pub fn run(Arguments { library, path }: &Arguments) -> Result<()> {
    print_line(&match library.as_str() {
        Automerge::NAME => open::<Automerge>(path)?,
        DiamondTypes::NAME => open::<DiamondTypes>(path)?,
        Loro::NAME => open::<Loro>(path)?,
        Yrs::NAME => open::<Yrs>(path)?,
        TIDELINE => open_tideline(path)?,
        _ => bail!("{library} is not one of the libraries"),
    })
}

/// What it takes to read a document, and then to type one character in the middle of it.
fn measure<T>(
    load: impl FnOnce() -> Result<T>,
    read: impl Fn(&T) -> Result<String>,
    type_at: impl FnOnce(&mut T, usize) -> Result<()>,
) -> Result<(Opened, Opened)> {
    let (opened, mut document) = Opened::measure(load, &read)?;
    let length = read(&document)?.chars().count();
    let keystroke = || type_at(&mut document, length / 2);
    let (typed, ()) = Opened::measure(keystroke, |()| Ok(String::new()))?;
    ensure!(read(&document)?.chars().count() == length + 1, "the keystroke was lost");
    Ok((opened, typed))
}

fn open<R: Rival>(path: &Path) -> Result<(Opened, Opened)> {
    measure(|| R::load(&std::fs::read(path)?), R::text, R::type_at)
}

/// Tideline's keystroke is also signed, and written to the disk.
fn open_tideline(path: &Path) -> Result<(Opened, Opened)> {
    let type_at = |laptop: &mut Laptop, position: usize| {
        let root = laptop.dossier().now().documents()[0].root;
        let splice = laptop.dossier().splice(root, position as u32, 0)?;
        Ok(laptop.sign(0, 0, |author| author.replace(&splice, KEYSTROKE).map(drop))?)
    };
    measure(|| testbed::load(path), |laptop| testbed::text_of(laptop.dossier()), type_at)
}
