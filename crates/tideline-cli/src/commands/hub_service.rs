//! `tideline hub --install`: a hub as a service of systemd's, with a user and a home of its own.

use std::{
    env, fs,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use tideline_api::{Kind, Problem};
use tokio::time::sleep;

use super::{Outcome, hub::Ready};
use crate::{
    arguments::Hub,
    console::Console,
    files::{Draft, file_problem},
};

const NAME: &str = "tideline-hub.service";
const UNIT: &str = include_str!("tideline-hub.service");
const UNITS: &str = "/etc/systemd/system";
/// It exists only while systemd is what runs the machine.
const SYSTEMD: &str = "/run/systemd/system";
/// The service's user can read no person's files, so a program from elsewhere is copied here.
const COPY: &str = "/usr/local/bin/tideline";
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(200);

/// Installs or updates the service, starts it, and says where it is.
pub async fn install(options: &Hub, has_home: bool, console: Console) -> Outcome {
    if has_home {
        let hint = "leave out --home; to keep a hub's address, first copy its `key` to /var/lib/tideline-hub";
        return Err(Kind::Invalid.because("the service has a home of its own", hint));
    } else if !Path::new(SYSTEMD).is_dir() {
        let hint = "have this system's own manager of services run `tideline hub`";
        return Err(Kind::Invalid.because("--install needs Linux with systemd", hint));
    }
    let needs_root = |it: Problem| it.kind.because(it.cause, "run this as root, as with sudo");
    let mut unit = Draft::replacing(&Path::new(UNITS).join(NAME)).map_err(needs_root)?;
    let text = UNIT.replace("@PROGRAM@", &place_program()?).replace("@OPTIONS@", &words(options));
    unit.write(text.as_bytes())?;
    unit.finish()?.publish()?;
    for step in [&["daemon-reload"][..], &["enable", NAME], &["restart", NAME]] {
        output_of("systemctl", step)?;
    }
    console.report(&await_ready().await?, |ready| {
        let end = "It starts with this machine, until `systemctl disable --now tideline-hub`.";
        ready.directions(end)
    })
}

/// A path at which any user can run this program.
fn place_program() -> Result<String, Problem> {
    let own = env::current_exe().map_err(Problem::unexpected)?;
    if let Some(path) = own.to_str().filter(|it| ["/usr/bin/tideline", COPY].contains(it)) {
        return Ok(path.into());
    }
    // A program that is running can be replaced, but not written to.
    let draft = Path::new(COPY).with_extension("new");
    let copied = fs::copy(own, &draft).and_then(|_| fs::File::open(&draft)?.sync_all());
    let placed = copied.and_then(|()| fs::rename(&draft, COPY));
    placed.map(|()| COPY.into()).map_err(|error| file_problem(COPY.as_ref(), &error))
}

fn words(
    Hub { listen, advertise, mailbox_gigabytes, exhibit_gigabytes, metrics, install: _ }: &Hub,
) -> String {
    let addresses = (listen.iter().map(|it| ("listen", it)))
        .chain(advertise.iter().map(|it| ("advertise", it)))
        .chain(metrics.iter().map(|it| ("metrics", it)));
    let addresses = String::from_iter(addresses.map(|(name, it)| format!(" --{name}={it}")));
    // An IPv6 address may have a zone.
    format!(
        "--mailbox-gigabytes={mailbox_gigabytes} --exhibit-gigabytes={exhibit_gigabytes}{}",
        addresses.replace('%', "%%")
    )
}

/// What the service's present run has said of itself. An earlier run may have had another address.
async fn await_ready() -> Result<Ready, Problem> {
    let began = Instant::now();
    loop {
        let run = output_of("systemctl", &["show", "--value", "--property=InvocationID", NAME])?;
        let log = output_of(
            "journalctl",
            &["--output=cat", &format!("_SYSTEMD_INVOCATION_ID={}", run.trim())],
        )?;
        if let Some(ready) = log.lines().find_map(|it| serde_json::from_str(it).ok()) {
            return Ok(ready);
        }
        let failure = log.lines().find_map(|it| it.strip_prefix("error: "));
        if let Some(cause) =
            failure.or((began.elapsed() > PATIENCE).then_some("it has said nothing"))
        {
            let hint = "`journalctl -u tideline-hub` says more; run this again with other options";
            return Err(
                Kind::Failed.because(format!("the service is installed, but {cause}"), hint)
            );
        }
        sleep(RETRY).await;
    }
}

fn output_of(program: &str, arguments: &[&str]) -> Result<String, Problem> {
    let failed = |why: String| {
        let cause = format!("`{program} {}` failed: {}", arguments.join(" "), why.trim());
        Kind::Failed.because(cause, "`systemctl status tideline-hub` says more")
    };
    let output =
        Command::new(program).args(arguments).output().map_err(|it| failed(it.to_string()))?;
    match output.status.success() {
        true => Ok(String::from_utf8_lossy(&output.stdout).into()),
        false => Err(failed(String::from_utf8_lossy(&output.stderr).into())),
    }
}
