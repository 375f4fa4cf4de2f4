//! A compiled expression as a function of its columns, which is how a one-off query's plan has it.
//!
//! DataFusion's planner can't look inside, so it spends no time there, and can't move a part that may fail.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility,
};
use datafusion::physical_expr::PhysicalExpr;

use super::{Column, Scalar, schema_of};
use crate::budget;
use crate::kernel::{Room, text_bytes};

/// Within a join texts are views, and thousands of rows may share a long one. This much is spelled out at a time.
const MAX_SPELLED_BYTES: usize = 1 << 20;

#[derive(Debug, Eq)]
struct Opaque {
    compiled: Arc<dyn PhysicalExpr>,
    inputs: SchemaRef,
    result: DataType,
    signature: Signature,
}

impl Scalar {
    /// For a one-off query.
    pub fn expr(&self) -> crate::Result<Expr> {
        if let Self::Column(column) = self {
            return Ok(column.expr());
        }
        let columns = self.columns();
        let inputs = schema_of(&columns);
        let volatility = if self.is_volatile() { Volatility::Volatile } else { Volatility::Immutable };
        let signature = Signature::one_of(vec![TypeSignature::Nullary, TypeSignature::VariadicAny], volatility);
        let compiled = self.physical(&inputs, Room::ONE_OFF)?;
        let function =
            ScalarUDF::new_from_impl(Opaque { compiled, inputs, result: self.data_type().arrow(), signature });
        Ok(function.call(columns.iter().map(Column::expr).collect()))
    }
}

impl Opaque {
    fn evaluate(&self, columns: &[ArrayRef], rows: usize) -> Result<ColumnarValue> {
        let views =
            columns.iter().filter(|column| matches!(column.data_type(), DataType::Utf8View | DataType::BinaryView));
        let spelled_bytes: usize = views.map(|column| text_bytes(column)).sum();
        if spelled_bytes > MAX_SPELLED_BYTES && rows > 1 {
            let part = |offset, rows| {
                let columns = Vec::from_iter(columns.iter().map(|column| column.slice(offset, rows)));
                self.evaluate(&columns, rows)?.into_array(rows)
            };
            return Ok(concat(&[&part(0, rows / 2)?, &part(rows / 2, rows - rows / 2)?])?.into());
        }
        let columns = columns.iter().zip(self.inputs.fields()).map(|(column, field)| {
            if column.data_type() == field.data_type() { Ok(column.clone()) } else { cast(column, field.data_type()) }
        });
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch =
            RecordBatch::try_new_with_options(self.inputs.clone(), columns.collect::<Result<_, _>>()?, &options)?;
        self.compiled.evaluate(&batch)
    }
}

impl ScalarUDFImpl for Opaque {
    fn name(&self) -> &str {
        "expression"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.result.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        budget::check()?;
        let columns = call.args.into_iter().map(|arg| arg.into_array(call.number_rows));
        self.evaluate(&columns.collect::<Result<Vec<_>>>()?, call.number_rows)
    }
}

/// Each is equal only to itself, which takes no time to tell.
impl PartialEq for Opaque {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.compiled, &other.compiled)
    }
}

impl Hash for Opaque {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        Arc::as_ptr(&self.compiled).addr().hash(hasher);
    }
}
