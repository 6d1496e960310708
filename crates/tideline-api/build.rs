//! Lists the files of the editor, if it has been built, for `editor/assets.rs` to embed.

use std::{env, error::Error, fs, path::Path};

fn main() -> Result<(), Box<dyn Error>> {
    let built = Path::new(&env::var("CARGO_MANIFEST_DIR")?).join("../../web/dist");
    println!("cargo::rerun-if-changed={}", built.display());
    let mut entries = Vec::new();
    for file in fs::read_dir(built).into_iter().flatten() {
        let file = file?;
        entries.push(format!("({:?}, include_bytes!({:?}))", file.file_name(), file.path()));
    }
    entries.sort();
    let list = Path::new(&env::var("OUT_DIR")?).join("assets.rs");
    Ok(fs::write(list, format!("&[{}]", entries.join(", ")))?)
}
