//! Clauses whose names, words and figures are all unique, so that any text shows what has become of each.

use std::collections::{BTreeMap, BTreeSet};

/// Names, words and figures. None is part of another, so each is found even where two have run together.
pub type Words = BTreeSet<String>;

/// How a document's lines are written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    Sentences,
    /// Lists of sub-clauses, whose lines end in ":", ";", "; and" and ".".
    Lists,
    Rows,
    /// Numbered clauses. Some end in a footnote's sign, and some have no full stop.
    Numbered,
}

/// One line.
#[derive(Clone, Debug, PartialEq)]
pub struct Clause {
    pub name: String,
    /// It may be left out.
    pub word: Option<String>,
    pub figure: String,
    /// What follows the figure. It never changes.
    ending: &'static str,
}

/// Every clause that has been written in a story.
pub struct Clauses {
    layout: Layout,
    /// Each as it was first written, with all the figures that it has been given.
    by_name: BTreeMap<String, (Clause, Vec<String>)>,
    all: Words,
}

impl Clause {
    pub fn line(&self) -> String {
        let Self { name, figure, ending, .. } = self;
        let word = self.word.as_ref().map_or(String::new(), |it| format!("{it} "));
        match *ending {
            "" => format!("{name}\t{word}wire\t{figure}"),
            _ => format!("{name} shall {word}pay {figure}{ending}"),
        }
    }
}

impl Clauses {
    pub fn new(layout: Layout) -> Self {
        Self { layout, by_name: BTreeMap::new(), all: Words::new() }
    }

    pub fn add(&mut self) -> Clause {
        let nth = self.by_name.len();
        let letter = |it: usize| char::from(b'a' + (it % 26) as u8);
        let stem = String::from_iter([nth * 7, nth / 26, nth * 11].map(letter));
        let ending = match self.layout {
            Layout::Sentences => " pounds.",
            Layout::Lists => [" pounds for:", " pounds;", " pounds; and", " pounds."][nth % 4],
            Layout::Rows => "",
            Layout::Numbered => [" pounds", " pounds.†", " pounds.", " pounds†"][nth % 4],
        };
        let is_sub_clause = self.layout == Layout::Lists && !ending.ends_with(':')
            || self.layout == Layout::Numbered && nth % 3 == 2;
        let initial = letter(nth * 17);
        let initial = if is_sub_clause { initial } else { initial.to_ascii_uppercase() };
        let (name, word) = (format!("{initial}{stem}son"), format!("un{stem}ly"));
        self.all.extend([name.clone(), word.clone()]);
        let mut clause = Clause { name, word: Some(word), figure: String::new(), ending };
        self.by_name.insert(clause.name.clone(), (clause.clone(), Vec::new()));
        clause.figure = self.new_figure(&clause.name);
        clause
    }

    pub fn new_figure(&mut self, name: &str) -> String {
        let figure = format!("9{:04o}", self.all.len() * 37 % 4096);
        self.by_name.get_mut(name).unwrap().1.push(figure.clone());
        self.all.insert(figure.clone());
        figure
    }

    /// The clause that a line is, if it is one whole, with nothing of any other.
    pub fn parse(&self, line: &str) -> Option<Clause> {
        let (first, figures) = self.by_name.get(line.split([' ', '\t']).next()?)?;
        let figure = figures.iter().find(|it| line.contains(*it))?.clone();
        let word = first.word.clone().filter(|it| line.contains(it));
        Some(Clause { word, figure, ..first.clone() }).filter(|it| it.line() == line)
    }

    pub fn is_name(&self, word: &str) -> bool {
        self.by_name.contains_key(word)
    }

    pub fn words_in(&self, text: &str) -> Words {
        self.all.iter().filter(|it| text.contains(*it)).cloned().collect()
    }
}
