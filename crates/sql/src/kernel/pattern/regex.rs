//! Regular expressions that are bounded in time and in memory, both to compile and to search with.
//!
//! A search can't be interrupted, and at worst takes a step for each pair of a byte and a position in the pattern. Where
//! that could be long, a lazy DFA is tried first, which takes a step for each byte or else gives up. Steps are counted
//! from the pattern and the text alone, so a row that is refused is refused on every node, and again when it leaves.
//!
//! Of the matches that start first, PostgreSQL takes the longest, and the `regex` crate the one that the pattern lists
//! first. Where those can differ, a second search from the same start finds the longest. [`super::preference`] finds the
//! shortest for a lazy pattern, and divides a match among its groups.

use std::cell::OnceCell;

use regex_automata::hybrid::dfa::DFA;
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::util::captures::Captures;
use regex_automata::{Anchored, Input, Match, MatchKind, hybrid, meta};
use regex_syntax::hir::{Hir, HirKind};

use super::preference::{Chooser, Part};
use crate::kernel::Room;
use crate::kernel::room::count_steps;
use crate::{Error, Result, SqlState, budget};

/// Its syntax tree takes a few hundred bytes for each.
const MAX_PATTERN_BYTES: usize = 32 << 10;
/// A Unicode class, such as `\w`, takes some kilobytes before the size of the whole is known.
const MAX_CLASSES: usize = 1000;
/// Folding the case of a wide class takes some milliseconds.
const MAX_FOLDED_CLASSES: usize = 100;
/// A pattern within both of these compiles in a few milliseconds.
const MAX_QUICK_PATTERN_BYTES: usize = 256;
const MAX_QUICK_ESCAPES: usize = 8;
/// `\w{255}` just fits, and PostgreSQL allows no higher count.
const MAX_AUTOMATON_BYTES: usize = 13 << 20;
/// To find groups, a search keeps their positions for each state. So this bounds the automaton's size times their number.
const MAX_SEARCH_BYTES: usize = 32 << 20;
/// Following one position of the pattern over one byte takes as long as this many steps of a DFA.
const STEPS_PER_POSITION: usize = 4;
/// Starting a search and using its match take over a hundred nanoseconds, however little is read.
const STEPS_PER_MATCH: usize = 256;

pub struct Regex {
    pattern: String,
    any_text: meta::Regex,
    /// Made for the first long text. `None` if the pattern is too large for it.
    long_texts: OnceCell<Option<hybrid::regex::Regex>>,
    /// The same two for the longest match. They are made when first needed.
    longest: OnceCell<Option<meta::Regex>>,
    longest_in_long_texts: OnceCell<Option<DFA>>,
    /// Whether it has more to choose than how often to repeat one part.
    has_choices: bool,
    is_lazy: bool,
    /// Whether the first way to match is sure to be the one that PostgreSQL takes. If not, `parts` is made when needed.
    is_plain: bool,
    parts: OnceCell<Option<Part>>,
    /// The most that one byte of a text can take.
    steps_per_byte: usize,
    /// Of the automaton as it was compiled.
    pub size_bytes: usize,
}

impl Regex {
    pub fn new(pattern: &str) -> Result<Self> {
        check_size(pattern)?;
        // Only counted repetition and Unicode's classes can make a short pattern's automaton large.
        if pattern.len() > MAX_QUICK_PATTERN_BYTES
            || pattern.contains('{')
            || pattern.matches('\\').count() + pattern.matches("[:").count() > MAX_QUICK_ESCAPES
        {
            budget::before_slow_step()?;
        }
        budget::after_slow_step();
        super::dialect::check(pattern)?;
        let pattern = &*super::classes::in_unicode(pattern);
        let pattern = &*super::lines::within_lines(pattern);
        let syntax = regex_syntax::parse(pattern)
            .map_err(|error| invalid(error.to_string().lines().last().unwrap_or_default()))?;
        let config = meta::Config::new().nfa_size_limit(Some(MAX_AUTOMATON_BYTES));
        let any_text = meta::Builder::new().configure(config).build_from_hir(&syntax);
        let any_text = any_text.map_err(|_| invalid("it is too large"))?;
        if any_text.memory_usage() * any_text.captures_len() > MAX_SEARCH_BYTES {
            return Err(invalid("it has too many groups"));
        }
        // Each position copies the groups that it has found, about eight of them in a step.
        let steps_per_byte = positions(&syntax).saturating_mul(STEPS_PER_POSITION + any_text.captures_len() / 8);
        let size_bytes = any_text.memory_usage();
        // The syntax tree has lost a count of one, which may be lazy.
        let hides_lazy_part = pattern.contains(",1}?");
        let has_choices = hides_lazy_part || choices(&syntax) > 1;
        let is_lazy = hides_lazy_part || has_lazy_part(&syntax);
        Ok(Self {
            pattern: pattern.to_owned(),
            any_text,
            long_texts: OnceCell::new(),
            longest: OnceCell::new(),
            longest_in_long_texts: OnceCell::new(),
            has_choices,
            is_lazy,
            is_plain: !is_lazy && (!has_choices || repeats_only_characters(&syntax)),
            parts: OnceCell::new(),
            steps_per_byte,
            size_bytes,
        })
    }

    /// Not counting the whole match.
    pub fn groups(&self) -> usize {
        self.any_text.captures_len() - 1
    }

    fn worst_steps(&self, bytes: usize) -> usize {
        self.steps_per_byte.saturating_mul(bytes + 1)
    }

    pub fn is_match(&self, text: &str, room: Room) -> Result<bool> {
        if self.worst_steps(text.len()) <= room.search_steps() {
            count_steps(self.worst_steps(text.len()))?;
            return Ok(self.any_text.is_match(text));
        }
        let mut found = Captures::matches(self.any_text.group_info().clone());
        let mut dfa = self.dfa().map(|dfa| (dfa, dfa.create_cache()));
        self.find(&Input::new(text), &mut dfa, &mut room.search_steps(), &mut found)?;
        room.check()?;
        Ok(found.is_match())
    }

    /// Gives `visit` the first match, or `all` of them. Their groups are found only `with_groups`.
    pub fn search(
        &self,
        text: &str,
        all: bool,
        with_groups: bool,
        room: Room,
        mut visit: impl FnMut(&Captures) -> Result<()>,
    ) -> Result<()> {
        let groups = self.any_text.group_info().clone();
        let mut found = if with_groups { Captures::all(groups) } else { Captures::matches(groups) };
        let parts = (self.is_lazy || with_groups && !self.is_plain).then(|| self.parts()).transpose()?;
        let wants_shortest = parts.is_some_and(Part::prefers_shortest);
        let may_go_on = !wants_shortest && (self.has_choices || self.is_lazy);
        // Each search may read all the rest of the text, however near its match is.
        let searches = if all { text.len() + 1 } else { 1 };
        let passes = searches * (1 + usize::from(may_go_on));
        let is_long = self.worst_steps(text.len()).saturating_mul(passes) > room.search_steps();
        let mut dfa = is_long.then(|| self.dfa()).flatten().map(|dfa| (dfa, dfa.create_cache()));
        let longest_dfa = (is_long && may_go_on).then(|| self.longest_dfa()).flatten();
        let mut longest_dfa = longest_dfa.map(|dfa| (dfa, dfa.create_cache()));
        let mut steps_left = room.search_steps();
        let mut start = 0;
        for _ in 0..searches {
            self.find(&Input::new(text).range(start..), &mut dfa, &mut steps_left, &mut found)?;
            if may_go_on {
                self.lengthen(text, &mut longest_dfa, &mut steps_left, &mut found)?;
            }
            if let Some((parts, whole)) = parts.zip(found.get_match()).filter(|_| self.has_choices) {
                let mut chooser = Chooser { text, whole: whole.range(), steps_left: &mut steps_left };
                if wants_shortest {
                    chooser.shorten(parts)?;
                }
                chooser.write(parts, &mut found)?;
            }
            let Some(whole) = found.get_match() else { break };
            count_steps(STEPS_PER_MATCH)?;
            visit(&found)?;
            if is_long || parts.is_some() && text.len() > super::MAX_PLAIN_BYTES {
                room.check()?;
            }
            // As in PostgreSQL, an empty match may start where a longer one ended.
            start = match text[whole.end()..].chars().next() {
                _ if !whole.is_empty() => whole.end(),
                Some(next) => whole.end() + next.len_utf8(),
                None => break,
            };
        }
        Ok(())
    }

    /// Puts the next match in `found`. `dfa` is dropped once it has given up.
    fn find(
        &self,
        input: &Input,
        dfa: &mut Option<(&hybrid::regex::Regex, hybrid::regex::Cache)>,
        steps_left: &mut usize,
        found: &mut Captures,
    ) -> Result<()> {
        let mut input = input.clone();
        if let Some((automaton, cache)) = dfa {
            let read_before = cache.forward().search_total_len();
            let outcome = automaton.try_search(cache, &input);
            spend(steps_left, cache.forward().search_total_len() - read_before)?;
            match outcome {
                Ok(Some(whole)) if found.slots().len() > 2 => input = input.span(whole.span()).anchored(Anchored::Yes),
                Ok(whole) => {
                    set_match(found, whole);
                    return Ok(());
                }
                Err(_) => *dfa = None,
            }
        }
        spend(steps_left, self.worst_steps(input.get_span().len()))?;
        self.any_text.search_captures(&input, found);
        Ok(())
    }

    /// Replaces the match in `found` by the longest that has its start. `dfa` is dropped once it has given up.
    fn lengthen(
        &self,
        text: &str,
        dfa: &mut Option<(&DFA, hybrid::dfa::Cache)>,
        steps_left: &mut usize,
        found: &mut Captures,
    ) -> Result<()> {
        let Some(first) = found.get_match().filter(|first| first.end() < text.len()) else { return Ok(()) };
        let mut input = Input::new(text).range(first.start()..).anchored(Anchored::Yes);
        if let Some((automaton, cache)) = dfa {
            let read_before = cache.search_total_len();
            let outcome = automaton.try_search_fwd(cache, &input);
            spend(steps_left, cache.search_total_len() - read_before)?;
            match outcome {
                Ok(Some(end)) if end.offset() > first.end() => input.set_end(end.offset()),
                Ok(_) => return Ok(()),
                Err(_) => *dfa = None,
            }
        }
        spend(steps_left, self.worst_steps(input.get_span().len()))?;
        let build = || {
            let config = meta::Config::new().nfa_size_limit(Some(MAX_AUTOMATON_BYTES)).match_kind(MatchKind::All);
            meta::Builder::new().configure(config).build(&self.pattern).ok()
        };
        self.longest
            .get_or_init(build)
            .as_ref()
            .ok_or_else(|| invalid("it is too large"))?
            .search_captures(&input, found);
        Ok(())
    }

    fn parts(&self) -> Result<&Part> {
        self.parts.get_or_init(|| Part::of(&self.pattern)).as_ref().ok_or_else(|| invalid("it has too many flags"))
    }

    fn longest_dfa(&self) -> Option<&DFA> {
        let config = DFA::config().minimum_cache_clear_count(Some(0)).match_kind(MatchKind::All);
        let build = || DFA::builder().configure(config).build_from_nfa(self.dfa()?.forward().get_nfa().clone()).ok();
        self.longest_in_long_texts.get_or_init(build).as_ref()
    }

    fn dfa(&self) -> Option<&hybrid::regex::Regex> {
        let build = || {
            let gives_up_when_full = DFA::config().minimum_cache_clear_count(Some(0)).unicode_word_boundary(true);
            let nfa = thompson::Config::new().which_captures(WhichCaptures::None);
            let nfa = nfa.nfa_size_limit(Some(MAX_AUTOMATON_BYTES));
            hybrid::regex::Regex::builder().dfa(gives_up_when_full).thompson(nfa).build(&self.pattern).ok()
        };
        self.long_texts.get_or_init(build).as_ref()
    }
}

pub(super) fn spend(steps_left: &mut usize, steps: usize) -> Result<()> {
    *steps_left = steps_left.checked_sub(steps).ok_or_else(too_slow)?;
    count_steps(steps)
}

/// Whether it has a quantifier such as `*?`, which asks for a short match.
fn has_lazy_part(pattern: &Hir) -> bool {
    matches!(pattern.kind(), HirKind::Repetition(repeated) if !repeated.greedy)
        || pattern.kind().subs().iter().any(has_lazy_part)
}

/// Whether its only choices are how often to repeat single characters. Then no part gains by another's taking less.
fn repeats_only_characters(pattern: &Hir) -> bool {
    match pattern.kind() {
        HirKind::Alternation(_) => false,
        HirKind::Repetition(repeated) => match repeated.sub.kind() {
            HirKind::Literal(literal) => literal.0.len() == 1,
            other => matches!(other, HirKind::Class(_)),
        },
        other => other.subs().iter().all(repeats_only_characters),
    }
}

/// Above 1 unless the pattern's only choice is how often to repeat one part.
fn choices(pattern: &Hir) -> usize {
    let within: usize = pattern.kind().subs().iter().map(choices).sum();
    match pattern.kind() {
        HirKind::Alternation(_) => 2,
        // A group that takes no text may be set or not.
        HirKind::Repetition(repeated) if repeated.sub.properties().maximum_len() == Some(0) => 2,
        HirKind::Repetition(repeated) => 2 * within.min(1) + usize::from(repeated.max != Some(repeated.min)),
        _ => within,
    }
}

fn set_match(found: &mut Captures, whole: Option<Match>) {
    use regex_automata::util::primitives::NonMaxUsize;
    found.set_pattern(whole.map(|whole| whole.pattern()));
    found.slots_mut()[0] = whole.and_then(|whole| NonMaxUsize::new(whole.start()));
    found.slots_mut()[1] = whole.and_then(|whole| NonMaxUsize::new(whole.end()));
}

/// Refuses what would take too long even to parse. It errs on the side of counting too much.
fn check_size(pattern: &str) -> Result<()> {
    let follows = |first: u8, seconds: &[u8]| {
        pattern.as_bytes().windows(2).filter(|pair| pair[0] == first && seconds.contains(&pair[1])).count()
    };
    let has_flag = |after: &str| after.chars().take_while(|c| c.is_alphabetic() || *c == '-').any(|c| c == 'i');
    let folds_case = pattern.split("(?").skip(1).any(has_flag);
    if pattern.len() > MAX_PATTERN_BYTES
        || follows(b'\\', b"pPwW") + follows(b'[', b":") > MAX_CLASSES
        || (folds_case && follows(b'\\', b"pP") + pattern.matches('[').count() > MAX_FOLDED_CLASSES)
    {
        return Err(invalid("it is too large"));
    }
    Ok(())
}

/// How many places a search can be at in the pattern, with its repetitions written out. The parser bounds its depth.
fn positions(pattern: &Hir) -> usize {
    match pattern.kind() {
        HirKind::Literal(literal) => literal.0.len(),
        HirKind::Empty | HirKind::Class(_) | HirKind::Look(_) => 1,
        HirKind::Capture(group) => positions(&group.sub).saturating_add(1),
        HirKind::Repetition(repeated) => {
            positions(&repeated.sub).saturating_mul(repeated.max.unwrap_or(repeated.min).max(1) as usize)
        }
        HirKind::Concat(parts) | HirKind::Alternation(parts) => {
            parts.iter().map(positions).fold(0, usize::saturating_add)
        }
    }
}

fn invalid(why: &str) -> Error {
    Error::new(SqlState::new(b"2201B"), format!("invalid regular expression: {why}"))
}

pub fn too_slow() -> Error {
    Error::new(SqlState::LIMIT_EXCEEDED, "a pattern would take too long on a text of this length")
}
