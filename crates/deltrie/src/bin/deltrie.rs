//! Cargo starts on a program only when all its libraries are finished, so the code is in one of those (journal 741).

fn main() -> std::process::ExitCode {
    deltrie::main()
}
