//! Reads a definition word by word. Types and expressions are left to the standard parser, and kept as they were written.

use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::spelling::Offsets;
use super::{depth, identifier, is_word};
use crate::{Error, Result, SqlState, WrittenName, ast, budget};

/// A part of a statement, with its text. Its spans are within that statement.
pub struct Written<T> {
    pub text: String,
    pub parsed: T,
}

pub struct Cursor<'a> {
    pub text: &'a str,
    offsets: Offsets,
    parser: Parser<'a>,
    /// What is accepted, but not acted on.
    pub warnings: Vec<String>,
    /// The first constraint or collation that is not enforced, and does not say so.
    pub first_unenforced: Option<String>,
    /// The text to save, if that is not the one that is read.
    pub rewritten: Option<String>,
}

impl<'a> Cursor<'a> {
    /// Gives `read` a cursor at the start of `text`, which is one statement. It must read all of it.
    pub fn over<T>(text: &str, read: impl FnOnce(&mut Cursor) -> Result<T>) -> Result<T> {
        let tokens = super::tokens::tokenize(text)?;
        let dialect = super::dialect::Bounded::for_tokens(tokens.len());
        let parser = Parser::new(&dialect).with_recursion_limit(depth::MAX_NESTING).with_tokens_with_locations(tokens);
        let mut cursor = Cursor {
            text,
            offsets: Offsets::of(text),
            parser,
            warnings: Vec::new(),
            first_unenforced: None,
            rewritten: None,
        };
        let value = read(&mut cursor)?;
        if cursor.is_at_end() { Ok(value) } else { Err(cursor.expected("the end of the statement")) }
    }

    pub fn peek(&self, ahead: usize) -> &TokenWithSpan {
        self.parser.token_at(self.parser.index() + ahead)
    }

    pub fn advance(&mut self) {
        budget::step();
        self.parser.advance_token();
    }

    pub fn is_at_end(&self) -> bool {
        self.peek(0).token == Token::EOF
    }

    /// Whether these words, or signs such as `(`, come next.
    pub fn is_at(&self, words: &str) -> bool {
        words.split(' ').enumerate().all(|(ahead, word)| match self.peek(ahead) {
            token if word.len() > 1 => is_word(token, word),
            token => token.token.to_string() == word,
        })
    }

    /// Passes `words` if they come next.
    pub fn eat(&mut self, words: &str) -> bool {
        let is_at = self.is_at(words);
        words.split(' ').filter(|_| is_at).for_each(|_| self.advance());
        is_at
    }

    /// Passes the first of `choices` that comes next.
    pub fn eat_any<'c>(&mut self, choices: &[&'c str]) -> Option<&'c str> {
        choices.iter().copied().find(|words| self.eat(words))
    }

    pub fn expect(&mut self, words: &str) -> Result<()> {
        if self.eat(words) { Ok(()) } else { Err(self.expected(&words.to_uppercase())) }
    }

    pub fn expected(&self, what: &str) -> Error {
        Error::new(SqlState::SYNTAX_ERROR, format!("syntax error: expected {what}, found {}", self.peek(0).token))
    }

    pub fn word(&mut self) -> Result<String> {
        Ok(identifier(&self.parser.parse_identifier()?))
    }

    pub fn name(&mut self) -> Result<WrittenName> {
        WrittenName::of(&self.object_name()?)
    }

    pub fn object_name(&mut self) -> Result<ast::ObjectName> {
        Ok(self.parser.parse_object_name(false)?)
    }

    /// What `test` finds from here on. It passes nothing.
    pub fn would(&mut self, test: impl FnOnce(&mut Self) -> bool) -> bool {
        let (start, holds) = (self.parser.index(), test(self));
        while self.parser.index() > start {
            self.parser.prev_token();
        }
        holds
    }

    pub fn parsed_type(&mut self) -> Result<Written<ast::DataType>> {
        self.with_text(|cursor| Ok(cursor.parser.parse_data_type()?))
    }

    pub fn parsed_expression(&mut self) -> Result<Written<ast::Expr>> {
        self.with_text(|cursor| Ok(cursor.parser.parse_expr().inspect(depth::check_tree)?))
    }

    fn with_text<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<Written<T>> {
        let mut parsed = None;
        let text = self.written(|cursor| read(cursor).map(|found| parsed = Some(found)))?;
        Ok(Written { text, parsed: parsed.expect("it has been read") })
    }

    pub fn literal(&mut self) -> Result<String> {
        Ok(self.parser.parse_literal_string()?)
    }

    pub fn is_at_number(&self) -> bool {
        matches!(self.peek(0).token, Token::Number(..) | Token::Minus | Token::Plus)
    }

    pub fn integer<T: std::str::FromStr>(&mut self) -> Result<T> {
        let digits = format!("{}{}", self.eat_any(&["-", "+"]).unwrap_or_default(), self.peek(0).token);
        let number = digits.parse().map_err(|_| self.expected("a BIGINT"))?;
        self.advance();
        Ok(number)
    }

    /// Items with commas between them.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    pub fn in_parentheses<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect("(")?;
        let value = read(self)?;
        self.expect(")").map(|()| value)
    }

    /// The text that `read` passes.
    pub fn written<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<String> {
        let (first, start) = (self.parser.index(), self.peek(0).span.start);
        read(self)?;
        if self.parser.index() == first {
            return Ok(String::new());
        }
        let last = (first..self.parser.index()).map(|index| self.parser.token_at(index).span.end).max();
        Ok(self.text[self.offsets.at(start)..self.offsets.at(last.unwrap_or(start))].to_owned())
    }

    pub fn data_type(&mut self) -> Result<String> {
        let written = self.parsed_type()?.text;
        Ok(if self.eat("array") { written + "[]" } else { written })
    }

    pub fn expression(&mut self) -> Result<String> {
        Ok(self.parsed_expression()?.text)
    }

    /// What an index or an `EXCLUDE` has for a column: a name, a call, or an expression in parentheses.
    pub fn element(&mut self) -> Result<String> {
        self.written(|cursor| {
            if !cursor.is_at("(") {
                cursor.name()?;
            }
            if cursor.is_at("(") {
                cursor.skip_group();
            }
            Ok(())
        })
    }

    /// An expression that ends where `is_end` first holds outside parentheses, after its first token.
    pub fn expression_until(&mut self, is_end: impl Fn(&Self) -> bool) -> Result<String> {
        let text = self.written(|cursor| {
            cursor.skip_group();
            cursor.skip_until(is_end);
            Ok(())
        })?;
        super::parse_expression(&text).map(|_| text)
    }

    /// Passes all before a comma, a closing parenthesis, the end, or where `is_end` holds, but for what is nested.
    pub fn skip_until(&mut self, is_end: impl Fn(&Self) -> bool) {
        while !(self.is_at_end() || self.is_at(",") || self.is_at(")") || is_end(self)) {
            self.skip_group();
        }
    }

    /// Passes one token, or all of what it opens.
    pub fn skip_group(&mut self) {
        let mut depth = 0;
        while !self.is_at_end() {
            depth += i32::from(self.is_at("(") || self.is_at("[") || self.is_at("case"));
            depth -= i32::from(self.is_at(")") || self.is_at("]") || self.is_at("end"));
            self.advance();
            if depth <= 0 {
                return;
            }
        }
    }

    /// Passes all that is left, and gives its text.
    pub fn rest(&mut self) -> String {
        let start = if self.is_at_end() { self.text.len() } else { self.offsets.at(self.peek(0).span.start) };
        while !self.is_at_end() {
            self.advance();
        }
        self.text[start..].to_owned()
    }

    /// Warns that `what` does nothing.
    pub fn ignore(&mut self, what: impl std::fmt::Display) {
        let warning = format!("{what} has no effect");
        if !self.warnings.contains(&warning) {
            self.warnings.push(warning);
        }
    }
}
