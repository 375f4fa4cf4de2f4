//! SQL in, plan out.
//!
//! [`parse`] turns text into [`Statement`]s. Those that define things give a new [`Catalog`], whose
//! [`Catalog::plan`] is what the workers maintain. The others are prepared by a [`Session`] and run once, over a
//! [`Source`] that answers [`Scan`]s at one time. Both kinds of query are bound by the same code, so an expression
//! means the same in a view as in a one-off `SELECT`:
//!
//! ```text
//! text ─▶ statement ─▶ bind ─▶ logical_plan ─┬─▶ lowering ─▶ arrangements, for the workers
//!                                            └─▶ session  ─▶ scans, and a plan for DataFusion
//! ```

mod bind;
pub mod budget;
mod catalog;
mod check;
mod evaluator;
mod functions;
mod identity;
mod kernel;
mod keyed;
mod logical_plan;
mod lowering;
pub mod print;
mod scalar;
mod scan;
mod session;
mod statement;
mod types;
pub mod under_way;
mod version_gate;
pub mod visit;
mod zone;

pub use bind::{Environment, parameter_for_arrow};
pub use bind::{SEQUENCE_FUNCTIONS, Sequences};
pub use catalog::{
    Altered, Applied, Catalog, Change, ColumnId, Created, Deferred, Edition, Kind, Layout, Need, Privilege, Relation,
    Rights, Staging, User,
};
pub use catalog::{
    Body, Constraint, ConstraintKind, Form, Notice, Object, PUBLIC, QualifiedName, SearchPath, WrittenName,
};
pub use catalog::{Carrier, RETIREMENT_MS, Retirement, Sequence, StagedPart, Unenforced};
pub use catalog::{ColumnHistory, SourceCheck};
pub use catalog::{ColumnNames, Naming, other_names_at};
pub use catalog::{Connector, OptionValue, Role, System, Unreadable, Unsettled, is_sensitive_option};
pub use catalog::{ERASE_ENTRY, SealingKey, SealingKeys};
pub use catalog::{Emission, EventTimes, Micros, SavedEventTimes};
pub use catalog::{Listed, OUTBOX_PREFIX, Reference, Spelling, TEMPORARY, is_temporary};
pub use check::{IS_AMBIGUOUS, MAX_ROW_BYTES, Rounding, WOULD_ROUND, can_be_stored, require_storable_times};
pub use check::{OwnRetractions, decoding_bytes, spelled_out_bytes};
pub use evaluator::{evaluator_id, saved_views_id};
pub use identity::Identity;
pub use kernel::array::{for_arrow_clients, items as array_items, of as array_of, schema_for_arrow_clients, to_lists};
pub use kernel::{Network, convert, max_row_bytes, text_bytes};
pub use keyed::{KeyedWrite, Upsert};
pub use repr::{
    EnumType, Error, JSON_EXTENSION, PLAIN_TYPES, RelationId, Result, SqlState, SqlType, TimeZone, UUID_EXTENSION,
};
pub use scan::{KeysNeeded, Lane, Page, Scan, SignedStream, Source};
pub use session::{Changes, Lookup, LookupTarget, Prepared, Reach, RowStream, Session, SpillSpace, SpilledBlock};
pub use statement::{After, ReadOrigin, ResumePoint, SubscribeOptions};
pub use statement::{
    Alter, CopyFrom, CopyOptions, CopyTo, Declare, Moment, Query, Statement, Subscribe, Verb, Write, parse,
};
pub use statement::{Command, DropProducer, Function, Password, UserAction, UserChange, identifier, parse_expression};
pub use statement::{ConnectorAction, ConnectorChange, ConnectorDefinition, ConnectorObject};
pub use statement::{printable, quote_identifier, quote_literal, spelled, with_name};
pub use types::{DeclaredParameter, EXTENSION_TYPES};
pub use zone::{Zone, zone_data_version};

/// The syntax tree that statements are made of.
pub use sqlparser::ast;

/// The name of the column that holds a row's signed count.
pub const DIFF: &str = "_diff";
