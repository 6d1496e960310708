//! After the story: its peers stay up, with their editors side by side.

use std::{
    io::{self, IsTerminal, Write},
    process::{Command, Stdio},
};

use anyhow::Result;
use serde_json::{Value, json};
use tideline_harness::{Laptop, Sandbox};

/// The browsers that can be told where to put a window.
const BROWSERS: [&str; 4] = [
    "chromium",
    "chromium-browser",
    "google-chrome",
    "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome",
];
const WINDOW_WIDTH: usize = 720;

pub fn offer(sandbox: &Sandbox, laptops: &[&Laptop]) -> Result<()> {
    let question = "\nLeave the peers running, and open their editors side by side? [Y/n] ";
    if !io::stdin().is_terminal() || ask(question)?.starts_with(['n', 'N']) {
        return Ok(());
    }
    // Cursors pass only between peers that are connected to each other.
    for pair in laptops.windows(2) {
        pair[0].sync("harbour", pair[1])?;
    }
    for (place, laptop) in laptops.iter().enumerate() {
        let api = laptop.process()?.api();
        api.post::<Value>("/identity", &json!({ "name": laptop.name }))?;
        let entry = laptop.json("open harbour")?;
        let said = |field: &str| entry[field].as_str().unwrap_or_default();
        println!("  {}: {} (code {})", laptop.name, said("editor"), said("code"));
        let address = format!("file://{}", said("page"));
        if !BROWSERS.iter().any(|browser| open_window(sandbox, browser, &address, place)) {
            println!("       (open that in a browser window)");
        }
    }
    ask("Type in one and watch the other. Press Enter here to stop them. ").map(drop)
}

fn open_window(sandbox: &Sandbox, browser: &str, address: &str, place: usize) -> bool {
    let profile = sandbox.path().join(format!("browser-{place}"));
    let mut command = Command::new(browser);
    command.args([
        format!("--app={address}"),
        format!("--user-data-dir={}", profile.display()),
        format!("--window-position={},0", place * WINDOW_WIDTH),
        format!("--window-size={WINDOW_WIDTH},850"),
        "--no-first-run".into(),
    ]);
    let command = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    sandbox.enclose(command).spawn().is_ok()
}

fn ask(question: &str) -> Result<String> {
    print!("{question}");
    io::stdout().flush()?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(answer)
}
