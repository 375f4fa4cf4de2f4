//! `PREPARE` and `EXECUTE`. They share their names with the statements of the extended protocol.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use sql::{Error, Prepared, Result, SqlState, SqlType, Statement, WrittenName, ast};

use super::connection::Connection;
use super::execute::Outcome;
use super::statement::Parsed;

impl Connection {
    pub async fn prepare(&mut self, name: String, types: &[ast::DataType], body: &ast::Statement) -> Result<()> {
        self.check_room_for_statement(&name)?;
        let catalog = self.interrupt.guard(&mut self.wire, Box::pin(self.transaction.catalog())).await?;
        let types = types.iter().map(|spelled| self.session.declared_parameter(&catalog, spelled));
        let types = types.collect::<Result<_>>()?;
        let (statement, syntax_bytes) = sql::budget::measured(|| Statement::to_prepare(body));
        let mut parsed = Parsed::with_types(statement?, types);
        Box::pin(self.find_types(&mut parsed)).await?;
        parsed.memory = Some(self.frontend.charge(syntax_bytes + parsed.plan_bytes())?);
        self.statements.insert(name, Arc::new(parsed));
        Ok(())
    }

    pub fn statement_called(&self, name: &ast::ObjectName) -> Result<&Arc<Parsed>> {
        self.statement(&WrittenName::of(name)?.to_string())
    }

    /// It is boxed because `execute` both calls it and is called by it.
    pub fn execute_prepared<'a>(
        &'a mut self,
        name: &'a ast::ObjectName,
        arguments: &'a [ast::Expr],
    ) -> BoxFuture<'a, Result<Outcome>> {
        async move {
            let parsed = self.statement_called(name)?.clone();
            // The extended protocol can prepare anything, even an `EXECUTE` of itself.
            if !matches!(parsed.statement, Some(Statement::Query(_) | Statement::Write(_))) {
                return Err(Error::unsupported("EXECUTE of anything but a query or a write"));
            }
            if arguments.len() != parsed.parameter_types.len() {
                let message = format!("wrong number of parameters for prepared statement \"{name}\"");
                return Err(Error::new(SqlState::SYNTAX_ERROR, message));
            }
            let typed = arguments.iter().zip(&parsed.parameter_types).enumerate();
            let texts = typed.map(|(index, (value, own))| {
                let own = session::pg_types::sql_type(own).unwrap_or(SqlType::Text).or_plain_text();
                let own = parsed.rounded_to.get(index).cloned().flatten().unwrap_or_else(|| own.to_string());
                format!("({})::{own}::TEXT", sql::printable(value))
            });
            let plan = self.plan_row(Vec::from_iter(texts)).await?;
            if plan.needs_source() || !plan.named().is_empty() {
                return Err(Error::unsupported("a parameter of EXECUTE that reads a table, a sequence or the time"));
            }
            let mut parameters = Vec::new();
            if let Some(row) = plan.query(None, &[]).await?.try_next().await? {
                let values = row.columns()[1..].iter().map(|column| ScalarValue::try_from_array(column, 0));
                parameters = values.collect::<Result<_, _>>()?;
            }
            self.execute(&parsed, &parameters, false).await
        }
        .boxed()
    }

    /// A query for one row, which has `items` from its second column on.
    async fn plan_row(&mut self, items: Vec<String>) -> Result<Arc<Prepared>> {
        let text = items.into_iter().fold("VALUES (0".to_owned(), |text, item| text + ", " + &item) + ")";
        let query = sql::parse(&text)?.pop().ok_or_else(|| Error::internal("a row is no statement"))?;
        self.plan(&Parsed::new(None, &[]), &query).await
    }
}
