//! Compiles the shim, which the library embeds so that nobody has to find it at run time.

use std::{env, error::Error, fs, path::Path};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=shim/shim.c");
    let library = Path::new(&env::var("OUT_DIR")?).join("shim.so");
    if env::var("CARGO_CFG_TARGET_OS")? != "linux" {
        return Ok(fs::write(library, [])?);
    }
    let mut compiler = cc::Build::new().opt_level(2).debug(false).try_get_compiler()?.to_command();
    compiler.args(["-shared", "-fPIC", "-pthread", "shim/shim.c", "-o"]).arg(library).arg("-ldl");
    if compiler.status()?.success() { Ok(()) } else { Err("the shim did not compile".into()) }
}
