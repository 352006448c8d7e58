//! A benchmark's result: figures, some with a target.

use std::fmt;

use serde::Serialize;

#[derive(Debug, Default, Serialize)]
pub(crate) struct Table {
    figures: Vec<Figure>,
}

#[derive(Debug, Serialize)]
pub(crate) struct Figure {
    case: String,
    name: &'static str,
    value: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<Target>,
}

#[derive(Debug, Serialize)]
struct Target {
    bound: String,
    met: bool,
}

impl Table {
    pub(crate) fn meets_targets(&self) -> bool {
        self.figures.iter().flat_map(|figure| &figure.target).all(|target| target.met)
    }

    /// Notes what `name` came to in one case.
    pub(crate) fn add(
        &mut self,
        case: impl ToString,
        name: &'static str,
        value: f64,
    ) -> &mut Figure {
        self.figures.push_mut(Figure { case: case.to_string(), name, value, target: None })
    }
}

impl Figure {
    pub(crate) fn at_most(&mut self, bound: f64) {
        self.target = Some(Target { bound: format!("at most {bound}"), met: self.value <= bound });
    }

    pub(crate) fn at_least(&mut self, bound: f64) {
        self.target = Some(Target { bound: format!("at least {bound}"), met: self.value >= bound });
    }
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for figures in self.figures.chunk_by(|one, next| one.case == next.case) {
            writeln!(out, "{}", figures[0].case)?;
            for Figure { name, value, target, .. } in figures {
                write!(out, "  {name:44}{value:12.3}")?;
                match target {
                    Some(Target { bound, met: true }) => writeln!(out, "   {bound}: met")?,
                    Some(Target { bound, met: false }) => writeln!(out, "   {bound}: MISSED")?,
                    None => writeln!(out)?,
                }
            }
        }
        Ok(())
    }
}
