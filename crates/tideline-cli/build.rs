//! Gives the program's main thread as much stack on Windows as it has elsewhere.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("TARGET").is_ok_and(|it| it.ends_with("windows-gnu")) {
        println!("cargo::rustc-link-arg-bins=-Wl,--stack,8388608");
    }
}
