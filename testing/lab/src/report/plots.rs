//! The morning, drawn second by second.

use std::{fs, ops::Range, path::Path};

use anyhow::Result;
use plotters::prelude::*;

use super::{evidence::Evidence, targets::seconds};
use crate::fleet::{Histogram, SECOND, Time, record::Footprint};

const SIZE: (u32, u32) = (960, 340);
/// A point stands for a multiple of this time, so that no line has more than about `POINTS`.
const LEAST_WINDOW: Time = 2 * SECOND;
const POINTS: Time = 120;
pub(crate) const FONT: (&str, u32) = ("sans-serif", 13);
/// Small enough for the name of the shortest phase to fit above it.
const PHASE_FONT: (&str, u32) = ("sans-serif", 10);
/// These can be told apart with any common colour blindness.
pub(crate) const COLOURS: [RGBColor; 3] =
    [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(0, 158, 115)];
const SHADE: RGBColor = RGBColor(240, 240, 240);

/// A name, and the value in each window of time that has one.
type Line<'a> = (&'a str, &'a dyn Fn(&Range<Time>) -> Option<f64>);

/// A file's name, its unit, and the part of a footprint that it shows.
type Part<'a> = (&'a str, &'a str, fn(&Footprint) -> f64);

pub fn draw(evidence: &Evidence, directory: &Path) -> Result<()> {
    fs::create_dir_all(directory)?;
    let plot =
        |name: &str, unit, lines: &[Line]| plot(evidence, &directory.join(name), unit, lines);
    let at = |share, values: Histogram| values.quantile(share).map(f64::from);
    let rate = |values: Histogram| Some(values.total() as f64 / seconds(window(evidence)));
    let Evidence { saves, spreads, catch_ups, .. } = evidence;
    let traffic: [Line; 2] = [
        ("edits saved", &|span| rate(saves.during(span))),
        ("edits shown to a collaborator", &|span| rate(evidence.arrivals(span))),
    ];
    let delays: [Line; 3] = [
        ("an edit reaches a collaborator, median", &|span| at(0.5, evidence.arrivals(span))),
        ("an edit reaches all of them, p99", &|span| at(0.99, spreads.during(span))),
        ("a laptop catches up, p99", &|span| at(0.99, catch_ups.during(span))),
    ];
    let load: [Line; 3] = [
        ("processors, median machine", &|span| at(0.5, evidence.load(span).0)),
        ("processors, busiest machine", &|span| at(1.0, evidence.load(span).0)),
        ("memory, fullest machine", &|span| at(1.0, evidence.load(span).1)),
    ];
    plot("traffic.svg", "a second", &traffic)?;
    plot("delays.svg", "milliseconds", &delays)?;
    plot("load.svg", "percent", &load)?;
    let parts: [Part; 4] = [
        ("memory.svg", "megabytes of memory", |it| it.resident_bytes as f64 / 1e6),
        ("disk.svg", "megabytes of disk", |it| it.disk_bytes as f64 / 1e6),
        ("threads.svg", "threads", |it| it.threads as f64),
        ("sockets.svg", "sockets", |it| it.sockets as f64),
    ];
    parts.into_iter().try_for_each(|(name, unit, part)| {
        let values = |span: &_| Vec::from_iter(evidence.footprints(span).iter().map(part));
        let mean = |all: Vec<f64>| Some(all.iter().sum::<f64>() / all.len() as f64);
        let lines: [Line; 2] = [
            ("peers that stay open, mean", &|span| mean(values(span))),
            ("the largest of them", &|span| values(span).into_iter().reduce(f64::max)),
        ];
        plot(name, unit, &lines)
    })
}

fn window(evidence: &Evidence) -> Time {
    (evidence.plan.timetable.audit() / POINTS).next_multiple_of(LEAST_WINDOW)
}

/// Draws lines on a logarithmic scale, over the phases. A line breaks where it has no value.
fn plot(evidence: &Evidence, path: &Path, unit: &str, lines: &[Line]) -> Result<()> {
    let timetable = &evidence.plan.timetable;
    let window = window(evidence);
    let windows = || (0..timetable.audit()).step_by(window as usize).map(|at| at..at + window);
    let points = Vec::from_iter(lines.iter().map(|(_, value)| {
        let point = |span| Some((value(&span).filter(|&it| it > 0.0)?, span));
        Vec::from_iter(windows().map(|span| point(span).map(|(y, x)| (seconds(x.start), y))))
    }));
    let values = || points.iter().flatten().flatten().map(|&(_, value)| value);
    // There must be room for the legend below the lines, and for the phases' names above.
    let low = values().fold(10.0, f64::min) / 3.0;
    let high = 2.0 * values().fold(10.0, f64::max);

    let canvas = SVGBackend::new(path, SIZE).into_drawing_area();
    canvas.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&canvas)
        .margin(10)
        .x_label_area_size(40)
        .y_label_area_size(70)
        .build_cartesian_2d(0.0..seconds(timetable.audit()), (low..high).log_scale())?;
    for (index, (phase, span)) in timetable.phases().iter().enumerate() {
        let corners = [(seconds(span.start), high), (seconds(span.end), low)];
        let shade = if index % 2 == 0 { WHITE } else { SHADE };
        chart.draw_series([Rectangle::new(corners, shade.filled())])?;
        chart.draw_series([Text::new(phase.to_string(), corners[0], PHASE_FONT)])?;
    }
    let whole = |value: &f64| format!("{value:.0}");
    let mut mesh = chart.configure_mesh();
    mesh.disable_x_mesh().max_light_lines(0).label_style(FONT).x_desc("seconds").y_desc(unit);
    mesh.x_label_formatter(&whole).y_label_formatter(&whole).draw()?;
    for (((name, _), points), colour) in lines.iter().zip(&points).zip(COLOURS) {
        for run in points.split(Option::is_none) {
            let run = run.iter().flatten().copied();
            chart.draw_series(LineSeries::new(run, colour.stroke_width(2)).point_size(1))?;
        }
        let swatch = move |(x, y)| PathElement::new([(x, y), (x + 16, y)], colour.stroke_width(2));
        chart.draw_series(LineSeries::new([], colour))?.label(*name).legend(swatch);
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::LowerRight).background_style(WHITE.mix(0.8));
    legend.label_font(FONT).draw()?;
    Ok(canvas.present()?)
}
