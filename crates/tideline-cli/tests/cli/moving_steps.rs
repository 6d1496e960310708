//! The steps, honest and hostile, from which the tests of moves are made.

use std::{fs, ops::Range, path::PathBuf, process::Stdio};

use anyhow::{Context, Result, bail};
use serde_json::Value;
use tideline_api::bundle::{Bundle, Extent};
use tideline_core::{
    Deed, Dossier, Edit, Founding, Key, Notice, Op, OpId, Role, Setting, Signer, Transcription,
    graph::Effect, limits,
};
use tideline_harness::{Laptop, Sandbox};
use tideline_store::Home;

use crate::{copy_of, copy_of_dossier, write_unchecked};

/// The seeds of a random test: so many from 0, unless `SEEDS` or `FIRST_SEED` says otherwise.
pub fn seeds(count: u64) -> Result<Range<u64>> {
    let number = |name, default| std::env::var(name).map_or(Ok(default), |it| it.parse());
    let first = number("FIRST_SEED", 0)?;
    Ok(first..first + number("SEEDS", count)?)
}

pub fn id_of(laptop: &Laptop) -> Result<String> {
    laptop.field("status d", "dossier")
}

pub fn log_of(laptop: &Laptop, dossier: &str) -> Result<PathBuf> {
    Ok(Home::open(laptop.home())?.log_path(&dossier.parse::<OpId>()?.0))
}

pub fn signer_of(laptop: &Laptop) -> Result<Signer> {
    Ok(Signer::from_seed(Home::open(laptop.home())?.seed()?))
}

/// Has `guest` join a dossier by a ticket to the running peer of `host`.
pub fn join(guest: &Laptop, host: &Laptop, dossier: &str) -> Result<String> {
    guest.run(&format!("join {}", host.field(&format!("ticket {dossier}"), "ticket")?))
}

/// The same, for a dossier that was [handed over](hand_over) to its own founder. His home takes that for a
/// restored copy, so he must first name the guest as one whom it may serve.
pub fn join_forged(guest: &Laptop, host: &Laptop, dossier: &str) -> Result<String> {
    _ = host.run(&format!("sync {dossier} --with {0} --still-a-member {0}", guest.key));
    join(guest, host, dossier)
}

/// Whether `reader` has these words in a dossier, after asking the running peer of `holder` for it.
pub fn gets(reader: &Laptop, holder: &Laptop, dossier: &str, words: &str) -> Result<bool> {
    let ticket = holder.field(&format!("ticket {dossier}"), "ticket")?;
    _ = reader.run(&format!("join {ticket}"));
    _ = reader.sync(dossier, holder);
    Ok(reader.run(&format!("cat {dossier} notes")).is_ok_and(|text| text.contains(words)))
}

/// Whether `reader` can get in that way what `holder` writes now.
pub fn gets_news(reader: &Laptop, holder: &Laptop, dossier: &str) -> Result<bool> {
    let news = format!("NEWS{}.", holder.json(&format!("status {dossier}"))?["operations"]);
    holder.run(&format!("edit {dossier} notes --at 0 --insert {news}"))?;
    gets(reader, holder, dossier, &news)
}

/// The concerns of the alerts about moves that `laptop` has in a dossier.
pub fn concerns(laptop: &Laptop, dossier: &str) -> Result<Vec<String>> {
    let wanted =
        ["doubtful_move", "barred", "missed_removal", "work_left_behind", "withdrawn_work"];
    let status = laptop.json(&format!("status {dossier}"))?;
    let all = status["alerts"].as_array().into_iter().flatten().map(|it| &it["concern"]);
    Ok(all.filter_map(Value::as_str).filter(|it| wanted.contains(it)).map(String::from).collect())
}

/// How many permission operations of earlier dossiers are recorded in `laptop`'s copy of one.
pub fn transcribed(sandbox: &Sandbox, laptop: &Laptop, dossier: &str) -> Result<usize> {
    let copy = copy_of_dossier(sandbox, laptop, dossier)?;
    let is_record = |&op: &Op| {
        let piece = copy.graph().piece(op);
        matches!(piece.effect(), Effect::Edit(Edit::Set { setting: Setting::Transcribed(_), .. }))
    };
    Ok((0..copy.graph().end().0).map(Op).filter(is_record).count())
}

/// A record of the first revocation of `subject` that `holder` has in `d`.
pub fn record_of(sandbox: &Sandbox, holder: &Laptop, subject: &Laptop) -> Result<Transcription> {
    let (old, who) = (copy_of(sandbox, holder)?, subject.key.parse()?);
    let notice = Notice::of(old.graph(), old.graph().ledger().revocations_of(who)[0]);
    let Notice { permission, proof } = notice.context("no notice")?;
    Ok(Transcription::new(old.id(), permission, proof.signature))
}

/// The edit that makes a setting, and replaces none.
pub fn set(setting: impl Into<Setting>) -> Edit {
    Edit::Set { setting: setting.into(), replaces: None }
}

/// Signs edits in a copy of a dossier.
pub fn sign(
    dossier: &mut Dossier,
    signer: &Signer,
    edits: impl IntoIterator<Item = Edit>,
) -> Result<()> {
    let mut author = dossier.author(signer, 0);
    edits.into_iter().try_for_each(|it| author.edit(&it).map(drop))?;
    author.seal()?.commit();
    Ok(())
}

/// Has `laptop` sign a setting in `d` that no command would.
pub fn set_unchecked(
    sandbox: &Sandbox,
    laptop: &Laptop,
    setting: impl Into<Setting>,
) -> Result<()> {
    write_unchecked(sandbox, laptop, |dossier, signer| sign(dossier, signer, [set(setting)]))
}

/// A dossier that names `old` as its origin, made by a program of the first of its `admins`.
pub fn claiming_origin(old: OpId, admins: &[&Laptop]) -> Result<Dossier> {
    let signer = signer_of(admins[0])?;
    let admins = admins.iter().map(|it| it.key.parse()).collect::<Result<_, _>>()?;
    let founding = Founding { admins, ..Founding::sole(signer.key(), [1; 32]) };
    let mut new = Dossier::create(founding, &signer, 0)?;
    sign(&mut new, &signer, [set(Setting::MovedFrom(old))]).map(|()| new)
}

/// Has `laptop` read all of a dossier from a bundle.
pub fn hand_over(sandbox: &Sandbox, dossier: &Dossier, laptop: &Laptop) -> Result<()> {
    let packs = dossier.graph().packs(&mut Default::default(), &dossier.graph().whole())?;
    let (packs, notices) = (packs.iter().map(Vec::as_slice).collect(), Vec::new());
    let bundle = Bundle {
        dossier: dossier.id(),
        extent: Extent::Whole,
        packs,
        notices,
        awaited: Vec::new(),
        stranded: Vec::new(),
    };
    fs::write(sandbox.path().join("handed"), bundle.encode())?;
    laptop.run("bundle read handed").map(drop)
}

/// Has `admin` remove `who` from `d`, keeping her work only as far as the first revocation of `subject`.
pub fn remove_keeping_revocation(
    sandbox: &Sandbox,
    admin: &Laptop,
    who: &Laptop,
    subject: &Laptop,
) -> Result<()> {
    write_unchecked(sandbox, admin, |dossier, signer| {
        let kept = dossier.graph().ledger().revocations_of(subject.key.parse()?)[0];
        let removal = Deed::Revoke(who.key.parse()?, vec![dossier.graph().op_of(kept)]);
        let mut author = dossier.author(signer, 0);
        author.deed(&removal)?;
        author.seal()?.commit();
        Ok(())
    })
}

/// Has `admin` remove `who` from `d`, and exclude all of her work.
pub fn purge(sandbox: &Sandbox, admin: &Laptop, who: &Laptop) -> Result<()> {
    write_unchecked(sandbox, admin, |dossier, signer| {
        let mut author = dossier.author(signer, 0);
        author.deed(&Deed::Revoke(who.key.parse()?, Vec::new()))?;
        author.seal()?.commit();
        Ok(())
    })
}

/// Has an admin sign more grants than a move records.
pub fn flood(sandbox: &Sandbox, admin: &Laptop) -> Result<()> {
    let puppet: Key = Signer::from_seed([9; 32]).key();
    write_unchecked(sandbox, admin, |dossier, signer| {
        let mut author = dossier.author(signer, 0);
        for _ in 0..limits::TRANSCRIBED_BYTES / 200 {
            author.deed(&Deed::Grant(puppet, Role::Reader))?;
        }
        author.seal()?.commit();
        Ok(())
    })
}

/// The files that `laptop` keeps for one dossier.
fn files_of(laptop: &Laptop, id: &str) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for folder in ["dossiers", "records"] {
        files.extend(fs::read_dir(laptop.home().join(folder))?.flatten().map(|it| it.path()));
    }
    files.retain(|path| path.to_string_lossy().contains(id));
    Ok(files)
}

/// Leaves a home as a kill would that came when the new dossier was on the disk, but before the old
/// one pointed at it. That moment is too short to hit, so the old one's files are put back as they were.
pub fn die_before_pointing(laptop: &Laptop, old: &str) -> Result<()> {
    let read = |path: PathBuf| Ok((fs::read(&path)?, path));
    let before = files_of(laptop, old)?.into_iter().map(read).collect::<Result<Vec<_>>>()?;
    let (record, home) =
        (laptop.home().join(format!("records/{old}.move.record")), Home::open(laptop.home())?);
    let (dossiers, records) = (home.dossiers()?, home.dossier_records(&old.parse::<OpId>()?.0));
    let serial = records.anchored_serial();
    for _ in 0..20 {
        let mut moving =
            laptop.command(&format!("move {old} --yes"))?.stdout(Stdio::null()).spawn()?;
        let mut attempt = None;
        while moving.try_wait()?.is_none() {
            attempt = fs::read(&record).ok().or(attempt);
        }
        files_of(laptop, old)?.iter().try_for_each(fs::remove_file)?;
        before.iter().try_for_each(|(bytes, path)| fs::write(path, bytes))?;
        // Files that were put back look like a restored backup, which a kill does not.
        records.anchor_at(serial)?;
        if let Some(attempt) = attempt {
            return Ok(fs::write(record, attempt)?);
        }
        for new in home.dossiers()?.into_iter().filter(|id| !dossiers.contains(id)) {
            files_of(laptop, &OpId(new).to_string())?.iter().try_for_each(fs::remove_file)?;
        }
    }
    bail!("no move was seen to record its attempt")
}
