//! The networks and limits that admins declare for sites, as people write and read them.

mod schedule;

use std::num::NonZeroU64;

use ipnet::IpNet;
use jiff::Timestamp;
use reelswarm_log::SiteLimit;

pub(crate) use self::schedule::format_schedule;
use self::schedule::{is_schedule_active, parse_schedule};
use crate::quantity::{parse_limit, parse_rate};

/// Returns the rate of `limit` if it applies now.
pub(crate) fn get_active_rate(limit: &SiteLimit) -> Option<NonZeroU64> {
    let is_active = limit.schedule.as_ref().is_none_or(|schedule| is_schedule_active(schedule, Timestamp::now()));
    is_active.then_some(limit.bytes_per_second)
}

/// Returns `None` for the rate `unlimited`.
pub(crate) fn parse_site_limit(
    rate: &str,
    schedule: Option<&str>,
    time_zone: Option<&str>,
) -> Result<Option<SiteLimit>, String> {
    let schedule = match (schedule, time_zone) {
        (None, None) => None,
        (Some(schedule), Some(time_zone)) => Some(parse_schedule(schedule, time_zone.trim())?),
        _ => return Err("a schedule and a time zone must be given together".to_owned()),
    };
    match parse_limit(rate.trim(), parse_rate)?.and_then(NonZeroU64::new) {
        None if schedule.is_some() => {
            Err("the rate \"unlimited\" takes no schedule; give the rate and the times at which it applies".to_owned())
        }
        rate => Ok(rate.map(|bytes_per_second| SiteLimit { bytes_per_second, schedule })),
    }
}

pub(crate) fn parse_network(text: &str) -> Result<IpNet, String> {
    match text.trim().parse::<IpNet>() {
        Ok(network) if network == network.trunc() => Ok(network),
        Ok(network) => Err(format!("{text:?} is the address of a machine; its network is \"{}\"", network.trunc())),
        Err(_) => Err(format!("{text:?} is not a network: expected CIDR notation, such as \"10.20.0.0/16\"")),
    }
}
