//! Gives classes such as `[:alpha:]` the meaning that PostgreSQL has for them in a UTF-8 locale of glibc.
//!
//! To the `regex` crate they hold only ASCII.

use std::borrow::Cow;
use std::convert::Infallible;

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{self, Ast, ClassAsciiKind, ClassSetItem, Flag, Visitor};

/// `pattern` in the `regex` crate's terms. One that can't be parsed is left as it is.
pub fn in_unicode(pattern: &str) -> Cow<'_, str> {
    // Few patterns get past this, so few are parsed twice.
    if !pattern.contains("[:") {
        return pattern.into();
    }
    let Ok(syntax) = Parser::new().parse(pattern) else { return pattern.into() };
    let Ok(widened) =
        ast::visit(&syntax, Widener { pattern, widened: String::new(), copied_bytes: 0, ignores_case: false });
    widened.into()
}

/// What goes between brackets in the class's place, unless it holds only ASCII in PostgreSQL too.
fn members(class: &ClassAsciiKind, ignores_case: bool) -> Option<&'static str> {
    use ClassAsciiKind::*;
    Some(match class {
        Ascii | Blank | Digit | Xdigit => return None,
        Lower | Upper if ignores_case => return members(&Alpha, ignores_case),
        // POSIX has only ten digits, so those of other scripts count as letters.
        Alpha => r"\p{Alphabetic}\d--0-9",
        Alnum => r"\p{Alphabetic}\d",
        Word => r"\p{Alphabetic}\d_",
        Lower => r"\p{Lowercase}ǅǈǋǲ",
        Upper => r"\p{Uppercase}\p{Titlecase_Letter}",
        // A space that forbids a break counts as punctuation.
        Space => r"\s--\x85\xA0\u2007\u202F",
        Cntrl => r"\p{Control}",
        Print => r"\p{Assigned}--\p{Control}\u2028\u2029",
        Graph => r"[\p{Assigned}--\p{Control}\s]\xA0\u2007\u202F",
        Punct => r"[\p{Assigned}--\p{Control}\s\p{Alphabetic}\d]\xA0\u2007\u202F",
    })
}

struct Widener<'a> {
    pattern: &'a str,
    widened: String,
    copied_bytes: usize,
    ignores_case: bool,
}

impl Visitor for Widener<'_> {
    type Output = String;
    type Err = Infallible;

    fn visit_pre(&mut self, syntax: &Ast) -> Result<(), Infallible> {
        if let Ast::Flags(set) = syntax {
            self.ignores_case = set.flags.flag_state(Flag::CaseInsensitive).unwrap_or(self.ignores_case);
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        if let ClassSetItem::Ascii(class) = item
            && let Some(members) = members(&class.kind, self.ignores_case)
        {
            let before = &self.pattern[self.copied_bytes..class.span.start.offset];
            self.widened.extend([before, if class.negated { "[^" } else { "[" }, members, "]"]);
            self.copied_bytes = class.span.end.offset;
        }
        Ok(())
    }

    fn finish(self) -> Result<String, Infallible> {
        Ok(self.widened + &self.pattern[self.copied_bytes..])
    }
}
