//! What a user can say about a file, where it could be read in more than one way.

use sql::Rounding;

#[derive(Clone, Default, clap::Args)]
pub struct Options {
    /// A column of the files to leave out. It can be given many times
    #[arg(long, value_name = "COLUMN", requires = "table")]
    pub ignore: Vec<String>,
    /// Round a number that has more digits than its column keeps, and don't refuse it
    #[arg(long, requires = "table")]
    pub round: bool,
    /// How to read a date that ends in its year, such as 01/02/2024
    #[arg(long, value_enum, requires = "table")]
    pub date_order: Option<DateOrder>,
    /// What comes before the fraction of a number
    #[arg(long, value_enum, requires = "table")]
    pub decimal_mark: Option<DecimalMark>,
    /// How many lines of a CSV file, such as a title, come before its column names
    #[arg(long, value_name = "LINES", default_value_t = 0, requires = "table")]
    pub skip_lines: usize,
    /// What to do with the rows of a CSV file in which every field is empty
    #[arg(long, value_enum, requires = "table")]
    pub empty_rows: Option<EmptyRows>,
    /// Whether to read without remarks, as the file will be read again.
    #[arg(skip)]
    pub is_quiet: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum DateOrder {
    /// Day, month, year
    Dmy,
    /// Month, day, year
    Mdy,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum DecimalMark {
    Point,
    Comma,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum EmptyRows {
    /// Load each as a row of NULLs
    Null,
    Skip,
}

impl Options {
    /// For the files that `deltrie dump` writes.
    pub fn of_dump() -> Self {
        Self { empty_rows: Some(EmptyRows::Null), ..Self::default() }
    }

    pub fn rounding(&self) -> Rounding {
        if self.round { Rounding::Allowed } else { Rounding::Refused }
    }

    /// Those options by which the same bytes can give other values.
    pub fn reading(&self) -> [Option<u8>; 3] {
        [self.date_order.map(|it| it as u8), self.decimal_mark.map(|it| it as u8), self.empty_rows.map(|it| it as u8)]
    }

    pub fn ignores(&self, column: &str) -> bool {
        self.ignore.iter().any(|name| name.trim() == column.trim())
    }
}
