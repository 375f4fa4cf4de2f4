//! What the person at the terminal asks for.

use tokio::sync::mpsc;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Key {
    /// Kill a node, or start the one that is down.
    Toggle,
    Finish,
}

/// `None` unless this process has a terminal to itself. Reading one from the background would stop it, and a pipe may be a script's.
pub fn listen() -> Option<mpsc::UnboundedReceiver<Key>> {
    // SAFETY: neither call touches memory.
    let is_in_front = unsafe { libc::tcgetpgrp(libc::STDIN_FILENO) == libc::getpgrp() };
    is_in_front.then(|| {
        let (keys, pressed) = mpsc::unbounded_channel();
        std::thread::spawn(move || {
            for line in std::io::stdin().lines().map_while(Result::ok) {
                _ = keys.send(if line.trim().eq_ignore_ascii_case("q") { Key::Finish } else { Key::Toggle });
            }
        });
        pressed
    })
}
