//! Tables and indexes as data: what `CREATE` is parsed into, `ALTER` changes and the catalog saves.
//!
//! Types and expressions are kept as SQL. Printing gives a statement that parses into the same again.

use serde::{Deserialize, Serialize};

use super::{ColumnId, QualifiedName};
use crate::statement::{Cursor, names_column, quote_literal, spelled};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub columns: Vec<TableColumn>,
    pub constraints: Vec<Constraint>,
    /// Those in `WITH` that have a meaning here.
    pub options: Vec<(String, String)>,
    /// How many columns it has ever had.
    pub columns_made: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableColumn {
    pub id: ColumnId,
    pub name: String,
    pub data_type: String,
    pub not_null: bool,
    pub default: Option<String>,
    /// Whether it is `GENERATED ALWAYS`, if it is an identity column. Its default then names its sequence.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity: Option<bool>,
    /// What it is always computed by.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generated: Option<String>,
    /// Whether `ALTER TABLE` has added it, so that older producers don't know it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_added: bool,
    /// Whether its default has been altered, so that writers which left it out may have got another.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub had_other_default: bool,
    /// Whether it may have been, before that was recorded, and its rows have yet to be looked at.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_doubtful_default: bool,
    /// How often `USING` has given it other values.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recomputations: Option<u32>,
    /// Only in a statement. The catalog has the sequence say which column it goes with.
    #[serde(skip)]
    pub generator: Option<Generator>,
    /// Known only to the node that runs an `ALTER TABLE`, in the version that this makes.
    #[serde(skip)]
    pub fill: Option<Fill>,
}

/// What a column holds in the rows that its table had before an `ALTER TABLE`.
#[derive(Clone, Debug, PartialEq)]
pub enum Fill {
    Kept,
    /// An expression of the old row, in SQL.
    Converted(String),
    /// The default that it was added with. `None` leaves that to its type.
    Added(Option<String>),
}

/// The sequence that goes with a column.
#[derive(Clone, Debug, PartialEq)]
pub enum Generator {
    New(Box<super::SequenceOptions>),
    Existing(Vec<super::WrittenName>),
    /// Earlier releases let an identity column give its sequence away, and go on using it.
    Disowned,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Constraint {
    /// Empty until the catalog has chosen one, if the statement gives none.
    pub name: String,
    pub columns: Vec<String>,
    pub kind: ConstraintKind,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ConstraintKind {
    PrimaryKey,
    /// One that is `NOT VALID` is not enforced.
    Check {
        condition: String,
        is_valid: bool,
    },
    Unique,
    /// With all that follows the word `REFERENCES`.
    ForeignKey(String),
    /// With all that follows the word `EXCLUDE`.
    Exclude(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub on: super::WrittenName,
    pub is_unique: bool,
    pub method: String,
    /// Each is a column's name or an expression, in SQL.
    pub elements: Vec<String>,
    /// Every index has all columns anyway.
    #[serde(skip)]
    pub included: Vec<String>,
    pub predicate: Option<String>,
}

impl Table {
    pub fn add_column(&mut self, column: TableColumn) {
        self.columns.push(TableColumn { id: ColumnId(self.columns_made), ..column });
        self.columns_made += 1;
    }

    pub fn primary_key(&self) -> Option<&Constraint> {
        self.constraints.iter().find(|constraint| constraint.kind == ConstraintKind::PrimaryKey)
    }

    pub(super) fn option(&self, name: &str) -> Option<&str> {
        self.options.iter().find(|(other, _)| other == name).map(|(_, value)| value.as_str())
    }

    /// The columns of the option `key`.
    pub(super) fn named_key(&self) -> Option<Vec<String>> {
        Some(self.option("key")?.split(',').map(super::options::column_name).collect())
    }

    /// Replaces each expression that may name its columns.
    pub(super) fn rewrite_row_expressions(&mut self, mut rewrite: impl FnMut(&str) -> String) {
        let generated = self.columns.iter_mut().filter_map(|column| column.generated.as_mut());
        let expiry = self
            .options
            .iter_mut()
            .filter(|(name, _)| name == "expires_at" || name == super::WATERMARK)
            .map(|(_, sql)| sql);
        generated.chain(expiry).for_each(|sql| *sql = rewrite(sql));
        self.constraints.iter_mut().for_each(|constraint| constraint.rewrite_expressions(&mut rewrite));
    }

    /// Gives each constraint that has no name the one that PostgreSQL would. `is_held` says which others have.
    pub(super) fn name_constraints(&mut self, table: &str, is_held: impl Fn(&str) -> bool) {
        let mut taken = std::collections::BTreeSet::from_iter(self.constraints.iter().map(|it| it.name.clone()));
        for constraint in self.constraints.iter_mut().filter(|constraint| constraint.name.is_empty()) {
            let (columns, suffix) = match constraint.kind {
                ConstraintKind::PrimaryKey => (&[][..], "pkey"),
                ConstraintKind::Check { .. } => (&constraint.columns[..], "check"),
                ConstraintKind::Unique => (&constraint.columns[..], "key"),
                ConstraintKind::ForeignKey(_) => (&constraint.columns[..], "fkey"),
                ConstraintKind::Exclude(_) => (&[][..], "excl"),
            };
            let stem = format!("{table}_{}{suffix}", String::from_iter(columns.iter().map(|name| format!("{name}_"))));
            constraint.name = free_name(&stem, |name| taken.contains(name) || is_held(name));
            taken.insert(constraint.name.clone());
        }
    }

    pub fn statement(&self, name: &QualifiedName) -> String {
        let constraints = self.constraints.iter().map(|it| format!("CONSTRAINT {} {}", spelled(&it.name), it.sql()));
        let elements = Vec::from_iter(self.columns.iter().map(TableColumn::sql).chain(constraints));
        let option = |(name, value): &(String, String)| format!("{name} = {}", quote_literal(value));
        let with = match Vec::from_iter(self.options.iter().map(option)).join(", ") {
            options if options.is_empty() => options,
            options => format!(" WITH ({options})"),
        };
        format!("CREATE TABLE {} ({}){with}", name.sql(), elements.join(", "))
    }
}

/// `stem`, or that with the lowest number that makes it free.
pub(super) fn free_name(stem: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let mut names = [stem.to_owned()].into_iter().chain((1_u64..).map(|number| format!("{stem}{number}")));
    names.find(|name| !is_taken(name)).expect("numbers never run out")
}

impl TableColumn {
    /// Says so, if its type is only stored.
    pub(super) fn warning(&self) -> Option<String> {
        let spelled = crate::statement::parse_type(&self.data_type).ok()?;
        let own = crate::types::Declared::of(&spelled, super::Edition::CURRENT).ok()?.data_type();
        let what = "are kept as the texts that they are given as: nothing checks, compares or sorts them";
        matches!(own.item().unwrap_or(&own), crate::SqlType::Opaque(_))
            .then(|| format!("the {own} values of column \"{}\" {what}", self.name))
    }

    fn sql(&self) -> String {
        let default = self.default.as_ref().map_or_else(String::new, |default| format!(" DEFAULT {default}"));
        let not_null = if self.not_null { " NOT NULL" } else { "" };
        let generated =
            self.generated.as_ref().map_or_else(String::new, |it| format!(" GENERATED ALWAYS AS ({it}) STORED"));
        let identity = self.identity.map_or("", |is_always| match is_always {
            true => " GENERATED ALWAYS AS IDENTITY",
            false => " GENERATED BY DEFAULT AS IDENTITY",
        });
        let sequence = match &self.generator {
            Some(Generator::Existing(names)) => names.iter().map(|it| format!(" OWNS SEQUENCE {}", it.sql())).collect(),
            Some(Generator::Disowned) => " OWNS NO SEQUENCE".to_owned(),
            _ => String::new(),
        };
        let added = if self.is_added { " ADDED LATER" } else { "" };
        let altered = if self.had_other_default { " HAD OTHER DEFAULT" } else { "" };
        format!(
            "{} {}{not_null}{default}{generated}{identity}{sequence}{added}{altered}",
            spelled(&self.name),
            self.data_type
        )
    }
}

impl Constraint {
    /// Without its name.
    pub fn sql(&self) -> String {
        let columns = Vec::from_iter(self.columns.iter().map(|name| spelled(name))).join(", ");
        match &self.kind {
            ConstraintKind::PrimaryKey => format!("PRIMARY KEY ({columns})"),
            ConstraintKind::Check { condition, is_valid: true } => format!("CHECK ({condition})"),
            ConstraintKind::Check { condition, is_valid: false } => format!("CHECK ({condition}) NOT VALID"),
            ConstraintKind::Unique => format!("UNIQUE ({columns})"),
            ConstraintKind::ForeignKey(target) => format!("FOREIGN KEY ({columns}) REFERENCES {target}"),
            ConstraintKind::Exclude(rule) => format!("EXCLUDE {rule}"),
        }
    }

    pub(super) fn rewrite_expressions(&mut self, mut rewrite: impl FnMut(&str) -> String) {
        match &mut self.kind {
            ConstraintKind::Check { condition, .. } => *condition = rewrite(condition),
            ConstraintKind::Exclude(rule) => {
                *rule =
                    Cursor::over(rule, |cursor| rewritten_exclusion(cursor, rewrite)).unwrap_or_else(|_| rule.clone());
            }
            ConstraintKind::PrimaryKey | ConstraintKind::Unique | ConstraintKind::ForeignKey(_) => {}
        }
    }

    pub(super) fn uses(&self, column: &str) -> bool {
        let mut is_used =
            self.columns.iter().any(|own| own == column) && !matches!(self.kind, ConstraintKind::Check { .. });
        self.clone().rewrite_expressions(|sql| {
            is_used |= names_column(sql, column);
            sql.to_owned()
        });
        is_used
    }

    /// Says so, if it is not enforced.
    pub(super) fn warning(&self) -> Option<String> {
        let name = &self.name;
        Some(match self.kind {
            ConstraintKind::PrimaryKey | ConstraintKind::Check { is_valid: true, .. } => return None,
            ConstraintKind::Check { .. } => {
                format!("CHECK constraint \"{name}\" is not enforced until it is validated")
            }
            ConstraintKind::Unique => format!("UNIQUE constraint \"{name}\" is not enforced"),
            ConstraintKind::ForeignKey(_) => format!("foreign key \"{name}\" is not enforced, and nothing cascades"),
            ConstraintKind::Exclude(_) => format!("EXCLUDE constraint \"{name}\" is not enforced"),
        })
    }
}

/// Reads `USING method (element WITH operator, ...) INCLUDE (columns) ... WHERE (predicate) ...`.
fn rewritten_exclusion(cursor: &mut Cursor, mut rewrite: impl FnMut(&str) -> String) -> crate::Result<String> {
    let skip = |cursor: &mut Cursor, is_end: &dyn Fn(&Cursor) -> bool| {
        cursor.written(|cursor| {
            cursor.skip_until(is_end);
            Ok(())
        })
    };
    let mut parts = vec![skip(cursor, &|it| it.is_at("("))?];
    let mut elements = |cursor: &mut Cursor| {
        let element = |cursor: &mut Cursor| {
            Ok::<_, crate::Error>(format!("{} {}", rewrite(&cursor.element()?), skip(cursor, &|_| false)?))
        };
        let elements = cursor.in_parentheses(|cursor| cursor.list(element))?;
        Ok::<_, crate::Error>(format!("({})", Vec::from_iter(elements.iter().map(|it| it.trim_end())).join(", ")))
    };
    parts.push(elements(cursor)?);
    if cursor.eat("include") {
        parts.push(format!("INCLUDE {}", elements(cursor)?));
    }
    parts.push(skip(cursor, &|it| it.is_at("where"))?);
    if cursor.eat("where") {
        parts.push(format!("WHERE ({})", rewrite(&cursor.in_parentheses(Cursor::expression)?)));
    }
    parts.push(cursor.rest());
    parts.retain(|part| !part.is_empty());
    Ok(parts.join(" "))
}

impl Index {
    /// `on` is in SQL.
    pub fn statement(&self, name: &str, on: &str) -> String {
        let unique = if self.is_unique { "UNIQUE " } else { "" };
        let predicate = self.predicate.as_ref().map_or_else(String::new, |predicate| format!(" WHERE {predicate}"));
        let (method, elements) = (&self.method, self.elements.join(", "));
        format!("CREATE {unique}INDEX {} ON {on} USING {method} ({elements}){predicate}", spelled(name))
    }

    /// The columns that its rows are arranged by. `None` if no lookup or join could use it, so that it stores nothing.
    pub(super) fn key(&self) -> Option<Vec<String>> {
        let column = |element: &String| match crate::parse_expression(element) {
            Ok(crate::ast::Expr::Identifier(name)) => Some(crate::identifier(&name)),
            _ => None,
        };
        self.elements.iter().map(column).collect::<Option<_>>().filter(|_| ["btree", "hash"].contains(&&*self.method))
    }

    pub(super) fn warnings(&self, name: &str) -> Vec<String> {
        let caveats = [
            (self.is_unique, "does not enforce UNIQUE"),
            (
                self.key().is_none(),
                "stores nothing and speeds nothing up, as it is not a btree or hash of plain columns",
            ),
            (self.key().is_some() && self.predicate.is_some(), "holds all rows, and not only those of its WHERE"),
        ];
        caveats.iter().filter(|(applies, _)| *applies).map(|(_, caveat)| format!("index \"{name}\" {caveat}")).collect()
    }
}
