//! The inputs and the expressions of each operator, to read or to change.

use super::{Join, Tree};
use crate::scalar::Scalar;

/// Defines both lists, of shared references or of mutable ones.
macro_rules! parts {
    ($visibility:vis $inputs:ident, $scalars:ident, $iter:ident $(, $mutable:tt)?) => {
        $visibility fn $inputs(&$($mutable)? self) -> Vec<&$($mutable)? Self> {
            crate::budget::step();
            match self {
                Self::Get { .. } | Self::Rows { .. } => Vec::new(),
                Self::Map { input, .. }
                | Self::Filter { input, .. }
                | Self::Unnest { input, .. }
                | Self::Reduce { input, .. }
                | Self::Top { input, .. }
                | Self::Window { input, .. } => vec![input],
                Self::Join(join) => {
                    let Join { left, right, .. } = &$($mutable)? **join;
                    vec![left, right]
                }
                Self::Union { branches, .. } | Self::Except { branches, .. } | Self::Recursive { branches, .. } => {
                    branches.$iter().map(|branch| &$($mutable)? branch.tree).collect()
                }
            }
        }

        /// This operator's own expressions.
        $visibility fn $scalars(&$($mutable)? self) -> Vec<&$($mutable)? Scalar> {
            match self {
                Self::Map { computed, .. } | Self::Unnest { lists: computed, .. } => computed.$iter().map(|(_, scalar)| scalar).collect(),
                Self::Filter { predicates, .. } => predicates.$iter().collect(),
                Self::Join(join) => join.on.$iter().collect(),
                Self::Reduce { keys, aggregates, .. } => {
                    let args = aggregates.$iter().flat_map(|(_, each)| each.args.$iter());
                    keys.$iter().map(|(_, key)| key).chain(args).collect()
                }
                Self::Window { window, .. } => window.args.$iter().collect(),
                _ => Vec::new(),
            }
        }
    };
}

impl Tree {
    parts!(pub(crate) inputs, scalars, iter);
    parts!(pub(super) inputs_mut, scalars_mut, iter_mut, mut);

    /// The operator that is reached by taking the inputs at these positions in turn.
    pub fn at(&self, path: &[usize]) -> &Self {
        path.iter().fold(self, |tree, &input| tree.inputs()[input])
    }

    pub fn at_mut(&mut self, path: &[usize]) -> &mut Self {
        path.iter().fold(self, |tree, &input| tree.inputs_mut().swap_remove(input))
    }

    /// Changes every expression in the tree.
    pub fn rewrite(&mut self, change: &impl Fn(&Scalar) -> Scalar) {
        self.scalars_mut().into_iter().for_each(|scalar| *scalar = change(scalar));
        self.inputs_mut().into_iter().for_each(|input| input.rewrite(change));
    }

    /// This operator and all below it.
    pub fn operators(&self) -> Vec<&Self> {
        let mut found = vec![self];
        let mut visited = 0;
        while let Some(&next) = found.get(visited) {
            found.extend(next.inputs());
            visited += 1;
        }
        found
    }

    pub fn all_scalars(&self) -> impl Iterator<Item = &Scalar> {
        self.operators().into_iter().flat_map(Self::scalars)
    }
}
