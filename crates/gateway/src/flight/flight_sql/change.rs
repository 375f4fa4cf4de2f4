//! The Flight SQL calls that change data or the catalog. All the rows of one call take effect at one time.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema};
use arrow_flight::sql::{CommandStatementIngest, TableExistsOption, TableNotExistOption};
use datafusion::common::ScalarValue;
use futures::stream::BoxStream;
use futures::{Stream, TryStreamExt};

use session::transaction::Transaction;
use sql::{Change, Error, Need, Result, Rounding, SqlState, SqlType, Statement};

use super::{Call, listing, only_statement, types};

impl Call {
    /// Runs a write once for each row of `parameters`, or a `CREATE` or a `DROP`. Returns how many rows changed.
    pub(super) async fn change(
        &self,
        statement: &Statement,
        mut parameters: impl Stream<Item = Result<Vec<ScalarValue>>> + Unpin,
    ) -> Result<u64> {
        let Statement::Write(_) = statement else { return self.to_its_end(self.alter(statement)).await.map(|()| 0) };
        self.frontend.access.require(&self.caller, Need::AnyWrite)?;
        let (mut transaction, mut rows) = (Transaction::new(&self.frontend, self.caller.clone()), 0);
        let session = transaction.session();
        while let Some(values) = parameters.try_next().await? {
            let plan_for = |catalog: &_| {
                let plan = session.prepare(catalog, statement, &types(&values))?;
                self.frontend.access.require(&self.caller, plan.need()).map(|()| Arc::new(plan))
            };
            let plan = plan_for(&transaction.catalog().await?)?;
            if !plan.schema().fields().is_empty() {
                return Err(Error::unsupported("RETURNING, in Flight SQL,"));
            }
            let reach = transaction.reach(&plan, &values).await?;
            rows += transaction.change(plan, reach, plan_for, &values).await?.0;
        }
        self.to_its_end(transaction.commit()).await.map(|()| rows)
    }

    async fn alter(&self, statement: &Statement) -> Result<()> {
        let Statement::Alter(alter) = statement else {
            let hint = "It runs SELECT, INSERT, UPDATE, DELETE, CREATE and DROP. The rest go to the Postgres port.";
            return Err(Error::unsupported("this statement, in Flight SQL,").with_hint(hint));
        };
        self.frontend.access.require(&self.caller, Need::AnyCreate)?;
        let mut transaction = Transaction::new(&self.frontend, self.caller.clone());
        let session = transaction.session();
        let change = Change::Relation(self.caller.signed(alter.in_session(&session)));
        let ready = Box::pin(transaction.prepare_change(change, &session, true)).await?;
        let created = Box::pin(transaction.finish_change(ready)).await?.created;
        transaction.commit().await?;
        match created {
            Some(relation) => {
                self.frontend.settle_build(&relation, &[], self.frontend.node.built(&relation).await).await
            }
            None => Ok(()),
        }
    }

    pub(super) async fn ingest(
        &self,
        ingest: CommandStatementIngest,
        mut batches: BoxStream<'static, Result<RecordBatch>>,
    ) -> Result<u64> {
        self.frontend.access.require(&self.caller, Need::AnyWrite)?;
        let options = ingest.table_definition_options.unwrap_or_default();
        refuse_other("catalog", ingest.catalog.as_deref(), listing::CATALOG)?;
        let schema = ingest.schema.as_deref().filter(|schema| !schema.is_empty()).unwrap_or(sql::PUBLIC);
        let qualified = sql::QualifiedName::new(schema, &ingest.table);
        let name = &qualified.to_string();
        let mut batch = batches.try_next().await?;
        let catalog = self.frontend.node.catalog().await?;
        let may_append = options.if_exists() == TableExistsOption::Append;
        let creation = match (catalog.relation(name).is_ok(), &batch) {
            _ if ingest.temporary => return Err(Error::unsupported("a temporary table")),
            (true, _) if options.if_exists() == TableExistsOption::Replace => {
                return Err(Error::unsupported("replacing a table").with_hint("Drop it first."));
            }
            (true, _) if !may_append => return Err(already_exists(name)),
            (false, Some(first)) if options.if_not_exist() == TableNotExistOption::Create => {
                self.frontend.access.require(&self.caller, Need::AnyCreate)?;
                Some(only_statement(&create_table(&qualified, &first.schema())?)?)
            }
            _ => None,
        };
        // A new table appears only with all its rows. To drop it after a failure instead would take along whatever
        // others had written to it.
        let (mut transaction, mut rows) = (Transaction::new(&self.frontend, self.caller.clone()), 0);
        if let Some(Statement::Alter(create)) = &creation {
            transaction.defer_creation(&catalog, &Change::Relation(self.caller.signed(create.clone())))?;
        }
        let table = transaction.preview(&catalog)?.table(name)?.clone();
        let now = transaction.time_for(&table).await?;
        let given = batch.as_ref().map(|first| first.schema());
        while let Some(some) = batch {
            self.frontend
                .access
                .require(&self.caller, Need::to_stream(&table, some.column_by_name(sql::DIFF).is_some()))?;
            let converting = self.frontend.charge(table.conversion_bytes(&some).min(isize::MAX as usize))?;
            let signed = table.import(&some, rows, now, Rounding::Refused)?;
            drop(converting);
            transaction.write(&table, signed)?;
            rows += some.num_rows() as u64;
            batch = batches.try_next().await?;
        }
        let is_given = |name: &str| given.as_ref().is_some_and(|given| given.index_of(name).is_ok());
        transaction.require_own_retractions(&table, rows as usize, is_given)?;
        let node = self.frontend.node.clone();
        let finish = async move {
            let written = transaction.written();
            match transaction.commit().await {
                Err(error) if table.id.is_provisional() && error.sqlstate == SqlState::SERIALIZATION_FAILURE => {
                    // The same table, which another call has just made, will do.
                    let catalog = node.catalog().await?;
                    let made = catalog.relation(&table.name).map_err(|_| error)?;
                    if !may_append || made.form != table.form {
                        return Err(already_exists(&table.name));
                    }
                    written.into_iter().try_for_each(|signed| transaction.write(made, signed))?;
                    transaction.commit().await
                }
                outcome => outcome,
            }
        };
        // In a task of its own, so that a client that leaves does not leave a staged table behind.
        let finish = async { self.frontend.sql_runtime.spawn(node::request(finish)).await.map_err(Error::internal)? };
        self.to_its_end(finish).await.map(|()| rows)
    }
}

fn refuse_other(what: &str, given: Option<&str>, own: &str) -> Result<()> {
    match given.filter(|name| !name.is_empty() && *name != own) {
        Some(name) => {
            Err(Error::unsupported(format!("the {what} \"{name}\"")).with_hint(format!("There is only {own}.")))
        }
        None => Ok(()),
    }
}

fn already_exists(name: &str) -> Error {
    Error::new(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}

fn create_table(name: &sql::QualifiedName, schema: &Schema) -> Result<String> {
    let mut columns = Vec::new();
    for field in schema.fields().iter().filter(|field| field.name() != sql::DIFF) {
        let extension = field.extension_type_name();
        let Some(sql_type) = column_type(field)
            .filter(|_| extension.is_none_or(|name| [sql::UUID_EXTENSION, sql::JSON_EXTENSION].contains(&name)))
        else {
            let unknown = extension.map_or_else(|| field.data_type().to_string(), str::to_owned);
            let error = Error::unsupported(format!("the type {unknown} of column \"{}\"", field.name()));
            return Err(error.with_hint("Convert the column to a type that a table can have, such as text."));
        };
        columns.push(format!("{} {sql_type}", sql::quote_identifier(field.name())));
    }
    Ok(format!("CREATE TABLE {} ({})", name.sql(), columns.join(", ")))
}

/// `None` if no table can hold such values. A decimal keeps all its digits.
fn column_type(field: &Field) -> Option<String> {
    let own = match SqlType::of_field(field) {
        SqlType::Foreign(arrow) => SqlType::holding(&arrow),
        own => own,
    };
    match own {
        SqlType::Decimal(precision, scale) | SqlType::WideDecimal(precision, scale) => {
            let whole_digits = (i16::from(precision) - i16::from(scale)).max(0);
            let places = i16::from(scale).max(0);
            Some(format!("DECIMAL({}, {places})", whole_digits + places))
        }
        SqlType::Float32 => Some(SqlType::Float64.to_string()),
        SqlType::Uuid if field.extension_type_name().is_none() => Some(SqlType::Bytea.to_string()),
        SqlType::Unknown => Some(SqlType::Text.to_string()),
        SqlType::Text if field.extension_type_name() == Some(sql::JSON_EXTENSION) => Some(SqlType::Json.to_string()),
        SqlType::Array(item) => column_type(&item.field("")).map(|item| item + "[]"),
        SqlType::Foreign(_) => None,
        plain => Some(plain.or_plain_text().to_string()),
    }
}
