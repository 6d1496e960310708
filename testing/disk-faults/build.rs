//! Compiles the shims, which the library embeds so that nobody has to find them at run time.

use std::{env, error::Error, fs, path::Path};

fn main() -> Result<(), Box<dyn Error>> {
    ["shim", "slow_syncs"].into_iter().try_for_each(compile)
}

fn compile(name: &str) -> Result<(), Box<dyn Error>> {
    let source = format!("shim/{name}.c");
    println!("cargo::rerun-if-changed={source}");
    let library = Path::new(&env::var("OUT_DIR")?).join(name).with_extension("so");
    if env::var("CARGO_CFG_TARGET_OS")? != "linux" {
        return Ok(fs::write(library, [])?);
    }
    let mut compiler = cc::Build::new().opt_level(2).debug(false).try_get_compiler()?.to_command();
    compiler.args(["-shared", "-fPIC", "-pthread", &source, "-o"]).arg(library).arg("-ldl");
    if compiler.status()?.success() { Ok(()) } else { Err("a shim did not compile".into()) }
}
