//! A home that is sealed under a real Secret Service: GNOME's, on a bus of the test's own.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    path::PathBuf,
    process::{Child, Command, Output, Stdio},
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tideline_harness::{Laptop, Sandbox};
use tideline_store::Home;

use crate::{founder, sealing::any_file_holds};

/// A bus that starts no service by itself.
const BUS: &str = r#"<busconfig><listen>unix:tmpdir=/tmp</listen><policy context="default">
    <allow send_destination="*"/><allow receive_sender="*"/><allow own="*"/></policy></busconfig>"#;

/// A desktop session with an unlocked keychain. Dropping it logs out.
struct Login {
    bus: String,
    daemons: Vec<Child>,
}

impl Login {
    /// Logs in as the user whose keychain is in `folder`.
    fn start(sandbox: &Sandbox, folder: &str) -> Result<Self> {
        let folder: PathBuf = sandbox.path().join(folder);
        fs::create_dir_all(&folder)?;
        fs::write(folder.join("bus.conf"), BUS)?;
        let mut bus = Command::new("dbus-daemon");
        bus.args(["--print-address", "--config-file=bus.conf"]).current_dir(&folder);
        let mut bus = sandbox.enclose(&mut bus).stdout(Stdio::piped()).spawn()?;
        let address = BufReader::new(bus.stdout.take().context("no output")?).lines().next();
        let mut login = Self { bus: address.context("no address")??, daemons: vec![bus] };

        let mut keychain = Command::new("gnome-keyring-daemon");
        keychain.args(["--foreground", "--unlock", "--components=secrets"]);
        keychain.env("DBUS_SESSION_BUS_ADDRESS", &login.bus);
        keychain.envs(["HOME", "XDG_DATA_HOME", "XDG_RUNTIME_DIR"].map(|name| (name, &folder)));
        keychain.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut keychain = sandbox.enclose(&mut keychain).spawn()?;
        keychain.stdin.take().context("no input")?.write_all(b"the login's password")?;
        login.daemons.push(keychain);
        let is_ready = (0..600).any(|_| {
            sleep(Duration::from_millis(50));
            login.has_keychain()
        });
        ensure!(is_ready, "the keychain did not start");
        Ok(login)
    }

    fn has_keychain(&self) -> bool {
        let mut ping = Command::new("dbus-send");
        ping.env("DBUS_SESSION_BUS_ADDRESS", &self.bus).args(["--print-reply", "--session"]);
        ping.args(["--dest=org.freedesktop.secrets", "/", "org.freedesktop.DBus.Peer.Ping"]);
        ping.output().is_ok_and(|output| output.status.success())
    }
}

impl Drop for Login {
    fn drop(&mut self) {
        for daemon in &mut self.daemons {
            _ = daemon.kill().and_then(|()| daemon.wait());
        }
    }
}

/// What a command prints on a bus, or else its complaint.
fn run_on(bus: &str, laptop: &Laptop, line: &str) -> Result<Result<String, String>> {
    let Output { status, stdout, stderr } =
        laptop.command(line)?.env("DBUS_SESSION_BUS_ADDRESS", bus).output()?;
    Ok(if status.success() {
        Ok(String::from_utf8(stdout)?)
    } else {
        Err(String::from_utf8(stderr)?)
    })
}

/// Whether a test must be skipped for want of the daemon. In CI that is a failure.
fn lacks_daemon() -> Result<bool> {
    let is_absent = Command::new("gnome-keyring-daemon").arg("--version").output().is_err();
    if is_absent {
        ensure!(std::env::var_os("CI").is_none(), "gnome-keyring-daemon is not installed");
        eprintln!("skipped: gnome-keyring-daemon is not installed");
    }
    Ok(is_absent)
}

#[test]
fn a_replaced_key_opens_in_the_same_way_as_the_home_around_it() -> Result<()> {
    if lacks_daemon()? {
        return Ok(());
    }
    let sandbox = Sandbox::new()?;
    let (dee, login) = (Laptop::new(&sandbox, "Dee")?, Login::start(&sandbox, "her login")?);
    let aside =
        Home::open(dee.home())?.recover([7; 32], None, None)?.context("no key was replaced")?;
    let opens = |options: &[&str]| {
        let mut id = Command::new(dee.command("id")?.get_program());
        id.arg("--home").arg(&aside).args(options).arg("id").current_dir(sandbox.path());
        let shown = id.env("DBUS_SESSION_BUS_ADDRESS", &login.bus).output()?.stdout;
        anyhow::Ok(String::from_utf8(shown)?.contains(&dee.key))
    };
    assert!(run_on(&login.bus, &dee, "seal --keychain")?.is_ok());
    assert!(Home::open(&aside)?.is_sealed()? && opens(&[])?);

    fs::write(sandbox.path().join("new"), "pier gull rope lantern")?;
    assert!(run_on(&login.bus, &dee, "seal --new-passphrase-file new")?.is_ok());
    assert!(!opens(&[])? && opens(&["--passphrase-file", "new"])?);
    Ok(())
}

#[test]
fn a_home_that_is_sealed_under_the_keychain_opens_for_that_login_alone() -> Result<()> {
    if lacks_daemon()? {
        return Ok(());
    }
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let (seed, text) = (Home::open(ann.home())?.seed()?, Ok("The tide".to_owned()));
    let fails_with = |outcome: Result<_, String>, why| outcome.is_err_and(|it| it.contains(why));
    let no_bus = "unix:path=/nonexistent";
    assert!(fails_with(run_on(no_bus, &ann, "seal --keychain")?, "no keychain"));
    assert!(fails_with(run_on(no_bus, &ann, "seal --keychain")?, "stop tideline and start it"));
    assert_eq!(run_on(no_bus, &ann, "cat d notes")?, text);

    let login = Login::start(&sandbox, "her login")?;
    assert!(run_on(&login.bus, &ann, "seal --keychain")?.is_ok_and(|it| it.contains("recovery")));
    assert!(!any_file_holds(sandbox.path(), &seed)?);
    drop(login);
    assert!(fails_with(run_on(no_bus, &ann, "cat d notes")?, "no keychain"));
    let other = Login::start(&sandbox, "another login")?;
    assert!(fails_with(run_on(&other.bus, &ann, "cat d notes")?, "tideline recover"));

    let login = Login::start(&sandbox, "her login")?;
    assert_eq!(run_on(&login.bus, &ann, "cat d notes")?, text);
    ann.up_with(|command| command.env("DBUS_SESSION_BUS_ADDRESS", &login.bus))?;
    fs::write(sandbox.path().join("new"), "pier gull rope lantern")?;
    ann.run("--passphrase-file new seal")?;
    ann.down()?;
    assert!(fails_with(run_on(&login.bus, &ann, "cat d notes")?, "needs its passphrase"));
    assert_eq!(run_on(no_bus, &ann, "--passphrase-file new cat d notes")?, text);
    Ok(())
}
