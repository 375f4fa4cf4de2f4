//! Converts all of a file before any of it is sent. So a bad row leaves nothing in the table, and the file's label unused.

use anyhow::Result;
use arrow::array::RecordBatch;
use node::Time;
use sql::Relation;

use super::cuts::Cuts;
use super::fit::Fitter;
use super::folders::Input;
use super::options::Options;
use super::read::{self, Part};
use super::{progress_bar, send};

/// Some rows of a file.
pub struct Converted {
    /// As the file spells them.
    pub spelled: RecordBatch,
    /// As the table takes them, with every column.
    pub signed: RecordBatch,
    /// The columns that are the file's own, or its partition's.
    pub given: Vec<String>,
    /// How much of the file has been read with them.
    share: f64,
}

impl Converted {
    pub fn first_row(&self) -> Self {
        let [spelled, signed] = [&self.spelled, &self.signed].map(|rows| rows.slice(0, 1));
        Self { spelled, signed, given: self.given.clone(), share: self.share }
    }
}

/// Gives the first of the rows that follow those which are `loaded`, and their cuts. None if there are no such rows.
pub fn check(
    input: &Input,
    table: &Relation,
    options: &Options,
    now: Time,
    loaded: u64,
) -> Result<Option<(Converted, Cuts)>> {
    let bar =
        progress_bar("Checking {wide_bar} {percent}%  {eta} left").with_finish(indicatif::ProgressFinish::AndClear);
    bar.set_length(send::STEPS);
    let (mut first, mut cuts) = (None, Cuts::default());
    for part in convert(input, table, options, now, loaded)? {
        let part = part?;
        bar.set_position((part.share * send::STEPS as f64) as u64);
        first.get_or_insert_with(|| part.first_row());
        send::cut_to_size(part.signed).iter().for_each(|piece| cuts.push(piece));
    }
    Ok(first.map(|first| (first, cuts)))
}

/// The rows that follow those which are `loaded`.
pub fn convert(
    input: &Input,
    table: &Relation,
    options: &Options,
    now: Time,
    mut loaded: u64,
) -> Result<impl Iterator<Item = Result<Converted>>> {
    let parts = read::without_first(loaded, read::parts(&input.path, input.format, &input.partitions, table, options)?);
    let mut fitter = Fitter::new(&input.path, table, options, input.partitions.clone());
    Ok(send::read_ahead(parts).map(move |part| {
        let part = part?;
        let spelled = part.rows.clone();
        let Part { rows, share } = fitter.fit(part)?;
        let signed = send::signed(table, &rows, loaded, Some(now), options.rounding())?;
        loaded += signed.num_rows() as u64;
        let given = rows.schema_ref().fields().iter().map(|field| field.name().clone()).collect();
        Ok(Converted { spelled, signed, given, share })
    }))
}
