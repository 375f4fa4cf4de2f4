//! Has the linker put `src/unpacking.rs` between librdkafka and two of its decompressors.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|system| system == "linux") {
        println!("cargo::rustc-link-arg=-Wl,--wrap=inflate,--wrap=LZ4F_decompress");
    }
}
