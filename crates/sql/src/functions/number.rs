//! The functions of numbers.

use repr::SqlType;

use super::Body::{self, Bound, Library, Text};
use super::number_template::to_char;
use super::{BIGINT, Builtin, FLOAT, INTEGER, NUMERIC, TEXT, Type, function};

const REAL: Type = Type::Is(&SqlType::Float32);
const UUID: Type = Type::Is(&SqlType::Uuid);
const EXACT: Body = Bound(|binder, name, args| binder.numeric_function(name, args));
const BUILT: Body = Bound(|binder, name, args| binder.number_function(name, args));

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[Builtin] = &[
    function("abs", &[NUMERIC], NUMERIC, BUILT).means("Without its sign. Any other number keeps its type too."),
    function("sign", &[NUMERIC], NUMERIC, BUILT).means("-1, 0 or 1."),
    function("round", &[NUMERIC, INTEGER], NUMERIC, EXACT).optional(1).means("Rounded to so many places, or to none. A half goes away from zero."),
    function("round", &[FLOAT], FLOAT, BUILT).means("Here a half goes to the even number."),
    function("trunc", &[NUMERIC, INTEGER], NUMERIC, EXACT).optional(1).means("Rounded towards zero."),
    function("trunc", &[FLOAT], FLOAT, BUILT).means("The same."),
    function("floor", &[NUMERIC], NUMERIC, EXACT).means("Rounded down."),
    function("floor", &[FLOAT], FLOAT, BUILT).means("The same."),
    function("ceil", &[NUMERIC], NUMERIC, EXACT).means("Rounded up."),
    function("ceiling", &[NUMERIC], NUMERIC, EXACT).means("The same."),
    function("ceil", &[FLOAT], FLOAT, BUILT).means("The same."),
    function("ceiling", &[FLOAT], FLOAT, BUILT).means("The same."),
    function("div", &[NUMERIC, NUMERIC], NUMERIC, EXACT).means("The quotient, rounded towards zero."),
    function("div", &[BIGINT, BIGINT], NUMERIC, BUILT).means("The same."),
    function("mod", &[NUMERIC, NUMERIC], NUMERIC, BUILT).means("The remainder, as `%` gives it. That of integers is an integer."),
    function("scale", &[NUMERIC], INTEGER, EXACT).means("How many digits it has after the point."),
    function("min_scale", &[NUMERIC], INTEGER, EXACT).means("The same, less the zeros at the end."),
    function("trim_scale", &[NUMERIC], NUMERIC, EXACT).means("Without those zeros."),
    function("gcd", &[INTEGER, INTEGER], INTEGER, BUILT).means("The greatest common divisor."),
    function("gcd", &[BIGINT, BIGINT], BIGINT, Library).means("The same."),
    function("lcm", &[INTEGER, INTEGER], INTEGER, BUILT).means("The least common multiple."),
    function("lcm", &[BIGINT, BIGINT], BIGINT, Library).means("The same."),
    function("width_bucket", &[FLOAT, FLOAT, FLOAT, INTEGER], INTEGER, BUILT).means("In which of so many equal stretches between two rising constants it is."),
    function("power", &[NUMERIC, NUMERIC], NUMERIC, EXACT).means("The first to the power of the second, as `^` gives it."),
    function("pow", &[NUMERIC, NUMERIC], NUMERIC, EXACT).means("The same."),
    function("power", &[NUMERIC, INTEGER], NUMERIC, BUILT).means("The same."),
    function("pow", &[NUMERIC, INTEGER], NUMERIC, BUILT).means("The same."),
    function("power", &[FLOAT, FLOAT], FLOAT, Library).means("The same."),
    function("pow", &[FLOAT, FLOAT], FLOAT, Library).means("The same."),
    function("sqrt", &[NUMERIC], NUMERIC, EXACT).means("The square root."),
    function("sqrt", &[FLOAT], FLOAT, Library).means("The same."),
    function("cbrt", &[FLOAT], FLOAT, Library).means("The cube root."),
    function("exp", &[NUMERIC], NUMERIC, EXACT).means("e to that power."),
    function("exp", &[FLOAT], FLOAT, Library).means("The same."),
    function("ln", &[NUMERIC], NUMERIC, EXACT).means("The natural logarithm."),
    function("ln", &[FLOAT], FLOAT, Library).means("The same."),
    function("log10", &[NUMERIC], NUMERIC, EXACT).means("The logarithm to base 10."),
    function("log", &[NUMERIC], NUMERIC, EXACT).means("The same."),
    function("log10", &[FLOAT], FLOAT, Library).means("The same."),
    function("log", &[FLOAT], FLOAT, BUILT).means("The same."),
    function("log", &[NUMERIC, NUMERIC], NUMERIC, EXACT).means("The logarithm of the second to the base of the first."),
    function("log", &[FLOAT, FLOAT], FLOAT, Library).means("The same, which PostgreSQL lacks."),
    function("pi", &[], FLOAT, Library).means("3.14 and so on."),
    function("degrees", &[FLOAT], FLOAT, Library).means("Radians as degrees."),
    function("radians", &[FLOAT], FLOAT, Library).means("Degrees as radians."),
    function("atan2", &[FLOAT, FLOAT], FLOAT, Library).means("The angle of the point whose y and x these are."),
    function("sin", &[FLOAT], FLOAT, Library).means("The sine, of radians."),
    function("cos", &[FLOAT], FLOAT, Library).means("The cosine."),
    function("tan", &[FLOAT], FLOAT, Library).means("The tangent."),
    function("cot", &[FLOAT], FLOAT, Library).means("The cotangent."),
    function("asin", &[FLOAT], FLOAT, Library).means("The inverse sine."),
    function("acos", &[FLOAT], FLOAT, Library).means("The inverse cosine."),
    function("atan", &[FLOAT], FLOAT, Library).means("The inverse tangent."),
    function("sinh", &[FLOAT], FLOAT, Library).means("The hyperbolic sine."),
    function("cosh", &[FLOAT], FLOAT, Library).means("The hyperbolic cosine."),
    function("tanh", &[FLOAT], FLOAT, Library).means("The hyperbolic tangent."),
    function("asinh", &[FLOAT], FLOAT, Library).means("The inverse hyperbolic sine."),
    function("acosh", &[FLOAT], FLOAT, Library).means("The inverse hyperbolic cosine."),
    function("atanh", &[FLOAT], FLOAT, Library).means("The inverse hyperbolic tangent."),
    function("to_char", &[NUMERIC, TEXT], TEXT, Text(to_char)).strict().means("Written by a template of `9` `0` `.` `,` `D` `G` and `FM`, such as `FM9,990.00`."),
    function("to_char", &[REAL, TEXT], TEXT, Text(to_char)).strict().means("The same."),
    function("to_char", &[FLOAT, TEXT], TEXT, Text(to_char)).strict().means("The same."),
    function("to_hex", &[INTEGER], TEXT, BUILT).means("In base 16, as an unsigned number."),
    function("to_hex", &[BIGINT], TEXT, Library).means("The same."),
    function("random", &[], FLOAT, BUILT).means("From 0 up to 1. Not in materialized views."),
    function("gen_random_uuid", &[], UUID, BUILT).means("A random UUID. Not in materialized views."),
    function("uuid_generate_v4", &[], UUID, BUILT).means("The same."),
];
