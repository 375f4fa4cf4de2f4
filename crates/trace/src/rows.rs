use crate::*;
pub fn places_of(schema: &Schema, keys: &[arrow::array::ArrayRef], rows: usize) -> Result<Vec<u64>> {
    todo!()
}
