//! Starting at login, and a hub as a service. The settings are the tests' own, and never the machine's.

use std::{
    fs,
    net::TcpStream,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tideline_harness::{Sandbox, process};
use tideline_store::Home;

/// Stands in for systemd: it notes what it is asked, and runs the unit's command.
const SERVICE_MANAGER: &str = r#"
mkdir -p units bin state programs
mount -t tmpfs none /run
mkdir -p /run/systemd/system
mount --bind units /etc/systemd/system
mount --bind programs /usr/local/bin
mount --bind state /var/lib
cat >bin/systemctl <<'END'
#!/bin/sh
echo "$1" >>asked
if [ "$1" = restart ]; then $(sed -n 's/^ExecStart=//p' /etc/systemd/system/$2) >journal 2>&1 & fi
END
printf '#!/bin/sh\ntouch journal; cat journal\n' >bin/journalctl
chmod +x bin/*
PATH=$PWD/bin:$PATH exec "$@"
"#;

/// A command of a user whose settings are in the sandbox.
fn as_user(sandbox: &Sandbox, program: impl AsRef<Path>) -> Command {
    let mut command = Command::new(program.as_ref());
    command.env("XDG_CONFIG_HOME", sandbox.path()).env("TMPDIR", sandbox.path());
    command.env("PATH", format!("{}:/usr/bin:/bin", sandbox.path().display()));
    sandbox.enclose(&mut command).stdin(Stdio::null());
    command
}

fn ask(sandbox: &Sandbox, home: &Path, line: &str) -> Result<Value> {
    let mut command = as_user(sandbox, process::program()?);
    let output = command.arg("--home").arg(home).arg("--json").args(line.split(' ')).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn entries(sandbox: &Sandbox) -> Result<Vec<PathBuf>> {
    fs::read_dir(sandbox.path().join("autostart"))?.map(|it| Ok(it?.path())).collect()
}

/// Turns a home's start at login on, and runs the entry as a desktop does. Whatever is opened is written down.
fn log_in(sandbox: &Sandbox, home: &Path, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    let api = sandbox.lasting_address()?;
    ask(sandbox, home, &format!("autostart on --listen 127.0.0.1:0 --no-discovery --api {api}"))?;
    meanwhile()?;
    run_entry(sandbox)
}

fn run_entry(sandbox: &Sandbox) -> Result<()> {
    let script = r#"printf '#!/bin/sh\necho "$1" >"$TMPDIR/opened"\n' >xdg-open && chmod +x xdg-open && gio launch "$0""#;
    let mut desktop = as_user(sandbox, "sh");
    desktop.args(["-c", script]).arg(&entries(sandbox)?[0]).current_dir(sandbox.path());
    ensure!(
        desktop.stdout(Stdio::null()).stderr(Stdio::null()).status()?.success(),
        "it needs gio"
    );
    Ok(())
}

fn eventually<T>(look: impl Fn() -> Option<T>) -> Result<T> {
    let looks = (0..3000).find_map(|_| {
        sleep(Duration::from_millis(20));
        look()
    });
    looks.context("it never happened")
}

#[test]
fn a_login_starts_the_peer_of_that_very_home_once_its_volume_is_open_and_shows_nothing()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let [home, closed] = [r#"Dee's 100% "$own" \home"#, "closed"].map(|it| sandbox.path().join(it));
    let key = ask(&sandbox, &home, "id")?["key"].clone();
    log_in(&sandbox, &home, || Ok(fs::rename(&home, &closed)?))?;
    // This is time enough for it to make another home, if it were going to.
    sleep(Duration::from_millis(500));
    assert!(!home.exists());

    fs::rename(&closed, &home)?;
    eventually(|| ask(&sandbox, &home, "open").ok())?;
    assert_eq!(ask(&sandbox, &home, "id")?["key"], key);
    assert!(!sandbox.path().join("opened").exists());
    Ok(())
}

#[test]
fn a_login_starts_a_program_whose_own_path_needs_escaping() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [home, program] = ["home", r"100% a=b\tideline"].map(|it| sandbox.path().join(it));
    // A file that this process had open for writing could still be busy in another test's child.
    ensure!(Command::new("cp").arg(process::program()?).arg(&program).status()?.success());
    let api = sandbox.lasting_address()?;
    let line = format!("autostart on --listen 127.0.0.1:0 --no-discovery --api {api}");
    let mut switch = as_user(&sandbox, &program);
    ensure!(switch.arg("--home").arg(&home).args(line.split(' ')).output()?.status.success());
    run_entry(&sandbox)?;
    eventually(|| TcpStream::connect(api).ok()).map(drop)
}

#[test]
fn at_login_a_sealed_home_asks_for_its_passphrase_in_the_browser() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let home = sandbox.path().join("home");
    Home::open(&home)?.seal("four quite unrelated words")?;
    log_in(&sandbox, &home, || Ok(()))?;
    let opened =
        || fs::read_to_string(sandbox.path().join("opened")).ok().filter(|it| !it.is_empty());
    assert!(eventually(opened)?.starts_with("http://127.0.0.1:"));
    Ok(())
}

#[test]
fn each_home_has_its_own_switch_which_follows_the_desktops_settings() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [home, other] = ["home", "other"].map(|it| sandbox.path().join(it));
    let is_on = |home: &Path, line| anyhow::Ok(ask(&sandbox, home, line)?["is_on"] == true);
    assert!(!is_on(&home, "autostart")? && is_on(&home, "autostart on")?);
    assert!(is_on(&home.join("../home"), "autostart")? && !is_on(&other, "autostart")?);

    let entry = &entries(&sandbox)?[0];
    fs::write(entry, fs::read_to_string(entry)? + "Hidden=true\n")?;
    assert!(!is_on(&home, "autostart")? && is_on(&home, "autostart on")?);
    assert!(!is_on(&other, "autostart off")? && is_on(&home, "autostart")?);
    assert!(!is_on(&home, "autostart off")? && entries(&sandbox)?.is_empty());
    Ok(())
}

#[test]
fn one_command_installs_a_hub_as_a_service_and_says_where_it_is() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let has_mounts = Command::new("unshare").args(["--mount", "true"]).status()?.success();
    if !has_mounts || !Path::new("/etc/systemd/system").is_dir() {
        ensure!(std::env::var_os("CI").is_none(), "it needs root");
        eprintln!("skipped: it needs root");
        return Ok(());
    }
    let listen = sandbox.lasting_address()?.to_string();
    let mut install = as_user(&sandbox, "unshare");
    install.args(["--mount", "sh", "-ec", SERVICE_MANAGER, "sh"]).arg(process::program()?);
    install.args(["--json", "hub", "--install", "--listen", &listen, "--metrics", "127.0.0.1:0"]);
    let output = install.current_dir(sandbox.path()).env_remove("TIDELINE_HOME").output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    assert_eq!(serde_json::from_slice::<Value>(&output.stdout)?["listen"], listen);
    let read = |name| fs::read_to_string(sandbox.path().join(name));
    assert!(read("asked")?.starts_with("daemon-reload\nenable\nrestart\n"));
    assert!(read("units/tideline-hub.service")?.contains("ExecStart=/usr/local/bin/tideline "));
    assert!(sandbox.path().join("state/tideline-hub/key").exists());
    Ok(())
}
