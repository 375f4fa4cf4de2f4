//! Refuses statements whose trees would be too deep to walk, or even to drop.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::{Error, Result, SqlState};

/// How deep the parser may recurse. A pair of parentheses around an operand takes two levels.
pub const MAX_NESTING: usize = 420;
const MAX_CHAIN_TOKENS: usize = 2_000;
/// How many tokens a `UNION` counts as. Its tree is as deep as a chain's, but commas don't end it.
const SET_OPERATION_TOKENS: usize = 20;
/// How many an arm of a `CASE` counts as, besides the longest. As many as an operator and its operand.
const ARM_TOKENS: usize = 2;

/// What has been read within one pair of parentheses.
#[derive(Default)]
struct Group {
    /// The tokens since the last comma.
    chain: usize,
    /// The depth of the deepest group among them.
    inner: usize,
    /// Where in the chain the latest arm of a `CASE` began.
    arm_start: usize,
    /// The longest of the arms that have been taken out of the chain. Arms lie side by side, and not below each other.
    arm: usize,
    /// The most that the chain, with its deepest group and its longest arm, has come to.
    depth: usize,
    /// The `CASE`s that have not come to their `END`.
    cases: usize,
    /// The `BETWEEN`s that have not come to their `AND`.
    betweens: usize,
    /// Whether `AND` or `OR` has joined any chains. Their tree is balanced, and adds only a few levels.
    is_joined: bool,
    /// Whether `OPERATOR(...)` has come, after which `WHEN` or `UNION` may be a name.
    has_operator: bool,
}

/// Whether a keyword that follows `token` can only be a keyword. After an operator it might be taken for a name.
fn ends_an_operand(token: &Token) -> bool {
    use Keyword::{
        ALL, AND, ANY, BETWEEN, CASE, COLLATE, DIV, ELSE, ESCAPE, FROM, ILIKE, INTERVAL, LIKE, MATCH, NOT, OR,
    };
    use Keyword::{OVER, OVERLAPS, PRIOR, REGEXP, RLIKE, THEN, TO, WHEN, XOR, ZONE};
    match token {
        Token::Word(word) => !matches!(
            word.keyword,
            ALL | AND
                | ANY
                | BETWEEN
                | CASE
                | COLLATE
                | DIV
                | ELSE
                | ESCAPE
                | FROM
                | ILIKE
                | INTERVAL
                | LIKE
                | MATCH
                | NOT
                | OR
                | OVER
                | OVERLAPS
                | PRIOR
                | REGEXP
                | RLIKE
                | THEN
                | TO
                | WHEN
                | XOR
                | ZONE
        ),
        Token::Number(..) | Token::SingleQuotedString(_) | Token::Placeholder(_) | Token::RParen | Token::RBracket => {
            true
        }
        _ => false,
    }
}

/// The parser limits nesting, but not `a + b + c + ...`, whose tree is as deep as the chain is long, with the tree of
/// `a` below all of it. Nor does it limit the nesting of types, which it follows down before it finds that a parenthesis
/// is never closed.
pub fn check(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut enclosing, mut group, mut unions) = (Vec::<Group>::new(), Group::default(), 0);
    let mut follows_operand = false;
    // What the enclosing groups will add to the depth of this one.
    let mut depth_above = 0;
    for token in tokens {
        let keyword = if let Token::Word(word) = &token.token { word.keyword } else { Keyword::NoKeyword };
        let mut is_connective = matches!(keyword, Keyword::AND | Keyword::OR) && follows_operand && group.cases == 0;
        match keyword {
            // `OPERATOR(...)` ends as an operand does, so after it nothing counts as a connective.
            Keyword::CASE | Keyword::OPERATOR => group.cases += 1,
            Keyword::END if follows_operand => group.cases = group.cases.saturating_sub(1),
            Keyword::BETWEEN => group.betweens += 1,
            // Each may wrap all that came before it, across commas and aliases such as `and`.
            Keyword::MINUS | Keyword::PIVOT | Keyword::UNPIVOT => unions += 1,
            Keyword::AND if group.betweens > 0 => {
                group.betweens -= usize::from(follows_operand);
                is_connective = false;
            }
            _ => {}
        }
        match keyword {
            Keyword::CASE => group.arm_start = group.chain,
            Keyword::OPERATOR => group.has_operator = true,
            Keyword::WHEN if follows_operand && !group.has_operator && group.chain > group.arm_start + ARM_TOKENS => {
                group.arm = group.arm.max(group.chain - group.arm_start);
                group.arm_start += ARM_TOKENS;
                group.chain = group.arm_start;
            }
            Keyword::END => {
                group.chain += std::mem::take(&mut group.arm);
                group.arm_start = group.chain;
            }
            _ => {}
        }
        match &token.token {
            _ if is_connective => (group.chain, group.inner, group.is_joined) = (0, 0, true),
            Token::LParen | Token::LBracket | Token::LBrace => {
                depth_above += group.chain + 1;
                enclosing.push(std::mem::take(&mut group));
            }
            Token::RParen | Token::RBracket | Token::RBrace => {
                let outer = enclosing.pop().inspect(|outer| depth_above -= outer.chain + 1);
                let closed = std::mem::replace(&mut group, outer.unwrap_or_default());
                (group.chain, group.inner) =
                    (group.chain + 1, group.inner.max(closed.depth + usize::from(closed.is_joined)));
            }
            Token::Comma => (group.chain, group.inner) = (0, 0),
            Token::Word(word) if matches!(word.keyword, Keyword::UNION | Keyword::EXCEPT | Keyword::INTERSECT) => {
                unions += SET_OPERATION_TOKENS;
                if follows_operand && !group.has_operator {
                    (group.chain, group.inner) = (0, 0);
                }
            }
            _ => group.chain += 1,
        }
        follows_operand = ends_an_operand(&token.token);
        group.depth = group.depth.max(group.chain + group.inner + group.arm);
        if depth_above + group.depth + unions > MAX_CHAIN_TOKENS {
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, "the statement has too long a chain of operators")
                .with_hint("Use IN (...) for a long list of alternatives, and VALUES for many rows."));
        }
    }
    Ok(())
}
