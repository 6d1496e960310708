//! All that the program prints and asks: JSON for programs, or sentences for people.
//!
//! Names and text come from other people. So only this module starts a new line, and it prints no
//! character that could drive a terminal, reorder what is around it, or hide between two figures.

use std::{
    fmt::Display,
    io::{self, IsTerminal},
    sync::atomic::{AtomicBool, Ordering},
};

use serde::Serialize;
use serde_json::json;
use tideline_api::{Kind, Problem};

use crate::{
    arguments::Consent,
    spool::{self, Stream},
    unseen::{is_deceptive, with_signs},
};

/// Whether the command has saved what it was asked to. A script would do that again if it then failed.
static IS_SAVED: AtomicBool = AtomicBool::new(false);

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
        self.remark((harmless_json(result).map_err(Problem::unexpected)? + "\n").as_bytes())
    }

    /// The same for a command that has saved its work, and so succeeds even if that cannot be printed.
    pub fn report_saved<T: Serialize>(
        self,
        result: &T,
        describe: impl FnOnce(&T) -> Vec<String>,
    ) -> Result<(), Problem> {
        IS_SAVED.store(true, Ordering::Relaxed);
        self.report(result, describe)
    }

    /// Prints lines that are for people only. Each stays one line, whatever is in it.
    pub fn say(self, lines: impl IntoIterator<Item = impl Display>) -> Result<(), Problem> {
        let mut lines = lines.into_iter().filter(|_| !self.json);
        lines.try_for_each(|line| self.remark((harmless(&line) + "\n").as_bytes()))
    }

    /// Prints other people's text: exactly to a file or a pipe, and harmlessly to a terminal.
    pub fn write_text(self, text: &[u8]) -> Result<(), Problem> {
        if !io::stdout().is_terminal() {
            return self.write(text);
        }
        let text = String::from_utf8_lossy(text).replace("\r\n", "\n");
        self.write(Vec::from_iter(text.split('\n').map(with_signs)).join("\n").as_bytes())
    }

    /// Prints bytes exactly, for a command that does nothing but print them.
    pub fn write(self, bytes: &[u8]) -> Result<(), Problem> {
        match print(bytes) {
            // The reader, such as `head`, has all that it wants.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(0),
            outcome => outcome.map_err(Problem::unexpected),
        }
    }

    /// Waits until the reader has taken all that was [spooled](spool).
    pub fn finish(self) -> Result<(), Problem> {
        spool::finish().or_else(|error| self.excuse(&error))
    }

    /// Prints what a command has to say beside its work.
    fn remark(self, bytes: &[u8]) -> Result<(), Problem> {
        print(bytes).or_else(|error| self.excuse(&error))
    }

    /// If the reader has gone, the work goes on, so that the exit status still tells whether it was done.
    fn excuse(self, error: &io::Error) -> Result<(), Problem> {
        let cause = format!("the output could not be written: {error}");
        if error.kind() == io::ErrorKind::BrokenPipe {
            Ok(())
        } else if IS_SAVED.load(Ordering::Relaxed) {
            self.alarm(&cause, "your change is saved, so do not repeat it");
            Ok(())
        } else {
            let hint = "whatever the command has changed is saved, so look before you repeat it";
            Err(Kind::Failed.because(cause, hint))
        }
    }

    /// Prints a failure.
    pub fn complain(self, problem: &Problem) {
        self.write_error(problem, "error", &problem.cause, &problem.hint);
    }

    /// Tells people and programs alike of something wrong that did not make the command fail.
    pub fn alarm(self, warning: &str, hint: &str) {
        self.write_error(&json!({ "warning": warning, "hint": hint }), "warning", warning, hint);
    }

    fn write_error(self, whole: &impl Serialize, label: &str, cause: &str, hint: &str) {
        self.write_aside(
            whole,
            format!("{label}: {}\n hint: {}", harmless(&cause), harmless(&hint)),
        );
    }

    fn write_aside(self, whole: &impl Serialize, plain: String) {
        let json = harmless_json(whole).ok().filter(|_| self.json);
        // With standard error gone there is nowhere left to complain.
        _ = spool::write(Stream::Error, (json.unwrap_or(plain) + "\n").as_bytes());
    }

    /// Tells people and programs alike something beside the result.
    pub fn warn(self, note: &str) {
        self.write_aside(&json!({ "note": note }), format!("note: {}", harmless(&note)));
    }

    /// Whether there is someone to ask.
    pub fn is_attended(self) -> bool {
        !self.json && io::stdin().is_terminal()
    }

    /// Fails, saying `otherwise`, unless the user answers yes to `question`.
    pub fn ask(self, question: &str, otherwise: &str, consent: Consent) -> Result<(), Problem> {
        if consent.yes || self.json {
            return Ok(());
        }
        if !self.is_attended() {
            let cause = format!("{otherwise}, since there is no terminal at which to ask");
            return Err(Kind::Conflict.because(cause, "if that is what you want, add --yes"));
        }
        // Nobody is asked until all that the question is about has been shown.
        let shown = spool::finish().and_then(|()| print(format!("{question} [y/N] ").as_bytes()));
        shown.map_err(|error| {
            let cause = format!("{otherwise}, since the question could not be shown: {error}");
            Kind::Conflict.because(cause, "run it again without the pipe, or add --yes")
        })?;
        let mut answer = String::new();
        io::stdin().read_line(&mut answer).map_err(Problem::unexpected)?;
        match answer.trim().to_lowercase().as_str() {
            "y" | "yes" => Ok(()),
            _ => Err(Kind::Conflict.because(otherwise, "answer y to go ahead")),
        }
    }
}

fn print(bytes: &[u8]) -> io::Result<()> {
    spool::write(Stream::Output, bytes)
}

fn harmless(line: &impl Display) -> String {
    with_signs(&line.to_string().replace('\t', " "))
}

/// JSON may hold most of those characters as they are. Escaped, they mean the same.
fn harmless_json(value: &impl Serialize) -> serde_json::Result<String> {
    let mut escaped = String::new();
    for char in serde_json::to_string(value)?.chars() {
        if is_deceptive(char) {
            escaped += &format!("\\u{:04x}", u32::from(char));
        } else {
            escaped.push(char);
        }
    }
    Ok(escaped)
}

/// Lines up rows in columns. Runs of spaces within a cell are closed up, so that it cannot pass for
/// several cells, or wrap so as to pass for another row.
pub fn table<const COLUMNS: usize>(mut rows: Vec<[String; COLUMNS]>) -> Vec<String> {
    for cell in rows.iter_mut().flatten() {
        *cell = Vec::from_iter(harmless(cell).split_whitespace()).join(" ");
    }
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; COLUMNS] = std::array::from_fn(|column| width(column).unwrap_or(0));
    let line = |row: &[String; COLUMNS]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        String::from_iter(cells).trim_end().to_owned()
    };
    rows.iter().map(line).collect()
}
