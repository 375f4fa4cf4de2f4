//! The plan, its operators, and one worker's step.

mod exchange;
mod fingerprint;
mod flow;
mod plan;
mod reader;
mod routes;
mod schedule;
mod worker;

pub use exchange::{Exchange, Frame, Received, Round, Stream};
pub use flow::{Expression, Flow, Operator};
pub use plan::{Arrangement, ArrangementId, Extreme, Order, Origin, Plan, PlanError, Ranking, Reducer, Top};
pub use reader::{Reader, error_place};
pub use routes::{Routes, WorkerId};
pub use worker::{ArrangementStats, Event, Input, Step, Worker};
