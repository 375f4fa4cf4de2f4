//! `ASOF JOIN`.

use super::{Binder, check_size, refuse};
use crate::logical_plan::{Approach, JoinKind, Top, Tree};
use crate::scalar::{Scalar, build};
use crate::{Error, Result};

impl Binder<'_> {
    pub(super) fn as_of_join(&mut self, left: Tree, kind: JoinKind, right: Tree, on: Vec<Scalar>) -> Result<Tree> {
        let (outer, on) = (left.columns(), build::and(on).conjuncts());
        refuse(&[(!right.free_columns().is_disjoint(&outer), "LATERAL in an ASOF join")])?;
        let approach = Approach::of(&on, &outer, &right.columns()).filter(|it| it.others.is_empty()).ok_or_else(|| {
            Error::unsupported("an ASOF join on anything but one inequality of its two sides, and any equalities of them,")
                .with_hint("Write ON a.k = b.k AND a.t >= b.t. Put other conditions in WHERE, or in a subquery of either side.")
        })?;
        if self.any_join_proves(&left, &right) {
            return Ok(left.join(kind, right, on));
        }
        let first = Top { limit: Some(1), ..Top::numbered(&mut self.ids) };
        let joined = approach.join(left, kind, right, first, &mut self.ids);
        check_size(&joined).map(|()| joined)
    }
}
