//! Walks a syntax tree. Use these functions and not the parser's own.
//!
//! The parser's walk is generic over the visitor, and has a function for each of several hundred types of node, so each
//! visitor would compile all of them again. Here every visitor goes behind one `dyn`, and the walk is compiled once.

use std::ops::ControlFlow;

use crate::ast::{self, Visitor, VisitorMut};

/// A node at which a walk can start.
pub trait Syntax {
    fn walk(&self, visitor: &mut dyn Visitor<Break = ()>);
    fn walk_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>);
}

pub fn visit<V: Visitor>(tree: &impl Syntax, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut erased = Erased { visitor, outcome: ControlFlow::Continue(()) };
    tree.walk(&mut erased);
    erased.outcome
}

pub fn visit_mut<V: VisitorMut>(tree: &mut impl Syntax, visitor: &mut V) -> ControlFlow<V::Break> {
    let mut erased = Erased { visitor, outcome: ControlFlow::Continue(()) };
    tree.walk_mut(&mut erased);
    erased.outcome
}

/// Calls `on_name` with the name of each relation that is read or written.
pub fn visit_relations<B>(
    tree: &impl Syntax,
    on_name: impl FnMut(&ast::ObjectName) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit(tree, &mut Relations(on_name))
}

/// Calls `on_expression` with each expression, before its parts.
pub fn visit_expressions<B>(
    tree: &impl Syntax,
    on_expression: impl FnMut(&ast::Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit(tree, &mut Expressions(on_expression))
}

/// Calls `on_expression` with each expression, after its parts.
pub fn visit_expressions_mut<B>(
    tree: &mut impl Syntax,
    on_expression: impl FnMut(&mut ast::Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    visit_mut(tree, &mut Expressions(on_expression))
}

struct Relations<F>(F);

impl<B, F: FnMut(&ast::ObjectName) -> ControlFlow<B>> Visitor for Relations<F> {
    type Break = B;

    fn pre_visit_relation(&mut self, name: &ast::ObjectName) -> ControlFlow<B> {
        self.0(name)
    }
}

struct Expressions<F>(F);

impl<B, F: FnMut(&ast::Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expression: &ast::Expr) -> ControlFlow<B> {
        self.0(expression)
    }
}

impl<B, F: FnMut(&mut ast::Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expression: &mut ast::Expr) -> ControlFlow<B> {
        self.0(expression)
    }
}

/// Passes every call on to `visitor`, and keeps the value with which it ends the walk.
struct Erased<'a, V: ?Sized, B> {
    visitor: &'a mut V,
    outcome: ControlFlow<B>,
}

macro_rules! forward {
    ($visitor:ident $($mutable:ident)?) => {
        impl<V: $visitor + ?Sized> $visitor for Erased<'_, V, V::Break> {
            type Break = ();

            forward!(pre_visit_query, post_visit_query: &$($mutable)? ast::Query);
            forward!(pre_visit_select, post_visit_select: &$($mutable)? ast::Select);
            forward!(pre_visit_relation, post_visit_relation: &$($mutable)? ast::ObjectName);
            forward!(pre_visit_table_factor, post_visit_table_factor: &$($mutable)? ast::TableFactor);
            forward!(pre_visit_expr, post_visit_expr: &$($mutable)? ast::Expr);
            forward!(pre_visit_statement, post_visit_statement: &$($mutable)? ast::Statement);
            forward!(pre_visit_value, post_visit_value: &$($mutable)? ast::ValueWithSpan);
        }
    };
    ($($method:ident),*: $node:ty) => {$(
        fn $method(&mut self, node: $node) -> ControlFlow<()> {
            self.visitor.$method(node).map_break(|value| self.outcome = ControlFlow::Break(value))
        }
    )*};
}

forward!(Visitor);
forward!(VisitorMut mut);

macro_rules! syntax {
    ($($node:ty),*) => {$(
        impl Syntax for $node {
            fn walk(&self, visitor: &mut dyn Visitor<Break = ()>) {
                _ = ast::Visit::visit(self, &mut Erased { visitor, outcome: ControlFlow::Continue(()) });
            }

            fn walk_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) {
                _ = ast::VisitMut::visit(self, &mut Erased { visitor, outcome: ControlFlow::Continue(()) });
            }
        }
    )*};
}

syntax!(ast::Statement, ast::Query, Box<ast::Query>, ast::Expr);
