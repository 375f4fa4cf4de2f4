//! The Flight SQL calls that change data or the catalog. All the rows of one call take effect at one time.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema};
use arrow_flight::sql::{CommandStatementIngest, TableExistsOption, TableNotExistOption};
use datafusion::common::ScalarValue;
use futures::stream::BoxStream;
use futures::{Stream, TryStreamExt};
use sql::{Altered, Error, Result, Rights, SqlState, Statement};

use super::{Call, only_statement, types};
use crate::postgres::value::postgres_type;
use crate::transaction::Transaction;

impl Call {
    /// Runs a write once for each row of `parameters`, or a `CREATE` or a `DROP`. Returns how many rows changed.
    pub(super) async fn change(
        &self,
        statement: &Statement,
        mut parameters: impl Stream<Item = Result<Vec<ScalarValue>>> + Unpin,
    ) -> Result<u64> {
        let Statement::Write(_) = statement else { return self.to_its_end(self.alter(statement)).await.map(|()| 0) };
        self.gateway.access.require(&self.caller, Rights::Write)?;
        let (mut transaction, mut rows) = (Transaction::new(&self.gateway, self.caller.clone()), 0);
        while let Some(values) = parameters.try_next().await? {
            let plan_for = |catalog: &_| {
                self.gateway.access.require(&self.caller, Rights::Write)?;
                self.gateway.session.prepare(catalog, statement, &types(&values)).map(Arc::new)
            };
            let plan = plan_for(&transaction.catalog().await?)?;
            if !plan.schema().fields().is_empty() {
                return Err(Error::unsupported("RETURNING, in Flight SQL,"));
            }
            rows += transaction.change(plan, plan_for, &values).await?.0;
        }
        self.to_its_end(transaction.commit()).await.map(|()| rows)
    }

    async fn alter(&self, statement: &Statement) -> Result<()> {
        let Statement::Alter(alter) = statement else {
            let hint = "It runs SELECT, INSERT, UPDATE, DELETE, CREATE and DROP. The rest go to the Postgres port.";
            return Err(Error::unsupported("this statement, in Flight SQL,").with_hint(hint));
        };
        self.gateway.access.require(&self.caller, Rights::Administer)?;
        let Altered { catalog, created, .. } = self.gateway.alter(&self.caller, alter).await?;
        match created.and_then(|id| catalog?.by_id(id).cloned()) {
            Some(relation) => self.gateway.settle_build(&relation, self.gateway.node.built(&relation).await).await,
            None => Ok(()),
        }
    }

    pub(super) async fn ingest(
        &self,
        ingest: CommandStatementIngest,
        mut batches: BoxStream<'static, Result<RecordBatch>>,
    ) -> Result<u64> {
        self.gateway.access.require(&self.caller, Rights::Write)?;
        let (name, options) = (&ingest.table, ingest.table_definition_options.unwrap_or_default());
        let mut batch = batches.try_next().await?;
        match (self.gateway.node.catalog().await?.relation(name).is_ok(), &batch) {
            _ if ingest.temporary => return Err(Error::unsupported("a temporary table")),
            (true, _) if options.if_exists() == TableExistsOption::Replace => {
                return Err(Error::unsupported("replacing a table").with_hint("Drop it first."));
            }
            (true, _) if options.if_exists() != TableExistsOption::Append => {
                return Err(Error::new(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists")));
            }
            (false, Some(first)) if options.if_not_exist() == TableNotExistOption::Create => {
                self.to_its_end(self.alter(&only_statement(&create_table(name, &first.schema()))?)).await?;
            }
            _ => {}
        }
        let (mut transaction, mut rows) = (Transaction::new(&self.gateway, self.caller.clone()), 0);
        let table = self.gateway.node.catalog().await?.table(name)?.clone();
        let now = transaction.time_for(&table).await?;
        while let Some(some) = batch {
            rows += some.num_rows() as u64;
            self.gateway.access.require(&self.caller, Rights::Write)?;
            transaction.insert(&table, &some, now)?;
            batch = batches.try_next().await?;
        }
        self.to_its_end(transaction.commit()).await.map(|()| rows)
    }
}

fn create_table(name: &str, schema: &Schema) -> String {
    let columns = schema.fields().iter().filter(|field| field.name() != sql::DIFF).map(|field| {
        let kind = match field.data_type() {
            DataType::Decimal128(precision, scale) => format!("DECIMAL({precision}, {scale})"),
            other => postgres_type(other).name().to_owned(),
        };
        format!("{} {kind}", sql::quote_identifier(field.name()))
    });
    format!("CREATE TABLE {} ({})", sql::quote_identifier(name), Vec::from_iter(columns).join(", "))
}
