//! A person with many full dossiers: the first page, and a search of them all.

use std::{fs, path::PathBuf, time::Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tideline_harness::Api;

use super::{
    laptops::{HERE, Route},
    shelf::Shelf,
};
use crate::bench::{
    measure::{megabytes, memory, milliseconds},
    report::report,
};

/// It is in one dossier, once.
const RARE: &str = "Quillfeather";
const TRIALS: usize = 11;

/// The dossiers, and their exhibits.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    shelf: Shelf,
    /// A folder of files, which are shared out among the dossiers as exhibits
    #[arg(long, value_name = "FOLDER")]
    files: Option<PathBuf>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (mut pair, volumes) = arguments.shelf.fill(Route::Loopback, None)?;
    let api = pair.process(HERE)?.api();
    let start = Instant::now();
    let news: Value = api.get("/news?at_once=true")?;
    let first_page = start.elapsed();
    let mut all = ["dossiers", "quiet"].into_iter().flat_map(|it| news[it].as_array()).flatten();
    ensure!(all.all(|it| it["is_looking"] == false), "some dossier's news was not known");
    let files = arguments.files.iter().map(fs::read_dir).collect::<Result<Vec<_>, _>>()?;
    for ((nth, file), volume) in files.into_iter().flatten().enumerate().zip(volumes.iter().cycle())
    {
        let path = format!("/dossiers/{}/attach?name={nth}", volume.id);
        api.post_bytes(&path, "application/octet-stream", &fs::read(file?.path())?)?;
    }
    let edit = serde_json::json!({"document": "Rare", "at": 0, "insert": RARE});
    api.post::<Value>(&format!("/dossiers/{}/edit", volumes[0].id), &edit)?;
    pair.shut_down()?;

    pair.start_both()?;
    let start = Instant::now();
    let found: Value = pair.process(HERE)?.api().get(&format!("/search?words={RARE}"))?;
    let (first_search, peak) = (start.elapsed(), memory(pair.process(HERE)?.id())?.peak_bytes);
    ensure!(found["results"].as_array().map(Vec::len) == Some(1), "{RARE} was not found once");
    pair.shut_down()?;

    pair.start_both()?;
    let api = pair.process(HERE)?.api();
    // It opens the dossier that was last on screen.
    let loaded = api.metric("tideline_open_dossiers")?;
    let search = |words: &str| median_and_worst_ms(api, &format!("/search?words={words}"));
    let [rare, common, apart] = [RARE, "the&limit=200", "the%20of%20quillfeather"].map(search);
    ensure!(api.metric("tideline_open_dossiers")? <= loaded, "a search loaded a dossier");
    report! {
        "bench": "desk",
        "dossiers": volumes.len(),
        "unsearched": found["unsearched_exhibits"],
        "first_page_ms": milliseconds(first_page),
        "first_search_ms": milliseconds(first_search),
        "first_search_peak_mb": megabytes(peak),
        "common_word_median_and_worst_ms": common?,
        "three_words_median_and_worst_ms": apart?,
        "rare_word_median_and_worst_ms": rare?,
    }
}

fn median_and_worst_ms(api: &Api, path: &str) -> Result<[f64; 2]> {
    let time = |_| {
        let start = Instant::now();
        api.get_bytes(path).map(|_| start.elapsed())
    };
    let mut times = (0..TRIALS).map(time).collect::<Result<Vec<_>>>()?;
    times.sort();
    Ok([times[TRIALS / 2], *times.last().context("no trials")?].map(milliseconds))
}
