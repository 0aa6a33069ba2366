//! Progress on stderr: a bar on a terminal, and otherwise one line for each new reason to wait.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle};

use super::print_diagnostic;
use super::text::escape_text;

const BAR_TEMPLATE: &str =
    "{msg} [{wide_bar:.cyan}] {decimal_bytes}/{decimal_total_bytes}  {decimal_bytes_per_sec}  ETA {eta}";
const SPINNER_TEMPLATE: &str = "{spinner:.cyan} {msg} ({elapsed})";

/// One sample of a running command.
pub enum Progress {
    Transferring { label: String, completed_bytes: u64, size_bytes: u64 },
    Waiting { reason: String },
}

pub struct ProgressDisplay {
    bar: ProgressBar,
    is_transferring: bool,
    printed_reason: Option<String>,
}

impl ProgressDisplay {
    pub fn new() -> Self {
        let bar = ProgressBar::with_draw_target(None, ProgressDrawTarget::stderr());
        Self { bar: bar.with_finish(ProgressFinish::AndClear), is_transferring: false, printed_reason: None }
    }

    /// Sampling affects only the display: a command ends as soon as the daemon replies.
    pub fn get_sample_interval(&self) -> Duration {
        if self.bar.is_hidden() { Duration::from_secs(3) } else { Duration::from_millis(200) }
    }

    pub fn show_progress(&mut self, progress: Progress) {
        match progress {
            Progress::Transferring { label, completed_bytes, size_bytes } => {
                // A new phase starts from an earlier position.
                self.is_transferring &= completed_bytes >= self.bar.position();
                self.bar.update(|state| {
                    state.set_len(size_bytes);
                    state.set_pos(completed_bytes);
                });
                if !std::mem::replace(&mut self.is_transferring, true) {
                    // Neither reused pieces nor the time spent waiting belong in the rate.
                    self.bar.reset_eta();
                }
                self.draw_message(BAR_TEMPLATE, &label);
            }
            Progress::Waiting { reason } => {
                self.is_transferring = false;
                self.draw_message(SPINNER_TEMPLATE, &reason);
                if self.bar.is_hidden() && self.printed_reason.as_ref() != Some(&reason) {
                    print_diagnostic(&reason);
                    self.printed_reason = Some(reason);
                }
            }
        }
    }

    fn draw_message(&self, template: &str, message: &str) {
        let style = ProgressStyle::with_template(template).expect("the constant templates are valid");
        self.bar.set_style(style.progress_chars("=> "));
        self.bar.set_message(escape_text(message).into_owned());
        self.bar.tick();
    }
}
