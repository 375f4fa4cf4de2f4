//! What is peculiar to a [`Tree::Recursive`], whose step reads the rows of the level before it.

use std::collections::BTreeSet;

use super::{Branch, Origin, Tree};
use crate::scalar::Column;

#[derive(Clone, Debug)]
pub struct Recursion {
    pub name: String,
    /// What it shares with the [`Origin::Working`] in its step.
    pub number: usize,
    /// For `UNION`: a row is left out if one that was found before it is equal in so many first columns.
    pub identity: Option<usize>,
}

impl Tree {
    /// A `step` that does not read its working rows is taken just once.
    pub fn recursive(columns: Vec<Column>, anchor: Branch, step: Branch, recursion: Recursion) -> Self {
        if step.tree.reads_working_rows(recursion.number) {
            return Self::Recursive { columns, branches: vec![anchor, step], recursion };
        }
        let both = Self::Union { columns: columns.clone(), branches: vec![anchor, step] };
        match recursion.identity {
            None => both,
            Some(identity) => {
                let top = super::Top { partition: columns[..identity].to_vec(), limit: Some(1), ..super::Top::fence() };
                Self::Top { input: Box::new(both), top }
            }
        }
    }

    pub fn is_working_rows(&self, number: usize) -> bool {
        matches!(self, Self::Get { origin: Origin::Working(own), .. } if *own == number)
    }

    pub fn reads_working_rows(&self, number: usize) -> bool {
        self.operators().iter().any(|operator| operator.is_working_rows(number))
    }

    /// Whether it is a part of a step, and reads that step's working rows.
    pub fn reads_enclosing_recursion(&self) -> bool {
        let (mut read, mut own) = (BTreeSet::new(), BTreeSet::new());
        for operator in self.operators() {
            match operator {
                Self::Get { origin: Origin::Working(number), .. } => _ = read.insert(*number),
                Self::Recursive { recursion, .. } => _ = own.insert(recursion.number),
                _ => {}
            }
        }
        !read.is_subset(&own)
    }

    /// Changes each leaf that reads the working rows of one recursion.
    pub fn change_working_rows(&mut self, number: usize, change: &mut impl FnMut(&mut Origin, &mut Vec<Column>)) {
        match (self.is_working_rows(number), self) {
            (true, Self::Get { origin, columns }) => change(origin, columns),
            (_, other) => other.inputs_mut().into_iter().for_each(|input| input.change_working_rows(number, change)),
        }
    }
}
