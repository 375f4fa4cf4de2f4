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

pub struct FirstRow {
    /// As the file spells it.
    pub spelled: RecordBatch,
    /// As the table takes it, with every column.
    pub signed: RecordBatch,
    /// The columns that are the file's own, or its partition's.
    pub given: Vec<String>,
}

/// Gives the first of the rows that follow those which are `loaded`, and their cuts. None if there are no such rows.
pub fn check(
    input: &Input,
    table: &Relation,
    options: &Options,
    now: Time,
    mut loaded: u64,
) -> Result<Option<(FirstRow, Cuts)>> {
    let parts = read::without_first(loaded, read::parts(&input.path, input.format, &input.partitions, table, options)?);
    let mut fitter = Fitter::new(&input.path, table, options, input.partitions.clone());
    let bar =
        progress_bar("Checking {wide_bar} {percent}%  {eta} left").with_finish(indicatif::ProgressFinish::AndClear);
    bar.set_length(send::STEPS);
    let (mut first, mut cuts) = (None, Cuts::default());
    for part in send::read_ahead(parts) {
        let part = part?;
        let spelled = part.rows.slice(0, 1);
        let Part { rows, share } = fitter.fit(part)?;
        let signed = send::signed(table, &rows, loaded, Some(now), options.rounding())?;
        first.get_or_insert_with(|| {
            let given = rows.schema_ref().fields().iter().map(|field| field.name().clone()).collect();
            FirstRow { spelled, signed: signed.slice(0, 1), given }
        });
        loaded += signed.num_rows() as u64;
        send::cut_to_size(signed).iter().for_each(|piece| cuts.push(piece));
        bar.set_position((share * send::STEPS as f64) as u64);
    }
    Ok(first.map(|first| (first, cuts)))
}
