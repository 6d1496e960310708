//! Every library on one case. Each prints a line for opening, and one for each way to catch up.

use std::{path::Path, process::Command, time::Duration};

use anyhow::{Result, ensure};
use testbed::{Case, Handshake, Opened, Shape, Size, worked};
use tideline_harness::size_of_files;
use tideline_lab::{
    bench::{History, Newsroom, megabytes, milliseconds},
    report,
};

use crate::{
    opening::TIDELINE,
    rival::{Rival, Wire},
    script::Script,
    with_automerge::Automerge,
    with_diamond_types::DiamondTypes,
    with_loro::Loro,
    with_yrs::Yrs,
};

/// The length of the history in which an author forks. The outcome does not depend on it.
const FORKED_HISTORY: usize = 20_000;

/// The side whose opening is measured. In a recorded session it is the one that holds everything.
const OPENED: usize = 1;

pub fn run(size: &Size) -> Result<()> {
    let mut case = Case::new(&size.history.newsroom()?, Shape::Recent, size.difference)?;
    report! { "seed": size.history.seed, "history": size.history.history }?;
    everyone(&mut case)?;
    let short = History { history: FORKED_HISTORY, ..size.history };
    forks(&short.newsroom()?, FORKED_HISTORY / 20)
}

pub fn run_trace(path: &Path) -> Result<()> {
    let mut case = Case::of_trace(path)?;
    let operations = case.world.graph().end().0;
    report! { "trace": path.file_name().and_then(|it| it.to_str()), "operations": operations }?;
    everyone(&mut case)
}

fn everyone(case: &mut Case) -> Result<()> {
    let script = Script::of(case);
    tideline(case)?;
    rival::<DiamondTypes>(&script)?;
    rival::<Loro>(&script)?;
    rival::<Yrs>(&script)?;
    rival::<Automerge>(&script)
}

fn tideline(case: &mut Case) -> Result<()> {
    let home = tempfile::tempdir()?;
    case.write_home(OPENED, home.path())?;
    let text = case.world.text(&case.sides[OPENED]);
    report_opening(TIDELINE, home.path(), size_of_files(home.path()), &text)?;
    for handshake in Handshake::ALL {
        let talk = testbed::catch_up(case, handshake)?;
        report! {
            "library": TIDELINE,
            "way": format!("author tips, {handshake:?}"),
            "flights": talk.flights,
            "bytes": talk.pack_bytes + talk.other_bytes,
            "writing_elapsed_ms": milliseconds(talk.writing),
            "catch_up_ms": milliseconds(talk.pack_work + talk.other_work - talk.writing_work),
        }?;
    }
    Ok(())
}

fn rival<R: Rival>(script: &Script) -> Result<()> {
    eprintln!("replaying the edits in {}", R::NAME);
    let saved = R::replay(script)?;
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(file.path(), &saved[OPENED])?;
    report_opening(R::NAME, file.path(), saved[OPENED].len() as u64, &script.texts[OPENED])?;
    for way in R::WAYS {
        let (time, wire) = meet::<R>(script, &saved, way)?;
        report! {
            "library": R::NAME,
            "way": way,
            "flights": wire.flights,
            "bytes": wire.bytes()?,
            "catch_up_ms": milliseconds(time),
        }?;
    }
    Ok(())
}

fn report_opening(library: &str, path: &Path, saved: u64, text: &str) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    let (opened, keystroke): (Opened, Opened) =
        testbed::output_of(command.args(["open", library]).arg(path))?;
    opened.check(text)?;
    report! {
        "library": library,
        "saved_mb": megabytes(saved),
        "resident_mb": opened.resident_mb,
        "peak_mb": opened.peak_mb,
        "load_elapsed_ms": opened.elapsed_ms,
        "load_ms": opened.work_ms,
        "keystroke_ms": keystroke.work_ms,
        "resident_after_keystroke_mb": keystroke.resident_mb,
    }
}

/// Loads both sides, has them catch up, and checks what they show before and after.
fn meet<R: Rival>(script: &Script, saved: &[Vec<u8>; 2], way: &str) -> Result<(Duration, Wire)> {
    let mut sides = [R::load(&saved[0])?, R::load(&saved[1])?];
    let texts = |sides: &[R; 2]| -> Result<_> { Ok([sides[0].text()?, sides[1].text()?]) };
    ensure!(texts(&sides)? == script.texts, "{} did not replay the edits", R::NAME);
    let (mut time, mut wire) = (Duration::ZERO, Wire::default());
    worked(&mut time, || R::catch_up(&mut sides, way, &mut wire))?;
    let [here, there] = texts(&sides)?;
    ensure!(here == there, "no error, but the two sides show different texts");
    ensure!(script.is_merged_in(&here), "no error, and the sides agree, but edits were lost");
    Ok((time - wire.excused, wire))
}

/// One author restores a backup and goes on typing, so two different edits bear one number.
fn forks(newsroom: &Newsroom, difference: usize) -> Result<()> {
    let mut case = Case::new(newsroom, Shape::Restored, difference)?;
    let script = Script::of(&case);
    let outcomes = [
        (TIDELINE, testbed::catch_up(&mut case, Handshake::Plain).map(drop)),
        (DiamondTypes::NAME, converges::<DiamondTypes>(&script)),
        (Loro::NAME, converges::<Loro>(&script)),
        (Yrs::NAME, converges::<Yrs>(&script)),
        (Automerge::NAME, converges::<Automerge>(&script)),
    ];
    outcomes.into_iter().try_for_each(|(library, outcome)| {
        let outcome = outcome.map_or_else(|error| error.to_string(), |()| "converges".into());
        report! { "library": library, "when_an_author_forks": outcome }
    })
}

fn converges<R: Rival>(script: &Script) -> Result<()> {
    let saved = R::replay(script)?;
    let outcome = std::panic::catch_unwind(|| meet::<R>(script, &saved, R::WAYS[0]).map(drop));
    outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("it panics")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn script(shape: Shape) -> Result<Script> {
        let size = Size::small(1);
        Ok(Script::of(&Case::new(&size.history.newsroom()?, shape, size.difference)?))
    }

    fn every_way<R: Rival>(script: &Script) -> Result<()> {
        let saved = R::replay(script)?;
        R::WAYS.iter().try_for_each(|way| meet::<R>(script, &saved, way).map(drop))
    }

    #[test]
    fn every_rival_replays_the_same_edits_and_merges_them_in_every_way() -> Result<()> {
        let script = script(Shape::Recent)?;
        every_way::<DiamondTypes>(&script)?;
        every_way::<Loro>(&script)?;
        every_way::<Yrs>(&script)?;
        every_way::<Automerge>(&script)
    }

    #[test]
    fn the_script_merges_to_tidelines_text_when_nobody_is_removed() -> Result<()> {
        let size = Size::small(2);
        let case = Case::new(&size.history.newsroom()?, Shape::Restored, size.difference)?;
        assert_eq!(Script::of(&case).merged, case.world.text(&case.world.graph().whole()));
        Ok(())
    }

    #[test]
    fn no_rival_survives_a_fork() -> Result<()> {
        let script = script(Shape::Restored)?;
        assert!(converges::<DiamondTypes>(&script).is_err());
        assert!(converges::<Loro>(&script).is_err());
        assert!(converges::<Yrs>(&script).is_err());
        assert!(converges::<Automerge>(&script).is_err());
        Ok(())
    }
}
