//! Packs the files of the editor, for `assets.rs` to embed.
//!
//! `make` builds the editor before it runs Cargo. Where nothing has, as under `cargo install`, it is
//! built here, since a program without it would be of no use to most people.

use std::{
    env,
    error::Error,
    fs, io,
    path::{Path, PathBuf},
    process::{Command, ExitCode},
};

use miniz_oxide::deflate::compress_to_vec;

const DEFLATE_LEVEL: u8 = 6;
/// All that the editor is built from, within `web`.
const SOURCES: [&str; 7] = [
    "index.html",
    "package-lock.json",
    "package.json",
    "public",
    "src",
    "tsconfig.json",
    "vite.config.ts",
];

fn main() -> ExitCode {
    match list_editor() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("Tideline's editor could not be built: {error}");
            ExitCode::FAILURE
        }
    }
}

fn list_editor() -> Result<(), Box<dyn Error>> {
    let web = Path::new(&env::var("CARGO_MANIFEST_DIR")?).join("../../web");
    let out = PathBuf::from(env::var("OUT_DIR")?);
    let mut built = web.join("dist");
    println!("cargo::rerun-if-changed={}", built.display());
    if !built.join("index.html").exists() {
        built = build_editor(&web, &out.join("web"))?;
    }
    let mut entries = Vec::new();
    for file in fs::read_dir(built)? {
        let file = file?;
        let packed = out.join(file.file_name()).with_added_extension("deflated");
        fs::write(&packed, compress_to_vec(&fs::read(file.path())?, DEFLATE_LEVEL))?;
        entries.push(format!("({:?}, include_bytes!({packed:?}))", file.file_name()));
    }
    entries.sort();
    Ok(fs::write(out.join("assets.rs"), format!("&[{}]", entries.join(", ")))?)
}

/// Builds a copy, since a build script may write only in its own folder, and says where the result is.
fn build_editor(web: &Path, copy: &Path) -> Result<PathBuf, Box<dyn Error>> {
    if copy.exists() {
        fs::remove_dir_all(copy)?;
    }
    fs::create_dir(copy)?;
    for source in SOURCES {
        println!("cargo::rerun-if-changed={}", web.join(source).display());
        copy_all(&web.join(source), &copy.join(source))?;
    }
    for arguments in ["ci --include=dev --no-audit --no-fund --ignore-scripts", "run build"] {
        let status = Command::new("npm").args(arguments.split(' ')).current_dir(copy).status();
        let status = status.map_err(|error| {
            format!("npm could not be run ({error}). Install Node.js 20.19 or later, with npm.")
        })?;
        if !status.success() {
            let hint = "It needs Node.js 20.19 or later, and the network.";
            return Err(format!("`npm {arguments}` failed. {hint}").into());
        }
    }
    fs::remove_dir_all(copy.join("node_modules"))?;
    Ok(copy.join("dist"))
}

fn copy_all(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy_all(&from.join(&name), &to.join(&name))
    })
}
