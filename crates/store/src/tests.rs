pub(crate) fn injected_failure() -> std::io::Result<()> {
    Ok(())
}
