//! Operators, and the tests that SQL spells with keywords.

use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::array::is_written_out;
use super::call::args_of;
use super::function::arguments;
use super::literal::{number, refuse_numerals, tiny_result};
use super::numeric::lossless_arithmetic;
use super::select::without_parentheses;
use super::{Binder, syntax};
use crate::functions::Builtin;
use crate::kernel::Arithmetic;
use crate::scalar::{Columns, Op, Scalar, build};
use crate::types::{self, INTERVAL};
use crate::version_gate::Rule;
use crate::{Edition, Error, Result, ast};

impl Binder<'_> {
    pub(super) fn operator(&mut self, expr: &ast::Expr) -> Result<Scalar> {
        use ast::Expr;
        let unless = |negated: bool, test: Scalar| if negated { build::not(test) } else { test };
        let is = |value: Scalar, truth| build::test(value, Operator::IsNotDistinctFrom, build::boolean(truth));
        Ok(match expr {
            Expr::UnaryOp { op, expr } => self.unary(op, expr)?,
            Expr::BinaryOp { op: op @ (ast::BinaryOperator::And | ast::BinaryOperator::Or), .. } => {
                let all =
                    operands(expr, op).into_iter().map(|each| self.condition(each)).collect::<Result<Vec<_>>>()?;
                if *op == ast::BinaryOperator::And { build::and(all) } else { build::or(all) }
            }
            Expr::BinaryOp { left, op, right } if let Some(operator) = comparison(op) => {
                if matches!(&**left, Expr::BinaryOp { left: _, op, right: _ } if comparison(op).is_some()) {
                    return Err(syntax(format!("syntax error at or near \"{op}\": comparisons do not chain")));
                }
                self.compare_exprs(left, operator, right)?
            }
            Expr::BinaryOp { left, op, right } if let Some(test) = self.printed_like(left, op, right)? => test,
            Expr::BinaryOp { left, op, right } => {
                let (left, right) = (self.expr(left)?, self.expr(right)?);
                self.binary(left, op, right)?
            }
            Expr::IsNull(value) | Expr::IsUnknown(value) => build::and(self.nulls(value)?),
            Expr::IsNotNull(value) | Expr::IsNotUnknown(value) => {
                build::and(self.nulls(value)?.into_iter().map(build::not))
            }
            Expr::IsTrue(value) => is(self.condition(value)?, true),
            Expr::IsFalse(value) => is(self.condition(value)?, false),
            Expr::IsNotTrue(value) => build::not(is(self.condition(value)?, true)),
            Expr::IsNotFalse(value) => build::not(is(self.condition(value)?, false)),
            Expr::IsNotDistinctFrom(left, right) => self.compare_exprs(left, Operator::IsNotDistinctFrom, right)?,
            Expr::IsDistinctFrom(left, right) => {
                build::not(self.compare_exprs(left, Operator::IsNotDistinctFrom, right)?)
            }
            Expr::Between { expr, negated, low, high } => {
                let (low, is_symmetric) = self.low_bound(low)?;
                let (value, low, high) = (self.expr(expr)?, self.expr(&low)?, self.expr(high)?);
                let swapped = is_symmetric.then(|| (high.clone(), low.clone()));
                let mut within = |low, high| -> Result<Scalar> {
                    let above = self.compare(value.clone(), Operator::GtEq, low)?;
                    Ok(build::and([above, self.compare(value.clone(), Operator::LtEq, high)?]))
                };
                let straight = within(low, high)?;
                match swapped {
                    Some((low, high)) => unless(*negated, build::or([straight, within(low, high)?])),
                    None => unless(*negated, straight),
                }
            }
            Expr::InList { expr, list, negated } => {
                let mut list = list.iter().map(|item| self.row(item)).collect::<Result<Vec<_>>>()?;
                let mut value = self.row(expr)?;
                self.decide_list(&mut value, &mut list)?;
                unless(*negated, self.in_list(value, list)?)
            }
            Expr::AnyOp { left, compare_op, right, is_some: _ } => self.quantified(left, compare_op, right, false)?,
            Expr::AllOp { left, compare_op, right } => self.quantified(left, compare_op, right, true)?,
            Expr::Like { negated, any: true, expr, pattern, escape_char: None } => {
                let op = if *negated { ast::BinaryOperator::PGNotLikeMatch } else { ast::BinaryOperator::PGLikeMatch };
                self.quantified(expr, &op, pattern, false)?
            }
            Expr::ILike { negated: false, any: true, expr, pattern, escape_char: None } => {
                self.quantified(expr, &ast::BinaryOperator::PGILikeMatch, pattern, false)?
            }
            Expr::SimilarTo { negated, expr, pattern, escape_char } => {
                unless(*negated, self.like(expr, Operator::RegexMatch, pattern, escape_char.as_ref())?)
            }
            Expr::Like { negated, any: false, expr, pattern, escape_char } => {
                unless(*negated, self.like(expr, Operator::LikeMatch, pattern, escape_char.as_ref())?)
            }
            Expr::ILike { negated, any: false, expr, pattern, escape_char } => {
                unless(*negated, self.like(expr, Operator::ILikeMatch, pattern, escape_char.as_ref())?)
            }
            _ => self.spelled_function(expr)?,
        })
    }

    /// Binds an expression that is text unless it has a type of its own.
    pub(super) fn decided(&mut self, expr: &ast::Expr) -> Result<Scalar> {
        let scalar = self.expr(expr)?;
        self.decide(scalar, &SqlType::Text)
    }

    /// Whether each field of a row is NULL.
    fn nulls(&mut self, row: &ast::Expr) -> Result<Vec<Scalar>> {
        self.row(row)?.into_iter().map(|field| self.decide(field, &SqlType::Text).map(build::is_null)).collect()
    }

    fn unary(&mut self, op: &ast::UnaryOperator, operand: &ast::Expr) -> Result<Scalar> {
        match (op, operand) {
            (ast::UnaryOperator::Not, _) => Ok(build::not(self.condition(operand)?)),
            (
                ast::UnaryOperator::Minus,
                ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), span: _ }),
            ) => number(&format!("-{digits}"), self.edition),
            (ast::UnaryOperator::Minus | ast::UnaryOperator::Plus, _) => {
                let value = self.expr(operand).and_then(|value| self.decide(value, &SqlType::Float64))?;
                if *op == ast::UnaryOperator::Minus { build::negate(value) } else { Ok(value) }
            }
            (ast::UnaryOperator::PGAbs, _) => self.call_with("abs", [operand]),
            (ast::UnaryOperator::PGSquareRoot, _) => self.call_with("sqrt", [operand]),
            (ast::UnaryOperator::PGCubeRoot, _) => self.call_with("cbrt", [operand]),
            (ast::UnaryOperator::BitwiseNot, _) => {
                self.expr(operand).and_then(|value| self.bitwise(value, Operator::BitwiseXor, build::literal(-1_i16)))
            }
            _ => Err(Error::unsupported(format!("the operator {op}"))),
        }
    }

    pub(super) fn binary(&mut self, left: Scalar, op: &ast::BinaryOperator, right: Scalar) -> Result<Scalar> {
        use ast::BinaryOperator as Sql;
        if let Sql::PGCustomBinaryOperator(name) = op {
            return self.binary(left, &named_operator(name).ok_or_else(|| Error::unsupported(op))?, right);
        }
        if *op == Sql::Arrow && left.data_type() == SqlType::Opaque("hstore".into()) {
            let key = self.implicit(right, &SqlType::Text)?;
            return Ok(build::internal(crate::functions::Internal::HstoreValue, vec![left, key], SqlType::Text));
        }
        let uses_table = |side: &Scalar| {
            matches!(side.data_type(), SqlType::Jsonb | SqlType::Array(_) | SqlType::Inet | SqlType::Cidr)
        };
        let is_overloaded =
            matches!(op, Sql::Minus | Sql::StringConcat | Sql::PGBitwiseShiftLeft | Sql::PGBitwiseShiftRight);
        if !is_overloaded || uses_table(&left) || uses_table(&right) {
            let symbol = op.to_string();
            if let Some(result) = self.builtin(&symbol, &[left.clone(), right.clone()])? {
                return Ok(result);
            }
            let joins_texts =
                *op == Sql::StringConcat && [&left, &right].iter().all(|it| it.data_type().item().is_none());
            if !Builtin::named(&symbol).is_empty() && !joins_texts {
                return Err(build::no_operator(&left, &symbol, &right));
            }
        }
        match op {
            Sql::Plus => self.arithmetic(left, Arithmetic::Add, right),
            Sql::Minus => self.arithmetic(left, Arithmetic::Subtract, right),
            Sql::Multiply => self.arithmetic(left, Arithmetic::Multiply, right),
            Sql::Divide => self.arithmetic(left, Arithmetic::Divide, right),
            Sql::Modulo => self.arithmetic(left, Arithmetic::Remainder, right),
            Sql::PGExp => self.call("power", vec![left, right]),
            Sql::StringConcat if types::common(&left.data_type(), &right.data_type()) == Some(SqlType::Bytea) => {
                let both = self.unify("||", vec![left, right])?;
                Ok(build::call(Op::Infix(Operator::StringConcat), both, SqlType::Bytea))
            }
            Sql::StringConcat => {
                let (left, right) = (self.decide(left, &SqlType::Text)?, self.decide(right, &SqlType::Text)?);
                if ![&left, &right].iter().any(|side| side.is_text() || side.data_type() == SqlType::Citext) {
                    return Err(build::no_operator(&left, "||", &right));
                }
                let texts = [left, right].map(|side| self.convert(side, &SqlType::Text));
                Ok(build::call(Op::Infix(Operator::StringConcat), texts.into(), SqlType::Text))
            }
            Sql::PGLikeMatch => self.matches(left, Operator::LikeMatch, right),
            Sql::PGILikeMatch => self.matches(left, Operator::ILikeMatch, right),
            Sql::PGNotLikeMatch => self.matches(left, Operator::LikeMatch, right).map(build::not),
            Sql::PGNotILikeMatch => self.matches(left, Operator::ILikeMatch, right).map(build::not),
            Sql::PGStartsWith => self.call("starts_with", vec![left, right]),
            Sql::PGBitwiseShiftLeft => self.shift(left, Operator::BitwiseShiftLeft, right),
            Sql::PGBitwiseShiftRight => self.shift(left, Operator::BitwiseShiftRight, right),
            _ if let Some(operator) = comparison(op) => self.compare(left, operator, right),
            Sql::PGRegexMatch => self.matches(left, Operator::RegexMatch, right),
            Sql::PGRegexIMatch => self.matches(left, Operator::RegexIMatch, right),
            Sql::PGRegexNotMatch => self.matches(left, Operator::RegexMatch, right).map(build::not),
            Sql::PGRegexNotIMatch => self.matches(left, Operator::RegexIMatch, right).map(build::not),
            Sql::BitwiseAnd => self.bitwise(left, Operator::BitwiseAnd, right),
            Sql::BitwiseOr => self.bitwise(left, Operator::BitwiseOr, right),
            Sql::PGBitwiseXor => self.bitwise(left, Operator::BitwiseXor, right),
            _ => Err(Error::unsupported(format!("the operator {op}"))),
        }
    }

    /// An operand whose type is open takes the other's, unless the operator has no use for two of those.
    pub(super) fn arithmetic(&mut self, left: Scalar, op: Arithmetic, right: Scalar) -> Result<Scalar> {
        // A product or a quotient of floats has its first digits right, but these may have none right.
        if matches!(op, Arithmetic::Add | Arithmetic::Subtract | Arithmetic::Remainder) {
            refuse_numerals([&left, &right])?;
        }
        let guess = |other: &Scalar| match (other.data_type(), op) {
            (SqlType::Time | SqlType::Timestamp(..), Arithmetic::Add) => INTERVAL,
            (SqlType::Date, Arithmetic::Add) | (SqlType::Unknown, _) => SqlType::Int32,
            (SqlType::Interval, Arithmetic::Multiply | Arithmetic::Divide) => SqlType::Float64,
            (data_type, _) => data_type,
        };
        let is_clock = matches!(left.as_call(), Some((Op::Now, _))) && right.data_type() != INTERVAL;
        let left = self.decide(left, &if is_clock { SqlType::Int64 } else { guess(&right) })?;
        let right = self.decide(right, &guess(&left))?;
        match types::common(&left.data_type(), &right.data_type()) {
            Some(SqlType::Decimal(..)) if self.edition > Edition::First => lossless_arithmetic(left, op, right),
            _ => tiny_result(&left, op, &right).map_or_else(|| self.calculate(left, op, right), Ok),
        }
    }

    fn bitwise(&mut self, left: Scalar, operator: Operator, right: Scalar) -> Result<Scalar> {
        let both = self.unify(&operator.to_string(), vec![left, right])?;
        match both[0].data_type() {
            integer if integer.is_integer() => Ok(build::call(Op::Infix(operator), both, integer)),
            _ => Err(build::no_operator(&both[0], &operator.to_string(), &both[1])),
        }
    }

    /// A `SMALLINT` is shifted as an `INTEGER`, and must then fit.
    fn shift(&mut self, value: Scalar, operator: Operator, places: Scalar) -> Result<Scalar> {
        let value = self.decide(value, &SqlType::Int32)?;
        let (data_type, places) = (value.data_type(), self.implicit(places, &SqlType::Int32)?);
        Ok(build::cast(self.bitwise(value, operator, places)?, &data_type))
    }

    pub(super) fn compare(&mut self, left: Scalar, operator: Operator, right: Scalar) -> Result<Scalar> {
        let text_type = self.compared_text_type(&left, &right);
        let left = self.decide(left, &right.data_type()).and_then(|left| self.decide(left, &SqlType::Text))?;
        let right = self.decide(right, &left.data_type())?;
        // Drivers declare a parameter a `UUID` by its value, though its column may be a text.
        let is_of_texts = left.is_text() || right.is_text();
        let operands = [left, right].map(|side| {
            let is_given = is_of_texts && side.data_type() == SqlType::Uuid && side.columns().is_empty();
            if is_given { build::cast(side, &SqlType::Text) } else { side }
        });
        // A constant would be given the other side's type, which here changes what is equal.
        let has_text_constant = operands.iter().any(|side| side.is_text() && side.unmarked().as_literal().is_some());
        let operands = operands.map(|side| {
            let is_text =
                has_text_constant && side.data_type() == SqlType::Citext && self.gate.has(Rule::CitextBesideTextIsText);
            if is_text { build::cast(side, &SqlType::Text) } else { side }
        });
        let operands = self.as_plain(operands);
        let [left, right] = self.as_instants(operands);
        if text_type != SqlType::Char {
            return build::compare(left.unmarked().clone(), operator, right.unmarked().clone());
        }
        let (left, right) = (self.convert_text(left, SqlType::Char)?, self.convert_text(right, SqlType::Char)?);
        build::compare(left.unmarked().clone(), operator, right.unmarked().clone())
    }

    fn compare_exprs(&mut self, left: &ast::Expr, operator: Operator, right: &ast::Expr) -> Result<Scalar> {
        let (left, right) = (self.row(left)?, self.row(right)?);
        self.compare_rows(left, operator, right)
    }

    /// The fields of `(a, b, ...)`, or the one value of any other expression.
    pub(super) fn row(&mut self, expr: &ast::Expr) -> Result<Vec<Scalar>> {
        let fields = match without_parentheses(expr) {
            ast::Expr::Tuple(fields) => fields.iter().collect(),
            call if let Some(args) = args_of(call, "row")? => arguments(args)?,
            _ => vec![expr],
        };
        fields.into_iter().map(|field| self.expr(field)).collect()
    }

    /// Rows are equal if all their fields are, and are otherwise ordered by the first that is not.
    pub(super) fn compare_rows(&mut self, left: Vec<Scalar>, operator: Operator, right: Vec<Scalar>) -> Result<Scalar> {
        let mut pairs = left.iter().cloned().zip(right.iter().cloned()).rev();
        let Some((a, b)) = pairs.next().filter(|_| left.len() == right.len() && left.len() <= super::MAX_DEPTH) else {
            return Err(syntax("unequal number of entries in row expressions"));
        };
        let mut later = self.compare(a, operator, b)?;
        for (a, b) in pairs {
            let mut compare = |operator| self.compare(a.clone(), operator, b.clone());
            later = match operator {
                Operator::Eq | Operator::IsNotDistinctFrom => build::and([compare(operator)?, later]),
                Operator::NotEq => build::or([compare(operator)?, later]),
                Operator::Lt | Operator::LtEq => {
                    build::or([compare(Operator::Lt)?, build::and([compare(Operator::Eq)?, later])])
                }
                _ => build::or([compare(Operator::Gt)?, build::and([compare(Operator::Eq)?, later])]),
            };
            later = self.within_limits(later)?;
        }
        Ok(later)
    }

    /// `ANY` or `ALL` of an array.
    fn quantified(
        &mut self,
        value: &ast::Expr,
        op: &ast::BinaryOperator,
        array: &ast::Expr,
        all: bool,
    ) -> Result<Scalar> {
        if let ast::BinaryOperator::PGCustomBinaryOperator(name) = op {
            let named =
                named_operator(name).filter(|it| comparison(it).is_some() && self.gate.has(Rule::SpellingsOfPgDump));
            let named = named.ok_or_else(|| Error::unsupported(format!("{op} with ANY or ALL")))?;
            return self.quantified(value, &named, array, all);
        }
        let value = self.expr(value)?;
        if !is_written_out(array, self.arguments.is_some()) {
            return self.quantified_by_value(value, op, array, all);
        }
        let items = self.array_items(array, &value.data_type())?.into_iter();
        match (op, all) {
            (ast::BinaryOperator::Eq, false) => self.in_list(vec![value], items.map(|item| vec![item]).collect()),
            (ast::BinaryOperator::NotEq, true) => {
                self.in_list(vec![value], items.map(|item| vec![item]).collect()).map(build::not)
            }
            _ => {
                let test =
                    |item| self.binary(value.clone(), op, item).and_then(|test| self.implicit(test, &SqlType::Boolean));
                let tests = items.map(test).collect::<Result<Vec<_>>>()?;
                Ok(if all { build::and(tests) } else { build::or(tests) })
            }
        }
    }

    /// The constants of an `IN` list have one type between them. Any other item is compared as if it were alone.
    fn decide_list(&mut self, value: &mut [Scalar], list: &mut [Vec<Scalar>]) -> Result<()> {
        let [value] = value else { return Ok(()) };
        self.decide_listed_texts(value, list)?;
        let mut constants = Vec::from_iter(list.iter_mut().flatten().filter(|item| item.columns().is_empty()));
        let like = value.data_type();
        if like == SqlType::Unknown && constants.len() > 1 {
            constants.push(value);
        }
        self.alike(&like, constants)
    }

    /// For texts, an item is a constant if it reads no column of this query's own, and it takes two to have a common type.
    fn decide_listed_texts(&mut self, value: &Scalar, list: &mut [Vec<Scalar>]) -> Result<()> {
        if !value.is_text() && !list.iter().flatten().any(Scalar::is_text) {
            return Ok(());
        }
        let enclosing = self.scopes.iter().rev().skip(1).flat_map(|scope| &scope.names);
        let mut given = Columns::from_iter(enclosing.map(|name| name.column.clone()));
        for subquery in &self.scope().subqueries {
            given.extend(subquery.rows.tree.free_columns().is_subset(&given).then(|| subquery.column.clone()));
        }
        let mut constants = Vec::from_iter(list.iter_mut().flatten().filter(|item| item.uses_only(&given)));
        let has_text = constants.iter().any(|item| self.text_type(item) == Some(SqlType::Text));
        for item in constants.iter_mut().filter(|item| has_text && item.data_type() == SqlType::Citext) {
            if value.data_type() == SqlType::Citext && self.gate.has(Rule::ListedTextsShareAType) {
                **item = build::cast(item.clone(), &SqlType::Text);
            }
        }
        if constants.len() > 1 { self.unify_texts(Some(value), constants) } else { Ok(()) }
    }

    fn in_list(&mut self, value: Vec<Scalar>, list: Vec<Vec<Scalar>>) -> Result<Scalar> {
        let (mut literals, mut others) = (Vec::new(), Vec::new());
        let compared = Vec::from_iter(value.iter().map(|field| build::equatable(field.unmarked().clone())));
        for item in list {
            let equal = self.compare_rows(value.clone(), Operator::Eq, item)?;
            match (&compared[..], equal.as_call()) {
                ([value], Some((Op::Infix(Operator::Eq), [left, right @ Scalar::Literal(..)])))
                    if left == value && is_hashable(value) =>
                {
                    literals.push(right.clone());
                }
                _ => others.push(equal),
            }
        }
        match &literals[..] {
            [] => {}
            [only] => others.push(build::test(compared[0].clone(), Operator::Eq, only.clone())),
            _ => others.push(build::call(Op::In, [compared, literals].concat(), SqlType::Boolean)),
        }
        Ok(build::or(others))
    }
}

/// What `OPERATOR(pg_catalog.~)` or `OPERATOR(~)` stands for.
fn named_operator(name: &[String]) -> Option<ast::BinaryOperator> {
    let (symbol, schema) = name.split_last()?;
    let is_symbol = symbol.chars().all(|each| "+-*/<>=~!@#%^&|?".contains(each));
    let is_known = is_symbol && (schema.is_empty() || schema == ["pg_catalog"] || schema == [crate::PUBLIC]);
    match crate::parse_expression(&format!("a {symbol} b")).ok().filter(|_| is_known)? {
        ast::Expr::BinaryOp { op, .. } => Some(op),
        _ => None,
    }
}

fn is_hashable(value: &Scalar) -> bool {
    !matches!(value.data_type(), SqlType::Float32 | SqlType::Float64 | SqlType::Foreign(_))
}

pub fn comparison(op: &ast::BinaryOperator) -> Option<Operator> {
    Some(match op {
        ast::BinaryOperator::Eq => Operator::Eq,
        ast::BinaryOperator::NotEq => Operator::NotEq,
        ast::BinaryOperator::Lt => Operator::Lt,
        ast::BinaryOperator::LtEq => Operator::LtEq,
        ast::BinaryOperator::Gt => Operator::Gt,
        ast::BinaryOperator::GtEq => Operator::GtEq,
        _ => return None,
    })
}

/// The operands of a chain of `connective`, from left to right. A chain can be too long to recurse over.
pub fn operands<'a>(chain: &'a ast::Expr, connective: &ast::BinaryOperator) -> Vec<&'a ast::Expr> {
    let (mut pending, mut found) = (vec![chain], Vec::new());
    while let Some(next) = pending.pop() {
        match next {
            ast::Expr::Nested(inner) => pending.push(inner),
            ast::Expr::BinaryOp { left, op, right } if op == connective => pending.extend([&**right, &**left]),
            operand => found.push(operand),
        }
    }
    found
}
