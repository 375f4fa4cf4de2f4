//! Reads from the operating system whether this process has stood still, and who has used its cores. It decides nothing.
//!
//! It is run by a thread that only sleeps, so a busy runtime is never mistaken for a paused process. Nor is a busy machine:
//! time spent waiting for a core is taken out of a pause. That needs Linux's statistics, as do the figures for cores.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::clock::{BEAT, PERIOD, SLOW, WINDOW};

#[derive(Default)]
pub(crate) struct Machine {
    /// Over the last [`WINDOW`], the oldest first.
    readings: VecDeque<(Instant, Cores)>,
    waited_for_cores: Duration,
}

impl Machine {
    /// Blocks its thread for a beat, and says for how long the process stood still meanwhile.
    pub async fn sleep(&mut self) -> Duration {
        let began = Instant::now();
        host::sleep(BEAT).await;
        let overrun = began.elapsed().saturating_sub(BEAT);
        if overrun < SLOW && self.readings.back().is_some_and(|(at, _)| at.elapsed() < PERIOD) {
            return Duration::ZERO;
        }
        self.readings.push_back((Instant::now(), Cores::read().unwrap_or_default()));
        while self.readings.get(1).is_some_and(|(at, _)| at.elapsed() >= WINDOW) {
            self.readings.pop_front();
        }
        let before = std::mem::replace(&mut self.waited_for_cores, own_wait_for_cores().unwrap_or_default());
        overrun.saturating_sub(self.waited_for_cores.saturating_sub(before))
    }

    /// The shares of this process's cores that others have lately taken, and that nobody has used. The second is 0 only where
    /// they can't be measured.
    pub fn taken_and_idle_percent(&self) -> (u32, u32) {
        if let Some(simulator) = host::simulator() {
            return simulator.taken_and_idle_percent();
        }
        let ends = self.readings.front().zip(self.readings.back());
        ends.map_or((0, 0), |((_, first), (_, last))| last.taken_and_idle_percent_since(first))
    }
}

/// A simulated node has none, since the real system's would differ from run to run.
fn read_statistics(path: &str) -> Option<String> {
    host::simulator().is_none().then(|| std::fs::read_to_string(path).ok())?
}

/// Since the calling thread started.
fn own_wait_for_cores() -> Option<Duration> {
    read_statistics("/proc/thread-self/schedstat")?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

/// How the cores that this process may use have spent the system's clock ticks.
#[derive(Default)]
struct Cores {
    all: u64,
    idle: u64,
    own: u64,
}

impl Cores {
    fn read() -> Option<Self> {
        let status = read_statistics("/proc/self/status")?;
        let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
        let process = read_statistics("/proc/self/stat")?;
        let user_and_system = process.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
        let own = user_and_system.filter_map(|count| count.parse::<u64>().ok()).sum();
        Some(Self { own, ..Self::parse(allowed.trim(), &read_statistics("/proc/stat")?) })
    }

    /// `allowed` is a list such as `0-3,8`. Time that a hypervisor has stolen counts as busy.
    fn parse(allowed: &str, statistics: &str) -> Self {
        let range = |range: &str| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            Some(first.parse::<u32>().ok()?..=last.parse().ok()?)
        };
        let allowed = Vec::from_iter(allowed.split(',').filter_map(range));
        let mut cores = Self::default();
        for line in statistics.lines() {
            let mut fields = line.split(' ');
            let core = fields.next().and_then(|name| name.strip_prefix("cpu")?.parse().ok());
            if !core.is_some_and(|core| allowed.iter().any(|range| range.contains(&core))) {
                continue;
            }
            let ticks = Vec::from_iter(fields.filter_map(|count| count.parse::<u64>().ok()));
            if let [user, nice, system, idle, io_wait, interrupts, soft_interrupts, stolen, ..] = ticks[..] {
                cores.all += user + nice + system + idle + io_wait + interrupts + soft_interrupts + stolen;
                cores.idle += idle + io_wait;
            }
        }
        cores
    }

    fn taken_and_idle_percent_since(&self, before: &Self) -> (u32, u32) {
        let since = |part: fn(&Self) -> u64| part(self).saturating_sub(part(before));
        let (all, idle) = (since(|it| it.all), since(|it| it.idle));
        let percent = |ticks: u64| (100 * ticks / all.max(1)) as u32;
        (percent(all.saturating_sub(idle + since(|it| it.own))), percent(idle).max((all > 0).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cores_count_and_waiting_for_a_disk_is_idle() {
        let statistics = "cpu  900 0 0 900 0 0 0 0 0 0\n\
                          cpu0 100 0 0 0 0 0 0 0 0 0\n\
                          cpu1 10 0 10 60 20 0 0 0 0 0\n\
                          cpu2 0 0 0 100 0 0 0 0 0 0\n\
                          cpu3 50 0 0 0 0 0 0 50 0 0\n\
                          intr 1 2 3 4 5 6 7 8 9";
        let cores = Cores { own: 30, ..Cores::parse("1-2,3", statistics) };
        assert_eq!(cores.taken_and_idle_percent_since(&Cores::default()), (30, 60));
        let [full, unknown] = [100, 0].map(|all| Cores { all, idle: 0, own: all });
        assert_eq!([full, unknown].map(|it| it.taken_and_idle_percent_since(&Cores::default())), [(0, 1), (0, 0)]);
    }
}
