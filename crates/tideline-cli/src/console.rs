//! All that the program prints and asks: JSON for programs, or sentences for people.

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
};

use serde::Serialize;
use tideline_api::{Kind, Problem};

use crate::arguments::Consent;

/// The standard streams, and whom they are for.
#[derive(Clone, Copy)]
pub struct Console {
    pub json: bool,
}

impl Console {
    /// Prints a command's result, as it is or as `describe` puts it.
    pub fn report<T: Serialize>(
        self,
        result: &T,
        describe: impl FnOnce(&T) -> Vec<String>,
    ) -> Result<(), Problem> {
        if !self.json {
            return self.say(describe(result));
        }
        let line = serde_json::to_string(result).map_err(Problem::unexpected)? + "\n";
        self.write(line.as_bytes())
    }

    /// Prints lines that are for people only.
    pub fn say(self, lines: impl IntoIterator<Item = impl Display>) -> Result<(), Problem> {
        let mut lines = lines.into_iter().filter(|_| !self.json);
        lines.try_for_each(|line| self.write((harmless(&line) + "\n").as_bytes()))
    }

    /// Prints bytes exactly.
    pub fn write(self, bytes: &[u8]) -> Result<(), Problem> {
        let mut output = io::stdout().lock();
        match output.write_all(bytes).and_then(|()| output.flush()) {
            // The reader, such as `head`, has all that it wants.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(0),
            outcome => outcome.map_err(Problem::unexpected),
        }
    }

    /// Prints a failure.
    pub fn complain(self, problem: &Problem) {
        let json = serde_json::to_string(problem).ok().filter(|_| self.json);
        let plain = || format!("error: {}\n hint: {}", problem.cause, problem.hint);
        // With standard error gone there is nowhere left to complain.
        _ = writeln!(io::stderr(), "{}", json.unwrap_or_else(|| harmless(&plain())));
    }

    /// Tells a person something beside the result.
    pub fn warn(self, warning: &str) {
        if !self.json {
            _ = writeln!(io::stderr(), "note: {warning}");
        }
    }

    /// Whether there is someone to ask.
    pub fn is_attended(self) -> bool {
        !self.json && io::stdin().is_terminal()
    }

    /// Fails unless the user agrees to sign what was just shown.
    pub fn ask_to_sign(self, consent: Consent) -> Result<(), Problem> {
        if consent.yes || self.json {
            return Ok(());
        }
        if !self.is_attended() {
            let cause = "nothing was signed, since there is no terminal at which to ask";
            return Err(Kind::Conflict.because(cause, "if that is what you want, add --yes"));
        }
        self.write(b"Sign this? [y/N] ")?;
        let mut answer = String::new();
        io::stdin().read_line(&mut answer).map_err(Problem::unexpected)?;
        match answer.trim().to_lowercase().as_str() {
            "y" | "yes" => Ok(()),
            _ => Err(Kind::Conflict.because("nothing was signed", "answer y to go ahead")),
        }
    }
}

/// Names and text come from other people, and must not be able to drive a terminal.
fn harmless(text: &impl Display) -> String {
    let is_unsafe = |char: char| char.is_control() && !matches!(char, '\n' | '\t');
    text.to_string().replace(is_unsafe, "\u{fffd}")
}

/// Lines up rows in columns.
pub fn table<const COLUMNS: usize>(rows: Vec<[String; COLUMNS]>) -> Vec<String> {
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; COLUMNS] = std::array::from_fn(|column| width(column).unwrap_or(0));
    let line = |row: &[String; COLUMNS]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        String::from_iter(cells).trim_end().to_owned()
    };
    rows.iter().map(line).collect()
}
