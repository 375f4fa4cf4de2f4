//! Names how this build evaluates SQL. Builds with one name give the same answers, so one's retraction cancels
//! another's row.
//!
//! No sample of results could promise that, since a change may touch only inputs that it lacks. So the name is a digest
//! of the code that evaluates (see `build.rs`), and builds may have different names though they agree on everything.
//! A few results are added for what that code does not settle: the compiler, its library, and the processor.

use datafusion::common::ScalarValue;
use repr::SqlType;

use crate::bind::Binder;
use crate::budget::Planning;
use crate::scalar::Evaluator;
use crate::{Catalog, Result, parse_expression};

/// The same in every process of a build.
pub fn evaluator_id() -> u64 {
    let results = Vec::from_iter(samples().map(|sample| evaluate(&sample).map_err(|error| error.to_string())));
    let description = format!("{} {:?} {results:?}", env!("EVALUATOR_SOURCES"), char::UNICODE_VERSION);
    xxhash_rust::xxh3::xxh3_64(description.as_bytes())
}

fn samples() -> impl Iterator<Item = String> {
    // These have every month and every day of the week.
    let dates = (0..12).map(|month| format!("to_char(DATE '2024-01-15' + 30 * {month}, 'Day Dy Month Mon IW')"));
    let floats = ["exp", "ln", "sqrt", "cbrt", "sin", "tan", "atan", "sinh", "round"]
        .into_iter()
        .flat_map(|function| ["1e-300", "0.1", "2.5", "700.7"].map(|x| format!("{function}('{x}'::float8)")));
    let texts = ["upper", "lower", "initcap"].map(|function| format!("{function}('Straße İı ΟΔΟΣ ǆ')"));
    dates.chain(floats).chain(texts)
}

fn evaluate(expression: &str) -> Result<ScalarValue> {
    let expression = parse_expression(&format!("({expression})::text"))?;
    Planning::Statement.run(|| {
        let scalar = Binder::new(&Catalog::default(), None).column_default(&expression, "sample", &SqlType::Text)?;
        Evaluator::constant(&scalar)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_sample_has_a_value() {
        for sample in samples() {
            assert!(!evaluate(&sample).unwrap_or_else(|error| panic!("{sample}: {error}")).is_null(), "{sample}");
        }
    }
}
