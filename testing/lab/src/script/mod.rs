//! Scripts: what people, networks and attackers do, and what must then be true. `docs/SCRIPTS.md`
//! gives the words. A script is read and checked whole before any of it runs.

mod step;
mod validate;

use std::{fs, path::Path, str::FromStr};

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Map, Value};
pub use step::*;

/// How much a bulk's paste inserts, unless it says otherwise: a paragraph.
pub const PASTE_CHARS: usize = 400;

/// A script in which every step is known, and every name is defined before it is used.
#[derive(Clone, Debug)]
pub struct Script {
    lines: Vec<Line>,
}

/// One step, and where it stands.
#[derive(Clone, Debug)]
pub struct Line {
    /// Counts from one.
    pub number: usize,
    /// The value of `do`.
    pub verb: String,
    /// By how much the author's clock is wrong during this step.
    pub clock_skew_s: i64,
    /// What happens.
    pub step: Step,
}

impl Script {
    /// Reads a file of JSON lines.
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).map_err(anyhow::Error::from);
        text.and_then(|text| text.parse()).with_context(|| format!("in {}", path.display()))
    }

    /// The steps, from `begin` to `end`.
    pub fn lines(&self) -> &[Line] {
        &self.lines
    }

    /// The seed that `begin` gives.
    pub fn seed(&self) -> u64 {
        match self.lines.first().map(|line| &line.step) {
            Some(Step::Begin(frame)) => frame.seed,
            _ => 0,
        }
    }
}

impl FromStr for Script {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let lines = (1..).zip(text.lines()).filter(|(_, text)| !text.trim().is_empty());
        let lines = lines
            .map(|(number, text)| {
                Line::parse(number, text).with_context(|| format!("line {number}"))
            })
            .collect::<Result<Vec<_>>>()?;
        validate::validate(&lines)?;
        Ok(Self { lines })
    }
}

impl Line {
    /// Its number and its check, if it is one.
    pub fn check(&self) -> Option<(usize, &Check)> {
        match &self.step {
            Step::Check(check) => Some((self.number, check)),
            _ => None,
        }
    }

    fn parse(number: usize, text: &str) -> Result<Self> {
        let mut fields: Map<String, Value> = serde_json::from_str(text)?;
        fields.retain(|_, value| !value.is_null());
        fields.values_mut().for_each(make_whole);
        let verb = fields.get("do").and_then(Value::as_str).unwrap_or_default().to_owned();
        let skew = fields.remove("clock_skew_s").unwrap_or_default();
        let skew = Option::<f64>::deserialize(skew).context("`clock_skew_s`")?;
        let step = Step::deserialize(Value::Object(fields))?;
        Ok(Self { number, verb, clock_skew_s: skew.unwrap_or_default() as i64, step })
    }
}

/// JSON has one kind of number, so `1e6` and `20.0` are as good as any count.
fn make_whole(value: &mut Value) {
    if let Some(number) = value.as_f64().filter(|_| value.is_f64())
        && number == (number as u64) as f64
    {
        *value = (number as u64).into();
    }
}
