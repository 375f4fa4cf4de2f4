//! Chooses among the ways in which a pattern can match, by the rules in PostgreSQL's manual.
//!
//! The `regex` crate takes the first way that it finds. In PostgreSQL the whole pattern, and then each part from left to
//! right, takes the longest text that it can, or the shortest if its first quantifier is lazy.
//!
//! This works on sets of positions within a match that is already known. So it never backtracks, and it pays for each
//! position that it visits from the search's allowance of steps.

use std::collections::BTreeSet;
use std::ops::Range;

use regex_automata::util::captures::Captures;
use regex_automata::util::look::{Look, LookMatcher};
use regex_automata::util::primitives::NonMaxUsize;
use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{Ast, RepetitionKind, RepetitionRange};
use regex_syntax::hir::{Class, Hir, HirKind};

use super::regex::spend;
use crate::{Error, Result};

/// A visit may allocate, and add to a set.
const STEPS_PER_VISIT: usize = 32;
/// Each atom is parsed after the flags that are in force, such as `(?i)`.
const MAX_FLAGS_BYTES: usize = 64;

/// Byte offsets in the text, in ascending order.
type Positions = Vec<usize>;

#[derive(Clone, Copy, PartialEq)]
enum Length {
    Longest,
    Shortest,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Forward,
    Backward,
}

/// A pattern, or a part of one.
pub struct Part {
    shape: Shape,
    prefers: Option<Length>,
    /// Whether it has both preferences within it.
    is_mixed: bool,
    has_groups: bool,
}

enum Shape {
    /// One character, an anchor, or nothing.
    Atom(Hir),
    Group(usize, Box<Part>),
    Sequence(Vec<Part>),
    Choice(Vec<Part>),
    /// With its least and its greatest count.
    Repeated(Box<Part>, u32, Option<u32>),
}

impl Part {
    /// `pattern` has been compiled, so it is valid and its depth is bounded.
    pub fn of(pattern: &str) -> Option<Self> {
        Self::read(&Parser::new().parse(pattern).ok()?, pattern, &mut String::new())
    }

    /// `flags` are those in force, as they would be written before a pattern.
    fn read(syntax: &Ast, pattern: &str, flags: &mut String) -> Option<Self> {
        let written = &pattern[syntax.span().start.offset..syntax.span().end.offset];
        let mut read_all =
            |parts: &[Ast]| parts.iter().map(|part| Self::read(part, pattern, flags)).collect::<Option<Vec<_>>>();
        Some(match syntax {
            Ast::Concat(concat) => Self::new(Shape::Sequence(Self::in_runs(read_all(&concat.asts)?)), None),
            Ast::Alternation(choice) => Self::new(Shape::Choice(read_all(&choice.asts)?), Some(Length::Longest)),
            Ast::Group(group) => {
                let mut flags = flags.clone();
                if let Some(own) = group.flags().filter(|own| !own.items.is_empty()) {
                    flags += &format!("(?{})", &pattern[own.span.start.offset..own.span.end.offset]);
                }
                let inner = Self::read(&group.ast, pattern, &mut flags)?;
                let Some(number) = group.capture_index() else { return Some(inner) };
                Self::new(Shape::Group(number as usize, Box::new(inner)), None)
            }
            Ast::Repetition(repeated) => {
                let mut length = Some(if repeated.greedy { Length::Longest } else { Length::Shortest });
                let (min, max) = match repeated.op.kind {
                    RepetitionKind::ZeroOrOne => (0, Some(1)),
                    RepetitionKind::ZeroOrMore => (0, None),
                    RepetitionKind::OneOrMore => (1, None),
                    RepetitionKind::Range(RepetitionRange::AtLeast(min)) => (min, None),
                    RepetitionKind::Range(RepetitionRange::Bounded(min, max)) => (min, Some(max)),
                    RepetitionKind::Range(RepetitionRange::Exactly(count)) => {
                        length = None;
                        (count, Some(count))
                    }
                };
                if max == Some(0) {
                    return Some(Self::new(Shape::Atom(Hir::empty()), None));
                }
                Self::new(Shape::Repeated(Box::new(Self::read(&repeated.ast, pattern, flags)?), min, max), length)
            }
            Ast::Flags(_) => {
                flags.push_str(written);
                Self::new(Shape::Atom(Hir::empty()), None)
            }
            _ if flags.len() > MAX_FLAGS_BYTES => return None,
            _ => Self::new(Shape::Atom(regex_syntax::parse(&format!("{flags}{written}")).ok()?), None),
        })
    }

    /// With no preference of its `own`, it has the first that it contains.
    fn new(shape: Shape, own: Option<Length>) -> Self {
        let inner = match &shape {
            Shape::Atom(_) => &[],
            Shape::Group(_, inner) | Shape::Repeated(inner, ..) => std::slice::from_ref(&**inner),
            Shape::Sequence(parts) | Shape::Choice(parts) => &parts[..],
        };
        let prefers = own.or_else(|| inner.iter().find_map(|part| part.prefers));
        let is_mixed = inner.iter().any(|part| !part.agrees_with(prefers));
        let has_groups = matches!(shape, Shape::Group(..)) || inner.iter().any(|part| part.has_groups);
        Self { shape, prefers, is_mixed, has_groups }
    }

    fn agrees_with(&self, other: Option<Length>) -> bool {
        !self.is_mixed && self.prefers.zip(other).is_none_or(|(own, other)| own == other)
    }

    /// Neighbours that have no groups, and agree, take their text as one.
    fn in_runs(parts: Vec<Self>) -> Vec<Self> {
        let (mut runs, mut run, mut prefers) = (Vec::new(), Vec::new(), None);
        for part in parts {
            if !part.has_groups && part.agrees_with(prefers) {
                prefers = prefers.or(part.prefers);
                run.push(part);
            } else {
                runs.extend([Self::new(Shape::Sequence(std::mem::take(&mut run)), prefers.take()), part]);
            }
        }
        runs.push(Self::new(Shape::Sequence(run), None));
        runs
    }

    pub fn prefers_shortest(&self) -> bool {
        self.prefers == Some(Length::Shortest)
    }

    /// The end that it prefers, of its `ends` that are also `wanted`.
    fn pick(&self, mut ends: Positions, wanted: &Positions) -> Result<usize> {
        ends.retain(|end| wanted.binary_search(end).is_ok());
        let end = if self.prefers_shortest() { ends.first() } else { ends.last() };
        end.copied().ok_or_else(no_match)
    }
}

fn no_match() -> Error {
    Error::internal("a pattern does not match what it has found")
}

/// Looks again at one match of a pattern.
pub struct Chooser<'a> {
    pub text: &'a str,
    pub whole: Range<usize>,
    pub steps_left: &'a mut usize,
}

impl Chooser<'_> {
    pub fn shorten(&mut self, pattern: &Part) -> Result<()> {
        let ends = self.reach(pattern, vec![self.whole.start], Direction::Forward)?;
        self.whole.end = *ends.first().ok_or_else(no_match)?;
        Ok(())
    }

    /// Replaces the match in `found`, and the groups that it has room for.
    pub fn write(&mut self, pattern: &Part, found: &mut Captures) -> Result<()> {
        found.slots_mut().fill(None);
        set_group(found, 0, self.whole.clone());
        if found.slots().len() > 2 { self.divide(pattern, self.whole.clone(), found) } else { Ok(()) }
    }

    /// Finds the groups of a `part` that matches exactly `span`.
    fn divide(&mut self, part: &Part, span: Range<usize>, found: &mut Captures) -> Result<()> {
        match &part.shape {
            _ if !part.has_groups => {}
            Shape::Atom(_) => {}
            Shape::Group(number, inner) => {
                set_group(found, *number, span.clone());
                self.divide(inner, span, found)?;
            }
            Shape::Choice(parts) => {
                for part in parts {
                    if self.matches(part, &span)? {
                        return self.divide(part, span, found);
                    }
                }
            }
            Shape::Sequence(parts) => {
                // For each part, where it may end so that the rest can match. The first part's are last.
                let mut allowed = vec![vec![span.end]];
                for part in parts[1..].iter().rev() {
                    allowed.push(self.reach(part, allowed[allowed.len() - 1].clone(), Direction::Backward)?);
                }
                let mut start = span.start;
                for (part, allowed) in parts.iter().zip(allowed.iter().rev()) {
                    let end = part.pick(self.reach(part, vec![start], Direction::Forward)?, allowed)?;
                    self.divide(part, start..end, found)?;
                    start = end;
                }
            }
            Shape::Repeated(inner, 0, _) if span.is_empty() => {
                if !inner.prefers_shortest() && self.matches(inner, &span)? {
                    self.divide(inner, span, found)?;
                }
            }
            // Groups are those of the last repetition. Here each one chooses for itself.
            Shape::Repeated(inner, 0, max) => {
                let (mut last, mut left, mut allowed) = (span.start..span.start, *max, Positions::new());
                while last.end < span.end {
                    left = left.map(|left| left.saturating_sub(1));
                    if left.is_some() || allowed.is_empty() {
                        allowed = self.repeat(inner, 0, left, vec![span.end], Direction::Backward)?;
                    }
                    let mut ends = self.reach(inner, vec![last.end], Direction::Forward)?;
                    ends.retain(|&end| end > last.end);
                    last = last.end..inner.pick(ends, &allowed)?;
                }
                self.divide(inner, last, found)?;
            }
            // Here all before the last choose as one.
            Shape::Repeated(inner, min, max) => {
                let ends = self.repeat(inner, min - 1, max.map(|max| max - 1), vec![span.start], Direction::Forward)?;
                let start = part.pick(ends, &self.reach(inner, vec![span.end], Direction::Backward)?)?;
                self.divide(inner, start..span.end, found)?;
            }
        }
        Ok(())
    }

    fn matches(&mut self, part: &Part, span: &Range<usize>) -> Result<bool> {
        Ok(self.reach(part, vec![span.start], Direction::Forward)?.contains(&span.end))
    }

    /// Where `part` can end if it starts at one of `from`, or the other way round.
    fn reach(&mut self, part: &Part, from: Positions, direction: Direction) -> Result<Positions> {
        spend(self.steps_left, STEPS_PER_VISIT * from.len())?;
        match &part.shape {
            Shape::Atom(atom) => Ok(from.into_iter().filter_map(|at| self.step(atom, at, direction)).collect()),
            Shape::Group(_, inner) => self.reach(inner, from, direction),
            Shape::Sequence(parts) => {
                let (mut parts, mut reached) = (parts.iter(), from);
                while !reached.is_empty()
                    && let Some(part) = if direction == Direction::Forward { parts.next() } else { parts.next_back() }
                {
                    reached = self.reach(part, reached, direction)?;
                }
                Ok(reached)
            }
            Shape::Choice(parts) => {
                let mut reached = BTreeSet::new();
                for part in parts {
                    reached.extend(self.reach(part, from.clone(), direction)?);
                }
                Ok(reached.into_iter().collect())
            }
            Shape::Repeated(inner, min, max) => self.repeat(inner, *min, *max, from, direction),
        }
    }

    /// As [`Self::reach`], for `min` to `max` repetitions of `part`.
    fn repeat(
        &mut self,
        part: &Part,
        min: u32,
        max: Option<u32>,
        mut from: Positions,
        direction: Direction,
    ) -> Result<Positions> {
        let mut reached = BTreeSet::new();
        for count in 0.. {
            if count >= min {
                from.retain(|&at| reached.insert(at));
            }
            if from.is_empty() || Some(count) == max {
                break;
            }
            from = self.reach(part, from, direction)?;
        }
        Ok(reached.into_iter().collect())
    }

    fn step(&self, atom: &Hir, at: usize, direction: Direction) -> Option<usize> {
        let passed = || match direction {
            Direction::Forward => self.text[at..self.whole.end].chars().next().map(|it| (it, at + it.len_utf8())),
            Direction::Backward => self.text[self.whole.start..at].chars().last().map(|it| (it, at - it.len_utf8())),
        };
        let past = |fits: &dyn Fn(char) -> bool| passed().filter(|&(character, _)| fits(character)).map(|(_, to)| to);
        match atom.kind() {
            HirKind::Literal(literal) => past(&|it| it.encode_utf8(&mut [0; 4]).as_bytes() == &*literal.0),
            HirKind::Class(Class::Unicode(class)) => past(&|it| {
                let ranges = class.ranges();
                ranges.get(ranges.partition_point(|range| range.end() < it)).is_some_and(|range| range.start() <= it)
            }),
            HirKind::Class(Class::Bytes(class)) => {
                past(&|it| class.iter().any(|range| (char::from(range.start())..=range.end().into()).contains(&it)))
            }
            HirKind::Look(look) => {
                LookMatcher::new().matches(Look::from_repr(look.as_repr())?, self.text.as_bytes(), at).then_some(at)
            }
            _ => Some(at),
        }
    }
}

fn set_group(found: &mut Captures, number: usize, span: Range<usize>) {
    if let Some(slots) = found.slots_mut().get_mut(2 * number..2 * number + 2) {
        slots.copy_from_slice(&[span.start, span.end].map(NonMaxUsize::new));
    }
}
