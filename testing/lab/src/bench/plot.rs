//! Drawing the results of `bench catch-up`, a row for each.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use plotters::prelude::*;
use serde::Deserialize;

use crate::report::{COLOURS, FONT};

const WIDTH: u32 = 860;
const ROW_HEIGHT: u32 = 26;
const MARGINS: u32 = 70;
const FIRST_COLOUR: RGBColor = RGBColor(175, 175, 175);

/// What to draw, and where.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// What benchmarks printed. Lines of other kinds are passed over.
    results: PathBuf,
    /// The SVG file to write
    plot: PathBuf,
    /// What the first version's benchmarks printed for the same cases, to draw beside those
    #[arg(long, value_name = "RESULTS")]
    first: Option<PathBuf>,
}

#[derive(Deserialize)]
struct CatchUp {
    link: String,
    cold: bool,
    shape: String,
    split: f64,
    run: usize,
    history: usize,
    floor_ms: f64,
    p50_ms: f64,
    p99_ms: f64,
}

impl CatchUp {
    /// The link, and however else it is not the standard case.
    fn label(&self) -> String {
        let traits = [
            (true, self.link.clone()),
            (self.cold, "just started".into()),
            (self.shape != "spread", self.shape.replace('-', " ")),
            (self.split != 0.5, format!("{:.0}% on the laptop", self.split * 100.0)),
            (self.run != 20, format!("runs of {}", self.run)),
            (self.history != 2_000_000, format!("history of {}", self.history)),
        ];
        let shown = traits.into_iter().filter_map(|(applies, text)| applies.then_some(text));
        Vec::from_iter(shown).join(", ")
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let rows = read(&arguments.results)?;
    match &arguments.first {
        Some(first) => draw_beside(&rows, &read(first)?, &arguments.plot),
        None => draw(&rows, &arguments.plot),
    }
}

/// The catch-ups in a file, last first, since rows are drawn from the bottom up.
fn read(path: &Path) -> Result<Vec<CatchUp>> {
    let results = fs::read_to_string(path).with_context(|| path.display().to_string())?;
    let rows: Vec<CatchUp> =
        results.lines().rev().filter_map(|line| serde_json::from_str(line).ok()).collect();
    ensure!(!rows.is_empty(), "there is no catch-up in {}", path.display());
    Ok(rows)
}

fn draw(rows: &[CatchUp], plot: &Path) -> Result<()> {
    let longest = rows.iter().map(|row| row.p99_ms).fold(1.0, f64::max);

    let size = (WIDTH, MARGINS + ROW_HEIGHT * rows.len() as u32);
    let canvas = SVGBackend::new(plot, size).into_drawing_area();
    canvas.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&canvas)
        .margin(10)
        .x_label_area_size(40)
        .y_label_area_size(220)
        .build_cartesian_2d((1.0..2.0 * longest).log_scale(), -1..rows.len() as i32)?;
    let label = |&index: &i32| rows.get(index as usize).map(CatchUp::label).unwrap_or_default();
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).label_style(FONT).x_desc("milliseconds").y_labels(rows.len() + 2);
    mesh.x_label_formatter(&|ms| format!("{ms:.0}")).y_label_formatter(&label).draw()?;

    let figures = |row: &CatchUp| [row.p50_ms, row.p99_ms, row.floor_ms];
    for (nth, (name, colour)) in ["median", "p99", "floor"].into_iter().zip(COLOURS).enumerate() {
        let dot = move |at| Circle::new(at, 4, colour.filled());
        let dots = rows.iter().zip(0..).map(|(row, index)| dot((figures(row)[nth], index)));
        chart.draw_series(dots)?.label(name).legend(move |at| Circle::new(at, 4, colour.filled()));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::LowerRight).background_style(WHITE);
    legend.label_font(FONT).draw()?;
    Ok(canvas.present()?)
}

/// Two bars for each case: a median each, with a line that runs on to its p99.
fn draw_beside(rows: &[CatchUp], first: &[CatchUp], plot: &Path) -> Result<()> {
    let earlier = |row: &CatchUp| {
        let found = first.iter().find(|it| it.label() == row.label());
        found.with_context(|| format!("the first version has no result for {}", row.label()))
    };
    let first = rows.iter().map(earlier).collect::<Result<Vec<_>>>()?;
    let longest = rows.iter().chain(first.iter().copied()).map(|it| it.p99_ms).fold(1.0, f64::max);

    let size = (WIDTH, MARGINS + 2 * ROW_HEIGHT * rows.len() as u32);
    let canvas = SVGBackend::new(plot, size).into_drawing_area();
    canvas.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&canvas)
        .margin(10)
        .x_label_area_size(40)
        .y_label_area_size(140)
        .build_cartesian_2d(0.0..1.1 * longest, -0.5..rows.len() as f64 - 0.5)?;
    let label = |&at: &f64| {
        let row = rows.iter().zip(0..).find(|(_, index)| (f64::from(*index) - at).abs() < 0.01);
        row.map(|(row, _)| row.label()).unwrap_or_default()
    };
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).disable_y_mesh().label_style(FONT).y_labels(rows.len() + 1);
    mesh.x_desc("milliseconds to catch up: the bar is the median, and the line runs to the p99");
    mesh.x_label_formatter(&|ms| format!("{ms:.0}")).y_label_formatter(&label).draw()?;

    let versions = [
        ("first version", FIRST_COLOUR, 0.18, first),
        ("this version", COLOURS[0], -0.18, Vec::from_iter(rows)),
    ];
    for (name, colour, offset, results) in versions {
        let placed =
            || results.iter().zip(0..).map(|(row, index)| (row, f64::from(index) + offset));
        let fill = colour.filled();
        let bars = placed()
            .map(|(row, y)| Rectangle::new([(0.0, y - 0.16), (row.p50_ms, y + 0.16)], fill));
        let key = move |(x, y)| Rectangle::new([(x, y - 5), (x + 14, y + 5)], fill);
        chart.draw_series(bars)?.label(name).legend(key);
        chart.draw_series(placed().map(|(row, y)| {
            PathElement::new([(row.p50_ms, y), (row.p99_ms, y)], colour.stroke_width(2))
        }))?;
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperRight).background_style(WHITE);
    legend.label_font(FONT).draw()?;
    Ok(canvas.present()?)
}
