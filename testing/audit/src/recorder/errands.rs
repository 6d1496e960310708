//! The last part of a run: two members use the dossier, as the faults have left it, for a folder's round
//! trip, an evidence file, and work that expires at a hub.
//!
//! The checker's model cannot follow an import, so these steps record whole texts, and the other checks stop
//! where they begin. Nothing here judges. A step that cannot be taken leaves its promise untested.

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use rand_chacha::ChaCha8Rng;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tideline_model::scenario::Role;

use super::{
    api::{Answer, Api, PATIENCE},
    cast::{command, tideline},
    hub::Hub,
    laptop::Laptop,
    misfortune::Victim,
};
use crate::record::{BRIEF, DOCUMENT, Errand, Event, Fault, Proof, Status, Texts};

/// How long someone who has missed parcels stays on, in case their laptop then forgets that.
const LINGERING: Duration = Duration::from_secs(2);

const AS_SERVED: &str =
    "Heading\nThe firm denies it.\nThe rent is ten.\nCosts follow.\nThe term is short.\nSigned\n";

pub fn run(victims: &[Victim], hubs: &mut [Hub], directory: &Path, dice: ChaCha8Rng) -> Result<()> {
    let laptop = &victims[0].laptop;
    laptop.note(Event::Errands)?;
    let members = Vec::from_iter(victims.iter().filter(|it| is_fit(&it.laptop)));
    let mut errands = Errands { members, directory, dice };
    victims.iter().try_for_each(Victim::stop)?;
    let outcome = errands.run(hubs);
    outcome.or_else(|why| laptop.note(Event::Failed("errands".into(), format!("{why:#}"))))
}

/// Whether someone's last reading showed a sound copy in which they may write. The commands are given no passphrase.
fn is_fit(laptop: &Laptop) -> bool {
    let key = &laptop.person().key;
    !laptop.is_sealed()
        && laptop.last_reading.lock().as_ref().is_some_and(|it| {
            let mut roles = [&it.roster, &it.access].map(|it| it.members.get(key)).into_iter();
            it.status.complete
                && it.status.damage.is_none()
                && roles.all(|it| matches!(it, Some(Role::Editor | Role::Admin)))
        })
}

struct Errands<'a> {
    members: Vec<&'a Victim<'a>>,
    directory: &'a Path,
    dice: ChaCha8Rng,
}

impl Errands<'_> {
    fn run(&mut self, hubs: &mut [Hub]) -> Result<()> {
        let members = self.members.clone();
        let [writer, namer, absentees @ ..] = &members[..] else { return Ok(()) };
        [writer, namer].iter().try_for_each(|it| it.boot(&mut self.dice))?;
        replace(&writer.laptop, "", AS_SERVED)?;
        catch_up(&namer.laptop, &writer.laptop)?;
        let version = name(&namer.laptop)?;
        self.round_trip(namer, &writer.laptop)?;
        for member in [writer, namer] {
            self.prove(&member.laptop, &version)?;
        }
        // They get the version and all that follows it at once, under the latest signatures.
        for absentee in absentees {
            absentee.boot(&mut self.dice)?;
            catch_up(&absentee.laptop, &namer.laptop)?;
            self.lose_power(absentee)?;
            self.prove(&absentee.laptop, &version)?;
            absentee.stop()?;
        }
        namer.stop()?;
        if hubs.is_empty() { Ok(()) } else { self.miss_a_parcel(writer, namer, hubs) }
    }

    /// A colleague changes, drops and adds lines after the export, and later rewrites what the import added.
    fn round_trip(&mut self, owner: &Victim, colleague: &Laptop) -> Result<()> {
        let (laptop, folder) = (&owner.laptop, self.directory.join("exported"));
        command(&laptop.home, &["export", &laptop.cast.dossier, &folder.to_string_lossy()])?;
        let exported = files(&folder)?;
        laptop.note(Event::Errand(Errand::Exported(exported.clone())))?;
        for (old, new) in
            [("denies", "ADMITS"), ("Costs follow.\n", ""), ("Heading", "Heading\nNew.")]
        {
            replace(colleague, old, new)?;
        }
        catch_up(laptop, colleague)?;
        let changed = exported[BRIEF].replace("short.\n", "long.\nRepairs are shared.\n");
        fs::write(folder.join(format!("{BRIEF}.md")), changed)?;
        import(laptop, &folder)?;
        self.lose_power(owner)?;
        import(laptop, &folder)?;
        catch_up(colleague, laptop)?;
        replace(colleague, "shared", "waived")?;
        catch_up(laptop, colleague)?;
        import(laptop, &folder)
    }

    /// Has a member make the evidence file, which a stranger then opens.
    fn prove(&self, member: &Laptop, version: &str) -> Result<()> {
        let stranger = tempfile::tempdir_in(self.directory)?;
        let [home, file, folder] = ["home", "file", "folder"].map(|it| stranger.path().join(it));
        let open = || {
            fs::write(&file, answer(api(member)?.bytes(&format!("evidence/{version}")))?)?;
            let file = file.to_string_lossy();
            let versions = command(&home, &["verify", "--file", &file])?["versions"].take();
            let dossier = tideline(&home, &["bundle", "read", &file], "dossier")?;
            command(&home, &["export", &dossier, &folder.to_string_lossy()])?;
            Ok(Proof { versions: serde_json::from_value(versions)?, texts: files(&folder)? })
        };
        let proof = unless_damaged(member, open())?;
        member.note(Event::Errand(Errand::Proved { version: version.into(), proof }))
    }

    /// The writer leaves a line at the hubs, which throw it away before the reader comes.
    fn miss_a_parcel(&mut self, writer: &Victim, reader: &Victim, hubs: &mut [Hub]) -> Result<()> {
        let line = "Left for a month.\n";
        replace(&writer.laptop, "", line)?;
        let is_left = || Ok(status(&writer.laptop)?.hubs.iter().any(|it| it.unposted == Some(0)));
        wait_until("the line is left at a hub", is_left)?;
        writer.laptop.note(Event::Errand(Errand::Left(line.into())))?;
        writer.stop()?;
        hubs.iter_mut().try_for_each(Hub::outlive_its_parcels)?;
        for _ in 0..2 {
            reader.boot(&mut self.dice)?;
            let mut first_word = None;
            wait_until("the hubs have been visited", || {
                let hubs = status(&reader.laptop)?.hubs;
                if hubs.iter().all(|it| it.connected && it.has_been_visited()) {
                    first_word.get_or_insert_with(Instant::now);
                }
                let text = texts(&reader.laptop)?.remove(BRIEF).unwrap_or_default();
                reader.laptop.note(Event::Errand(Errand::Visited { hubs, text }))?;
                Ok(first_word.is_some_and(|it| it.elapsed() > LINGERING))
            })?;
            reader.stop()?;
        }
        Ok(())
    }

    fn lose_power(&mut self, victim: &Victim) -> Result<()> {
        victim.crash(Fault::PowerCut, None, &mut self.dice)?;
        victim.boot(&mut self.dice)
    }
}

/// Names the present version, and returns its id.
fn name(laptop: &Laptop) -> Result<String> {
    let shown = texts(laptop)?;
    let signed: Value = answer(api(laptop)?.post("versions", &json!({"name": "As served"})))?;
    ensure!(texts(laptop)? == shown, "something arrived while the version was named");
    let listed: Vec<Value> = get(laptop, "versions")?;
    let version = listed.first().and_then(|it| it["id"].as_str());
    let version = version.with_context(|| format!("{signed} is not listed"))?.to_owned();
    laptop.note(Event::Errand(Errand::Named { version: version.clone(), texts: shown }))?;
    Ok(version)
}

fn import(laptop: &Laptop, folder: &Path) -> Result<()> {
    let (files, before) = (files(folder)?, texts(laptop)?);
    let import = || {
        let arguments = ["import", &laptop.cast.dossier, &folder.to_string_lossy()];
        Ok(serde_json::from_value(command(&laptop.home, &arguments)?["changed"].take())?)
    };
    let changed = unless_damaged(laptop, import())?;
    let [file, before, after] =
        [files, before, texts(laptop)?].map(|mut it| it.remove(BRIEF).unwrap_or_default());
    laptop.note(Event::Errand(Errand::Imported { file, changed, before, after }))
}

/// A copy that has found damage since the calm may refuse. Any other refusal is for the checker to judge.
fn unless_damaged<T>(laptop: &Laptop, outcome: Result<T>) -> Result<Result<T, String>> {
    ensure!(outcome.is_ok() || status(laptop)?.damage.is_none(), "a copy is damaged");
    Ok(outcome.map_err(|why| format!("{why:#}")))
}

/// Replaces the first `old` in the brief, which is all in ASCII.
fn replace(laptop: &Laptop, old: &str, new: &str) -> Result<()> {
    let text = texts(laptop)?.remove(BRIEF).unwrap_or_default();
    let at = text.find(old).with_context(|| format!("no {old:?} in {text:?}"))?;
    let edit = json!({"document": BRIEF, "at": at, "delete": old.len(), "insert": new});
    answer(api(laptop)?.post::<Value>("edit", &edit)).map(drop)
}

fn catch_up(laptop: &Laptop, other: &Laptop) -> Result<()> {
    wait_until("two members agree", || {
        Ok(laptop.sync_with(other.person())? && status(laptop)?.digest == status(other)?.digest)
    })
}

/// The story and the brief, as a peer shows them.
fn texts(laptop: &Laptop) -> Result<Texts> {
    let all: Vec<Value> = get(laptop, "texts")?;
    let text_of = |name: &str| {
        let text = all.iter().find(|it| it["document"]["name"] == name)?["text"].as_str()?;
        Some((name.to_owned(), text.to_owned()))
    };
    Ok([DOCUMENT, BRIEF].into_iter().filter_map(text_of).collect())
}

/// The same two in an exported folder.
fn files(folder: &Path) -> Result<Texts> {
    let read =
        |name: &str| Ok((name.into(), fs::read_to_string(folder.join(format!("{name}.md")))?));
    [DOCUMENT, BRIEF].into_iter().map(read).collect()
}

fn status(laptop: &Laptop) -> Result<Status> {
    get(laptop, "status")
}

fn get<T: DeserializeOwned>(laptop: &Laptop, path: &str) -> Result<T> {
    answer(api(laptop)?.get(path))
}

fn api(laptop: &Laptop) -> Result<Api> {
    laptop.api().context("a peer is not running")
}

fn answer<T>(answer: Answer<T>) -> Result<T> {
    answer.map_err(|failure| anyhow!("{failure:?}"))
}

fn wait_until(what: &str, is_so: impl FnMut() -> Result<bool>) -> Result<()> {
    super::drill::wait_within(PATIENCE, what, is_so)
}
