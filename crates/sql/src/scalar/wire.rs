//! Serialises the parts of an expression that come from Arrow and DataFusion.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

pub mod value {
    use datafusion::common::ScalarValue;
    use datafusion::prelude::Expr;
    use datafusion_proto::bytes::Serializeable;

    use super::*;

    pub fn serialize<S: Serializer>(value: &ScalarValue, serializer: S) -> Result<S::Ok, S::Error> {
        crate::budget::step();
        Expr::Literal(value.clone(), None).to_bytes().map_err(ser::Error::custom)?[..].serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ScalarValue, D::Error> {
        static CONTEXT: std::sync::LazyLock<datafusion::execution::TaskContext> =
            std::sync::LazyLock::new(Default::default);
        match Expr::from_bytes_with_ctx(&Vec::<u8>::deserialize(deserializer)?, &CONTEXT) {
            Ok(Expr::Literal(value, _)) => Ok(value),
            _ => Err(de::Error::custom("not a literal")),
        }
    }
}

pub mod operator {
    use datafusion::logical_expr::Operator::{self, *};

    use super::*;

    const KNOWN: [Operator; 17] = [
        Eq,
        NotEq,
        Lt,
        LtEq,
        Gt,
        GtEq,
        IsNotDistinctFrom,
        LikeMatch,
        ILikeMatch,
        RegexMatch,
        RegexIMatch,
        StringConcat,
        BitwiseAnd,
        BitwiseOr,
        BitwiseXor,
        BitwiseShiftLeft,
        BitwiseShiftRight,
    ];

    pub fn serialize<S: Serializer>(operator: &Operator, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(operator)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Operator, D::Error> {
        let symbol = String::deserialize(deserializer)?;
        KNOWN.into_iter().find(|known| known.to_string() == symbol).ok_or_else(|| de::Error::custom(symbol))
    }
}

pub mod function {
    use std::sync::Arc;

    use datafusion::logical_expr::ScalarUDF;

    use super::*;

    pub fn serialize<S: Serializer>(udf: &Arc<ScalarUDF>, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(udf.name())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<ScalarUDF>, D::Error> {
        let name = String::deserialize(deserializer)?;
        crate::scalar::builtin(&name).ok_or_else(|| de::Error::custom(name))
    }
}
