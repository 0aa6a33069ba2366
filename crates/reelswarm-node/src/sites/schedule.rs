//! The times at which the limit of a site applies, such as `Mon-Fri 09:00-19:00`.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use reelswarm_log::{MINUTES_PER_DAY, WeeklySchedule};

const WEEKDAYS: [&str; 7] = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"];

pub fn parse_schedule(text: &str, time_zone: &str) -> Result<WeeklySchedule, String> {
    let (weekdays, start_minute, end_minute) = parse_fields(text).ok_or_else(|| {
        format!(
            "{text:?} is not a schedule: expected weekdays and two different times, such as \"Mon-Fri 09:00-19:00\" \
             or \"Sat,Sun 22:00-06:00\""
        )
    })?;
    let time_zone =
        TimeZone::get(time_zone).ok().and_then(|zone| Some(zone.iana_name()?.to_owned())).ok_or_else(|| {
            format!("{time_zone:?} is not a time zone: expected an IANA name, such as \"Europe/London\" or \"UTC\"")
        })?;
    Ok(WeeklySchedule { weekdays, start_minute, end_minute, time_zone })
}

pub fn format_schedule(schedule: &WeeklySchedule) -> String {
    let days = Vec::from_iter((0..WEEKDAYS.len()).filter(|day| schedule.weekdays >> day & 1 == 1));
    let ranges = Vec::from_iter(days.chunk_by(|day, next_day| day + 1 == *next_day).map(|days| match days {
        [first, .., last] => format!("{}-{}", WEEKDAYS[*first], WEEKDAYS[*last]),
        _ => WEEKDAYS[days[0]].to_owned(),
    }));
    let [start, end] =
        [schedule.start_minute, schedule.end_minute].map(|minute| format!("{:02}:{:02}", minute / 60, minute % 60));
    format!("{} {start}-{end}", ranges.join(","))
}

/// A time zone that only a later release knows counts as always active, so that the limit is never exceeded.
pub fn is_schedule_active(schedule: &WeeklySchedule, now: Timestamp) -> bool {
    let Ok(time_zone) = TimeZone::get(&schedule.time_zone) else { return true };
    let time = time_zone.to_datetime(now);
    let minute = u16::from(time.hour().cast_unsigned()) * 60 + u16::from(time.minute().cast_unsigned());
    let [starts_today, started_yesterday] = [time.weekday(), time.weekday().previous()]
        .map(|weekday| schedule.weekdays >> weekday.to_monday_zero_offset() & 1 == 1);
    if schedule.start_minute < schedule.end_minute {
        starts_today && (schedule.start_minute..schedule.end_minute).contains(&minute)
    } else {
        (starts_today && minute >= schedule.start_minute) || (started_yesterday && minute < schedule.end_minute)
    }
}

/// Returns the weekdays, the start and the end. Without weekdays, the interval starts on every day.
fn parse_fields(text: &str) -> Option<(u8, u16, u16)> {
    // Word processors replace the hyphen of a range.
    let text = text.replace('–', "-");
    let (days, times) = text.split_at(text.find(|character: char| character.is_ascii_digit())?);
    let days = if days.trim().is_empty() { "Mon-Sun" } else { days };
    let weekdays = days.split(',').try_fold(0, |weekdays, range| Some(weekdays | parse_weekdays(range)?))?;
    let (start, end) = times.split_once('-')?;
    let (start_minute, end_minute) = (parse_minute(start)?, parse_minute(end)?);
    (start_minute < MINUTES_PER_DAY && start_minute != end_minute).then_some((weekdays, start_minute, end_minute))
}

/// Parses one weekday or a range, which may span the end of the week.
fn parse_weekdays(text: &str) -> Option<u8> {
    let parse_weekday = |name: &str| WEEKDAYS.iter().position(|weekday| weekday.eq_ignore_ascii_case(name.trim()));
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let (first, last) = (parse_weekday(first)?, parse_weekday(last)?);
    Some((first..=if last < first { last + 7 } else { last }).fold(0, |weekdays, day| weekdays | 1 << (day % 7)))
}

fn parse_minute(text: &str) -> Option<u16> {
    let (hours, minutes) = text.trim().split_once(':').filter(|(_, minutes)| minutes.len() == 2)?;
    let [hours, minutes] = [hours.parse::<u8>().ok()?, minutes.parse().ok()?].map(u16::from);
    Some(hours * 60 + minutes).filter(|minute| minutes < 60 && *minute <= MINUTES_PER_DAY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedule_is_printed_in_one_form() {
        for (text, expected) in [
            ("Mon-Fri 09:00-19:00", "Mon-Fri 09:00-19:00"),
            (" sat, SUN  22:30 – 6:00 ", "Sat-Sun 22:30-06:00"),
            ("Fri-Mon,Wed 00:00-24:00", "Mon,Wed,Fri-Sun 00:00-24:00"),
            ("9:00-17:00", "Mon-Sun 09:00-17:00"),
        ] {
            assert_eq!(format_schedule(&parse_schedule(text, "UTC").unwrap()), expected);
        }
    }

    #[test]
    fn invalid_schedule_or_time_zone_is_refused() {
        let texts = ["", "Mon", "Mon 9-17", "Mo 09:00-17:00", "Mon, 09:00-17:00", "09:00-09:00", "09:60-11:00"];
        for text in texts.into_iter().chain(["24:00-01:00", "09:00-24:01", "09:00-17:00 Mon", "9:0-17:00"]) {
            assert!(parse_schedule(text, "UTC").unwrap_err().contains("is not a schedule"), "{text:?}");
        }
        for time_zone in ["", "London", "+01:00", "../etc/passwd", "Etc/Unknown"] {
            assert!(parse_schedule("09:00-17:00", time_zone).unwrap_err().contains("not a time zone"), "{time_zone:?}");
        }
    }

    #[test]
    fn schedule_follows_the_local_time_of_its_zone() {
        // 2027-01-08 and 2027-07-09 are Fridays.
        for (text, time, expected) in [
            ("Mon-Fri 09:00-19:00", "2027-01-08T08:59:59Z", false),
            ("Mon-Fri 09:00-19:00", "2027-01-08T09:00:00Z", true),
            ("Mon-Fri 09:00-19:00", "2027-01-08T19:00:00Z", false),
            ("Mon-Fri 09:00-19:00", "2027-07-09T08:00:00Z", true),
            ("Mon-Fri 09:00-19:00", "2027-01-09T12:00:00Z", false),
            ("Fri 22:00-06:00", "2027-01-08T05:00:00Z", false),
            ("Fri 22:00-06:00", "2027-01-08T23:00:00Z", true),
            ("Fri 22:00-06:00", "2027-01-09T05:59:00Z", true),
            ("Fri 22:00-06:00", "2027-01-09T23:00:00Z", false),
        ] {
            let schedule = parse_schedule(text, "europe/london").unwrap();
            assert_eq!(is_schedule_active(&schedule, time.parse().unwrap()), expected, "{text} at {time}");
        }
    }
}
