//! Finds the user behind a subordinate user id, so that all ids of one user have one share of a quota.

use std::collections::HashMap;
use std::ops::Range;
use std::time::SystemTime;

use nix::unistd::User;
use parking_lot::Mutex;

/// Each line gives a user's name or id, the first subordinate id, and their count.
const FILE: &str = "/etc/subuid";

#[derive(Default)]
pub(super) struct SubordinateIds {
    /// With the user to whom each range counts.
    ranges: Mutex<Vec<(Range<u64>, u32)>>,
    /// When the file that was read had been changed. It is locked during a refresh.
    changed: Mutex<Option<SystemTime>>,
}

impl SubordinateIds {
    /// The user to whom `uid` counts, which is usually `uid` itself. It does not block.
    pub fn user_of(&self, uid: u32) -> u32 {
        let ranges = self.ranges.lock();
        ranges.iter().find(|(ids, _)| ids.contains(&uid.into())).map_or(uid, |(_, user)| *user)
    }

    /// Reads the file again if it has changed. Looking a name up may wait for the network.
    pub fn refresh(&self) {
        let Some(mut known) = self.changed.try_lock() else { return };
        let changed = std::fs::metadata(FILE).and_then(|file| file.modified()).ok();
        if changed != *known
            && let Ok(text) = changed.map_or(Ok(Vec::new()), |_| std::fs::read(FILE))
        {
            let ranges = parse(&String::from_utf8_lossy(&text));
            (*self.ranges.lock(), *known) = (ranges, changed);
        }
    }
}

fn parse(text: &str) -> Vec<(Range<u64>, u32)> {
    let mut users = HashMap::new();
    let parse_line = |line| {
        let mut fields = str::split(line, ':').map(str::trim);
        let name = fields.next().filter(|name| !name.starts_with('#'))?;
        let (first, count): (u32, u32) =
            (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        // In a container, the host's names are unknown. Their ranges still belong together.
        let user = *users.entry(name).or_insert_with(|| {
            let by_name = || Some(User::from_name(name).ok()??.uid.as_raw());
            name.parse().ok().or_else(by_name).unwrap_or(first)
        });
        // Root gives its ids to containers that have nothing to do with each other.
        (user != 0).then(|| (first.into()..u64::from(first) + u64::from(count), user))
    };
    text.lines().filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_counts_to_the_owner_of_its_range_unless_that_is_root() {
        let text = "7:100:10\nroot:200:10\nno-such-user:300:10\ndamaged\nno-such-user:400:10";
        let ids = SubordinateIds { ranges: parse(text).into(), changed: None.into() };
        let users = [99, 100, 109, 110, 205, 305, 405].map(|uid| ids.user_of(uid));
        assert_eq!(users, [99, 7, 7, 110, 205, 300, 300]);
    }
}
