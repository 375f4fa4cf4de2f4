//! An arrangement's definition, compiled once into what a round runs.

use std::sync::Arc;

use trace::Schema;

use crate::fault::Result;
use crate::linear::{Branch, Source};
use crate::plan::{Arrangement, ArrangementId, Origin, Reducer};
use crate::reader::error_schema;
use crate::reduce::{Method, Sums, ordered_schema};
use crate::shards::Part;

pub(crate) struct Program {
    pub stage: u16,
    pub inputs: Vec<ArrangementId>,
    pub branches: Vec<Arc<Branch>>,
    pub method: Option<Method>,
    /// The schema of each of the arrangement's spines, by [`Part`].
    pub parts: Vec<Schema>,
    /// What is exchanged on its way to the rows: the rows themselves, or their reducer's input.
    incoming: Schema,
}

impl Program {
    pub fn compile(arrangement: &Arrangement) -> Result<Program> {
        let rows = &arrangement.schema;
        let mut program = Program {
            stage: arrangement.stage,
            inputs: arrangement.inputs(),
            branches: Vec::new(),
            method: None,
            parts: vec![rows.clone(), error_schema()],
            incoming: rows.clone(),
        };
        match &arrangement.origin {
            Origin::Table => {}
            Origin::Upsert => (program.method, program.incoming) = (Some(Method::Upsert), ordered_schema(rows)?),
            Origin::Derived { flow, reducer } => {
                program.branches = Branch::all_of(flow)?.into_iter().map(Arc::new).collect();
                let values = flow.stored_columns().split_off(rows.key().len());
                match reducer {
                    None => {}
                    Some(Reducer::Accumulate(_)) => {
                        let sums = Arc::new(Sums::new(&values, rows)?);
                        program.incoming = sums.partials.clone();
                        program.parts.push(sums.state.clone());
                        program.method = Some(Method::Accumulate(sums));
                    }
                    Some(reducer) => {
                        program.incoming = Schema::new(rows.key().to_vec(), values)?;
                        program.parts.push(program.incoming.clone());
                        program.method = Some(Method::Select(reducer.clone()));
                    }
                }
            }
        }
        Ok(program)
    }

    pub fn is_table(&self) -> bool {
        self.stage == 0
    }

    /// Whether it can change when none of its inputs does.
    pub fn follows_the_clock(&self) -> bool {
        self.branches.iter().any(|branch| matches!(branch.source, Source::Due(_)))
    }

    /// The schema of the batches that are exchanged for `part`.
    pub fn exchanged(&self, part: Part) -> Option<&Schema> {
        if part == Part::ROWS { Some(&self.incoming) } else { self.parts.get(part.index()) }
    }
}
